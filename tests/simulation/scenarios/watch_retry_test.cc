// WATCH trades on a hot key that also gets writes without a version check.
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::watch_retry_test {
namespace {

TEST(WatchRetryScenario, StaleRetriesWaitForNoReservation) {
  Scenario scenario{kTwoRounds};
  for (int count = 0; count < 20; ++count) scenario.Write("bank", "0");
  // One caller with the 8 stale retries that suspend reservations, and then another caller.
  for (const size_t client_index : {0, 0, 0, 0, 0, 0, 0, 0, 0, 1}) {
    scenario.Write("bank", "0");
    const uint64_t version = scenario.Execute(0, {MakeGet("bank")}).results.at(0).version;
    scenario.Write("bank", "0");
    const Time start_time = scenario.now();
    const Result result = scenario.Execute(
        client_index,
        {{.code = OpCode::kCheckVersion, .key = "bank", .number = static_cast<int64_t>(version)},
         MakeSet("bank", "1")},
        {.retries_failed_check = true, .rereads_keys = true});
    EXPECT_EQ(result.outcome, Outcome::kCheckFailed);
    EXPECT_LT(scenario.now() - start_time, Tuning().transaction.grant_timeout / 8);
  }
}

}  // namespace
}  // namespace pairkv::watch_retry_test
