// Two processes with one node ID: the replaced one cannot reach a controller, and keeps running.
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::replaced_process_test {
namespace {

using namespace std::chrono_literals;

// Returns one key for each bucket whose primary is `node`.
std::vector<std::string> FindPrimaryKeys(Scenario& scenario, NodeId node) {
  std::vector<std::string> keys;
  for (BucketId bucket = 0; bucket < Scenario::kDefaultBucketCount; ++bucket) {
    if (scenario.cluster().GetMap().GetPrimaryNode(bucket) != node) continue;
    keys.push_back(scenario.FindKey([&](const Route& route) { return route.bucket == bucket; }));
  }
  return keys;
}

void WaitForRefill(Scenario& scenario, const SimProgram& successor) {
  const auto check_refill = [&](SimCluster& cluster) {
    const Member member = successor.node->GetStatus().member;
    return std::ranges::count(cluster.GetMap().routes(), member, &Route::primary) >= 2
               ? CheckServing(cluster)
               : absl::InternalError("the successor is the primary of fewer than 2 buckets");
  };
  ASSERT_EQ(WaitForCheck(scenario.cluster(), check_refill, 30s), absl::OkStatus());
}

uint64_t SumCounter(SimCluster& cluster, const char* name) {
  uint64_t sum = 0;
  for (const SimProgram* node : cluster.nodes()) sum += node->process->counters().Get(name);
  return sum;
}

TEST(ReplacedProcessScenario, SuccessorDoesNotCommitOnAcknowledgementsForTheReplacedProcess) {
  constexpr size_t kUnacknowledgedBatchCount = 200;
  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  SimNetwork& network = scenario.network();
  SimProgram& replaced = *cluster.nodes().back();
  const std::vector<SimProgram*> peers(cluster.nodes().begin(), cluster.nodes().end() - 1);
  const auto change_paths = [&](auto change_path, const SimProgram& node) {
    for (const SimProgram* peer : peers) {
      (network.*change_path)(node.host, peer->host);
      (network.*change_path)(peer->host, node.host);
    }
  };
  const std::vector<std::string> old_keys = FindPrimaryKeys(scenario, replaced.index);
  scenario.CutLinks(replaced, cluster.controllers());
  scenario.CutLinks(scenario.GetClient(0), peers);
  change_paths(&SimNetwork::BlockPath, replaced);
  for (size_t index = 0; index < kUnacknowledgedBatchCount; ++index) {
    for (const std::string& key : old_keys) scenario.StartCall(0, {MakeGet(key)});
    cluster.RunFor(200us);
  }
  cluster.RunFor(5s);
  SimProgram& successor = cluster.ReplaceNode(replaced);
  scenario.CutLinks(scenario.GetClient(0), {&successor});
  WaitForRefill(scenario, successor);
  cluster.RunFor(5s);

  // No failover ends the successor's epochs. Its peers dial it while it is paused.
  for (SimProgram* controller : cluster.controllers()) cluster.KillProgram(*controller);
  for (const SimProgram* peer : peers) network.BlockPath(successor.host, peer->host);
  network.ResetConnections(successor.host);
  cluster.RunFor(1ms);
  successor.process->Pause(/*freeze_clock=*/true);
  for (const SimProgram* peer : peers) network.UnblockPath(successor.host, peer->host);
  cluster.RunFor(2s);
  successor.process->Resume();
  cluster.RunFor(500ms);

  cluster.set_frame_hook([&](const SimFrame& frame) {
    return frame.type == MessageType::kBatch && frame.sender == successor.name
               ? FrameAction::kHold
               : FrameAction::kDeliver;
  });
  std::vector<const Scenario::PendingResult*> results;
  for (const std::string& key : FindPrimaryKeys(scenario, successor.index)) {
    results.push_back(&scenario.StartCall(1, {MakeSet(key, "unreplicated")}, {.timeout = 8s}));
  }
  change_paths(&SimNetwork::UnblockPath, replaced);
  network.ResetConnections(replaced.host);
  for (const Scenario::PendingResult* result : results) {
    EXPECT_NE(scenario.WaitForResult(*result).outcome, Outcome::kCommitted);
  }
  cluster.set_frame_hook(nullptr);
  scenario.FinishAndCheck();
}

class RefillScenario : public testing::TestWithParam<bool> {};

TEST_P(RefillScenario, ReplacedProcessDisturbsNoChannelOfItsSuccessor) {
  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  SimProgram& replaced = *cluster.nodes().front();
  // The peers then have bulk channels to the process too.
  cluster.KillProgram(replaced);
  replaced.storage->files().clear();
  cluster.StartProgram(replaced);
  WaitForRefill(scenario, replaced);
  cluster.RunFor(5s);

  scenario.CutLinks(replaced, cluster.controllers());
  if (GetParam()) replaced.process->Pause();
  cluster.RunFor(5s);
  WaitForRefill(scenario, cluster.ReplaceNode(replaced));
  const uint64_t reset_count = SumCounter(cluster, "peer_resets");
  cluster.RunFor(5s);
  EXPECT_EQ(SumCounter(cluster, "peer_resets"), reset_count);
  EXPECT_EQ(SumCounter(cluster, "copies_refused"), 0);
  cluster.KillProgram(replaced);
  scenario.FinishAndCheck();
}

INSTANTIATE_TEST_SUITE_P(IsPaused, RefillScenario, testing::Bool());

}  // namespace
}  // namespace pairkv::replaced_process_test
