#include "resp/backlog_scheduler.h"

#include <algorithm>
#include <utility>

namespace pairkv::resp {
namespace {

double Env(const char* n, double d) { const char* v = getenv(n); return v ? atof(v) : d; } // TEMP
constexpr Duration kBacklogInterval = std::chrono::milliseconds(20);
const Duration kMinBacklogAge(static_cast<int64_t>(1000 * Env("AGE", 25)));
const Duration kMaxRunningWork(static_cast<int64_t>(1000 * Env("WORK", 8)));
constexpr Duration kMaxBacklogWait = std::chrono::milliseconds(400);
// The loop is saturated above the first share of its time, and has capacity to spare below the
// second.
const double kLimitedBusyShare = Env("HI", 0.85);
const double kSpareBusyShare = Env("LO", 0.7);
// Of the capacity, for the overdue waiters.
constexpr double kOverdueShare = 0.04;
// A smaller call would cost nearly as much.
constexpr size_t kMinGrantedCount = 32;

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

BacklogScheduler::Account::~Account() {
  CancelRequest();
  EndCall(0);
}

size_t BacklogScheduler::Account::RequestCall(Time receive_time) {
  if (granted_count_ > 0 || wait_) return granted_count_;
  const Time now = scheduler_.runtime_.GetTime();
  if (now - receive_time < kMinBacklogAge) return kNoLimit;
  scheduler_.backlog_time_ = now;
  if (!scheduler_.interval_timer_.is_running()) scheduler_.StartInterval();
  if (scheduler_.running_limit_ == kNoLimit) return kNoLimit;
  std::list<Account*>& waiters = scheduler_.waiters_by_start_time_;
  wait_ = {now, scheduler_.waiters_by_receive_time_.emplace(receive_time, this),
           waiters.insert(waiters.end(), this)};
  ++scheduler_.wait_count_;
  scheduler_.DeferGrant();
  return 0;
}

void BacklogScheduler::Account::CancelRequest() {
  if (!wait_) return;
  scheduler_.waiters_by_receive_time_.erase(wait_->by_receive_time);
  scheduler_.waiters_by_start_time_.erase(wait_->by_start_time);
  wait_.reset();
}

void BacklogScheduler::Account::BeginCall(size_t task_count) {
  CancelRequest();
  granted_count_ = 0;
  running_count_ = task_count;
  scheduler_.running_count_ += task_count;
}

void BacklogScheduler::Account::EndCall(size_t finished_count) {
  scheduler_.running_count_ -= std::exchange(running_count_, 0);
  scheduler_.finished_count_ += finished_count;
  scheduler_.DeferGrant();
}

void BacklogScheduler::StartInterval() {
  interval_start_time_ = runtime_.GetTime();
  interval_start_busy_time_ = iterations_.total_duration();
  finished_count_ = 0;
  interval_timer_.Start(kBacklogInterval);
}

void BacklogScheduler::EndInterval() {
  const Time now = runtime_.GetTime();
  if (!has_waiters() && now - backlog_time_ > kMaxBacklogWait) {
    running_limit_ = kNoLimit;
    tasks_per_second_ = 0;
    return;
  }
  const double seconds = ToSeconds(now - interval_start_time_);
  const double busy_share =
      ToSeconds(iterations_.total_duration() - interval_start_busy_time_) / seconds;
  // A limit that followed each fall of the rate would lower the rate further.
  const double rate = static_cast<double>(finished_count_) / seconds;
  tasks_per_second_ += (rate > tasks_per_second_ ? 0.5 : 0.05) * (rate - tasks_per_second_);
  const size_t min_limit = std::max(
      kMinGrantedCount, static_cast<size_t>(tasks_per_second_ * ToSeconds(kMaxRunningWork)));
  if (busy_share >= kLimitedBusyShare) {
    running_limit_ = running_limit_ == kNoLimit ? min_limit : std::max(min_limit, running_limit_ / 4 * 3);
  } else if (busy_share < kSpareBusyShare && has_waiters()) {
    // The running calls wait for the nodes, and not for this core.
    running_limit_ = std::max(running_limit_, running_count_) * 3 / 2;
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

// The next grant follows this one's call, whose size is not known yet.
void BacklogScheduler::GrantNewestBacklog() {
  if (!has_waiters() || running_count_ >= running_limit_) return;
  GrantCall(*waiters_by_receive_time_.rbegin()->second,
            std::max(running_limit_ - running_count_, kMinGrantedCount));
  DeferGrant();
}

void BacklogScheduler::GrantOverdueWaiters() {
  if (!has_waiters()) return;
  const auto total_count =
      static_cast<size_t>(kOverdueShare * tasks_per_second_ * ToSeconds(kMaxBacklogWait));
  const size_t task_count = std::max<size_t>(total_count / waiters_by_start_time_.size(), 1);
  while (has_waiters() && runtime_.GetTime() - waiters_by_start_time_.front()->wait_->start_time >=
                              kMaxBacklogWait) {
    GrantCall(*waiters_by_start_time_.front(), task_count);
  }
}

void BacklogScheduler::GrantCall(Account& account, size_t task_count) {
  account.CancelRequest();
  account.granted_count_ = task_count;
  account.on_grant_();
}

}  // namespace pairkv::resp
