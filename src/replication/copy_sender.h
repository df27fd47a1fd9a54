// The source's side of copying buckets, for new epochs and ahead of planned moves.
#ifndef PAIRKV_REPLICATION_COPY_SENDER_H_
#define PAIRKV_REPLICATION_COPY_SENDER_H_

#include <map>
#include <set>

#include "replication/copy_transport.h"

namespace pairkv {

// Copies go over their own channels, a few at a time, so that the first buckets serve again long
// before the last. The busiest buckets go first, and then those with waiting requests.
class CopySender final : private CopyTransport::Delegate {
 public:
  explicit CopySender(NodeContext& context);

  // This node is the source of the inactive `route` and has fenced `bucket`. Appends the epoch
  // marker, copies, and reports when both members have the marker durably.
  void StartEpochCopy(Bucket& bucket, const Route& route);
  // This node is the move source of the active `route`.
  void StartMoveCopy(Bucket& bucket, const Route& route);
  // Abandons any copy of `bucket`.
  void Cancel(BucketId bucket);
  // Moves a queued copy ahead, because a request waits for `bucket`.
  void Prioritize(BucketId bucket);
  void OnDurable() { ReportFinishedCopies(); }

  size_t copy_count() const { return copies_.size(); }

 private:
  enum class Phase { kQueued, kStarted, kInstalled };
  struct Copy {
    Route route;
    Member target;
    CopyPriority priority = CopyPriority::kNewEpoch;
    int64_t rank = 0;  // Orders the copies of CopyPriority::kBusy.
    Phase phase = Phase::kQueued;
    uint64_t id = 0;  // New for each send; orders the queue.
    bool needs_image = true;
    LogPosition marker_position = 0;

    CopyTicket GetTicket() const { return {priority, rank, id, route.bucket}; }
  };

  CopyTransport::Content StartCopy(const CopyTicket& ticket) override;
  void OnCopyResult(const CopyResult& result) override;
  void OnChannelLost(NodeId target, bool is_failure) override;

  // Starts `copy` of `bucket`, whose requests are stalled, ahead of all planned moves.
  void EnqueueUrgently(const Bucket& bucket, Copy copy);
  void Enqueue(Copy& copy);
  void ReportFinishedCopies();
  void SuperviseCopies();

  NodeContext& context_;
  std::map<BucketId, Copy> copies_;
  std::set<BucketId> installed_;
  // The target that holds the base of each bucket's tail.
  std::map<BucketId, Member> move_targets_;
  uint64_t next_copy_id_ = 1;
  CopyTransport transport_;
  Timer supervision_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_COPY_SENDER_H_
