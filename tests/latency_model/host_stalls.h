// Short pauses of a process, as on a virtual machine whose host is busy.
#ifndef PAIRKV_TESTS_LATENCY_MODEL_HOST_STALLS_H_
#define PAIRKV_TESTS_LATENCY_MODEL_HOST_STALLS_H_

#include "tests/simulation/cluster/sim_cluster.h"

namespace pairkv {

struct StallOptions {
  double stalled_share = 0;  // Of the time, below 1.
  Duration min_duration{};   // Durations are roughly log-uniform.
  Duration max_duration{};
};

// Pauses `program` at random until the simulation ends. The times depend only on `seed`, so that
// two versions of the protocol meet the same stalls.
void StartStalls(Simulation& simulation, SimProgram& program, const StallOptions& options,
                 uint64_t seed);

}  // namespace pairkv

#endif  // PAIRKV_TESTS_LATENCY_MODEL_HOST_STALLS_H_
