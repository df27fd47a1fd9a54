// Requests that have met a prepared write's lock.
#ifndef PAIRKV_TRANSACTION_LOCK_WAITERS_H_
#define PAIRKV_TRANSACTION_LOCK_WAITERS_H_

#include <map>
#include <utility>
#include <vector>

#include "transaction/messages.h"
#include "transaction/transaction_context.h"

namespace pairkv {

// A read waits for the lock's outcome. A write never does: it only asks the lock's home whether
// the outcome is already decided, because the owner's caller may have been told before this
// participant was. Without that question, a write could conflict with one that has returned.
class LockWaiters {
 public:
  // Receives kOk if the lock is gone, and kConflict if its home has answered that the owner is
  // still running. kUnavailable means a timeout: the owner may have returned to its caller, so the
  // request must not report a conflict.
  using ResumeCallback = absl::AnyInvocable<void(ReplyCode)>;

  explicit LockWaiters(TransactionContext& context);

  // Returns false if an attempt that arrived at `arrival_index` should fail at once instead; it
  // always should with index 0. A read-only attempt waits briefly for an exclusive lock, whose
  // owner waits for nobody, so no cycle can form. Any other attempt only asks, and only about a
  // lock taken before it arrived: a later one belongs to a concurrent transaction.
  bool CanWait(const PreparedWrite& owner, bool is_read_only, LogIndex arrival_index) const;
  // Returns the code of a request that CanWait has refused: kUnavailable if the home of `owner`
  // cannot be asked, and otherwise kConflict.
  ReplyCode GetRefusalCode(const PreparedWrite& owner) const;
  // `ignores_pending` keeps waiting after that answer, and is only for a request without locks.
  void Wait(const Bucket& bucket, const PreparedWrite& owner, bool is_read_only,
            size_t retained_bytes, ResumeCallback resume, bool ignores_pending = false);
  void WaitForOutcome(const Bucket& bucket, const PreparedWrite& owner, Time deadline,
                      size_t retained_bytes, ResumeCallback resume);
  bool IsFull() const;
  bool HasWaiters(BucketId bucket, const AttemptId& attempt) const {
    return waiters_.contains({bucket, attempt});
  }

  void OnUnlocked(BucketId bucket, const AttemptId& attempt);
  void OnStillPending(const Decision& decision);
  void OnPrimaryEnded(BucketId bucket);

 private:
  struct Waiter {
    uint64_t query_id = 0;  // 0 for a read.
    bool ignores_pending = false;
    ReplyCode timeout_code = ReplyCode::kUnavailable;  // kConflict after an ignored answer.
    Time deadline{};
    size_t retained_bytes = 0;
    ResumeCallback resume;
  };
  using LockId = std::pair<BucketId, AttemptId>;

  void AddWaiter(const LockId& lock, Waiter waiter);
  // Resumes the waiters of `lock` that satisfy `predicate`, in order of arrival.
  template <typename Predicate>
  void ResumeWaiters(const LockId& lock, ReplyCode code, const Predicate& predicate);
  void ExpireWaiters();

  TransactionContext& context_;
  std::map<LockId, std::vector<Waiter>> waiters_;
  size_t retained_bytes_ = 0;
  uint64_t next_query_id_ = 1;
  Timer expiry_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_LOCK_WAITERS_H_
