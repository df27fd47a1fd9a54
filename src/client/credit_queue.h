// Starts the calls of a client within the credits of its nodes. See journal/admission.md.
#ifndef PAIRKV_CLIENT_CREDIT_QUEUE_H_
#define PAIRKV_CLIENT_CREDIT_QUEUE_H_

#include <map>

#include "absl/container/btree_map.h"
#include "client/client_core.h"
#include "policy/credit_table.h"
#include "policy/refusal_policy.h"
#include "protocol/credit.h"

namespace pairkv {

class Call;

// Only whole calls wait here, while they hold nothing. An AdmissionGroup gets one decision.
//
// The newest call goes first, since a queue in the order of arrival makes all calls late once it is
// long. A call that is late already gets spare credit only, until it nears its timeout.
class CreditQueue {
 public:
  // Where a call waits.
  struct Position {
    NodeId node = kNoNode;  // kNoNode unless it does.
    uint64_t sequence = 0;
  };

  // Each method that takes a call gets one that no longer waits.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void RunCall(Call& call) = 0;
    virtual void RefuseCall(Call& call) = 0;
    // Calls wait for `node`, whose next reply would renew its credit.
    virtual void RequestCredit(NodeId node) = 0;
    // A request to `node` probably follows.
    virtual void SendLoadReport(NodeId node, const CallCounts& counts) = 0;
    virtual size_t CountUnfinishedCalls() const = 0;
  };

  // Every argument outlives the queue.
  CreditQueue(Runtime& runtime, const ClientCoreOptions& options, Handler& handler);

  CallCounter& counter() { return credits_.counter(); }
  bool IsRefusing() const { return IsRefusing(last_excess_node_); }
  void ResetCredits(size_t node_count) { credits_.ResetCredits(node_count, runtime_.GetTime()); }
  void SetCredit(NodeId node, const Credit& credit);

  // These two need a map. The first one runs `call`, queues it or refuses it.
  void AddCall(Call& call);
  bool IsLimited(const Call& call) const;
  // Does nothing unless `call` waits here.
  void RemoveCall(Call& call);

 private:
  using Priority = CreditTable::Priority;
  using Queue = absl::btree_map<std::pair<Time, uint64_t>, Call*>;  // By start time and sequence.

  bool IsRefusing(NodeId node) const {
    return refusals_.is_refusing() &&
           credits_.GetBacklogState(node, runtime_.GetTime()).is_overloaded;
  }
  // Returns null if no call waits for `node`.
  const Queue* FindQueue(NodeId node) const;
  void EnqueueCall(Call& call, NodeId node);
  void AddLimitedCall(Call& call, NodeId node, std::span<const NodeId> nodes);
  // Returns true if `call` nears its timeout, or is late in a closed loop.
  bool PrecedesNewCalls(const Call& call, NodeId node) const;
  // Returns the wait of `call` as a share of its timeout, or of a shorter time in a constant
  // backlog.
  double GetWaitShare(const Call& call, NodeId node) const;
  void GrantCredit(Call& call, std::span<const NodeId> nodes, Priority priority);
  void RefuseCall(Call& call);
  void RefuseOldestCalls(NodeId node);
  void ScheduleService(Duration delay);
  void ServeQueues();
  void ServeQueue(NodeId node, Queue& queue);

  Runtime& runtime_;
  Handler& handler_;
  CreditTable credits_;
  RefusalPolicy refusals_;
  std::map<NodeId, Queue> queues_;  // By the node whose credit the calls await.
  uint64_t last_sequence_ = 0;
  NodeId last_excess_node_ = kNoNode;  // The last one that had no credit for a call.
  Time service_time_{};                // Valid while `service_timer_` runs.
  Timer service_timer_{runtime_, [this] { ServeQueues(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_CREDIT_QUEUE_H_
