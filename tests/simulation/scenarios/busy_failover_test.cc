// What a failover and a node's return cost the clients and the survivors. Times are simulated.
#include <algorithm>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::busy_failover_test {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kBucketCount = 840;

TEST(BusyFailoverScenario, SurvivorsShareThePrimariesOfAFailedNodeEvenly) {
  Scenario scenario(5 * kBucketCount);
  SimCluster& cluster = scenario.cluster();
  cluster.KillProgram(*cluster.nodes()[0]);
  scenario.WaitForFailover(*cluster.nodes()[0]);
  std::vector<uint32_t> primary_counts(cluster.nodes().size());
  for (const Route& route : cluster.GetMap().routes()) ++primary_counts[route.primary.node];
  const size_t mean_count = 5 * kBucketCount / (primary_counts.size() - 1);
  EXPECT_LE(*std::ranges::max_element(primary_counts), mean_count * 104 / 100);
}

TEST(BusyFailoverScenario, StalledClientFetchesTheFailoverOnce) {
  Scenario scenario(kBucketCount);
  scenario.Write("key", "value", /*client_index=*/0);
  const uint64_t& poll_count = scenario.GetClient(0).process->counters().Get("client_map_polls");
  const uint64_t initial_count = poll_count;
  scenario.GetPrimary("key").process->Pause();
  EXPECT_EQ(scenario.Read("key", /*client_index=*/0), "value");
  EXPECT_EQ(poll_count - initial_count, 1U);
  scenario.FinishAndCheck();
}

TEST(BusyFailoverScenario, StalledClientLearnsTheRouteWhileAnyOtherNodeIsSilent) {
  for (size_t other_index = 0; other_index < 7; ++other_index) {
    Scenario scenario(kBucketCount);
    SimCluster& cluster = scenario.cluster();
    const Route route = scenario.GetRoute("key");
    if (route.IsHolder(static_cast<NodeId>(other_index))) continue;
    scenario.Write("key", "value", /*client_index=*/0);
    scenario.CutLinks(*cluster.nodes()[other_index], {&scenario.GetClient(0)});
    scenario.GetPrimary("key").process->Pause();
    const auto& result = scenario.StartCall(0, {MakeGet("key")});
    ASSERT_TRUE(cluster.RunUntil([&] { return scenario.GetRoute("key").epoch > route.epoch; }, 1s));
    EXPECT_TRUE(cluster.RunUntil([&] { return result.has_value(); }, 30ms)) << other_index;
  }
}

// The parameter is the duration of the partition in milliseconds.
class ReturnScenario : public testing::TestWithParam<int> {};

TEST_P(ReturnScenario, ClientReachesAReturnedNodeWithoutItsOldBackoff) {
  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  scenario.Write("key", "value", /*client_index=*/0);
  SimProgram& node = scenario.GetPrimary("key");
  for (const auto* group : {&cluster.controllers(), &cluster.nodes(), &cluster.clients()}) {
    std::vector<SimProgram*> others = *group;
    std::erase(others, &node);
    scenario.CutLinks(node, others);
  }
  EXPECT_EQ(scenario.Read("key", /*client_index=*/0), "value");
  // Each reply tells the client of newer maps.
  for (const Time end_time = scenario.now() + std::chrono::milliseconds(GetParam());
       scenario.now() < end_time; cluster.RunFor(50ms)) {
    scenario.Read("key", /*client_index=*/0);
  }
  scenario.HealCluster();
  const auto is_served_by_node = [&](const Route& route) {
    return route.is_active && route.primary.node == node.index;
  };
  ASSERT_TRUE(cluster.RunUntil(
      [&] { return std::ranges::any_of(cluster.GetMap().routes(), is_served_by_node); }, 5s));
  const Time start_time = scenario.now();
  scenario.Read(scenario.FindKey(is_served_by_node), /*client_index=*/0);
  EXPECT_LE(ToMilliseconds(scenario.now() - start_time), 20);
  EXPECT_EQ(scenario.GetClient(0).process->counters().Get("client_stalled_channels"), 1U);
  scenario.FinishAndCheck();
}

INSTANTIATE_TEST_SUITE_P(Durations, ReturnScenario, testing::Values(900, 1700, 3400));

}  // namespace
}  // namespace pairkv::busy_failover_test
