// `admin safe-to-stop` with nodes of different capacities.
#include <gmock/gmock.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::safe_to_stop_test {
namespace {

using namespace std::chrono_literals;

absl::Status CheckSafeToStop(SimCluster& cluster, NodeId node) {
  std::optional<absl::Status> result;
  cluster.admin().CheckSafeToStop(node, [&](absl::Status status) { result = std::move(status); });
  EXPECT_TRUE(cluster.RunUntil([&] { return result.has_value(); }, 10s));
  return result.value_or(absl::UnknownError("no result"));
}

TEST(SafeToStopScenario, RefusesIfTheBucketsFitSinglyButNotTogether) {
  Scenario scenario(/*bucket_count=*/280);
  SimCluster& cluster = scenario.cluster();
  for (NodeId node = 2; node < 7; ++node) cluster.admin().DrainNode(node, [](const auto&) {});
  cluster.RunFor(20s);
  for (NodeId node = 2; node < 7; ++node) cluster.KillProgram(*cluster.nodes()[node]);
  for (size_t index = 0; index < 2000; ++index) {
    scenario.Write(std::to_string(index), std::string(1000, 'x'));
  }
  SimProgram& small_node = cluster.AddNode();
  small_node.memory_limit_bytes = size_t{2} << 20U;
  cluster.KillProgram(small_node);
  cluster.StartProgram(small_node);
  cluster.RunFor(20s);
  EXPECT_THAT(CheckSafeToStop(cluster, 0).ToString(), testing::HasSubstr("enough memory"));
  EXPECT_EQ(CheckSafeToStop(cluster, small_node.index), absl::OkStatus());
  cluster.KillProgram(*cluster.nodes()[0]);
  cluster.RunFor(3s);
  EXPECT_GT(cluster.FetchStatus()->one_copy_bucket_count, 0);
}

}  // namespace
}  // namespace pairkv::safe_to_stop_test
