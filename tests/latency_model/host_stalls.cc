#include "tests/latency_model/host_stalls.h"

namespace pairkv {

void StartStalls(Simulation& simulation, SimProgram& program, const StallOptions& options,
                 uint64_t seed) {
  if (options.stalled_share <= 0) return;
  SimRandom random(seed);
  const auto gap = std::chrono::duration_cast<Duration>(
      random.DrawDuration(options.min_duration, options.max_duration) *
      (1 - options.stalled_share) / options.stalled_share);
  const Duration duration = random.DrawDuration(options.min_duration, options.max_duration);
  simulation.Schedule(gap, [&program] {
    if (program.is_running()) program.process->Pause();
  });
  simulation.Schedule(gap + duration,
                      [&simulation, &program, options, next_seed = random.DrawBits()] {
                        if (program.is_running()) program.process->Resume();
                        StartStalls(simulation, program, options, next_seed);
                      });
}

}  // namespace pairkv
