#include "transaction/lock_waiters.h"

#include <algorithm>

namespace pairkv {
namespace {

constexpr Duration kLockingReadTimeout = std::chrono::milliseconds(100);
constexpr Duration kAnswerTimeout = std::chrono::milliseconds(40);
constexpr Duration kExpiryInterval = std::chrono::milliseconds(10);
constexpr size_t kWaiterOverheadBytes = 512;
constexpr size_t kMaxRetainedBytes = size_t{128} << 20U;

bool AwaitsOutcome(const PreparedWrite& owner, bool is_read_only) {
  return is_read_only && owner.GetLockMode() == LockMode::kExclusive;
}

}  // namespace

LockWaiters::LockWaiters(TransactionContext& context)
    : context_(context), expiry_timer_(context.node.runtime, [this] { ExpireWaiters(); }) {}

bool LockWaiters::CanWait(const PreparedWrite& owner, bool is_read_only,
                          LogIndex arrival_index) const {
  if (arrival_index == 0 || GetRefusalCode(owner) != ReplyCode::kConflict) return false;
  return AwaitsOutcome(owner, is_read_only) || owner.index <= arrival_index;
}

ReplyCode LockWaiters::GetRefusalCode(const PreparedWrite& owner) const {
  return IsFull() || !context_.node.map.IsActive(owner.entry.attempt.home) ? ReplyCode::kUnavailable
                                                                           : ReplyCode::kConflict;
}

void LockWaiters::Wait(const Bucket& bucket, const PreparedWrite& owner, bool is_read_only,
                       size_t retained_bytes, ResumeCallback resume, bool ignores_pending) {
  if (AwaitsOutcome(owner, is_read_only)) {
    return WaitForOutcome(bucket, owner, context_.node.runtime.GetTime() + kLockingReadTimeout,
                          retained_bytes, std::move(resume));
  }
  const AttemptId& attempt = owner.entry.attempt;
  const uint64_t query_id = next_query_id_++;
  context_.SendToPrimary(attempt.home,
                         DecisionQuery{attempt, bucket.id, query_id, /*has_waiters=*/true});
  AddWaiter({bucket.id, attempt},
            {query_id, ignores_pending, ReplyCode::kUnavailable,
             context_.node.runtime.GetTime() + kAnswerTimeout, retained_bytes, std::move(resume)});
}

void LockWaiters::WaitForOutcome(const Bucket& bucket, const PreparedWrite& owner, Time deadline,
                                 size_t retained_bytes, ResumeCallback resume) {
  AddWaiter({bucket.id, owner.entry.attempt},
            {.deadline = deadline, .retained_bytes = retained_bytes, .resume = std::move(resume)});
}

bool LockWaiters::IsFull() const { return retained_bytes_ > kMaxRetainedBytes; }

void LockWaiters::OnUnlocked(BucketId bucket, const AttemptId& attempt) {
  // Reads go first, because a resumed write may lock the key again.
  ResumeWaiters({bucket, attempt}, ReplyCode::kOk,
                [](const Waiter& waiter) { return waiter.query_id == 0; });
  ResumeWaiters({bucket, attempt}, ReplyCode::kOk, [](const Waiter&) { return true; });
}

void LockWaiters::OnStillPending(const Decision& decision) {
  ResumeWaiters({decision.bucket, decision.attempt}, ReplyCode::kConflict, [&](Waiter& waiter) {
    if (waiter.query_id == 0 || waiter.query_id > decision.query_id) return false;
    waiter.timeout_code = ReplyCode::kConflict;
    return !waiter.ignores_pending;
  });
}

void LockWaiters::OnPrimaryEnded(BucketId bucket) {
  for (auto iterator = waiters_.lower_bound({bucket, {}});
       iterator != waiters_.end() && iterator->first.first == bucket;
       iterator = waiters_.lower_bound({bucket, {}})) {
    OnUnlocked(bucket, AttemptId(iterator->first.second));
  }
}

void LockWaiters::AddWaiter(const LockId& lock, Waiter waiter) {
  waiter.retained_bytes += kWaiterOverheadBytes;
  retained_bytes_ += waiter.retained_bytes;
  waiters_[lock].push_back(std::move(waiter));
  expiry_timer_.Start(kExpiryInterval);
}

template <typename Predicate>
void LockWaiters::ResumeWaiters(const LockId& lock, ReplyCode code, const Predicate& predicate) {
  const auto iterator = waiters_.find(lock);
  if (iterator == waiters_.end()) return;
  std::vector<Waiter> resumed;
  for (Waiter& waiter : iterator->second) {
    if (predicate(waiter)) resumed.push_back(std::exchange(waiter, {}));
  }
  std::erase_if(iterator->second, [](const Waiter& waiter) { return waiter.resume == nullptr; });
  if (iterator->second.empty()) waiters_.erase(iterator);
  for (Waiter& waiter : resumed) {
    retained_bytes_ -= waiter.retained_bytes;
    const ReplyCode waiter_code = code == ReplyCode::kUnavailable ? waiter.timeout_code : code;
    if (waiter_code == ReplyCode::kUnavailable) context_.node.CountEvent("lock_wait_timeouts");
    waiter.resume(waiter_code);
  }
}

void LockWaiters::ExpireWaiters() {
  const Time now = context_.node.runtime.GetTime();
  std::vector<LockId> locks;
  locks.reserve(waiters_.size());
  for (const auto& [lock, waiters] : waiters_) locks.push_back(lock);
  for (const LockId& lock : locks) {
    ResumeWaiters(lock, ReplyCode::kUnavailable,
                  [now](const Waiter& waiter) { return waiter.deadline <= now; });
  }
  if (!waiters_.empty()) expiry_timer_.Start(kExpiryInterval);
}

}  // namespace pairkv
