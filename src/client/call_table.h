// Owns the unfinished calls of a client, enforces their deadlines and delivers their results.
#ifndef PAIRKV_CLIENT_CALL_TABLE_H_
#define PAIRKV_CLIENT_CALL_TABLE_H_

#include <memory>

#include "client/intrusive_list.h"
#include "pairkv/operation.h"
#include "runtime/runtime.h"

namespace pairkv {

class Call;

// One timer serves all deadlines. Results are delivered from the event loop, so a user's callback
// never sees the client in the middle of a state change.
class CallTable {
 public:
  CallTable(Runtime& runtime, size_t max_call_count);
  ~CallTable();

  // Takes `call`, and starts it unless StartCalls is still to come or the table is full.
  void AddCall(std::unique_ptr<Call> call);
  // Starts every call, and from now on each new one. Does nothing the second time.
  void StartCalls();
  void AbortCalls(ErrorCode error);
  // Moves `call` to the calls whose result is ready.
  void MarkFinished(Call& call);

 private:
  bool MakeRoom();
  void WatchDeadline(Time deadline);
  void ExpireCalls();
  void DeliverResults(IntrusiveList<Call>& calls);

  Runtime& runtime_;
  const size_t max_call_count_;
  IntrusiveList<Call> running_;  // Oldest first.
  size_t running_count_ = 0;
  IntrusiveList<Call> finished_;
  // Calls that finished inside AddCall. They are delivered one loop iteration later, so that a
  // callback that repeats a refused call cannot keep the loop from reading replies.
  IntrusiveList<Call> refused_;
  bool is_started_ = false;
  bool is_adding_ = false;
  // Outlives a table that a callback destroys.
  const std::shared_ptr<bool> is_destroyed_ = std::make_shared<bool>(false);
  Time next_eviction_time_{};
  Time next_deadline_ = Time::max();
  Timer deadline_timer_;
  Runtime::TimerId finished_timer_ = 0;
  Runtime::TimerId refused_timer_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_CALL_TABLE_H_
