// Nodes that no client reaches, in greater number than may be excluded.
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::unreachable_nodes_test {
namespace {

using namespace std::chrono_literals;

void CheckEveryBucketServes(const std::vector<size_t>& client_indexes) {
  for (const size_t node_count : {1, 2, 3}) {
    SCOPED_TRACE(node_count);
    Scenario scenario(/*bucket_count=*/64);
    SimCluster& cluster = scenario.cluster();
    std::vector<std::string> keys;
    for (BucketId bucket = 0; bucket < cluster.options().bucket_count; ++bucket) {
      keys.push_back(scenario.FindKey([&](const Route& route) { return route.bucket == bucket; }));
    }
    for (size_t index = 0; index < node_count; ++index) {
      scenario.CutLinks(*cluster.nodes()[index], cluster.clients());
    }
    // This outlasts the scores of the nodes, which then get buckets again.
    for (int round = 0; round < 20; ++round) {
      std::vector<const Scenario::PendingResult*> results;
      for (const std::string& key : keys) {
        for (const size_t client_index : client_indexes) {
          results.push_back(&scenario.StartCall(client_index, {MakeGet(key)}, {.timeout = 3s}));
        }
      }
      for (const Scenario::PendingResult* result : results) {
        ASSERT_EQ(scenario.WaitForResult(*result).outcome, Outcome::kCommitted) << round;
      }
      cluster.RunFor(10s);
    }
    scenario.FinishAndCheck();
  }
}

TEST(ManyUnreachableNodesScenario, EveryBucketServesAlthoughTheExclusionLimitIsReached) {
  CheckEveryBucketServes({0, 1, 2});
}

TEST(ManyUnreachableNodesScenario, EveryBucketServesTwoClients) { CheckEveryBucketServes({0, 1}); }

}  // namespace
}  // namespace pairkv::unreachable_nodes_test
