#include "transaction/lock_waiters.h"

#include <algorithm>

namespace pairkv {
namespace {
constexpr size_t kWaiterOverheadBytes = 512;
}  // namespace

ReplyCode LockWaiters::TryWait(const Bucket& bucket, const LockConflict& conflict,
                               const LockWait& wait, const Options& options,
                               ResumeCallback resume) {
  const PreparedWrite& owner = *conflict.owner;
  const AttemptId& attempt = owner.entry.attempt;
  if (wait.code != ReplyCode::kOk) return wait.code;
  if (account_.ExceedsShare() || !context_.node.map.IsActive(attempt.home)) {
    return ReplyCode::kUnavailable;
  }
  Waiter waiter{options, {wait.arrival_index, ReplyCode::kUnavailable}};
  waiter.resume = std::move(resume);
  if (options.is_read_only && owner.GetLockMode() == LockMode::kExclusive) {
    waiter.deadline = context_.GetTime() + context_.tuning.response_timeout;
  } else {
    waiter.deadline = context_.GetTime() + context_.tuning.query_timeout;
    // A request could otherwise wait for one running owner after another.
    waiter.options.ignores_pending &= owner.index <= wait.arrival_index;
    if (conflict.shared_key) {
      waiter.priority = starved_writes_.RecordConflict(bucket, *conflict.shared_key);
    }
    waiter.options.ignores_pending |= waiter.priority != nullptr;
    waiter.query_id = ++last_query_id_;
    context_.SendToPrimary(
        attempt.home, DecisionQuery{attempt, bucket.id, waiter.query_id, /*has_waiters=*/true});
  }
  AddWaiter({bucket.id, attempt}, std::move(waiter));
  return ReplyCode::kOk;
}

ReplyCode LockWaiters::TryWaitForOutcome(const Bucket& bucket, const PreparedWrite& owner,
                                         const LockWait& wait, Time deadline, size_t retained_bytes,
                                         ResumeCallback resume) {
  if (context_.GetTime() >= deadline) return ReplyCode::kUnavailable;
  if (account_.ExceedsShare()) return ReplyCode::kOverloaded;
  context_.node.CountEvent("reads_waited_for_lock");
  AddWaiter({bucket.id, owner.entry.attempt}, {.options = {.retained_bytes = retained_bytes},
                                               .wait = wait,
                                               .deadline = deadline,
                                               .resume = std::move(resume)});
  return ReplyCode::kOk;
}

bool LockWaiters::IsWaiting(BucketId bucket, uint64_t client_id, uint64_t request_id) const {
  const auto is_request = [&](const Waiter& waiter) {
    const Caller& caller = waiter.options.caller;
    return caller.client_id == client_id && caller.request_id == request_id;
  };
  for (auto lock = waiters_.lower_bound({bucket, {}});
       lock != waiters_.end() && lock->first.first == bucket; ++lock) {
    if (std::ranges::any_of(lock->second, is_request)) return true;
  }
  return false;
}

void LockWaiters::OnUnlocked(BucketId bucket, const AttemptId& attempt) {
  // Reads go first, because a resumed write may lock the key again.
  for (const bool resumes_writes : {false, true}) {
    ResumeWaiters({bucket, attempt}, [&](Waiter& waiter) {
      waiter.wait.code = ReplyCode::kOk;
      return resumes_writes || waiter.query_id == 0;
    });
  }
}

void LockWaiters::OnStillPending(const Decision& decision) {
  ResumeWaiters({decision.bucket, decision.attempt}, [&](Waiter& waiter) {
    if (waiter.query_id == 0 || waiter.query_id > decision.query_id) return false;
    waiter.wait.code = ReplyCode::kConflict;
    return !waiter.options.ignores_pending;
  });
}

void LockWaiters::OnPrimaryEnded(BucketId bucket) {
  for (auto lock = waiters_.lower_bound({bucket, {}});
       lock != waiters_.end() && lock->first.first == bucket;
       lock = waiters_.lower_bound({bucket, {}})) {
    OnUnlocked(bucket, AttemptId(lock->first.second));
  }
}

void LockWaiters::AddWaiter(const LockId& lock, Waiter waiter) {
  account_.AddBytes(waiter.options.retained_bytes + kWaiterOverheadBytes);
  waiters_[lock].push_back(std::move(waiter));
  expiry_timer_.Start(context_.tuning.poll_interval);
}

template <typename Predicate>
void LockWaiters::ResumeWaiters(const LockId& lock, const Predicate& predicate) {
  const auto iterator = waiters_.find(lock);
  if (iterator == waiters_.end()) return;
  std::vector<Waiter> resumed;
  for (Waiter& waiter : iterator->second) {
    if (predicate(waiter)) resumed.push_back(std::exchange(waiter, {}));
  }
  std::erase_if(iterator->second, [](const Waiter& waiter) { return waiter.resume == nullptr; });
  if (iterator->second.empty()) waiters_.erase(iterator);
  for (Waiter& waiter : resumed) {
    account_.RemoveBytes(waiter.options.retained_bytes + kWaiterOverheadBytes);
    if (waiter.wait.code == ReplyCode::kUnavailable) context_.node.CountEvent("lock_wait_timeouts");
    waiter.resume(waiter.wait);
  }
}

void LockWaiters::ExpireWaiters() {
  const Time now = context_.GetTime();
  std::vector<LockId> locks;
  locks.reserve(waiters_.size());
  for (const auto& [lock, waiters] : waiters_) locks.push_back(lock);
  for (const LockId& lock : locks) {
    ResumeWaiters(lock, [now](const Waiter& waiter) { return waiter.deadline <= now; });
  }
  if (!waiters_.empty()) expiry_timer_.Start(context_.tuning.poll_interval);
}

}  // namespace pairkv
