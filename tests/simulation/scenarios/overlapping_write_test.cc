// Many callers that each write 10 of the same 20 keys. See journal/overlapping-writes.md.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "chaos/script_executor.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::overlapping_write_test {
namespace {

using namespace std::chrono_literals;

// Returns the commits of each caller in a closed loop of 2 s. Every call must commit, unless
// `failure_count` takes the number of the others.
std::vector<int> RunCallers(Scenario& scenario, size_t caller_count, bool uses_scripts,
                            uint64_t seed = 1, int* failure_count = nullptr) {
  SimCluster& cluster = scenario.cluster();
  SimRandom random(seed);
  std::vector<std::string> keys(20);
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = fmt::format("key{}", index);
  std::vector<int> commit_counts(caller_count);
  size_t running_count = caller_count;
  const Time end_time = scenario.now() + 2s;
  std::function<void(size_t)> start_call = [&](size_t caller) {
    for (size_t index = 0; index < 10; ++index) {
      std::swap(keys[index], keys[index + random.DrawIndex(keys.size() - index)]);
    }
    const TransactionExecutor executor = cluster.MakeExecutor(caller % cluster.clients().size());
    (uses_scripts ? MakeScriptExecutor(executor) : executor)(
        MakeTrade({keys.begin(), keys.begin() + 10}), {}, [&, caller](const Result& result) {
          if (failure_count == nullptr) {
            EXPECT_EQ(result.outcome, Outcome::kCommitted);
          } else if (!result.is_committed()) {
            ++*failure_count;
          }
          commit_counts[caller] += result.is_committed() ? 1 : 0;
          scenario.now() < end_time ? start_call(caller) : void(--running_count);
        });
  };
  for (size_t caller = 0; caller < caller_count; ++caller) start_call(caller);
  EXPECT_TRUE(cluster.RunUntil([&] { return running_count == 0; }, 10s));
  return commit_counts;
}

int Sum(const std::vector<int>& counts) { return std::accumulate(counts.begin(), counts.end(), 0); }

void CompareContendersWithOneCaller(bool uses_scripts) {
  const int single_count = [&] {
    Scenario scenario;
    return Sum(RunCallers(scenario, 1, uses_scripts));
  }();
  for (const size_t caller_count : {3, 12, 48}) {
    Scenario scenario;
    const std::vector<int> counts = RunCallers(scenario, caller_count, uses_scripts);
    fmt::print("{} callers: {} commits, at least {} each; one caller alone: {}\n", caller_count,
               Sum(counts), std::ranges::min(counts), single_count);
    // A script can only queue at the bucket of one of its own keys.
    EXPECT_GE(Sum(counts), uses_scripts ? single_count * 2 / 3 : single_count * 3 / 4);
    EXPECT_GE(std::ranges::min(counts) * 2 * static_cast<int>(caller_count), Sum(counts));
    scenario.FinishAndCheck();
  }
}

TEST(OverlappingWriteScenario, ContendersCommitNearlyAsOftenAsOneCallerAndNoneStarves) {
  CompareContendersWithOneCaller(/*uses_scripts=*/false);
}

TEST(OverlappingWriteScenario, ScriptsCommitNearlyAsOftenAsOneCallerAndNoneStarves) {
  CompareContendersWithOneCaller(/*uses_scripts=*/true);
}

// The callers form several queues, whose first attempts abort each other. One caller alone commits
// over 500 times, and a collapse leaves about 10.
TEST(OverlappingWriteScenario, ScriptsInSeveralQueuesDoNotCollapse) {
  Scenario scenario;
  int failure_count = 0;
  EXPECT_GE(Sum(RunCallers(scenario, 96, /*uses_scripts=*/true, /*seed=*/12, &failure_count)), 200);
  EXPECT_LE(failure_count, 12);
  scenario.FinishAndCheck();
}

// At any other home the trades would lock the bank, and send its further trades there too.
TEST(OverlappingWriteScenario, SingleHotKeyStaysTheHomeAfterAConflict) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  const std::string& bank = keys[0];
  for (int count = 0; count < 200; ++count) scenario.Execute(0, {MakeIncrement(bank)});
  // Client 1 does not know that the bank is hot, and locks it from another home.
  const auto& owner = scenario.StartCall(1, MakeTrade({keys[1], bank, keys[2]}));
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.type == MessageType::kPrepare &&
               frame.receiver == scenario.GetPrimary(keys[2]).name;
      },
      FrameAction::kHold);
  scenario.cluster().RunFor(5ms);
  const std::string other_key = scenario.FindKey([&](const Route& route) {
    return route.primary == scenario.GetRoute(bank).primary &&
           route.bucket != scenario.GetRoute(bank).bucket;
  });
  const auto& contender = scenario.StartCall(0, MakeTrade({other_key, bank}));
  Counters& counters = scenario.GetClient(0).process->counters();
  ASSERT_TRUE(
      scenario.cluster().RunUntil([&] { return counters.Get("client_conflicts") > 0; }, 200ms));
  scenario.network().ReleaseHeldFrames();
  EXPECT_TRUE(scenario.WaitForResult(owner).is_committed());
  EXPECT_TRUE(scenario.WaitForResult(contender).is_committed());
  EXPECT_EQ(counters.Get("client_queued_retries"), 0);
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::overlapping_write_test
