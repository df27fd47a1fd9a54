// The base class of one user call, from its start to its result.
#ifndef PAIRKV_CLIENT_CALL_H_
#define PAIRKV_CLIENT_CALL_H_

#include "absl/container/flat_hash_set.h"
#include "client/backoff.h"
#include "client/call_table.h"
#include "client/dispatcher.h"
#include "client/heat_cache.h"
#include "client/settled_index_cache.h"

namespace pairkv {

// The state that the calls of one client share.
struct CallContext {
  Runtime& runtime;
  const ClientCoreOptions& options;
  Dispatcher& dispatcher;
  CallTable& calls;
  HeatCache heat;
  RetryBudget retry_budget;
  ByteBuffer encode_buffer;
  // The key hash and the version of each failed check for which a home awaits the retry.
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> reservations;
  // When an attempt across buckets was last aborted, by its home.
  absl::flat_hash_map<BucketId, Time> abort_times;
  SettledIndexCache settled_indexes;
  uint64_t last_one_round_sequence = 0;
  Time one_round_resume_time = Time::min();

  // Returns the content of `encode_buffer`, and clears that.
  std::string TakeEncodedBytes();
};

// A finished call no longer refers to its context, and may outlive it.
class Call {
 public:
  // A `timeout` of 0 means the client's.
  Call(CallContext& context, Duration timeout, bool is_single_attempt = false);
  virtual ~Call() { CancelRetry(); }

  ListHook<Call>& hook() { return hook_; }
  CallTable::Admission& admission() { return admission_; }
  Time start_time() const { return start_time_; }
  Time deadline() const { return deadline_; }

  // Returns false after finishing the call if its result needs no node.
  virtual bool Validate() { return true; }
  // Returns true if refusing the call would waste earlier calls of the same operation.
  virtual bool IsContinuation() const { return false; }
  // Needs a map.
  virtual void Start() = 0;
  // Finishes the call with what is known now. `error` is kNone for a timeout or overload.
  virtual void Abort(ErrorCode error) = 0;
  // Returns true if Abort would neither waste a request nor end in kUnknown.
  virtual bool IsEvictable() const = 0;
  // Returns true if the call has started, but its first request still waits in the client.
  virtual bool IsUnsent() const { return false; }
  virtual void InvokeCallback() = 0;
  // After this, an unsent call may be started again.
  virtual void CancelRequests() = 0;

 protected:
  CallContext& context() const { return context_; }
  Dispatcher& dispatcher() const { return context_.dispatcher; }

  bool is_single_attempt() const { return is_single_attempt_; }

  virtual void Retry() = 0;
  // Called instead of Retry if no further attempt is allowed. Some time remains until the deadline.
  virtual void StopRetrying() { Abort(ErrorCode::kNone); }

  void Finish();
  // Calls Retry after `delay`, or StopRetrying at once if its reply could miss the deadline.
  // `is_new_attempt` is false for a request that only learns or records an outcome.
  void ScheduleRetry(Duration delay, bool is_new_attempt = true);
  // ScheduleRetry after a transient failure; kOverloaded is charged to the retry budget, and
  // kPending is not a new attempt.
  void RetryWithBackoff(ReplyCode code);

 private:
  void CancelRetry();

  CallContext& context_;
  ListHook<Call> hook_{this};
  CallTable::Admission admission_{ListHook<Call>(this)};
  const Time start_time_;
  const Time deadline_;
  const bool is_single_attempt_;
  Runtime::TimerId retry_timer_ = 0;
  uint32_t retry_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_CALL_H_
