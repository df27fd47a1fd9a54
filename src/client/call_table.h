// Owns the unfinished calls of a client, starts them within its ConcurrencyLimit, enforces their
// deadlines and delivers their results.
#ifndef PAIRKV_CLIENT_CALL_TABLE_H_
#define PAIRKV_CLIENT_CALL_TABLE_H_

#include <memory>

#include "client/client_core.h"
#include "client/intrusive_list.h"
#include "policy/concurrency_limit.h"

namespace pairkv {

class Call;

// One timer serves all deadlines. Results are delivered from the event loop, so a user's callback
// never sees the client in the middle of a state change.
class CallTable {
 public:
  // The table's state in each call.
  struct Entry {
    ListHook<Call> hook;
    ListHook<Call> waiting_hook;
    ConcurrencyLimit::Slot slot = 0;
    Time slot_time{};
    bool is_finished = false;
  };

  // `options` outlives the table.
  CallTable(Runtime& runtime, const ClientCoreOptions& options);
  ~CallTable();

  // Takes `call`, and starts it, queues it or refuses it.
  void AddCall(std::unique_ptr<Call> call);
  // Every call waits until this has been called for the first map.
  void SetNodeCount(size_t node_count);
  void AbortCalls(ErrorCode error);
  void ReportDisconnection();
  // Moves `call` to the calls whose result is ready.
  void MarkFinished(Call& call);
  // As Runtime::Defer, but `callback` is dropped if the table is destroyed first.
  void DeferCallback(Callback callback);

 private:
  void AdvanceTime(Time now);
  bool WouldBlockHealthyCalls(const Call& call) const;
  // Returns false if the table has no space for `call`.
  bool ReserveSpace(const Call& call);
  // As ReserveSpace, but an AdmissionGroup needs space only once.
  bool AdmitCall(const Call& call);
  void StartCall(Call& call);
  void StartWaitingCalls();
  // Does nothing unless `call` is in `waiting_`.
  void EndWait(Call& call);
  // Aborts `call` without counting it as answered.
  void DropCall(Call& call, std::string_view counter_name);
  void WatchDeadline(Time deadline);
  void ExpireCalls();
  void DeliverResults(IntrusiveList<Call>& calls);

  Runtime& runtime_;
  const ClientCoreOptions& options_;
  ConcurrencyLimit limit_;
  IntrusiveList<Call> unfinished_;
  size_t unfinished_count_ = 0;  // An AdmissionGroup counts once.
  IntrusiveList<Call> waiting_;  // The unfinished calls that have not started, oldest first.
  size_t waiting_count_ = 0;
  bool is_starting_calls_ = false;
  IntrusiveList<Call> finished_;
  // Calls that finished while `is_starting_calls_`. They are delivered one loop iteration later, so
  // that a callback that repeats a refused call cannot keep the loop from reading replies.
  IntrusiveList<Call> refused_;
  // Outlives a table that a callback destroys.
  const std::shared_ptr<bool> is_destroyed_ = std::make_shared<bool>(false);
  Time next_deadline_ = Time::max();
  Timer deadline_timer_{runtime_, [this] { ExpireCalls(); }};
  Timer start_timer_{runtime_, [this] { StartWaitingCalls(); }};
  Timer round_timer_{runtime_, [this] { StartWaitingCalls(); }};
  Runtime::TimerId finished_timer_ = 0;
  Runtime::TimerId refused_timer_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_CALL_TABLE_H_
