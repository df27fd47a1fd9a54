// The source's side of copying buckets, for new epochs and ahead of planned moves.
#ifndef PAIRKV_REPLICATION_COPY_SENDER_H_
#define PAIRKV_REPLICATION_COPY_SENDER_H_

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <tuple>

#include "replication/messages.h"
#include "replication/node_context.h"

namespace pairkv {

// Copies go over their own channels, a few at a time, so that the first buckets serve again long
// before the last, and buckets with waiting requests can go first.
class CopySender final : private Channel::Handler {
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
  enum class Priority { kAwaited, kNewEpoch, kMove };
  enum class Phase { kQueued, kSent, kInstalled };
  struct Copy {
    Route route;
    Member target;
    Priority priority = Priority::kNewEpoch;
    Phase phase = Phase::kQueued;
    uint64_t id = 0;  // New for each send; orders the queue.
    bool needs_image = true;
    LogPosition marker_position = 0;
    Time ready_time{};  // The earliest; read leases of the old epoch may last until then.
  };
  struct Target {
    std::unique_ptr<Channel> channel;
    std::deque<size_t> unanswered_bytes;  // Of each copy sent, in order.
    size_t total_unanswered_bytes = 0;
    Time last_progress_time{};
    Time next_dial_time = Time::min();
  };
  using QueueKey = std::tuple<Priority, uint64_t, BucketId>;

  bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
  void OnClose(Channel& channel, const absl::Status& reason) override;

  void Enqueue(Copy& copy);
  void SendQueuedCopies();
  Target* GetReadyTarget(NodeId node);
  size_t SendCopy(Copy& copy, Target& target);
  bool OnCopyResult(Target& target, const CopyResult& result);
  void ReportFinishedCopies();
  void SuperviseCopies();

  NodeContext& context_;
  std::map<BucketId, Copy> copies_;
  std::set<QueueKey> queue_;
  std::set<BucketId> installed_;
  std::map<NodeId, Target> targets_;
  // The target that holds the base of each bucket's tail.
  std::map<BucketId, Member> move_targets_;
  uint64_t next_copy_id_ = 1;
  Timer send_timer_;
  Timer supervision_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_COPY_SENDER_H_
