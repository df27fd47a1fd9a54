// One complete run from one seed: a random cluster, load under faults, healing and every check.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_SEED_RUN_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_SEED_RUN_H_

#include <string>
#include <vector>

#include "protocol/client_messages.h"

namespace pairkv {

struct SeedReport {
  uint64_t seed = 0;
  std::string failure;  // Empty if every check passed. The first line is a summary.
  uint64_t trace_hash = 0;
  std::vector<NodeStatus::Metric> counters;
  PAIRKV_FIELDS(seed, failure, trace_hash, counters)
};

// A broken invariant in the product aborts the process.
SeedReport RunSeed(uint64_t seed, bool is_tracing = false);

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_SEED_RUN_H_
