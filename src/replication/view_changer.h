// Brings this node's role in a bucket in line with the bucket's route.
#ifndef PAIRKV_REPLICATION_VIEW_CHANGER_H_
#define PAIRKV_REPLICATION_VIEW_CHANGER_H_

#include <map>

#include "replication/copy_sender.h"
#include "replication/replicator.h"

namespace pairkv {

class ViewChanger {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // Every entry of `bucket` is durable on both members.
    virtual void OnPrimaryStarted(Bucket& bucket) = 0;
    virtual void OnPrimaryEnded(BucketId bucket) = 0;
  };

  ViewChanger(NodeContext& context, Replicator& replicator, CopySender& copy_sender,
              Observer& observer)
      : context_(context),
        replicator_(replicator),
        copy_sender_(copy_sender),
        observer_(observer) {}

  // Acts on the map's route for `bucket`, which has changed.
  void ApplyRoute(BucketId bucket);
  // Stops serving the primary `bucket`, and asks the controller for a new epoch.
  void AbandonEpoch(Bucket& bucket);

 private:
  // With `may_keep_pair`, keeps what the backup needs to enter the next epoch without an image.
  void EndPrimary(Bucket& bucket, bool may_keep_pair);
  void ApplyInactiveRoute(Bucket* bucket, const Route& route);
  void ApplyActiveRoute(Bucket* bucket, const Route& route);

  NodeContext& context_;
  Replicator& replicator_;
  CopySender& copy_sender_;
  Observer& observer_;
  std::map<BucketId, Epoch> abandoned_epochs_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_VIEW_CHANGER_H_
