// Small requests with large results.
#include <gtest/gtest.h>

#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/raw_request.h"
#include "transaction/messages.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

constexpr size_t kValueBytes = size_t{1} << 20U;

void RestartWithSmallMemoryLimit(SimCluster& cluster) {
  for (SimProgram* node : cluster.nodes()) {
    node->memory_limit_bytes = size_t{128} << 20U;
    cluster.KillProgram(*node);
    cluster.StartProgram(*node);
  }
  cluster.RunFor(5s);
  ASSERT_EQ(WaitForCheck(cluster, CheckConverged, kRecoveryTimeout), absl::OkStatus());
}

TEST(LargeResultScenario, HomeRefusesOversizedResultsBeforeItHasThem) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  std::vector<Operation> operations = {MakeIncrement(keys[0])};
  for (const std::string& key : {keys[1], keys[2]}) {
    scenario.Write(key, std::string(kValueBytes, 'v'));
    operations.insert(operations.end(), 17, MakeGet(key));
  }
  scenario.network().options().host_bytes_per_second = 50'000'000;
  const Result result = scenario.Execute(0, operations, {.timeout = 200ms});
  EXPECT_EQ(result.error, ErrorCode::kResultTooLarge);
  EXPECT_EQ(scenario.Read(keys[0]), "");
}

TEST(LargeResultScenario, VoteMayTakeAsLongAsItsResultsNeed) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  scenario.Write(keys[1], std::string(kValueBytes, 'v'));
  std::vector<Operation> operations(20, MakeGet(keys[1]));
  operations.push_back(MakeIncrement(keys[0]));
  scenario.network().options().host_bytes_per_second = 50'000'000;
  EXPECT_EQ(scenario.Execute(0, operations, {.timeout = 5s}).outcome, Outcome::kCommitted);
}

TEST(LargeResultScenario, NodeRefusesOnlyLargeResultsBeyondItsBudget) {
  Scenario scenario(/*bucket_count=*/1);
  RestartWithSmallMemoryLimit(scenario.cluster());
  scenario.Write("large", std::string(kValueBytes, 'v'));
  const std::vector<OperationView> reads(17, {.key = "large"});
  RawSession session(scenario, "large");
  for (int index = 0; index < 3; ++index) session.SendRequest(reads);
  const uint64_t small_read = session.SendRequest({{.key = "small"}});
  EXPECT_EQ(session.WaitForReply(1).code, ReplyCode::kOk);
  EXPECT_EQ(session.WaitForReply(2).code, ReplyCode::kOk);
  EXPECT_EQ(session.WaitForReply(3).code, ReplyCode::kOverloaded);
  EXPECT_EQ(session.WaitForReply(small_read).code, ReplyCode::kOk);
  EXPECT_EQ(session.WaitForReply(session.SendRequest(reads)).code, ReplyCode::kOk);
}

TEST(LargeResultScenario, ClientsThatDoNotReadAreClosedOldestFirst) {
  Scenario scenario(/*bucket_count=*/1);
  RestartWithSmallMemoryLimit(scenario.cluster());
  scenario.Write("large", std::string(kValueBytes, 'v'));
  std::deque<RawSession> sessions;
  for (int index = 0; index < 7; ++index) {
    RawSession& session = sessions.emplace_back(scenario, "large");
    session.WaitForReply(session.SendRequest({{.key = "small"}}));
    session.channel().connection().SetReadingPaused(true);
    session.SendRequest(std::vector<OperationView>(30, {.key = "large"}));
    scenario.cluster().RunFor(20ms);
  }
  for (RawSession& session : sessions) session.channel().connection().SetReadingPaused(false);
  EXPECT_EQ(sessions.back().WaitForReply(2).code, ReplyCode::kOk);
  EXPECT_TRUE(sessions.front().is_closed());
}

TEST(LargeResultScenario, UnsentRepliesAndPendingResultsShareOneLimit) {
  Scenario scenario(/*bucket_count=*/1);
  RestartWithSmallMemoryLimit(scenario.cluster());
  scenario.Write("large", std::string(kValueBytes, 'v'));
  RawSession stalled(scenario, "large");
  stalled.WaitForReply(stalled.SendRequest({{.key = "small"}}));
  stalled.channel().connection().SetReadingPaused(true);
  const std::vector<OperationView> reads(30, {.key = "large"});
  for (int index = 0; index < 2; ++index) stalled.SendRequest(reads);
  scenario.cluster().RunFor(1s);

  RawSession session(scenario, "large");
  for (int index = 0; index < 2; ++index) session.SendRequest(reads);
  EXPECT_EQ(session.WaitForReply(1).code, ReplyCode::kOk);
  EXPECT_EQ(session.WaitForReply(2).code, ReplyCode::kOverloaded);
  EXPECT_EQ(session.WaitForReply(session.SendRequest(reads)).code, ReplyCode::kOk);
}

TEST(LargeResultScenario, SmallHashFieldsCountWithTheirSizeInAReply) {
  Scenario scenario(/*bucket_count=*/1);
  std::vector<Operation> writes;
  for (int index = 0; index < 1000; ++index) {
    writes.push_back({OpCode::kHashSet, 0, "hash", fmt::format("{:03}", index)});
  }
  ASSERT_TRUE(scenario.Execute(0, writes).is_committed());
  RawSession session(scenario, "hash");
  // In RESP, each result has 15,000 bytes.
  const auto read_hash = [&](size_t count) {
    const std::vector<OperationView> reads(count, {OpCode::kHashGetAll, 0, "hash"});
    return session.WaitForReply(session.SendRequest(reads));
  };
  EXPECT_TRUE(read_hash(2200).ok());
  EXPECT_EQ(read_hash(2300).error, ErrorCode::kResultTooLarge);
}

}  // namespace
}  // namespace pairkv
