// Starts the calls of a client within the credits of its nodes. See journal/admission.md.
#ifndef PAIRKV_CLIENT_CREDIT_QUEUE_H_
#define PAIRKV_CLIENT_CREDIT_QUEUE_H_

#include <map>

#include "client/client_core.h"
#include "common/intrusive_list.h"
#include "policy/backlog_monitor.h"
#include "policy/credit_table.h"

namespace pairkv {

class Call;

// Only whole calls wait here, while they hold nothing. An AdmissionGroup gets one decision.
class CreditQueue {
 public:
  // Each method that takes a call gets one that no longer waits.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void RunCall(Call& call) = 0;
    virtual void RefuseCall(Call& call) = 0;
    // Calls wait for `node`, whose next reply would renew its credit.
    virtual void RequestCredit(NodeId node) = 0;
  };

  // Every argument outlives the queue.
  CreditQueue(Runtime& runtime, const ClientCoreOptions& options, Handler& handler);

  BacklogMonitor& backlog() { return backlog_; }
  void ResetCredits(size_t node_count) { credits_.ResetCredits(node_count, runtime_.GetTime()); }
  void SetCredit(NodeId node, uint32_t calls_per_second);

  // These two need a map. The first one runs `call`, queues it or refuses it.
  void AddCall(Call& call);
  bool IsLimited(const Call& call) const;
  // Does nothing unless `call` waits here.
  void RemoveCall(Call& call);
  // See BacklogMonitor::RecordLostCall.
  void RecordLostCall();

 private:
  struct Queue : IntrusiveList<Call> {  // Oldest first.
    // After a call has expired, the queue is taken for growing until this time. A client may send
    // one node too few calls for its BacklogMonitor to notice that.
    Time growth_end_time = Time::min();
  };

  void AddLimitedCall(Call& call, NodeId node, std::span<const NodeId> nodes);
  // Returns true if the calls of `queue` get only the credit that new calls leave.
  bool PrefersNewCalls(const Queue& queue) const;
  bool IsGrowing(const Queue& queue) const;
  // Returns true if the oldest call of `queue` nears its timeout, and goes first.
  bool IsStarving(const Queue& queue) const;
  // Returns what that call is charged.
  double ComputeTokenCount(const Queue& queue) const;
  void GrantCredit(Call& call, std::span<const NodeId> nodes, double token_count = 1);
  void RefuseCall(Call& call);
  void UpdateBacklog();
  void ScheduleService(Duration delay);
  void ServeQueues();
  void ServeQueue(NodeId node, Queue& queue);

  Runtime& runtime_;
  Handler& handler_;
  CreditTable credits_;
  BacklogMonitor backlog_;
  std::map<NodeId, Queue> queues_;  // By the node whose credit the calls await.
  size_t waiting_count_ = 0;
  NodeId last_queued_node_ = kNoNode;
  Time service_time_{};  // Valid while `service_timer_` runs.
  Timer service_timer_{runtime_, [this] { ServeQueues(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_CREDIT_QUEUE_H_
