#include "resp/backlog_scheduler.h"

#include <algorithm>
#include <utility>

namespace pairkv::resp {
namespace {

constexpr Duration kBacklogInterval = std::chrono::milliseconds(20);
// A connection has a backlog if its next task has waited this long.
constexpr Duration kMinBacklogAge = std::chrono::milliseconds(35);
constexpr Duration kMaxBacklogWait = std::chrono::milliseconds(400);
// Below this share of busy time the calls wait for the nodes, and not for each other.
constexpr double kMinLimitedBusyShare = 0.6;
// The lowest limit, and its rise in an interval: as numbers, and as shares of the backlogs.
constexpr double kMinRunningLimit = 2;
constexpr double kMinRunningShare = 0.2;
constexpr double kMinStep = 0.25;
constexpr double kStepShare = 0.006;
// What all waiters together get in kMaxBacklogWait, or one task each.
constexpr size_t kOverdueTaskCount = 512;

}  // namespace

BacklogScheduler::Account::~Account() {
  CancelWait();
  EndCall();
}

size_t BacklogScheduler::Account::RequestCall(Time receive_time) {
  if (granted_count_ > 0 || wait_) return granted_count_;
  const Time now = scheduler_.runtime_.GetTime();
  const bool had_backlog = std::exchange(has_backlog_, now - receive_time >= kMinBacklogAge);
  if (!has_backlog_) return kNoLimit;
  scheduler_.backlog_time_ = now;
  if (!scheduler_.interval_timer_.is_running()) scheduler_.StartInterval();
  if (!had_backlog) ++scheduler_.new_backlog_count_;
  if (scheduler_.running_limit_ == kUnlimited) return kNoLimit;
  std::list<Account*>& waiters = scheduler_.waiters_by_start_time_;
  wait_ = {now, scheduler_.waiters_by_receive_time_.emplace(receive_time, this),
           waiters.insert(waiters.end(), this)};
  ++scheduler_.wait_count_;
  scheduler_.DeferGrant();
  return 0;
}

void BacklogScheduler::Account::BeginCall() {
  CancelWait();
  const bool is_small = granted_count_ > 0 && granted_count_ != kNoLimit;
  granted_count_ = 0;
  if (has_backlog_ && !is_small && !std::exchange(is_counted_, true)) ++scheduler_.running_count_;
}

void BacklogScheduler::Account::EndCall() {
  if (!std::exchange(is_counted_, false)) return;
  --scheduler_.running_count_;
  scheduler_.DeferGrant();
}

void BacklogScheduler::Account::CancelWait() {
  if (!wait_) return;
  scheduler_.waiters_by_receive_time_.erase(wait_->by_receive_time);
  scheduler_.waiters_by_start_time_.erase(wait_->by_start_time);
  wait_.reset();
}

void BacklogScheduler::Account::Grant(size_t task_count) {
  CancelWait();
  granted_count_ = task_count;
  on_grant_();
}

void BacklogScheduler::StartInterval() {
  interval_start_time_ = runtime_.GetTime();
  interval_start_busy_time_ = iterations_.total_duration();
  new_backlog_count_ = 0;
  interval_timer_.Start(kBacklogInterval);
}

void BacklogScheduler::EndInterval() {
  const Time now = runtime_.GetTime();
  if (!has_waiters() && now - backlog_time_ > kMaxBacklogWait) {
    running_limit_ = kUnlimited;
    return;
  }
  const bool is_busy = iterations_.total_duration() - interval_start_busy_time_ >=
                       kMinLimitedBusyShare * (now - interval_start_time_);
  const auto backlog_count = static_cast<double>(running_count_ + waiters_by_start_time_.size());
  if (is_busy && new_backlog_count_ > 0) {
    running_limit_ = std::max({std::min(running_limit_, static_cast<double>(running_count_)) / 2,
                               kMinRunningShare * backlog_count, kMinRunningLimit});
  } else if (has_waiters()) {
    running_limit_ += is_busy ? std::max(kStepShare * backlog_count, kMinStep) : running_limit_;
  }
  StartInterval();
  GrantOverdueWaiters();
  DeferGrant();
}

void BacklogScheduler::DeferGrant() {
  if (!has_waiters()) return;
  grant_timer_.Stop();
  grant_timer_.Defer();
}

// The next grant follows this one's call. A connection may not start one after all.
void BacklogScheduler::GrantNewestBacklog() {
  if (!has_waiters() || static_cast<double>(running_count_ + 1) > running_limit_) return;
  waiters_by_receive_time_.rbegin()->second->Grant(kNoLimit);
  DeferGrant();
}

void BacklogScheduler::GrantOverdueWaiters() {
  if (!has_waiters()) return;
  const size_t task_count = std::max<size_t>(kOverdueTaskCount / waiters_by_start_time_.size(), 1);
  const Time min_start_time = runtime_.GetTime() - kMaxBacklogWait;
  while (has_waiters() && waiters_by_start_time_.front()->wait_->start_time <= min_start_time) {
    waiters_by_start_time_.front()->Grant(task_count);
  }
}

}  // namespace pairkv::resp
