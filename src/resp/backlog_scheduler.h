// Shares a saturated core among connections whose commands may not be refused. See
// journal/gateway-overload.md.
#ifndef PAIRKV_RESP_BACKLOG_SCHEDULER_H_
#define PAIRKV_RESP_BACKLOG_SCHEDULER_H_

#include <list>
#include <map>
#include <optional>

#include "runtime/runtime.h"

namespace pairkv::resp {

// Replies are in order, so a connection that gets less than it sends has only late ones, and equal
// shares of an overloaded core make all replies late. So connections without a backlog never wait
// here, and the others get the remaining capacity, the one with the newest backlog first. The one
// that has waited longest still gets a small call in time, so every pipeline makes progress.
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
    void CancelRequest();
    void BeginCall(size_t task_count);
    // `finished_count` of the call's tasks have their replies.
    void EndCall(size_t finished_count);

   private:
    friend class BacklogScheduler;

    struct Wait {
      Time start_time;
      std::multimap<Time, Account*>::iterator by_receive_time;
      std::list<Account*>::iterator by_start_time;
    };

    BacklogScheduler& scheduler_;
    Callback on_grant_;
    std::optional<Wait> wait_;
    size_t granted_count_ = 0;  // For the next call. 0 while it waits.
    size_t running_count_ = 0;
  };

  // `iterations` has the durations of the loop's work.
  BacklogScheduler(Runtime& runtime, const DurationHistogram& iterations)
      : runtime_(runtime), iterations_(iterations) {}

  bool has_waiters() const { return !waiters_by_start_time_.empty(); }

 private:
  static constexpr size_t kNoLimit = SIZE_MAX;

  void StartInterval();
  void EndInterval();
  // Lets the connections whose calls have just ended ask first.
  void DeferGrant();
  void GrantNewestBacklog();
  void GrantOverdueWaiters();
  static void GrantCall(Account& account, size_t task_count);

  Runtime& runtime_;
  const DurationHistogram& iterations_;
  std::multimap<Time, Account*> waiters_by_receive_time_;
  std::list<Account*> waiters_by_start_time_;  // The same accounts.
  size_t running_count_ = 0;                   // The sum over all accounts.
  size_t running_limit_ = kNoLimit;            // Above it, no backlog starts a call.
  double tasks_per_second_ = 0;                // Near the highest of the recent intervals.

  // It runs while any connection has a backlog, and so while there is a limit.
  Timer interval_timer_{runtime_, [this] { EndInterval(); }};
  Time interval_start_time_{};
  Duration interval_start_busy_time_{};
  size_t finished_count_ = 0;  // In the interval.
  Time backlog_time_{};        // When a connection last had one.
  Timer grant_timer_{runtime_, [this] { GrantNewestBacklog(); }};
  uint64_t& wait_count_ = runtime_.counters().Get("resp_backlog_waits");
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_BACKLOG_SCHEDULER_H_
