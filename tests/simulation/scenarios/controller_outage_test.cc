// Healthy pairs during and after an outage of the controllers. Every duration is simulated time.
#include <set>

#include "replication/copy_sender.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::controller_outage_test {
namespace {

using namespace std::chrono_literals;

TEST(ControllerOutageScenario, PairWhoseImageHasArrivedHasNoLimitOfEntries) {
  constexpr size_t kValueBytes = size_t{1} << 20U;
  Scenario scenario(/*bucket_count=*/1);
  SimCluster& cluster = scenario.cluster();
  cluster.KillProgram(scenario.GetPrimary("key"));
  ASSERT_TRUE(cluster.RunUntil([&] { return scenario.GetRoute("key").has_log_only_holder(); }, 2s));
  cluster.RunFor(30ms);
  for (SimProgram* controller : cluster.controllers()) cluster.KillProgram(*controller);
  cluster.RunFor(1s);
  for (size_t index = 0; index < kMaxLogOnlyBytes / kValueBytes + 4; ++index) {
    scenario.Write("key", std::to_string(index) + std::string(kValueBytes, 'x'));
  }
  scenario.Write("key", "last");
  // Only the backup's copy is left, although the route still calls it log-only.
  cluster.KillProgram(scenario.GetPrimary("key"));
  cluster.StartProgram(*cluster.controllers()[0]);
  cluster.RunFor(5s);
  EXPECT_TRUE(scenario.Read("key") == "last");
  scenario.FinishAndCheck();
}

TEST(ControllerOutageScenario, PairWhoseImageHasArrivedIgnoresTheMemoryLimitOfSuffixes) {
  Scenario scenario(/*bucket_count=*/1);
  SimCluster& cluster = scenario.cluster();
  for (SimProgram* node : cluster.nodes()) {
    node->memory_limit_bytes = size_t{256} << 20U;
    cluster.KillProgram(*node);
    cluster.StartProgram(*node);
  }
  cluster.RunFor(5s);
  cluster.KillProgram(scenario.GetPrimary("key"));
  ASSERT_TRUE(cluster.RunUntil([&] { return scenario.GetRoute("key").has_log_only_holder(); }, 2s));
  cluster.RunFor(30ms);
  for (SimProgram* controller : cluster.controllers()) cluster.KillProgram(*controller);
  cluster.RunFor(2s);
  for (size_t index = 0; index < 24; ++index) {
    scenario.Write("key", std::to_string(index) + std::string(size_t{1} << 20U, 'x'));
  }
  scenario.Write("key", "last");
  scenario.FinishAndCheck();
}

TEST(ControllerOutageScenario, ClientKeepsTheAddressesThatANewControllerErases) {
  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  SimProgram& restarted_node = *cluster.nodes()[0];
  const std::string key = scenario.FindKey([](const Route& route) { return !route.IsHolder(0); });
  const std::string unavailable_key =
      scenario.FindKey([](const Route& route) { return route.primary.node == 0; });
  scenario.Write(key, "before");
  for (SimProgram* node : cluster.nodes()) {
    if (node != &restarted_node) scenario.CutLinks(*node, cluster.controllers());
  }
  cluster.KillProgram(restarted_node);
  cluster.KillProgram(*cluster.FindActiveController());
  cluster.RunFor(2s);
  // The addresses are erased only if the node's files have changed.
  restarted_node.storage->RestoreFiles(restarted_node.storage->files());
  cluster.StartProgram(restarted_node);
  cluster.RunFor(2s);
  ASSERT_EQ(cluster.GetMap().nodes()[1].address, "");
  // The client asks other nodes for their maps during this call.
  scenario.Execute(1, {MakeGet(unavailable_key)}, {.timeout = 10s});
  EXPECT_EQ(scenario.Read(key), "before");
  scenario.FinishAndCheck();
}

TEST(ControllerOutageScenario, NodesReplaceHalfOpenControlConnections) {
  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  std::set<std::pair<std::string, std::string>> connections;
  cluster.set_frame_hook([&](const SimFrame& frame) {
    if (frame.type == MessageType::kHello && frame.receiver.starts_with("controller")) {
      connections.emplace(frame.sender, frame.receiver);
    }
    return FrameAction::kDeliver;
  });
  for (const SimProgram* controller : cluster.controllers()) cluster.CutPower(controller->host);
  cluster.RunFor(10ms);
  for (const SimProgram* controller : cluster.controllers()) cluster.RestorePower(controller->host);
  cluster.RunFor(1600ms);
  cluster.set_frame_hook(nullptr);
  EXPECT_EQ(connections.size(), cluster.nodes().size() * cluster.controllers().size());
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::controller_outage_test
