// When a participant asks for the outcome of a prepared write. See journal/outcome-queries.md.
#ifndef PAIRKV_TRANSACTION_QUERY_SCHEDULE_H_
#define PAIRKV_TRANSACTION_QUERY_SCHEDULE_H_

#include "store/bucket_state.h"

namespace pairkv {

// An outcome that is only late needs no query, and in an overload every outcome is late. So the
// first query waits for several times the mean lifetime of this node's locks, and each further one
// doubles the delay. After a failure that may have lost the outcome, the first query is due at
// once.
class QuerySchedule {
 public:
  static constexpr Duration kMinInterval = std::chrono::milliseconds(40);

  // Follows a reset of a link, or a change of a route, that the outcome of `prepared` needs.
  static void RecordFailure(const PreparedWrite& prepared);
  // `prepared` has its outcome.
  void RecordUnlock(const PreparedWrite& prepared, Time now);
  // Returns true, and counts the query as sent, if one is due. `has_waiters` says whether a request
  // waits for one of the locks of `prepared`.
  bool TryStartQuery(const PreparedWrite& prepared, bool has_waiters, Time now) const;

 private:
  Duration mean_lock_duration_{};  // A moving average over the locks that met no failure.
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_QUERY_SCHEDULE_H_
