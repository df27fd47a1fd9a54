// Shares a saturated core among connections whose commands may not be refused. See
// journal/gateway-overload.md.
#ifndef PAIRKV_RESP_BACKLOG_SCHEDULER_H_
#define PAIRKV_RESP_BACKLOG_SCHEDULER_H_

#include <limits>
#include <list>
#include <map>
#include <optional>

#include "runtime/runtime.h"

namespace pairkv::resp {

// Replies are in order, so a connection that gets less than it sends has only late ones, and equal
// shares of an overloaded core make all replies late. So a connection without a backlog never waits
// here. Of the others only a limited number have a call at a time, the newest backlogs first. The
// limit falls whenever a further connection gets a backlog, and rises otherwise. Each waiter gets a
// small call in time, so every pipeline makes progress.
class BacklogScheduler {
 public:
  // One connection, which has one call at a time.
  class Account {
   public:
    // `on_grant` runs when a wait ends, and must not use the scheduler.
    Account(BacklogScheduler& scheduler, Callback on_grant)
        : scheduler_(scheduler), on_grant_(std::move(on_grant)) {}
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    // Returns the most tasks for a call whose first task has `receive_time`, or 0 and waits.
    size_t RequestCall(Time receive_time);
    void BeginCall();
    void EndCall();

   private:
    friend class BacklogScheduler;

    struct Wait {
      Time start_time;
      std::multimap<Time, Account*>::iterator by_receive_time;
      std::list<Account*>::iterator by_start_time;
    };

    void CancelWait();
    void Grant(size_t task_count);

    BacklogScheduler& scheduler_;
    Callback on_grant_;
    std::optional<Wait> wait_;
    size_t granted_count_ = 0;  // For the next call. 0 while it waits.
    bool has_backlog_ = false;  // At the latest request.
    bool is_counted_ = false;   // In `running_count_`.
  };

  // `iterations` has the durations of the loop's work.
  BacklogScheduler(Runtime& runtime, const DurationHistogram& iterations)
      : runtime_(runtime), iterations_(iterations) {}

  bool has_waiters() const { return !waiters_by_start_time_.empty(); }

 private:
  static constexpr size_t kNoLimit = SIZE_MAX;
  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();

  void StartInterval();
  void EndInterval();
  // Lets the connections whose calls have just ended ask first.
  void DeferGrant();
  void GrantNewestBacklog();
  void GrantOverdueWaiters();

  Runtime& runtime_;
  const DurationHistogram& iterations_;
  std::multimap<Time, Account*> waiters_by_receive_time_;
  std::list<Account*> waiters_by_start_time_;  // The same accounts.
  size_t running_count_ = 0;                   // The full-size calls of connections with a backlog.
  double running_limit_ = kUnlimited;          // At least 1.

  // It runs while a connection has a backlog, and so while there is a limit.
  Timer interval_timer_{runtime_, [this] { EndInterval(); }};
  Time interval_start_time_{};
  Duration interval_start_busy_time_{};
  size_t new_backlog_count_ = 0;  // In the interval.
  Time backlog_time_{};           // When a connection last had one.
  Timer grant_timer_{runtime_, [this] { GrantNewestBacklog(); }};
  uint64_t& wait_count_ = runtime_.counters().Get("resp_backlog_waits");
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_BACKLOG_SCHEDULER_H_
