// Runs seeds in parallel, each in its own process, so that a crash or a hang is reported like any
// other failure.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_SEED_POOL_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_SEED_POOL_H_

#include <limits>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "common/counters.h"
#include "common/planted_bug.h"
#include "tests/simulation/cluster/seed_run.h"

namespace pairkv {

struct SeedPoolOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t worker_count = 1;
  // No more seeds start after this many have failed.
  size_t max_failure_count = std::numeric_limits<size_t>::max();
  // Runs each seed twice, and fails it if the trace hashes differ.
  bool checks_determinism = false;
};

struct SeedPoolReport {
  uint64_t seed_count = 0;
  uint64_t combined_hash = 0;  // Independent of the order in which seeds finish.
  Counters counters;
  std::vector<SeedReport> failures;  // In seed order.
};

// The caller must have no other threads or child processes. `on_report` is for progress output.
SeedPoolReport RunSeedPool(
    const SeedPoolOptions& options,
    absl::FunctionRef<void(const SeedReport&)> on_report = [](const SeedReport&) {});

struct NamedBug {
  std::string_view name;
  PlantedBug bug;
};

// Empty unless the planted bugs are compiled in.
std::vector<NamedBug> ListPlantedBugs();
// Applies to later runs of this thread and of its worker processes.
void PlantBug(PlantedBug bug);

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_SEED_POOL_H_
