// The score distinguishes a slow node from a busy one, and from one that clients cannot reach.
#include <gtest/gtest.h>

#include <array>

#include "policy/node_scores.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

class NodeScoreCausesTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 10;

  struct Load {
    Duration sync_duration{};
    Duration round_trip{};
    uint64_t log_bytes_per_step = 0;
    bool is_reported_by_clients = false;
    Duration copy_queue_delay{};
    uint64_t pending_image_bytes = 0;
    uint64_t requests_per_step = 0;
    std::optional<Duration> machine_delay = std::nullopt;
  };

  NodeScoreCausesTest() {
    for (NodeId node = 0; node < kNodeCount; ++node) scores_.AddNode(node, /*excluded_score=*/0);
    RunFor(2s);
  }

  void RunFor(Duration duration) {
    constexpr Duration kStep = 11ms;
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      std::vector<Duration> delays;
      for (NodeId node = 0; node < kNodeCount; ++node) {
        const Load& load = loads_[node];
        const NodeScores::Node& state = scores_.GetNode(node);
        if (load.is_reported_by_clients) scores_.RecordClientReport(node, now_);
        const Duration sync_age = load.sync_duration > 0ms ? now_ % load.sync_duration : 0ms;
        const LogPosition position = state.last_heartbeat.log_position + load.log_bytes_per_step;
        scores_.RecordHeartbeat(
            node,
            {now_, load.round_trip, sync_age, position, load.copy_queue_delay,
             load.pending_image_bytes, /*missed_delay=*/{},
             state.last_heartbeat.request_count + load.requests_per_step, load.machine_delay},
            /*is_scored=*/true);
        delays.push_back(state.mean_delay);
      }
      scores_.UpdateScores(kStep, std::move(delays));
    }
  }

  const ControllerTuning tuning_;
  NodeScores scores_{tuning_, /*allows_exclusion=*/true};
  Time now_{};
  std::array<Load, kNodeCount> loads_;
};

TEST_F(NodeScoreCausesTest, NodeWithFarMoreRequestsIsSlowOnlyByItsDisk) {
  for (Load& load : loads_) load.requests_per_step = 1000;
  loads_[0].requests_per_step = loads_[1].requests_per_step = 5000;
  RunFor(1s);
  loads_[0].round_trip = loads_[2].round_trip = 40ms;
  loads_[1].sync_duration = 80ms;
  RunFor(5s);
  EXPECT_FALSE(scores_.GetNode(0).IsSlow());
  EXPECT_TRUE(scores_.GetNode(1).IsSlow());
  EXPECT_TRUE(scores_.GetNode(2).IsSlow());
}

TEST_F(NodeScoreCausesTest, StarvedMachineIsExcludedWhileTheControllerDelaysEveryHeartbeat) {
  for (Load& load : loads_) {
    load = {.round_trip = 25ms, .log_bytes_per_step = 100'000, .machine_delay = 1500us};
  }
  RunFor(2s);
  loads_[3].machine_delay = 14ms;
  RunFor(1s);
  for (NodeId node = 0; node < kNodeCount; ++node) {
    EXPECT_EQ(scores_.GetNode(node).is_excluded, node == 3) << "node " << node;
  }
}

TEST_F(NodeScoreCausesTest, MachineDelayOfAllNodesOrOfOneStallRaisesNoScore) {
  for (Load& load : loads_) load.machine_delay = 1ms;
  RunFor(2s);
  loads_[3].machine_delay = 100ms;
  RunFor(33ms);
  loads_[3].machine_delay = 1ms;
  RunFor(1s);
  for (Load& load : loads_) load.machine_delay = 30ms;
  RunFor(10s);
  for (NodeId node = 0; node < kNodeCount; ++node) {
    EXPECT_EQ(scores_.GetNode(node).score, 0) << "node " << node;
  }
}

TEST_F(NodeScoreCausesTest, CopiesAndRequestsExcuseAMachineDelay) {
  for (Load& load : loads_) load = {.requests_per_step = 1000, .machine_delay = 1ms};
  loads_[0].requests_per_step = 5000;
  loads_[1].copy_queue_delay = 20ms;
  RunFor(2s);
  loads_[0].machine_delay = loads_[1].machine_delay = 20ms;
  RunFor(10s);
  EXPECT_FALSE(scores_.GetNode(0).IsSlow());
  EXPECT_FALSE(scores_.GetNode(1).IsSlow());
}

TEST_F(NodeScoreCausesTest, OnlyTheDelayBeyondANodesOwnCopiesCounts) {
  loads_[0] = {.round_trip = 20ms, .copy_queue_delay = 20ms};
  loads_[1] = {.round_trip = 40ms, .copy_queue_delay = 20ms};
  loads_[2] = {.sync_duration = 80ms, .copy_queue_delay = 100ms};
  RunFor(10s);
  EXPECT_FALSE(scores_.GetNode(0).IsSlow());
  EXPECT_TRUE(scores_.GetNode(1).IsSlow());
  EXPECT_TRUE(scores_.GetNode(2).IsSlow());
}

TEST_F(NodeScoreCausesTest, OnlyTheSyncAgeBeyondPendingImagesCounts) {
  loads_[0] = {.sync_duration = 80ms, .pending_image_bytes = 1'000'000};
  loads_[1] = {.sync_duration = 80ms, .pending_image_bytes = 100'000};
  RunFor(10s);
  EXPECT_FALSE(scores_.GetNode(0).IsSlow());
  EXPECT_TRUE(scores_.GetNode(1).IsSlow());
}

TEST_F(NodeScoreCausesTest, OnlyWritingPairIsNotSlowIfItsDisksAreEqual) {
  loads_[0] = loads_[1] = {.sync_duration = 15ms, .log_bytes_per_step = 100};
  RunFor(5min);
  EXPECT_FALSE(scores_.GetNode(0).IsSlow());
  EXPECT_FALSE(scores_.GetNode(1).IsSlow());
  EXPECT_LT(scores_.GetNode(0).relative_delay, 1ms);
}

TEST_F(NodeScoreCausesTest, SlowerDiskOfTheOnlyWritingPairIsExcluded) {
  loads_[0] = {.sync_duration = 30ms, .log_bytes_per_step = 100};
  loads_[1] = {.sync_duration = 2ms, .log_bytes_per_step = 100};
  RunFor(5s);
  EXPECT_TRUE(scores_.GetNode(0).is_excluded);
  EXPECT_FALSE(scores_.GetNode(1).IsSlow());
}

TEST_F(NodeScoreCausesTest, ClientReportsCountDuringABulkLoadUnlessItDelaysTheNode) {
  loads_[0] = loads_[1] = {.log_bytes_per_step = 1'000'000, .is_reported_by_clients = true};
  loads_[1].round_trip = 40ms;
  RunFor(2s);
  EXPECT_TRUE(scores_.GetNode(0).is_unreachable_by_clients);
  EXPECT_FALSE(scores_.GetNode(0).is_excluded);
  EXPECT_FALSE(scores_.GetNode(1).IsSlow());
}

}  // namespace
}  // namespace pairkv
