// Every duration in these tests is simulated time.
#include <gtest/gtest.h>

#include "tests/unit/controller/model_cluster.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

TEST(MapPublisherTest, FailureReachesAllNodesAtOnceAndMovesAtABoundedRate) {
  ModelCluster cluster({.node_count = 200, .bucket_count = 8192});
  const auto wait_for_version = [&](MapVersion version) {
    return cluster.RunUntil([&] {
      return std::all_of(cluster.nodes.begin(), cluster.nodes.end(),
                         [&](const auto& entry) { return entry.second->map.version() >= version; });
    });
  };
  cluster.KillNode(7);
  cluster.RunUntil([&] { return !cluster.GetMap().nodes()[7].is_up; }, 1ms);
  EXPECT_LE(wait_for_version(cluster.GetMap().version()), 20ms);

  cluster.StartNode(7);
  cluster.RunUntil([&] { return cluster.GetStatus().move_count > 0; });
  const uint64_t initial_delta_count = cluster.GetControllerCounter("controller_map_deltas");
  const Duration duration = cluster.RunUntilBalanced();
  const uint64_t delta_count =
      cluster.GetControllerCounter("controller_map_deltas") - initial_delta_count;
  EXPECT_LT(delta_count * 1s / duration, 3000);
  EXPECT_LE(wait_for_version(cluster.GetMap().version()), 150ms);
}

}  // namespace
}  // namespace pairkv
