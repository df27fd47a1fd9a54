// Brings this node's role in a bucket in line with the bucket's route.
#ifndef PAIRKV_REPLICATION_VIEW_CHANGER_H_
#define PAIRKV_REPLICATION_VIEW_CHANGER_H_

#include <map>
#include <set>
#include <span>

#include "replication/copy_receiver.h"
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

  ViewChanger(NodeContext& context, Replicator& replicator, Backup& backup, CopySender& copy_sender,
              CopyReceiver& copy_receiver, Observer& observer)
      : context_(context),
        replicator_(replicator),
        backup_(backup),
        copy_sender_(copy_sender),
        copy_receiver_(copy_receiver),
        observer_(observer) {}

  // Acts on the routes of `changed_buckets`, and on any change of the map's nodes.
  void ApplyMapChange(std::span<const BucketId> changed_buckets);
  // The log-only target of `bucket` has synced the marker, as this node has. Starts to serve, and
  // returns true, if the route allows that before its activation.
  bool TryStartEarly(Bucket& bucket);
  // Stops serving the primary `bucket`, and asks the controller for a new epoch.
  void AbandonEpoch(Bucket& bucket);

 private:
  // Returns false if the backup has restarted.
  bool StartPrimary(Bucket& bucket, const Route& route);
  void EndPrimary(Bucket& bucket);
  void ApplyRoute(BucketId bucket);
  void ApplyInactiveRoute(Bucket* bucket, const Route& route);
  void ApplyActiveRoute(Bucket* bucket, const Route& route);
  void ApplyRouteOfOtherPair(Bucket& bucket, const Route& route);
  void RequestDropConfirmation();
  void ApplyConfirmedDrops();

  NodeContext& context_;
  Replicator& replicator_;
  Backup& backup_;
  CopySender& copy_sender_;
  CopyReceiver& copy_receiver_;
  Observer& observer_;
  std::map<BucketId, Epoch> abandoned_epochs_;
  std::set<BucketId> postponed_drops_;  // Outdated copies of buckets with a member that is down.
  // Outdated copies whose bucket's members are up in the map, but may have failed since.
  std::set<BucketId> unconfirmed_drops_;
  std::set<BucketId> requested_drops_;  // Those that the pending ConfirmLiveNodes covers.
  bool is_confirmation_pending_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_VIEW_CHANGER_H_
