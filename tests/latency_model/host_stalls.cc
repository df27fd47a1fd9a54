#include "tests/latency_model/host_stalls.h"

namespace pairkv {

void StartStalls(Simulation& simulation, SimProgram& program, const StallOptions& options) {
  if (options.stalled_share <= 0) return;
  SimRandom& random = simulation.random();
  const auto draw_duration = [&] {
    return random.DrawDuration(options.min_duration, options.max_duration);
  };
  const auto gap = std::chrono::duration_cast<Duration>(
      draw_duration() * (1 - options.stalled_share) / options.stalled_share);
  simulation.Schedule(gap, [&simulation, &program, options, duration = draw_duration()] {
    const bool can_stall = program.is_running() && !program.process->is_paused();
    const SimProcess::Handle handle = can_stall ? program.process->handle() : nullptr;
    if (can_stall) program.process->Pause();
    simulation.Schedule(duration, [&simulation, &program, options, handle] {
      if (handle != nullptr && *handle != nullptr) (*handle)->Resume();
      StartStalls(simulation, program, options);
    });
  });
}

}  // namespace pairkv
