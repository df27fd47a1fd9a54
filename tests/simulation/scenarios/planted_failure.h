// Shows that a scenario depends on the rule that a planted bug removes.
#ifndef PAIRKV_TESTS_SIMULATION_SCENARIOS_PLANTED_FAILURE_H_
#define PAIRKV_TESTS_SIMULATION_SCENARIOS_PLANTED_FAILURE_H_

#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "tests/simulation/cluster/seed_pool.h"

namespace pairkv {

// Needs PAIRKV_PLANTED_BUGS.
inline void ExpectFailureWithPlantedBug(PlantedBug bug, void (*run_scenario)()) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    PlantBug(bug);
    run_scenario();
    PlantBug(PlantedBug::kNone);
  }
  ASSERT_GT(failures.size(), 0);
  fmt::print("{}\n", failures.GetTestPartResult(0).message());
}

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_SCENARIOS_PLANTED_FAILURE_H_
