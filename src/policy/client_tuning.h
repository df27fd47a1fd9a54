// The policy constants of the client library. See tuning.h.
#ifndef PAIRKV_POLICY_CLIENT_TUNING_H_
#define PAIRKV_POLICY_CLIENT_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

// See ConcurrencyLimit.
struct ConcurrencyTuning {
  // The limit without overload, for each node of the cluster.
  size_t max_calls_per_node = 384;
  // The median latency of a call under overload. A trade takes up to ten times as long as that.
  Duration target_latency = std::chrono::milliseconds(10);
  // The shortest time over which arrivals and answers are compared.
  Duration observation_period = std::chrono::milliseconds(300);
  // Overloaded clients measure the base latency at each multiple of this in Unix time.
  Duration drain_interval = std::chrono::seconds(3);
};

struct ClientTuning {
  ConcurrencyTuning concurrency;
  // A request that is older starts long polls for a new route.
  RoundTripMultiple overdue_age{4, std::chrono::milliseconds(10), std::chrono::milliseconds(40)};
  // A pair or a node that has answered nothing for this long is suspected of having failed.
  RoundTripMultiple response_timeout{8, std::chrono::milliseconds(50)};
  // Of pings, reports, added long polls, map pulls and seeds, and the longest reconnect or retry
  // delay after a failure.
  Duration repeat_interval = std::chrono::milliseconds(200);
  // The longest delay after a lock conflict, in round trips.
  uint32_t max_conflict_backoff_factor = 8;
  // A node that has refused an optional kind of request is not sent that kind for this long.
  Duration suspension_duration = std::chrono::seconds(1);
  // With slower replies the nodes take one-round locks for orphaned, and their recoveries add load.
  Duration max_one_round_latency = std::chrono::milliseconds(45);
  // How long the outcome of a one-round commit may wait for another request to its node.
  Duration max_outcome_delay = std::chrono::milliseconds(1);

  void RandomizeParameters(TuningRandomizer& randomizer) {
    randomizer.ScaleParameters(concurrency.target_latency, concurrency.observation_period,
                               concurrency.drain_interval, overdue_age, response_timeout,
                               repeat_interval, max_conflict_backoff_factor, suspension_duration,
                               max_one_round_latency, max_outcome_delay);
    randomizer.DrawParameter(concurrency.max_calls_per_node, 1, 8);
  }
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_CLIENT_TUNING_H_
