// A failure here means that data or peers of a released format no longer work. Do not rewrite the
// fixtures to make it pass; see docs/testing.md.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "absl/strings/str_split.h"
#include "protocol/keys.h"
#include "tests/compatibility/fixtures/fixtures.h"
#include "tests/simulation/cluster/convergence.h"

namespace pairkv {
namespace {

using enum OpCode;
using testing::ElementsAre;

class FixtureTest : public testing::TestWithParam<int> {
 protected:
  const std::filesystem::path directory_ =
      fmt::format("{}/version_{}", PAIRKV_FIXTURE_DIRECTORY, GetParam());
};

TEST_P(FixtureTest, EncodingsAreUnchanged) {
  const std::vector<std::string> expected_lines =
      absl::StrSplit(ReadWholeFile(directory_ / kTranscriptFileName), '\n', absl::SkipEmpty());
  ASSERT_FALSE(expected_lines.empty());
  const std::vector<std::string> lines = BuildTranscript();
  // Only releases before 0.2.1 sent these messages, and no file holds them.
  const std::set<std::string> retired_names = {"Request", "Reply", "StallReport", "Batch"};
  for (const std::string& expected : expected_lines) {
    if (retired_names.contains(expected.substr(0, expected.find(' ')))) continue;
    EXPECT_THAT(lines, testing::Contains(expected));
  }
}

class FixtureClusterTest : public FixtureTest {
 protected:
  void SetUp() override { fixture_.Load(directory_); }

  OperationResult Execute(Operation operation, const std::string& token = "") {
    const Result result = fixture_.Execute({std::move(operation)}, {.token = token});
    EXPECT_EQ(result.outcome, Outcome::kCommitted);
    return result.results.empty() ? OperationResult() : result.results.front();
  }

  size_t SumOverCopies(size_t CopySummary::*count) {
    size_t sum = 0;
    for (const SimProgram* node : fixture_.cluster().nodes()) {
      EXPECT_TRUE(node->is_running()) << node->last_error;
      if (!node->is_running()) continue;
      for (const CopySummary& copy : node->node->SummarizeCopies()) sum += copy.*count;
    }
    return sum;
  }

  FixtureCluster fixture_;
};

TEST_P(FixtureClusterTest, ValuesAndExpiryTimesAreRecovered) {
  EXPECT_EQ(Execute({kGet, 0, "string"}).value, "text+suffix");
  EXPECT_EQ(Execute({kGet, 0, "\xFFkey"}).value, "escaped");
  EXPECT_FALSE(Execute({kGet, 0, "deleted"}).found);
  EXPECT_THAT(Execute({kHashGetAll, 0, "hash"}).items, ElementsAre("first", "1", "second", "2"));
  EXPECT_EQ(Execute({kGetTtl, 0, "string"}).number, -1);
  const int64_t ttl_ms = Execute({kGetTtl, 0, "expiring"}).number;
  EXPECT_NEAR(ttl_ms + fixture_.cluster().driver().GetUnixTimeMs(), kFixtureExpiryMs, 1000);
}

TEST_P(FixtureClusterTest, StoredTokenReplaysItsResult) {
  EXPECT_EQ(Execute({kIncrement, 0, "counter", "", "", 7}, "token").number, 7);
  EXPECT_EQ(Execute({kGet, 0, "counter"}).value, "7");
}

TEST_P(FixtureClusterTest, PreparedWritesFollowTheStoredDecision) {
  EXPECT_GT(SumOverCopies(&CopySummary::prepared_count), 0);
  EXPECT_GT(SumOverCopies(&CopySummary::outcome_count), 0);
  EXPECT_GT(SumOverCopies(&CopySummary::result_count), 0);
  for (const char* key : {"a", "b", "c", "d", "e", "f"}) {
    EXPECT_EQ(Execute({kGet, 0, key}).value, "committed") << key;
  }
  // A decision is repeated by the sweep, and its acknowledgement is sent lazily.
  fixture_.cluster().RunFor(std::chrono::seconds(10));
  EXPECT_EQ(SumOverCopies(&CopySummary::prepared_count), 0);
  EXPECT_EQ(SumOverCopies(&CopySummary::outcome_count), 0);
}

TEST_P(FixtureClusterTest, NoLogIsWrittenBeforeItsVersionMarkerWhileANodeIsDown) {
  SimCluster& cluster = fixture_.cluster();
  SimProgram& absent_node = *cluster.nodes().front();
  cluster.KillProgram(absent_node);
  const auto active_version = std::max<uint32_t>(GetParam(), kMinWritableFormatVersion);
  cluster.set_frame_hook([&](const SimFrame& frame) {
    if (frame.type == MessageType::kBatch || frame.type == MessageType::kCopyEnd) {
      for (const SimProgram* node : cluster.nodes()) {
        if (node->name != frame.sender && node->name != frame.receiver) continue;
        EXPECT_TRUE(node->storage->files().contains(GetVersionMarkerName(active_version)));
      }
    }
    return FrameAction::kDeliver;
  });
  cluster.RunFor(std::chrono::seconds(30));
  cluster.set_frame_hook(nullptr);
  EXPECT_EQ(GetFormatVersion(*cluster.nodes().back()), active_version);
  cluster.StartProgram(absent_node);
  EXPECT_EQ(Execute({kGet, 0, "string"}).value, "text+suffix");
  EXPECT_EQ(Execute({kIncrement, 0, "counter", "", "", 7}, "token").number, 7);
  EXPECT_EQ(WaitForCheck(cluster, CheckServing, std::chrono::seconds(30)), absl::OkStatus());
  cluster.RunFor(std::chrono::seconds(1));
  for (SimProgram* node : cluster.nodes()) EXPECT_EQ(GetFormatVersion(*node), kMaxFormatVersion);
  for (const char* key : {"a", "b", "c", "d", "e", "f"}) {
    EXPECT_EQ(Execute({kGet, 0, key}).value, "committed") << key;
  }
}

TEST_P(FixtureTest, TokenOutlivesALongOutageAndAFailoverAndThenExpires) {
  FixtureCluster fixture;
  SimCluster& cluster = fixture.cluster();
  fixture.Load(directory_, /*outage_duration=*/std::chrono::hours(24));
  const auto resend_increment = [&] {
    return fixture.Execute({{kIncrement, 0, "counter", "", "", 7}}, {.token = "token"})
        .results.at(0)
        .number;
  };
  cluster.RunFor(std::chrono::seconds(60));
  const BucketId bucket = ComputeBucket(MakeTokenKey("token"), cluster.GetMap().bucket_count());
  cluster.KillProgram(*cluster.nodes()[cluster.GetMap().GetPrimaryNode(bucket)]);
  cluster.RunFor(std::chrono::seconds(60));
  EXPECT_EQ(resend_increment(), 7);
  cluster.RunFor(std::chrono::minutes(15));
  EXPECT_EQ(resend_increment(), 14);
}

// A version gets its fixture when it is released.
const auto kVersions = testing::Values(1, 2, 3, 4, 5);
INSTANTIATE_TEST_SUITE_P(Version, FixtureTest, kVersions, testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Version, FixtureClusterTest, kVersions, testing::PrintToStringParamName());

}  // namespace
}  // namespace pairkv
