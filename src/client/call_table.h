// Owns the unfinished calls of a client, starts them through its CreditQueue, enforces their
// deadlines and delivers their results.
#ifndef PAIRKV_CLIENT_CALL_TABLE_H_
#define PAIRKV_CLIENT_CALL_TABLE_H_

#include <memory>

#include "client/client_core.h"
#include "client/credit_queue.h"
#include "client/link_pool.h"
#include "common/intrusive_list.h"

namespace pairkv {

class Call;

// One timer serves all deadlines. Results are delivered from the event loop, so a user's callback
// never sees the client in the middle of a state change.
class CallTable final : private CreditQueue::Handler {
 public:
  // The table's state in each call.
  struct Entry {
    ListHook<Call> hook;
    ListHook<Call> pending_hook;
    CreditQueue::Position credit_position;
    bool is_started = false;
    bool is_refused = false;
    bool is_finished = false;
  };

  // Every argument outlives the table.
  CallTable(Runtime& runtime, const ClientCoreOptions& options, LinkPool& links);
  ~CallTable() override;

  // Takes `call`, and starts it, queues it or refuses it.
  void AddCall(std::unique_ptr<Call> call);
  // Every call waits until this has been called for the first map.
  void SetNodeCount(size_t node_count);
  void SetCredit(NodeId node, const Credit& credit) { credit_queue_.SetCredit(node, credit); }
  // For a call that a node has refused. If one of its nodes limits the client, returns true, and
  // calls Call::Retry once it has credit.
  bool TryRequeueCall(Call& call);
  // Does nothing unless `call` waits for its start or for the retry of TryRequeueCall.
  void EndWait(Call& call);
  void AbortCalls(ErrorCode error);
  void ReportDisconnection();
  // Moves `call` to the calls whose result is ready.
  void MarkFinished(Call& call);
  // As Runtime::Defer, but `callback` is dropped if the table is destroyed first.
  void DeferCallback(Callback callback);

 private:
  void RunCall(Call& call) override;
  void RefuseCall(Call& call) override;
  void RequestCredit(NodeId node) override;
  void SendLoadReport(NodeId node, const CallCounts& counts) override;
  size_t CountUnfinishedCalls() const override { return unfinished_count_; }

  bool WouldBlockHealthyCalls(const Call& call) const;
  bool HasSpace(const Call& call) const;
  // As HasSpace, but an AdmissionGroup needs space only once.
  bool AdmitCall(const Call& call);
  void SubmitPendingCalls();
  void WatchDeadline(Time deadline);
  void ExpireCalls();
  void DeliverResults(IntrusiveList<Call>& calls);

  Runtime& runtime_;
  const ClientCoreOptions& options_;
  LinkPool& links_;
  CreditQueue credit_queue_{runtime_, options_, *this};
  size_t node_count_ = 0;  // 0 until the first map.
  IntrusiveList<Call> unfinished_;
  size_t unfinished_count_ = 0;  // An AdmissionGroup counts once.
  IntrusiveList<Call> pending_;  // Not yet in `credit_queue_`, oldest first.
  bool is_starting_calls_ = false;
  IntrusiveList<Call> finished_;
  // Calls that finished while `is_starting_calls_`. They are delivered in a later loop iteration,
  // so that a callback that repeats a refused call cannot keep the loop from reading replies.
  IntrusiveList<Call> refused_;
  // Outlives a table that a callback destroys.
  const std::shared_ptr<bool> is_destroyed_ = std::make_shared<bool>(false);
  uint64_t& refusal_count_ = runtime_.counters().Get("client_refused_calls");
  Time next_deadline_ = Time::max();
  Timer deadline_timer_{runtime_, [this] { ExpireCalls(); }};
  Timer pending_timer_{runtime_, [this] { SubmitPendingCalls(); }};
  Runtime::TimerId finished_timer_ = 0;
  Runtime::TimerId refused_timer_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_CALL_TABLE_H_
