// The policy constants of the client library. See tuning.h.
#ifndef PAIRKV_POLICY_CLIENT_TUNING_H_
#define PAIRKV_POLICY_CLIENT_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

// See CreditTable and RefusalPolicy.
struct CreditTuning {
  // The credit of a new client at each node, until the node's first reply.
  uint32_t initial_call_count = 16;
  uint32_t initial_rate = 500;
  // A node renews its limit with its replies. One that has failed, or is not asked, does not.
  Duration lifetime = std::chrono::milliseconds(500);
  // How long a client refuses calls before it confirms that its backlog would still grow.
  Duration refusal_duration = std::chrono::seconds(4);
  // Of a client's LoadReports to one node, which only accompany requests.
  Duration report_interval = std::chrono::milliseconds(100);
  // The longest delay of a refusal's callback, which is the backoff of callers that repeat at once.
  Duration refusal_delay = std::chrono::milliseconds(4);
};

struct ClientTuning {
  CreditTuning credit;
  // A request that is older starts long polls for a new route.
  RoundTripMultiple overdue_age{4, std::chrono::milliseconds(10), std::chrono::milliseconds(40)};
  // A pair or a node that has answered nothing for this long is suspected of having failed.
  RoundTripMultiple response_timeout{8, std::chrono::milliseconds(50)};
  // A primary that has answered nothing for this long, and is still up, is probed through another
  // node. Most failovers end sooner. It is also the timeout of that probe.
  RoundTripMultiple relay_delay{24, std::chrono::milliseconds(150)};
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
    randomizer.ScaleParameters(credit.lifetime, credit.refusal_duration, credit.refusal_delay,
                               credit.report_interval, overdue_age, response_timeout, relay_delay,
                               repeat_interval, max_conflict_backoff_factor, suspension_duration,
                               max_one_round_latency, max_outcome_delay);
    randomizer.DrawParameter(credit.initial_call_count, 1, 8);
  }
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_CLIENT_TUNING_H_
