// Decides whether a client refuses the calls that exceed its credit at an overloaded node.
#ifndef PAIRKV_POLICY_REFUSAL_POLICY_H_
#define PAIRKV_POLICY_REFUSAL_POLICY_H_

#include "policy/call_counter.h"
#include "policy/client_tuning.h"

namespace pairkv {

// Callers that repeat a refused call look like an open loop, and would sustain the overload for
// ever. So a client refuses only after a *probe*, in which its own unfinished calls have grown
// without refusals, and repeats that probe periodically.
class RefusalPolicy {
 public:
  // `tuning` outlives the policy. Refusals start only once a call has waited `max_queue_delay`.
  RefusalPolicy(const CreditTuning& tuning, Duration max_queue_delay)
      : tuning_(tuning), max_queue_delay_(max_queue_delay) {}

  bool is_refusing() const { return is_refusing_; }
  // For each call without credit, also before its node reports an overload. `oldest_wait` is of its
  // queue.
  void RecordExcessCall(Time now, const CallCounts& counts, size_t unfinished_count,
                        Duration oldest_wait);

 private:
  void StartPhase(Time now, bool is_refusing);

  const CreditTuning& tuning_;
  const Duration max_queue_delay_;
  Time last_excess_time_ = Time::min() / 2;
  bool has_refused_ = false;  // In this overload.
  bool is_refusing_ = false;  // Otherwise the phase is a probe.
  Time phase_start_time_{};
  int64_t excess_count_ = 0;  // In the phase.
  CallCounts baseline_;       // At the peak of the backlog at the start of the probe.
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_REFUSAL_POLICY_H_
