// Many callers that each write 10 of the same 20 keys. See journal/overlapping-writes.md.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

// Returns the commits of each caller in a closed loop of 2 s. Every call must commit.
std::vector<int> RunCallers(Scenario& scenario, size_t caller_count) {
  SimCluster& cluster = scenario.cluster();
  SimRandom random(1);
  std::vector<std::string> keys(20);
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = fmt::format("key{}", index);
  std::vector<int> commit_counts(caller_count);
  size_t running_count = caller_count;
  const Time end_time = scenario.now() + 2s;
  std::function<void(size_t)> start_call = [&](size_t caller) {
    for (size_t index = 0; index < 10; ++index) {
      std::swap(keys[index], keys[index + random.DrawIndex(keys.size() - index)]);
    }
    cluster.MakeExecutor(caller % cluster.clients().size())(
        MakeTrade({keys.begin(), keys.begin() + 10}), {}, [&, caller](const Result& result) {
          EXPECT_EQ(result.outcome, Outcome::kCommitted);
          commit_counts[caller] += result.is_committed() ? 1 : 0;
          scenario.now() < end_time ? start_call(caller) : void(--running_count);
        });
  };
  for (size_t caller = 0; caller < caller_count; ++caller) start_call(caller);
  EXPECT_TRUE(cluster.RunUntil([&] { return running_count == 0; }, 10s));
  return commit_counts;
}

int Sum(const std::vector<int>& counts) { return std::accumulate(counts.begin(), counts.end(), 0); }

TEST(OverlappingWriteScenario, ContendersCommitNearlyAsOftenAsOneCallerAndNoneStarves) {
  const int single_count = [] {
    Scenario scenario;
    return Sum(RunCallers(scenario, 1));
  }();
  for (const size_t caller_count : {3, 12, 48}) {
    Scenario scenario;
    const std::vector<int> counts = RunCallers(scenario, caller_count);
    fmt::print("{} callers: {} commits, at least {} each; one caller alone: {}\n", caller_count,
               Sum(counts), std::ranges::min(counts), single_count);
    EXPECT_GE(Sum(counts), single_count * 3 / 4);
    EXPECT_GE(std::ranges::min(counts) * 2 * static_cast<int>(caller_count), Sum(counts));
    scenario.FinishAndCheck();
  }
}

}  // namespace
}  // namespace pairkv
