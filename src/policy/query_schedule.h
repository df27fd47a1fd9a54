// When a participant asks for the outcome of a prepared write. See journal/outcome-queries.md.
#ifndef PAIRKV_POLICY_QUERY_SCHEDULE_H_
#define PAIRKV_POLICY_QUERY_SCHEDULE_H_

#include "policy/transaction_tuning.h"

namespace pairkv {

// An outcome that is only late needs no query, and in an overload every outcome is late. So the
// first query waits for several times the mean lifetime of this node's locks, and each further one
// doubles the delay. After a failure that may have lost the outcome, the first query is due at
// once.
class QuerySchedule {
 public:
  // The schedule's state for one prepared write.
  struct Lock {
    Time prepare_time{};
    Time last_query_time{};
    uint32_t query_count = 0;  // Since the last failure or the first waiter.
    bool has_met_failure = false;
    bool has_had_waiters = false;
  };

  explicit QuerySchedule(const TransactionTuning& tuning) : tuning_(tuning) {}

  // Follows a reset of a link, or a change of a route, that the outcome of `lock` needs.
  static void RecordFailure(Lock& lock) {
    lock = {.prepare_time = lock.prepare_time, .has_met_failure = true};
  }
  // `lock` has its outcome.
  void RecordUnlock(const Lock& lock, Time now);
  // Returns true, and counts the query as sent, if one is due. `has_waiters` says whether a request
  // waits for `lock`.
  bool TryStartQuery(Lock& lock, bool has_waiters, Time now) const;

 private:
  const TransactionTuning& tuning_;
  Duration mean_lock_duration_{};  // A moving average over the locks that met no failure.
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_QUERY_SCHEDULE_H_
