// The policy constants of a node's commit protocol and reads. See tuning.h.
#ifndef PAIRKV_POLICY_TRANSACTION_TUNING_H_
#define PAIRKV_POLICY_TRANSACTION_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

struct TransactionTuning {
  // How often timeouts are checked while anything waits.
  Duration poll_interval = std::chrono::milliseconds(10);
  // The longest wait of a request for a route, a lock's outcome or a position in a queue.
  Duration max_wait = std::chrono::seconds(1);
  // The longest wait for a lock's home to answer. Outcome queries start at this interval.
  Duration query_timeout = std::chrono::milliseconds(40);
  // The longest wait of a transaction for another one's votes: for a pending writer of a contended
  // key, or for the owner of an exclusive lock while it holds shared ones.
  Duration response_timeout = std::chrono::milliseconds(100);
  // After this the home aborts. Large transactions get more time.
  Duration vote_timeout = std::chrono::milliseconds(300);

  // The longest wait of a contended key for the retry of its reservation's holder.
  Duration grant_timeout = std::chrono::milliseconds(50);
  // Once the oldest waiter of a key has waited this long, newer ones go first.
  Duration backlog_age = std::chrono::milliseconds(40);
  // In a backlog the oldest waiter goes after this many newer ones, so none starves.
  uint32_t max_bypass_count = 3;
  // This many waiters of a key lock their other keys ahead of their grant.
  size_t prepare_lookahead = 4;
  // No grant follows this many pending writers of a key. With 0, no value is speculative.
  size_t max_pending_writer_count = 16;

  // The first attempt in a queue of overlapping writes prepares again at most this often.
  uint32_t max_restart_count = 3;

  // Partial votes save a hop and cost two messages for each participant. They are used from this
  // round trip on, while the node coordinates fewer than `max_partial_vote_attempt_count` attempts.
  Duration min_partial_vote_round_trip = std::chrono::milliseconds(2);
  size_t max_partial_vote_attempt_count = 16;

  void RandomizeParameters(TuningRandomizer& randomizer) {
    randomizer.ScaleParameters(poll_interval, max_wait, query_timeout, response_timeout,
                               vote_timeout, grant_timeout, backlog_age, max_bypass_count,
                               prepare_lookahead, min_partial_vote_round_trip,
                               max_partial_vote_attempt_count);
    randomizer.DrawParameter(max_restart_count, 0, 8);
    randomizer.DrawParameter(max_pending_writer_count, 0, 8);
  }
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_TRANSACTION_TUNING_H_
