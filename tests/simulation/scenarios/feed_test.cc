// The limits of the feed. The random seeds check its content; see feed_check.cc.
#include <gmock/gmock.h>

#include "store/mutation_list.h"
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/cluster/feed_consumer.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::feed_test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class FeedScenario : public testing::Test {
 protected:
  explicit FeedScenario(const SimClusterOptions& options = {}) : scenario_(options) {}

  void StartFeed(uint64_t retention_bytes = kDefaultFeedRetentionBytes) {
    ASSERT_EQ(SwitchFeed(cluster_, retention_bytes), absl::OkStatus());
    consumer_.Restart();
    cluster_.RunFor(1s);
    consumer_.SavePosition();
  }
  // Returns the first value of each event after the initial gap. Adjacent gaps count once.
  std::vector<std::string> ReadValues() {
    cluster_.RunFor(2s);
    std::vector<std::string> values;
    for (const FeedEvent& event : std::span(consumer_.events()).subspan(1)) {
      if (event.kind != FeedEventKind::kGap) {
        values.emplace_back(DecodeMutations(event.parts[0].mutations).at(0).value.substr(0, 8));
      } else if (values.empty() || values.back() != "gap") {
        values.emplace_back("gap");
      }
    }
    return values;
  }
  uint64_t FindMaxGauge(std::string_view name) {
    uint64_t value = 0;
    for (const SimProgram* program : cluster_.nodes()) {
      for (const NodeStatus::Metric& gauge : program->node->GetStatus().gauges) {
        if (gauge.name == name) value = std::max(value, gauge.value);
      }
    }
    return value;
  }
  void EraseDisk(SimProgram& node) {
    cluster_.KillProgram(node);
    node.storage->files().clear();
    cluster_.StartProgram(node);
  }

  Scenario scenario_;
  SimCluster& cluster_ = scenario_.cluster();
  FeedConsumer consumer_{cluster_};
};

TEST_F(FeedScenario, IdleBucketsLogNothingAndDelayNoTransaction) {
  StartFeed();
  const LogEnd log_end = cluster_.nodes()[0]->node->GetLogEnd();
  const FeedTimestamp watermark = consumer_.watermark();
  cluster_.RunFor(5s);
  EXPECT_TRUE(cluster_.nodes()[0]->node->GetLogEnd() == log_end);
  EXPECT_GT(consumer_.watermark(), watermark + 4'000'000);
  scenario_.Execute(0, MakeTrade(scenario_.FindKeysOnSeparateNodes(2)));
  ASSERT_TRUE(cluster_.RunUntil([&] { return consumer_.events().size() == 2; }, 500ms));
  EXPECT_EQ(consumer_.events()[1].parts.size(), 2);
}

TEST_F(FeedScenario, UnreadChangesSurviveTheLossOfEachDiskInTurn) {
  StartFeed();
  consumer_.Stop();
  scenario_.Write("key", "first");
  for (SimProgram* node : cluster_.nodes()) {
    EraseDisk(*node);
    cluster_.RunFor(5s);
    ASSERT_TRUE(cluster_.PollUntil([&] { return cluster_.GetMap().IsFullyReplicated(); }, 60s));
  }
  scenario_.Write("key", "second");
  consumer_.Restart();
  EXPECT_THAT(ReadValues(), ElementsAre("first", "second"));
}

