// Every duration in these tests is simulated time.
#include <gtest/gtest.h>

#include "tests/unit/controller/model_cluster.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

class HotBucketTest : public testing::Test {
 protected:
  static constexpr BucketId kBucket = 5;

  HotBucketTest() { cluster_.RunUntilBalanced(); }

  Route GetRoute() const { return cluster_.GetMap().GetRoute(kBucket); }
  uint64_t CountMoves() { return cluster_.GetControllerCounter("controller_hot_bucket_moves"); }

  // A mean of 3 ms for each heartbeat is too little for a quarantine.
  void SetExtraLatency(NodeId node, Duration max_latency = 3ms) {
    cluster_.network.SetExtraLatency(cluster_.nodes[node]->process.host(), max_latency);
  }

  void RunWithContention(Duration duration) {
    for (Duration time{}; time < duration; time += 2s) {
      for (const BucketId bucket : contended_buckets_) {
        const Route& route = cluster_.GetMap().GetRoute(bucket);
        cluster_.nodes[route.primary.node]->agent->ReportContention(bucket, route.epoch);
      }
      cluster_.simulation.RunFor(2s);
    }
  }

  ModelCluster cluster_{{.node_count = 12, .bucket_count = 128}};
  std::vector<BucketId> contended_buckets_ = {kBucket};
};

TEST_F(HotBucketTest, LeavesBothSlowMembersAndMovesNoOtherBucket) {
  const Route old_route = GetRoute();
  SetExtraLatency(old_route.primary.node);
  SetExtraLatency(old_route.backup.node);
  const uint64_t old_move_count = cluster_.GetControllerCounter("controller_moves");
  RunWithContention(1min);
  EXPECT_FALSE(GetRoute().IsHolder(old_route.primary.node));
  EXPECT_FALSE(GetRoute().IsHolder(old_route.backup.node));
  EXPECT_EQ(CountMoves(), 2);
  EXPECT_EQ(cluster_.GetControllerCounter("controller_quarantines"), 0);
  // Each move may unbalance two nodes enough for one move of the rebalancer.
  EXPECT_LE(cluster_.GetControllerCounter("controller_moves") - old_move_count, 4);
}

TEST_F(HotBucketTest, RebalancerMovesContendedBucketsOnlyOffADrainingNode) {
  contended_buckets_.clear();
  for (BucketId bucket = 0; bucket < cluster_.options.bucket_count / 2; ++bucket) {
    contended_buckets_.push_back(bucket);
  }
  RunWithContention(2s);
  const std::vector<Route> old_routes = cluster_.GetMap().routes();
  const NodeId new_node = cluster_.options.node_count;
  cluster_.StartNode(new_node);
  RunWithContention(20s);
  EXPECT_GT(cluster_.GetStatus().nodes[new_node].primary_count, 0);
  for (const BucketId bucket : contended_buckets_) {
    EXPECT_EQ(cluster_.GetMap().GetRoute(bucket).epoch, old_routes[bucket].epoch) << bucket;
  }

  const NodeId drained_node = GetRoute().primary.node;
  ASSERT_TRUE(cluster_
                  .RunCommand([&](AdminClient& admin, AdminClient::CommandCallback done) {
                    admin.DrainNode(drained_node, std::move(done));
                  })
                  .ok());
  RunWithContention(20s);
  EXPECT_EQ(cluster_.GetStatus().nodes[drained_node].state, NodeState::kDrained);
}

TEST_F(HotBucketTest, StaysOnNodesThatAreAsFastAsTheOthers) {
  for (const auto& [node, model] : cluster_.nodes) SetExtraLatency(node);
  RunWithContention(2min);
  EXPECT_EQ(CountMoves(), 0);
}

TEST_F(HotBucketTest, StaysOnceTheContentionHasEnded) {
  RunWithContention(4s);
  SetExtraLatency(GetRoute().primary.node);
  cluster_.simulation.RunFor(1min);
  EXPECT_EQ(CountMoves(), 0);
}

TEST_F(HotBucketTest, BucketThatSlowsDownItsOwnPrimaryMovesEverMoreRarely) {
  for (Duration time{}; time < 10min; time += 2s) {
    for (const auto& [node, model] : cluster_.nodes) {
      SetExtraLatency(node, node == GetRoute().primary.node ? 3ms : 0ms);
    }
    RunWithContention(2s);
  }
  EXPECT_GE(CountMoves(), 5);
  EXPECT_LE(CountMoves(), 10);
}

}  // namespace
}  // namespace pairkv
