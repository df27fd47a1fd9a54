#include "policy/node_scores.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace pairkv {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class NodeScoresTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 14;  // At most two are excluded.
  static constexpr Duration kStep = 10ms;

  NodeScoresTest() {
    distances_[2] = 40ms;
    for (NodeId node = 0; node < kNodeCount; ++node) {
      scores_.AddNode(node, /*excluded_score=*/0);
      scores_.RecordHeartbeat(node, {.round_trip = distances_[node]}, /*is_scored=*/false);
    }
    RunFor(10s);
  }

  // Returns the nodes that are excluded afterwards.
  std::vector<NodeId> RunFor(Duration duration) {
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      std::vector<Duration> mean_delays;
      for (NodeId node = 0; node < kNodeCount; ++node) {
        // A node has one ping outstanding at a time.
        if ((now_ % 100ms == 0ms || scores_.NeedsMoreSamples(node)) && now_ >= pong_times_[node]) {
          pong_times_[node] = now_ + delays_[node];
          scores_.RecordHeartbeat(
              node, {now_, distances_[node] + delays_[node], sync_ages_[node], log_position_},
              /*is_scored=*/true);
        }
        const NodeScores::Node& state = scores_.GetNode(node);
        if (!state.is_excluded) mean_delays.push_back(state.mean_delay);
      }
      log_position_ += log_bytes_per_second_ / (1s / kStep);
      scores_.UpdateScores(kStep, std::move(mean_delays));
    }
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < kNodeCount; ++node) {
      if (scores_.GetNode(node).is_excluded) nodes.push_back(node);
    }
    return nodes;
  }

  const ControllerTuning tuning_;
  NodeScores scores_{tuning_, /*allows_exclusion=*/true};
  Time now_{};
  LogPosition log_position_ = 0;
  uint64_t log_bytes_per_second_ = 1'000'000;
  std::vector<Duration> distances_ = std::vector<Duration>(kNodeCount, 1ms);
  std::vector<Duration> delays_ = std::vector<Duration>(kNodeCount, 1ms);
  std::vector<Time> pong_times_ = std::vector<Time>(kNodeCount);
  std::vector<Duration> sync_ages_ = std::vector<Duration>(kNodeCount, 0ms);
};

TEST_F(NodeScoresTest, FindsSlowerNodeSooner) {
  delays_[5] = 90ms;
  delays_[6] = 7500us;
  EXPECT_THAT(RunFor(400ms), ElementsAre(5));
  EXPECT_THAT(RunFor(6s), ElementsAre(5, 6));
}

TEST_F(NodeScoresTest, FindsSlowNodeWhileTheControllersOwnQueueVaries) {
  for (int burst = 0; burst < 10; ++burst) {
    for (const Duration queue_delay : {14ms, 2ms}) {
      delays_.assign(kNodeCount, queue_delay);
      delays_[5] += 12ms;
      RunFor(1s);
    }
  }
  EXPECT_THAT(RunFor(0s), ElementsAre(5));
}

TEST_F(NodeScoresTest, CountsSlowSyncsButNotDistanceOrSmallDifferences) {
  sync_ages_[1] = 10ms;
  delays_[3] = 3ms;
  EXPECT_THAT(RunFor(1min), ElementsAre(1));
}

TEST_F(NodeScoresTest, IgnoresDelaysDuringBulkWrites) {
  log_bytes_per_second_ = 20'000'000;
  RunFor(100ms);
  delays_[5] = 20ms;
  EXPECT_THAT(RunFor(1min), IsEmpty());
  log_bytes_per_second_ = 1'000'000;
  EXPECT_THAT(RunFor(3s), ElementsAre(5));
}

TEST_F(NodeScoresTest, IgnoresAnOccasionalPauseAndItsBacklog) {
  for (int pause = 0; pause < 20; ++pause) {
    for (const Duration delay : {150ms, 30ms}) {
      delays_[5] = delay;
      RunFor(delay);
    }
    delays_[5] = 1ms;
    ASSERT_THAT(RunFor(40s), IsEmpty());
  }
}

TEST_F(NodeScoresTest, ExcludesNobodyDuringOrAfterAnOverload) {
  delays_.assign(kNodeCount, 15ms);
  RunFor(2s);
  delays_[0] = 1s;
  EXPECT_THAT(RunFor(1min), IsEmpty());
  delays_.assign(kNodeCount, 1ms);
  EXPECT_THAT(RunFor(1min), IsEmpty());
}

TEST_F(NodeScoresTest, ExcludesNobodyWhileManyNodesAreSlowAtOnce) {
  delays_.assign(kNodeCount, 9ms);
  std::fill_n(delays_.begin(), 5, 35ms);
  EXPECT_THAT(RunFor(10s), IsEmpty());
}

TEST_F(NodeScoresTest, AtTheLimitASlowNodeReplacesOnlyOneThatHasRecovered) {
  delays_[4] = delays_[5] = 35ms;
  EXPECT_THAT(RunFor(1s), ElementsAre(4, 5));
  delays_[6] = 35ms;
  EXPECT_THAT(RunFor(5min), ElementsAre(4, 5));
  EXPECT_TRUE(scores_.GetNode(6).IsSlow());
  delays_[4] = 1ms;
  EXPECT_THAT(RunFor(55s), ElementsAre(5, 6));
}

TEST_F(NodeScoresTest, ExclusionLastsWhileTheNodeIsSlowAndThenForMinutes) {
  delays_[5] = 20ms;
  EXPECT_THAT(RunFor(11min), ElementsAre(5));
  delays_[5] = 1ms;
  EXPECT_THAT(RunFor(145s), ElementsAre(5));
  EXPECT_THAT(RunFor(10s), IsEmpty());
}

}  // namespace
}  // namespace pairkv
