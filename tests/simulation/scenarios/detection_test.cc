// Failure detection with real nodes and clients. Every duration is simulated time.
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/relay_frames.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::detection_test {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

uint64_t GetControllerCounter(Scenario& scenario, std::string_view name) {
  uint64_t count = 0;
  for (const SimProgram* controller : scenario.cluster().controllers()) {
    count += controller->process->counters().Get(name);
  }
  return count;
}

TEST(DetectionScenario, PausedIdleNodeIsDownWithinATenthOfASecondInEveryFormat) {
  for (uint32_t format_version = kMinWritableFormatVersion; format_version <= kMaxFormatVersion;
       ++format_version) {
    SCOPED_TRACE(format_version);
    Scenario scenario(/*bucket_count=*/128, {}, format_version);
    scenario.cluster().RunFor(seconds(2));
    SimProgram& node = scenario.GetPrimary("key");
    node.process->Pause();
    EXPECT_TRUE(scenario.cluster().RunUntil(
        [&] { return !scenario.cluster().GetMap().nodes()[node.index].is_up; }, milliseconds(100)));
    scenario.WaitForFailover(node);
    EXPECT_EQ(GetControllerCounter(scenario, "controller_evictions"), 1);
    node.process->Resume();
    scenario.FinishAndCheck();
  }
}

// Each end is the other's whole quorum, and suspects it across many answered heartbeats.
TEST(DetectionScenario, CutLinkMakesNeitherOfItsEndsSlow) {
  Scenario scenario(/*bucket_count=*/1);
  scenario.cluster().RunFor(seconds(2));
  scenario.CutLinks(scenario.GetPrimary("key"), {&scenario.GetBackup("key")});
  scenario.cluster().RunFor(seconds(1));
  EXPECT_EQ(GetControllerCounter(scenario, "controller_exclusions"), 0);
  EXPECT_EQ(GetControllerCounter(scenario, "controller_cut_links"), 1);
  scenario.Write("key", "after");
  scenario.FinishAndCheck();
}

TEST(DetectionScenario, NodeThatNoClientReachesGivesUpItsPrimaries) {
  Scenario scenario;
  RefuseRelays(scenario);
  scenario.Write("key", "before");
  SimProgram& node = scenario.GetPrimary("key");
  scenario.CutLinks(node, scenario.cluster().clients());
  const Time start_time = scenario.now();
  const auto& read = scenario.StartCall(0, {MakeGet("key")}, {.timeout = seconds(3)});
  const auto& other_read = scenario.StartCall(1, {MakeGet("key")}, {.timeout = seconds(3)});
  EXPECT_EQ(scenario.WaitForResult(read).outcome, Outcome::kCommitted);
  EXPECT_EQ(scenario.WaitForResult(other_read).outcome, Outcome::kCommitted);
  EXPECT_LT(scenario.now() - start_time, milliseconds(1500));
  for (const Route& route : scenario.cluster().GetMap().routes()) {
    EXPECT_NE(route.primary.node, node.index);
  }
  EXPECT_EQ(WaitForCheck(scenario.cluster(), CheckServing, kFailoverTimeout), absl::OkStatus());
  // It is the primary again only until the next backup has an image.
  ASSERT_EQ(&scenario.GetBackup("key"), &node);
  scenario.cluster().KillProgram(scenario.GetPrimary("key"));
  const Time kill_time = scenario.now();
  EXPECT_EQ(scenario.Read("key"), "before");
  EXPECT_LT(ToMilliseconds(scenario.now() - kill_time), 1500);
  EXPECT_EQ(GetControllerCounter(scenario, "controller_exclusions"), 0);
  scenario.FinishAndCheck();
}

// The pongs that a pause has delayed raise the partner's timeout above the interval of the pings
// that the node keeps sending.
TEST(DetectionScenario, NodeThatReceivesNothingIsDetectedSoonAfterEarlierPauses) {
  Scenario scenario(/*bucket_count=*/1);
  SimCluster& cluster = scenario.cluster();
  SimProgram& node = scenario.GetBackup("key");
  for (SimProgram* controller : cluster.controllers()) cluster.KillProgram(*controller);
  for (int round = 0; round < 2; ++round) {
    node.process->Pause();
    cluster.RunFor(seconds(2));
    node.process->Resume();
    cluster.RunFor(milliseconds(10));
  }
  for (SimProgram* controller : cluster.controllers()) cluster.StartProgram(*controller);
  cluster.RunFor(seconds(20));
  ASSERT_TRUE(scenario.GetRoute("key").IsHolder(node.index));
  for (const auto* group : {&cluster.controllers(), &cluster.nodes()}) {
    for (const SimProgram* sender : *group) {
      if (sender != &node) scenario.BlockPath(sender->host, node.host);
    }
  }
  const Time start_time = scenario.now();
  cluster.RunUntil([&] { return !cluster.GetMap().nodes()[node.index].is_up; }, seconds(5));
  EXPECT_LE(ToMilliseconds(scenario.now() - start_time), 200);
  scenario.FinishAndCheck();
}

TEST(DetectionScenario, OneClientWithABadNetworkMovesNoBucket) {
  Scenario scenario;
  RefuseRelays(scenario);
  scenario.Write("key", "before", /*client_index=*/0);
  scenario.CutLinks(scenario.GetPrimary("key"), {&scenario.GetClient(0)});
  EXPECT_NE(scenario.Execute(0, {MakeGet("key")}, {.timeout = seconds(5)}).outcome,
            Outcome::kCommitted);
  EXPECT_EQ(GetControllerCounter(scenario, "controller_exclusions"), 0);
  EXPECT_EQ(GetControllerCounter(scenario, "controller_evictions"), 0);
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::detection_test
