#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "monitoring/metrics.h"
#include "monitoring/status_format.h"

namespace pairkv {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

ClusterStatus MakeClusterStatus() {
  return {.active_controller = "controller:1",
          .bucket_count = 8,
          .serving_bucket_count = 8,
          .nodes = {{.node = 0, .state = NodeState::kUp}, {.node = 1, .state = NodeState::kUp}}};
}

NodeStatus MakeNodeStatus(NodeId node, uint64_t oldest_ms, NodeStatus::Metric hot_key) {
  return {.member = {.node = node},
          .gauges = {{"prepared_transactions", 2}, {"oldest_prepared_ms", oldest_ms}},
          .hot_keys = {std::move(hot_key)}};
}

TEST(StatusTest, FindsTheOldestTradeAndTheHottestKey) {
  const StatusReport report =
      BuildStatusReport(MakeClusterStatus(),
                        {MakeNodeStatus(0, 900, {"warm", 5}), MakeNodeStatus(1, 7, {"hot", 50})});
  EXPECT_EQ(report["health"], "ok");
  EXPECT_EQ(report["hot_keys"][0]["key"], "hot");
  EXPECT_THAT(FormatStatusText(report), HasSubstr("900 ms, on node 0 (4 in all)"));
}

TEST(StatusTest, HealthReflectsNodesControllersAndBuckets) {
  ClusterStatus cluster = MakeClusterStatus();
  EXPECT_EQ(BuildStatusReport(cluster, {NodeStatus{}, absl::UnavailableError("")})["health"],
            "degraded");
  cluster.active_controller.clear();
  EXPECT_EQ(BuildStatusReport(cluster, {NodeStatus{}, NodeStatus{}})["health"], "degraded");
  cluster.serving_bucket_count = 7;
  EXPECT_EQ(BuildStatusReport(cluster, {NodeStatus{}, NodeStatus{}})["health"], "unavailable");
  cluster.halt_reason = "the store is older than the nodes";
  EXPECT_THAT(FormatStatusText(BuildStatusReport(cluster, {NodeStatus{}, NodeStatus{}})),
              HasSubstr("has halted: the store is older"));
}

TEST(StatusTest, DownNodeOrCutLinkDegradesHealthAlthoughEveryNodeAnswers) {
  ClusterStatus cluster = MakeClusterStatus();
  cluster.nodes[0].state = NodeState::kDown;
  EXPECT_EQ(BuildStatusReport(cluster, {NodeStatus{}, NodeStatus{}})["health"], "degraded");
  cluster = MakeClusterStatus();
  cluster.nodes[0].cut_peers = {1};
  const StatusReport report = BuildStatusReport(cluster, {NodeStatus{}, NodeStatus{}});
  EXPECT_EQ(report["health"], "degraded");
  EXPECT_EQ(report["nodes"][0]["problem"], "it has no working link to node 1");
}

TEST(StatusTest, KeysAndLabelsStayText) {
  ClusterStatus cluster = MakeClusterStatus();
  cluster.nodes[0].host = "<i>\x1b[2J\xff";
  const StatusReport report =
      BuildStatusReport(cluster, {MakeNodeStatus(0, 0, {"<b>\n\xff", 1}), NodeStatus{}});
  const std::string html = FormatStatusHtml(report);
  EXPECT_THAT(html, HasSubstr(R"(&lt;b&gt;\n\xff)"));
  EXPECT_THAT(html, Not(HasSubstr("<i>")));
  EXPECT_THAT(FormatStatusText(report), Not(HasSubstr("\x1b")));
  EXPECT_TRUE(StatusReport::accept(FormatJson(report)));
}

TEST(MetricsTest, UsesSecondsAndOmitsKeys) {
  MetricSet metrics;
  AddNodeMetrics(MakeNodeStatus(3, 1500, {"secret", 50}), metrics);
  EXPECT_THAT(metrics.Serialize(), HasSubstr("\npairkv_node_oldest_prepared_seconds 1.5\n"));
  EXPECT_THAT(metrics.Serialize(), Not(HasSubstr("secret")));
}

TEST(MetricsTest, StandbyDoesNotReportTheCluster) {
  MetricSet metrics;
  AddControllerMetrics(/*is_active=*/false, MakeClusterStatus(), metrics);
  EXPECT_THAT(metrics.Serialize(), Not(HasSubstr("pairkv_cluster_")));
}

}  // namespace
}  // namespace pairkv
