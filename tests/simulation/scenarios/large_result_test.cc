// Small requests with large results.
#include <gtest/gtest.h>

#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/raw_request.h"
#include "transaction/messages.h"

namespace pairkv::large_result_test {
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

// The home is paused once it has appended the write, whose results are too large to store.
void ExpectResultsFromReplacedHome(size_t key_count, bool is_reply_started) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(key_count);
  const std::string value(kValueBytes, 'v');
  scenario.Write(keys[0], value);
  std::vector<Operation> operations(20, MakeGet(keys[0]));
  for (const std::string& key : keys) operations.push_back(MakeSet(key, "written by the block"));
  auto& pending = scenario.StartCall(0, operations, {.timeout = 10s});
  const auto has_write = [](const SimFrame& frame, MessageType type) {
    return frame.type == type &&
           frame.payload.find("written by the block") != std::string_view::npos;
  };
  SimProgram& home =
      *scenario
           .RunUntilFrame(
               [&](const SimFrame& frame) { return has_write(frame, MessageType::kRequest); },
               FrameAction::kDeliver)
           .receiver;
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.sender == home.name &&
               (is_reply_started ? frame.type == MessageType::kFragment
                                 : has_write(frame, MessageType::kBatch));
      },
      FrameAction::kDeliver);
  if (!is_reply_started) {
    // The home must not receive the acknowledgement of its backup.
    for (const SimProgram* node : scenario.cluster().nodes()) {
      if (node->host != home.host) scenario.BlockPath(node->host, home.host);
    }
  }
  home.process->Pause();
  scenario.WaitForFailover(home);
  home.process->Resume();
  scenario.cluster().RunFor(500ms);
  scenario.HealCluster();
  const Result result = scenario.WaitForResult(pending);
  ASSERT_EQ(result.outcome, Outcome::kCommitted);
  EXPECT_TRUE(result.results[19].value == value);
  for (const std::string& key : keys) EXPECT_EQ(scenario.Read(key), "written by the block");
}

TEST(LargeResultScenario, ReplyThatOutlastsItsEpochGivesTheResults) {
  for (const size_t key_count : {1, 2})
    ExpectResultsFromReplacedHome(key_count, /*is_reply_started=*/true);
}

TEST(LargeResultScenario, HomeThatIsReplacedBeforeItsCommitGivesTheResults) {
  for (const size_t key_count : {1, 2})
    ExpectResultsFromReplacedHome(key_count, /*is_reply_started=*/false);
}

TEST(LargeResultScenario, StalledLargeReadsDoNotBlockThoseOfAnotherBucket) {
  Scenario scenario(/*bucket_count=*/112);
  const std::string stalled_key = "stalled";
  const Route stalled = scenario.GetRoute(stalled_key);
  const std::string healthy_key = scenario.FindKey([&](const Route& route) {
    return route.primary == stalled.primary && route.backup != stalled.backup;
  });
  for (const std::string& key : {stalled_key, healthy_key}) {
    scenario.Write(key, std::string(kValueBytes, 'v'));
    scenario.Read(key, /*client_index=*/0);
  }
  for (SimProgram* controller : scenario.cluster().controllers()) controller->process->Pause();
  scenario.cluster().nodes()[stalled.backup.node]->process->Pause();
  for (int index = 0; index < 100; ++index) {
    scenario.StartCall(0, {MakeGet(stalled_key)}, {.timeout = 5s});
  }
  EXPECT_EQ(scenario.Execute(0, {MakeGet(healthy_key)}).outcome, Outcome::kCommitted);
}

TEST(LargeResultScenario, LargeReadsOfTwoPairsAreAdmittedInOrder) {
  Scenario scenario(/*bucket_count=*/112);
  const Route first = scenario.GetRoute("first");
  const std::vector<std::string> keys = {"first", scenario.FindKey([&](const Route& route) {
                                           return route.primary == first.primary &&
                                                  route.backup != first.backup;
                                         })};
  for (const std::string& key : keys) {
    scenario.Write(key, std::string(kValueBytes, 'v'));
    scenario.Read(key, /*client_index=*/0);
  }
  std::vector<Scenario::PendingResult*> results(160);
  for (size_t index = 0; index < results.size(); ++index) {
    results[index] = &scenario.StartCall(0, {MakeGet(keys[index % 2])}, {.timeout = 10s});
    scenario.cluster().RunFor(1us);
  }
  const auto count_results = [&](size_t key_index) {
    size_t result_count = 0;
    for (size_t index = key_index; index < results.size(); index += 2) {
      result_count += results[index]->has_value() ? 1 : 0;
    }
    return result_count;
  };
  scenario.cluster().RunUntil([&] { return count_results(0) + count_results(1) >= 100; }, 10s);
  EXPECT_GE(std::min(count_results(0), count_results(1)), 40);
}

TEST(LargeResultScenario, AppliedWriteWithoutResultsIsNotPendingAfterItsTimeout) {
  Scenario scenario(kTwoRounds);
  scenario.Write("key", std::string(kValueBytes, 'v'));
  std::vector<Operation> operations(20, MakeGet("key"));
  operations.push_back(MakeSet("key", "new"));
  const auto pending_count = std::make_shared<size_t>(0);
  CallOptions options{.timeout = 2s};
  options.pending_write_counts.emplace_back(pending_count);
  auto& result = scenario.StartCall(0, operations, options);
  scenario.RunUntilFrame(MessageType::kFragment, FrameAction::kDeliver).sender->process->Pause();
  EXPECT_EQ(scenario.WaitForResult(result).outcome, Outcome::kUnknown);
  scenario.cluster().RunFor(200ms);
  EXPECT_EQ(*pending_count, 0);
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
}  // namespace pairkv::large_result_test
