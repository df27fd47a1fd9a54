// The base class of one user call, from its start to its result.
#ifndef PAIRKV_CLIENT_CALL_H_
#define PAIRKV_CLIENT_CALL_H_

#include "client/call_table.h"
#include "client/dispatcher.h"
#include "client/home_selector.h"
#include "client/settled_index_cache.h"
#include "client/stall_detector.h"
#include "client/unknown_sends.h"

namespace pairkv {

// The state that the calls of one client share.
struct CallContext {
  Runtime& runtime;
  const ClientCoreOptions& options;
  Dispatcher& dispatcher;
  CallTable& calls;
  HomeSelector homes;
  ByteBuffer encode_buffer;
  SettledIndexCache settled_indexes;
  uint64_t disconnection_count = 0;  // How often the client has lost its last channel.
  // Of the results that reads of several buckets hold while they wait for their other parts.
  MemoryAccount partial_results{runtime.memory_pool()};
  uint64_t last_one_round_sequence = 0;
  Time one_round_token_time = Time::min();  // Until then, a call with a token takes two rounds.
  StallDetector stalls{runtime, GetMaxStall()};
  UnknownSends unknown_sends{runtime, std::chrono::milliseconds(GetTokenTtlMs()),
                             options.unknown_sends};

  const ClientTuning& tuning() const { return options.tuning.client; }
  Time now() const { return runtime.GetTime(); }
  void CountEvent(std::string_view name) { runtime.counters().Increment(name); }
  // After a longer stall, a call with a token may be too old for the token's record to exist.
  Duration GetMaxStall() const;
  // A request with a token executes within this time, by which a record outlives the retention.
  Duration GetMaxTokenDelay() const;
  int64_t GetTokenTtlMs(const TokenOptions& token = {}) const;
  // Returns the content of `encode_buffer`, and clears that.
  std::string TakeEncodedBytes();
};

// A finished call no longer refers to its context, and may outlive it.
class Call {
 public:
  using NodeList = absl::InlinedVector<NodeId, 8>;

  // A `timeout` of 0 means the client's.
  Call(CallContext& context, Duration timeout);
  virtual ~Call() { CancelRetry(); }

  CallTable::Entry& entry() { return entry_; }
  Time start_time() const { return start_time_; }
  Time deadline() const { return deadline_; }

  // Returns false after finishing the call if its result needs no node.
  virtual bool Validate() { return true; }
  // Returns true if delaying the call would waste earlier calls of the same operation, or keep
  // their locks.
  virtual bool IsContinuation() const { return false; }
  // Returns null for a call that is admitted on its own.
  virtual AdmissionGroup* GetAdmissionGroup() const { return nullptr; }
  // Needs a map. Returns true if the call would probably wait for a failover.
  virtual bool NeedsSuspectBucket() const { return false; }
  // Needs a map. Returns the distinct nodes whose credit the call uses.
  virtual NodeList ListPrimaries() const { return {}; }
  // Needs a map.
  virtual void Start() = 0;
  virtual void Retry() {}
  // See VersionOrigin. It neither finishes the call nor submits a request.
  virtual void InvalidateOutdatedVersions() {}
  // Finishes the call with what is known now. `error` is kNone for a timeout or overload.
  virtual void Abort(ErrorCode error) = 0;
  virtual void InvokeCallback() = 0;

 protected:
  CallContext& context() const { return context_; }
  Dispatcher& dispatcher() const { return context_.dispatcher; }

  virtual void CancelRequests() {}
  // Called instead of Retry if no further attempt is allowed. Some time remains until the deadline.
  virtual void StopRetrying() { Abort(ErrorCode::kNone); }

  void Finish();
  // For Abort at the deadline, instead of finishing.
  void ExtendDeadline() { deadline_ = context_.now() + context_.options.timeout; }
  // Calls Retry after `delay`, or StopRetrying at once if its reply could miss the deadline.
  void ScheduleRetry(Duration delay);
  // Calls ScheduleRetry after the transient failure `code`. The first retry has no delay, unless a
  // node is overloaded.
  void RetryWithBackoff(ReplyCode code);
  void CancelRetry();
  void RecordLockConflict() {
    first_conflict_time_ = std::min(first_conflict_time_, context_.now());
  }
  // Sets Result::retry_count and Result::lock_wait_us.
  void DescribeDelays(Result& result) const;

 private:
  CallContext& context_;
  CallTable::Entry entry_{ListHook<Call>(this), ListHook<Call>(this)};
  const Time start_time_;
  Time deadline_;
  Runtime::TimerId retry_timer_ = 0;
  Time first_conflict_time_ = Time::max();
  uint32_t retry_count_ = 0;  // Those of RetryWithBackoff.
  uint32_t total_retry_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_CALL_H_
