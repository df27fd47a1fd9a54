// Scenarios 13 to 15 of docs/testing.md: hot keys, failing disks and the control plane.
#include <algorithm>

#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::availability_test {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Times are simulated, so the result does not depend on the speed of the machine.
TEST(AvailabilityScenario, Row13UnrelatedFailoverStallsNeitherHotNorColdKeys) {
  constexpr Duration kInterval{500};
  constexpr Duration kDeadline = milliseconds(100);
  constexpr size_t kTradeCount = 5000;
  for (const auto& [share, one_round] : std::vector<std::pair<double, OneRoundOptions>>{
           {0.05, kTwoRounds}, {0.5, kTwoRounds}, {0.05, {}}, {0.5, {}}}) {
    const double hot_share = share;
    SCOPED_TRACE(testing::Message() << hot_share << " max_load=" << one_round.max_load);
    Scenario scenario(/*bucket_count=*/28, one_round);
    SimCluster& cluster = scenario.cluster();
    SimRandom& random = cluster.simulation().random();
    const SimProgram& faulty_node = *cluster.nodes()[0];
    const auto avoids_faulty_node = [&](const Route& route) {
      return !route.IsHolder(faulty_node.index);
    };
    std::vector<std::string> hot_keys(100);
    for (std::string& key : hot_keys) key = scenario.FindKey(avoids_faulty_node);

    size_t late_hot_count = 0;
    size_t late_cold_count = 0;
    for (size_t index = 0; index < kTradeCount; ++index) {
      if (index == kTradeCount / 2) cluster.CutPower(faulty_node.host);
      const bool is_hot = random.DrawBool(hot_share);
      const auto accept_any = [](const Route&) { return true; };
      const std::string first =
          is_hot ? random.DrawElement(hot_keys) : scenario.FindKey(accept_any);
      const std::string second = scenario.FindKey(accept_any);
      const auto& trade = scenario.StartCall(index % cluster.clients().size(),
                                             {MakeIncrement(second, -1), MakeIncrement(first)});
      if (avoids_faulty_node(scenario.GetRoute(first)) &&
          avoids_faulty_node(scenario.GetRoute(second))) {
        cluster.simulation().Schedule(kDeadline, [&, is_hot] {
          if (trade && trade->outcome == Outcome::kCommitted) return;
          ++(is_hot ? late_hot_count : late_cold_count);
        });
      }
      cluster.RunFor(kInterval);
    }
    scenario.WaitForFailover(faulty_node);
    cluster.RunFor(kDeadline);
    EXPECT_EQ(late_cold_count, 0);
    EXPECT_LE(late_hot_count, hot_share * kTradeCount / 100);
    scenario.FinishAndCheck();
  }
}

TEST(AvailabilityScenario, Row14NodeWithAFullOrStalledDiskIsReplaced) {
  for (const auto health :
       {SimStorage::Health::kFull, SimStorage::Health::kStalled, SimStorage::Health::kFailing}) {
    for (const bool is_primary : {true, false}) {
      SCOPED_TRACE(fmt::format("health={} is_primary={}", static_cast<int>(health), is_primary));
      Scenario scenario;
      SimProgram& faulty_node = is_primary ? scenario.GetPrimary("key") : scenario.GetBackup("key");
      faulty_node.storage->SetHealth(health);
      // Together these are larger than the space that the log has allocated ahead.
      for (char byte = 'a'; byte <= 'z'; ++byte) {
        const Result result = scenario.Execute(0, {MakeSet("key", std::string(32 << 10, byte))},
                                               {.timeout = seconds(5)});
        EXPECT_EQ(result.outcome, Outcome::kCommitted);
      }
      scenario.WaitForFailover(faulty_node);
      scenario.cluster().KillProgram(faulty_node);
      faulty_node.storage->SetHealth(SimStorage::Health::kHealthy);
      scenario.FinishAndCheck();
    }
  }
}

