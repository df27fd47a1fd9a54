// Requests that have met a prepared write's lock.
#ifndef PAIRKV_TRANSACTION_LOCK_WAITERS_H_
#define PAIRKV_TRANSACTION_LOCK_WAITERS_H_

#include <map>
#include <utility>
#include <vector>

#include "transaction/messages.h"
#include "transaction/starved_writes.h"
#include "transaction/transaction_context.h"

namespace pairkv {

// What a request carries from one wait for a lock to its next.
struct LockWait {
  LogIndex arrival_index = 0;  // The bucket's log index when the request arrived.
  // How the last wait ended: kOk if the lock is gone, kConflict if its owner is still running, and
  // kUnavailable after a timeout, when the owner may have returned to its caller.
  ReplyCode code = ReplyCode::kOk;
};

// A read waits for the lock's outcome. A write never does: it only asks the lock's home whether
// the outcome is already decided, because the owner's caller may have been told before this
// participant was. Without that question, a write could conflict with one that has returned.
// The exception is a write that shared locks have starved, which waits for the present owners.
class LockWaiters {
 public:
  // Runs the request again.
  using ResumeCallback = absl::AnyInvocable<void(const LockWait&)>;
  struct Options {
    // A read-only transaction waits briefly for an exclusive lock, whose owner waits for nobody.
    bool is_read_only = false;
    // Keeps waiting after the answer that the owner is running. Only for a request without locks.
    bool ignores_pending = false;
    size_t retained_bytes = 0;
    Caller caller;  // For IsWaiting.
  };

  explicit LockWaiters(TransactionContext& context) : context_(context) {}

  // For a write or a part of a transaction. Returns kOk if it will call `resume`, and otherwise the
  // code with which the request fails.
  ReplyCode TryWait(const Bucket& bucket, const LockConflict& conflict, const LockWait& wait,
                    const Options& options, ResumeCallback resume);
  // The same for a read that holds no lock, and so may wait until `deadline`.
  ReplyCode TryWaitForOutcome(const Bucket& bucket, const PreparedWrite& owner,
                              const LockWait& wait, Time deadline, size_t retained_bytes,
                              ResumeCallback resume);
  bool HasWaiters(BucketId bucket, const AttemptId& attempt) const {
    return waiters_.contains({bucket, attempt});
  }
  // Returns true if the write request waits in `bucket`, and so may still apply.
  bool IsWaiting(BucketId bucket, uint64_t client_id, uint64_t request_id) const;
  const StarvedWrites& starved_writes() const { return starved_writes_; }

  void OnUnlocked(BucketId bucket, const AttemptId& attempt);
  void OnStillPending(const Decision& decision);
  void OnPrimaryEnded(BucketId bucket);

 private:
  struct Waiter {
    Options options;
    LockWait wait;          // With the code of a timeout.
    uint64_t query_id = 0;  // 0 if it waits for the outcome.
    Time deadline{};
    ResumeCallback resume;
    StarvedWrites::Priority priority;
  };
  using LockId = std::pair<BucketId, AttemptId>;

  void AddWaiter(const LockId& lock, Waiter waiter);
  // Resumes the waiters of `lock` that satisfy `predicate`, in order of arrival.
  template <typename Predicate>
  void ResumeWaiters(const LockId& lock, const Predicate& predicate);
  void ExpireWaiters();

  TransactionContext& context_;
  std::map<LockId, std::vector<Waiter>> waiters_;
  StarvedWrites starved_writes_{context_};
  MemoryAccount account_{context_.node.runtime.memory_pool()};
  uint64_t last_query_id_ = 0;
  Timer expiry_timer_{context_.node.runtime, [this] { ExpireWaiters(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_LOCK_WAITERS_H_
