// How soon after a failover the keys of an interrupted trade are free.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::lock_release_test {
namespace {

using namespace std::chrono_literals;

// The new route, a query, a confirmation and a decision take at most 0.4 ms for each hop, and a
// vote may wait for a sync. The next query of a lock would be 40 ms away.
constexpr Duration kMaxReleaseDelay = 10ms;

size_t CountLocksOfPrimaries(Scenario& scenario, const std::vector<std::string>& keys) {
  size_t lock_count = 0;
  for (const std::string& key : keys) {
    for (const CopySummary& copy : scenario.GetPrimary(key).node->SummarizeCopies()) {
      if (copy.bucket == scenario.GetRoute(key).bucket) lock_count += copy.prepared_count;
    }
  }
  return lock_count;
}

// Fails the primary or the backup of one of three buckets after `frame_count` frames of a trade.
void RunFault(OneRoundOptions one_round, size_t frame_count, size_t role, bool is_kill) {
  SCOPED_TRACE(fmt::format("frame_count={} role={} is_kill={}", frame_count, role, is_kill));
  Scenario scenario(one_round);
  SimCluster& cluster = scenario.cluster();
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  ASSERT_TRUE(
      scenario.Execute(0, {MakeSet(keys[0], "0"), MakeSet(keys[1], "0"), MakeSet(keys[2], "0")})
          .is_committed());
  cluster.RunFor(1s);
  SimProgram& node =
      role % 2 == 0 ? scenario.GetPrimary(keys[role / 2]) : scenario.GetBackup(keys[role / 2]);
  const auto& trade = scenario.StartCall(0, MakeTrade(keys), {.single_attempt = true});
  size_t seen_count = 0;
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.type != MessageType::kControl && ++seen_count == frame_count;
      },
      FrameAction::kDeliver);
  is_kill ? cluster.KillProgram(node) : node.process->Pause();
  // Another caller's requests make the cluster notice a pause.
  scenario.StartCall(1, {MakeSet("{" + keys[role / 2] + "}other", "1")});

  const auto has_failed_over = [&](const std::string& key) {
    const Route route = scenario.GetRoute(key);
    return route.is_active && route.primary.node != node.index && route.backup.node != node.index;
  };
  // The bucket's primary hears of the activation after the nodes that have questions for it.
  cluster.set_frame_hook([&](const SimFrame& frame) {
    const std::string& key = keys[role / 2];
    return frame.type == MessageType::kControl && has_failed_over(key) &&
                   frame.receiver == scenario.GetPrimary(key).name
               ? FrameAction::kHold
               : FrameAction::kDeliver;
  });
  ASSERT_TRUE(cluster.RunUntil([&] { return std::ranges::all_of(keys, has_failed_over); },
                               kFailoverTimeout));
  cluster.RunFor(5ms);
  cluster.set_frame_hook(nullptr);
  scenario.network().ReleaseHeldFrames();
  cluster.RunFor(kMaxReleaseDelay);
  EXPECT_EQ(CountLocksOfPrimaries(scenario, keys), 0);
  const std::string expected = scenario.WaitForResult(trade).is_committed() ? "1" : "0";
  for (const std::string& key : keys) EXPECT_EQ(scenario.Read(key), expected);
}

void RunEveryFault(OneRoundOptions one_round, size_t max_frame_count) {
  for (size_t frame_count = 1; frame_count <= max_frame_count; frame_count += 2) {
    for (size_t role = 0; role < 6; ++role) {
      for (const bool is_kill : {true, false}) RunFault(one_round, frame_count, role, is_kill);
    }
  }
}

TEST(LockReleaseScenario, OneRoundTradeFreesItsKeysWhenTheFailoverEnds) { RunEveryFault({}, 15); }

TEST(LockReleaseScenario, TwoRoundTradeFreesItsKeysWhenTheFailoverEnds) {
  RunEveryFault(kTwoRounds, 13);
}

}  // namespace
}  // namespace pairkv::lock_release_test
