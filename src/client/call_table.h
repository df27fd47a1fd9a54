// Owns the unfinished calls of a client, admits them, enforces their deadlines and delivers their
// results.
#ifndef PAIRKV_CLIENT_CALL_TABLE_H_
#define PAIRKV_CLIENT_CALL_TABLE_H_

#include <memory>

#include "client/admission_window.h"
#include "client/client_core.h"
#include "client/intrusive_list.h"

namespace pairkv {

class Call;

// One timer serves all deadlines. Results are delivered from the event loop, so a user's callback
// never sees the client in the middle of a state change.
class CallTable {
 public:
  // The table's state in each call.
  struct Admission {
    ListHook<Call> deferred_hook;
    AdmissionWindow::Slot slot = 0;
    Time time{};
  };

  // `options` outlives the table.
  CallTable(Runtime& runtime, const ClientCoreOptions& options);
  ~CallTable();

  // Takes `call`, and starts it unless StartCalls is still to come, the table is full, or the
  // cluster is overloaded.
  void AddCall(std::unique_ptr<Call> call);
  // Starts every call, and from now on each new one. Does nothing the second time.
  void StartCalls();
  void AbortCalls(ErrorCode error);
  // Moves `call` to the calls whose result is ready.
  void MarkFinished(Call& call);

 private:
  bool ShouldDefer(const Call& call) const;
  void AdvanceWindow(Time now);
  void DeferCall(Call& call);
  // Does nothing unless `call` is deferred.
  void EndDeferral(Call& call);
  // Is asked about the oldest deferred call.
  bool ShouldRefuseOldest(Time now) const;
  bool IsNewestFirst() const;
  void AdmitCall(Call& call);
  void AdmitDeferredCalls();
  // Aborts `call` without counting it as answered.
  void DropCall(Call& call);
  bool MakeRoom();
  void WatchDeadline(Time deadline);
  void ExpireCalls();
  void DeliverResults(IntrusiveList<Call>& calls);

  Runtime& runtime_;
  const ClientCoreOptions& options_;
  IntrusiveList<Call> running_;  // Oldest first.
  size_t running_count_ = 0;
  AdmissionWindow window_;
  IntrusiveList<Call> deferred_;  // The running calls that wait for `window_`, oldest first.
  size_t deferred_count_ = 0;
  bool has_overflowed_ = false;  // The table was full since `deferred_` was last empty.
  IntrusiveList<Call> finished_;
  // Calls that finished during their admission. They are delivered one loop iteration later, so
  // that a callback that repeats a refused call cannot keep the loop from reading replies.
  IntrusiveList<Call> refused_;
  bool is_started_ = false;
  bool is_admitting_ = false;
  // Outlives a table that a callback destroys.
  const std::shared_ptr<bool> is_destroyed_ = std::make_shared<bool>(false);
  Time next_eviction_time_{};
  Time next_deadline_ = Time::max();
  uint64_t& refusal_counter_;
  Timer deadline_timer_;
  Timer admission_timer_;
  Timer admission_poll_timer_;
  Runtime::TimerId finished_timer_ = 0;
  Runtime::TimerId refused_timer_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_CALL_TABLE_H_