TEST_F(FeedScenario, AnOverflowIsAGapAfterAWarningAndDelaysNoWrite) {
  constexpr uint64_t kRetentionBytes = 100'000;
  StartFeed(kRetentionBytes);
  consumer_.Stop();
  for (int count = 0; count < 6; ++count) scenario_.Write("key", std::string(10'000, 'x'));
  EXPECT_EQ(FindMaxGauge("feed_used_percent"), 60);
  for (int count = 0; count < 30; ++count) scenario_.Write("key", std::string(10'000, 'x'));
  scenario_.Write("key", std::string(200'000, 'x'));
  cluster_.RunFor(200ms);
  EXPECT_LE(FindMaxGauge("feed_bytes"), kRetentionBytes);
  EXPECT_GT(scenario_.GetPrimary("key").process->counters().Get("feed_overflows"), 0);
  scenario_.Write("key", "last");
  consumer_.Restart();
  EXPECT_THAT(ReadValues(), ElementsAre("gap", "last"));
}

TEST_F(FeedScenario, AForcedRecoveryIsAGapAfterWhichTheFeedContinues) {
  StartFeed();
  scenario_.Write("key", "first");
  EXPECT_THAT(ReadValues(), ElementsAre("first"));
  for (SimProgram* node : {&scenario_.GetPrimary("key"), &scenario_.GetBackup("key")}) {
    EraseDisk(*node);
  }
  cluster_.RunFor(10s);
  EXPECT_THAT(consumer_.reader().GetStatus().ToString(), HasSubstr("have no primary"));
  const ClusterStatus status = cluster_.FetchStatus().value();
  for (const BucketRefusal& refusal : status.refusals) {
    cluster_.admin().ForceRecoverBucket(refusal.bucket, [](const absl::Status& /*status*/) {});
  }
  ASSERT_EQ(WaitForCheck(cluster_, CheckServing, kRecoveryTimeout), absl::OkStatus());
  cluster_.RunFor(1s);
  scenario_.Write("key", "second");
  EXPECT_THAT(ReadValues(), ElementsAre("first", "gap", "second"));
}

TEST_F(FeedScenario, TurningItOffFreesTheChangesAndStopsTheWatermark) {
  StartFeed();
  scenario_.Write("key", "first");
  EXPECT_THAT(ReadValues(), ElementsAre("first"));
  ASSERT_EQ(SwitchFeed(cluster_, 0), absl::OkStatus());
  cluster_.RunFor(1s);
  const FeedTimestamp watermark = consumer_.watermark();
  scenario_.Write("key", "omitted");
  cluster_.RunFor(5s);
  EXPECT_EQ(FindMaxGauge("feed_bytes"), 0);
  EXPECT_EQ(consumer_.watermark(), watermark);
  EXPECT_THAT(consumer_.reader().GetStatus().ToString(), HasSubstr("the feed is off"));
  ASSERT_EQ(SwitchFeed(cluster_), absl::OkStatus());
  scenario_.Write("key", "second");
  EXPECT_THAT(ReadValues(), ElementsAre("first", "gap", "second"));
}

TEST_F(FeedScenario, WrongClocksNeitherStallNorReorderIt) {
  StartFeed();
  const std::vector<std::string> keys = scenario_.FindKeysOnSeparateNodes(2);
  scenario_.GetPrimary(keys[0]).process->StepWallClock(24h);
  scenario_.GetPrimary(keys[1]).process->StepWallClock(-24h);
  scenario_.Execute(0, {MakeSet(keys[0], "both"), MakeSet(keys[1], "both")});
  scenario_.Write(keys[1], "later");
  EXPECT_THAT(ReadValues(), ElementsAre("both", "later"));
  EXPECT_LE(consumer_.watermark() / 1000, consumer_.process().GetUnixTimeMs());
}

TEST_F(FeedScenario, TheFastClockOfOneHostMovesNoLaterTimestamp) {
  StartFeed();
  for (const Duration step : {Duration(1h), Duration(-1h)}) {
    scenario_.GetPrimary("key").process->StepWallClock(step);
    consumer_.process().StepWallClock(step);
    scenario_.Write("key", "value");
    cluster_.RunFor(3s);
  }
  EXPECT_THAT(ReadValues(), ElementsAre("value", "value"));
  EXPECT_LE(consumer_.watermark() / 1000, consumer_.process().GetUnixTimeMs());
}

class OldFormatFeedScenario : public FeedScenario {
 protected:
  OldFormatFeedScenario() : FeedScenario({.max_format_version = kMinWritableFormatVersion}) {}
};

TEST_F(OldFormatFeedScenario, CannotBeTurnedOn) {
  EXPECT_THAT(SwitchFeed(cluster_).ToString(), HasSubstr("needs cluster format 5"));
  EXPECT_EQ(FindMaxGauge("feed_buckets"), 0);
}

}  // namespace
}  // namespace pairkv::feed_test