TEST(AvailabilityScenario, StalledDiskOfAnIdleNodeDelaysNoLaterWrite) {
  Scenario scenario;
  scenario.Write("key", "before");
  scenario.cluster().RunFor(seconds(15));
  SimProgram& faulty_node = scenario.GetPrimary("key");
  faulty_node.storage->SetHealth(SimStorage::Health::kStalled);
  scenario.cluster().RunFor(seconds(5));
  const Result result =
      scenario.Execute(0, {MakeSet("key", "after")}, {.timeout = milliseconds(300)});
  EXPECT_EQ(result.outcome, Outcome::kCommitted);
  faulty_node.storage->SetHealth(SimStorage::Health::kHealthy);
  scenario.FinishAndCheck();
}

TEST(AvailabilityScenario, Row15HealthyPairsServeWithoutTheControlPlane) {
  enum class Outage { kKill, kPause, kPartition, kNoQuorum };
  for (const Outage outage :
       {Outage::kKill, Outage::kPause, Outage::kPartition, Outage::kNoQuorum}) {
    SCOPED_TRACE(static_cast<int>(outage));
    Scenario scenario;
    SimCluster& cluster = scenario.cluster();
    const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
    scenario.Write(keys[0], "before");
    const ClusterMap map_before = cluster.GetMap();
    for (SimProgram* controller : cluster.controllers()) {
      if (outage == Outage::kKill) cluster.KillProgram(*controller);
      if (outage == Outage::kPause) controller->process->Pause();
      if (outage == Outage::kPartition) scenario.CutLinks(*controller, cluster.nodes());
    }
    if (outage == Outage::kNoQuorum) cluster.config().SetAvailable(false);
    cluster.RunFor(seconds(2));
    SimProgram& faulty_node = scenario.GetPrimary(keys[0]);
    cluster.KillProgram(faulty_node);
    for (int second = 0; second < 10; ++second) {
      scenario.Write(keys[1], std::to_string(second));
      cluster.RunFor(seconds(1));
    }

    faulty_node.is_retired = true;
    scenario.HealCluster();
    // One member of the configuration store has come back with an empty disk.
    cluster.config().options().empty_read_probability = 0.33;
    EXPECT_EQ(WaitForCheck(cluster, CheckServing, kRecoveryTimeout), absl::OkStatus());
    EXPECT_EQ(scenario.Read(keys[0]), "before");
    EXPECT_EQ(cluster.GetMap().cluster_id(), map_before.cluster_id());
    for (const NodeInfo& info : map_before.nodes()) {
      if (info.node == faulty_node.index) continue;
      EXPECT_EQ(cluster.GetMap().FindNode(info.node)->version, info.version)
          << "node " << info.node << " was evicted";
    }
    faulty_node.is_retired = false;
    scenario.FinishAndCheck();
  }
}

TEST(AvailabilityScenario, SilentPrimaryThatIsNobodysBackupIsReplacedWithinASecond) {
  Scenario scenario(/*bucket_count=*/1);
  scenario.Write("key", "before");
  scenario.cluster().CutPower(scenario.GetPrimary("key").host);
  EXPECT_EQ(scenario.Execute(1, {MakeSet("key", "after")}, {.timeout = seconds(1)}).outcome,
            Outcome::kCommitted);
  scenario.FinishAndCheck();
}

TEST(AvailabilityScenario, FirstPlacementDoesNotWaitForARemovedNode) {
  Simulation simulation(/*seed=*/1);
  const ScopedLogCapture log_capture(simulation);
  SimCluster cluster(simulation, {});
  SimProgram& failed = *cluster.nodes()[0];
  SimProgram& late = *cluster.nodes()[1];
  cluster.KillProgram(late);
  cluster.RunFor(seconds(2));
  cluster.KillProgram(failed);
  cluster.RunFor(seconds(1));
  cluster.StartProgram(late);
  cluster.RunFor(seconds(1));
  ASSERT_EQ(cluster.GetMap().GetRoute(0).epoch, 0);
  cluster.admin().RemoveNode(failed.index,
                             [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
  EXPECT_EQ(WaitForCheck(cluster, CheckServing, kRecoveryTimeout), absl::OkStatus());
}

}  // namespace
}  // namespace pairkv::availability_test
