// Tells an overload from callers that only repeat their refused calls at once.
#ifndef PAIRKV_POLICY_CLOSED_LOOP_PROBE_H_
#define PAIRKV_POLICY_CLOSED_LOOP_PROBE_H_

#include "policy/client_tuning.h"

namespace pairkv {

// In both cases calls arrive faster than they are answered. The probe suspends the refusals for a
// moment, which ends that excess only in a closed loop.
class ClosedLoopProbe {
 public:
  // No call may be refused meanwhile.
  bool is_running() const { return phase_ != Phase::kRefusing; }

  void RecordArrival() { ++arrival_count_; }
  void RecordAnswer() { ++answer_count_; }
  // Call it once in each round. Returns true if a probe has just found a closed loop.
  bool DetectClosedLoop(Time now, bool is_overload_sustained, const ConcurrencyTuning& tuning);

 private:
  enum class Phase : uint8_t {
    kRefusing,
    kDraining,  // The callers of the last refused calls are still arriving.
    kMeasuring,
  };

  void StartPhase(Phase phase, Time now);

  Phase phase_ = Phase::kRefusing;
  Time start_time_{};  // These three are of the phase.
  double arrival_count_ = 0;
  double answer_count_ = 0;
  double refusing_excess_ = 0;  // Arrivals less answers in kRefusing, per duration of a probe.
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_CLOSED_LOOP_PROBE_H_
