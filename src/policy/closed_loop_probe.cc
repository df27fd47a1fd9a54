#include "policy/closed_loop_probe.h"

#include <cmath>

namespace pairkv {
namespace {

// A probe starts only if the excess is this many standard deviations of the arrivals.
constexpr double kMinSignificance = 6;
constexpr double kMaxClosedLoopExcessRatio = 0.25;

}  // namespace

bool ClosedLoopProbe::DetectClosedLoop(Time now, bool is_overload_sustained,
                                       const ConcurrencyTuning& tuning) {
  if (!is_overload_sustained) {
    StartPhase(Phase::kRefusing, now);
    return false;
  }
  const std::chrono::duration<double> elapsed = now - start_time_;
  const Duration probe_duration = tuning.observation_period / 12;
  if (elapsed < (is_running() ? probe_duration : tuning.drain_interval / 3)) return false;
  const double scale = probe_duration / elapsed;
  const double excess = (arrival_count_ - answer_count_) * scale;
  const Phase ended_phase = phase_;
  if (ended_phase == Phase::kRefusing) {
    refusing_excess_ = excess;
    const bool is_significant = excess > kMinSignificance * std::sqrt(arrival_count_ * scale);
    StartPhase(is_significant ? Phase::kDraining : Phase::kRefusing, now);
  } else {
    StartPhase(ended_phase == Phase::kDraining ? Phase::kMeasuring : Phase::kRefusing, now);
  }
  return ended_phase == Phase::kMeasuring && excess < kMaxClosedLoopExcessRatio * refusing_excess_;
}

void ClosedLoopProbe::StartPhase(Phase phase, Time now) {
  phase_ = phase;
  start_time_ = now;
  arrival_count_ = answer_count_ = 0;
}

}  // namespace pairkv
