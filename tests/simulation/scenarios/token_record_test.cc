// What a node lets a request store under the key of a token, and how the results get there.
#include <gtest/gtest.h>

#include "protocol/keys.h"
#include "store/token_horizon.h"
#include "tests/simulation/scenarios/raw_request.h"
#include "transaction/messages.h"

namespace pairkv::token_record_test {
namespace {

using namespace std::chrono_literals;
using enum OpCode;

constexpr int64_t kRetentionMs = 60'000;

TEST(TokenRecordScenario, NodeRefusesWhatTheClientLibraryNeverSends) {
  Scenario scenario(/*bucket_count=*/1);
  ASSERT_TRUE(scenario.Execute(0, {MakeIncrement("gold")}, {.token = "used"}).is_committed());
  const std::string used = MakeTokenKey("used");
  const std::string first = MakeTokenKey("first");
  const std::string second = MakeTokenKey("second");
  const std::string commit = EncodeToString(uint64_t{1}, Outcome::kCommitted);
  const std::string forged_commit = commit + EncodeToString(ResultView{.found = true});
  const std::string failure = EncodeToString(uint64_t{1}, Outcome::kConflict);
  const std::string reference =
      EncodeToString(uint64_t{1}, Outcome::kUnknown, std::string("gold"), size_t{0});
  const std::string range = EncodeToString(TokenRequest{{}, 1, 1});
  const std::string long_range = EncodeToString(TokenRequest{{}, 1, 2});
  constexpr uint8_t kSealFlags = kIfAbsent | kReturnPrevious;
  const OperationView check{kCheckAbsent, 0, first};
  const OperationView store{kStoreResults, 0, first, {}, commit, kRetentionMs};
  const OperationView write{.code = kIncrement, .key = "gold", .number = 1};
  const std::vector<std::vector<OperationView>> requests = {
      {{kSet, 0, used, {}, failure, kRetentionMs}},
      {{kDelete, 0, used}},
      {{kPersist, 0, used}},
      {{kAppend, 0, used, {}, "x"}},
      {write, {kExpire, 0, used}},
      {{kHashSet, 0, first, "field"}},
      {{kSet, kSealFlags, first, {}, failure}},
      {{kSet, kSealFlags, first, {}, forged_commit, kRetentionMs}},
      {check, {kStoreResults, 0, used, {}, commit, kRetentionMs}, write},
      {check, {kStoreResults, 0, first, {}, commit}, write},
      {check, {kStoreResults, 0, first, {}, forged_commit, kRetentionMs}, write},
      {check, store, {kStoreResults, 0, second, {}, commit, kRetentionMs}, write},
      {check,
       {kSet, 0, first, {}, reference, kRetentionMs},
       {kRetired, 0, second, "\x01", {}, kRetentionMs},
       write},
      {{kStoreResultRange, 0, used, range, commit, kRetentionMs}, write},
      {{kStoreResultRange, 0, first, range, forged_commit, kRetentionMs}, write},
      {{kStoreResultRange, 0, first, long_range, commit, kRetentionMs}, write},
      {{kStoreResultRange, 0, first, range, commit, kRetentionMs},
       {kStoreResultRange, 0, second, range, commit, kRetentionMs},
       write},
      {check, {kStoreResults, 0, first, "\x01", commit, kRetentionMs}, write},
      {{kSet, kSealFlags, kTokenHorizonKey, {}, failure, kRetentionMs}},
      {{kSet, 0, "\xFFgold"}}};
  RawSession session(scenario, "gold");
  for (size_t index = 0; index < requests.size(); ++index) {
    EXPECT_EQ(session.WaitForReply(session.SendRequest(requests[index])).error,
              ErrorCode::kInvalidOperation)
        << "request " << index;
  }
  const Result replay = scenario.Execute(1, {MakeIncrement("gold")}, {.token = "used"});
  ASSERT_TRUE(replay.is_committed());
  EXPECT_EQ(replay.results.at(0).number, 1);
  EXPECT_EQ(scenario.Read("gold"), "1");
}

// Reads `value_bytes` with a token, and kills the primary of `failed_key` at the first decision.
// Returns in `receivers` the buckets to which a later decision carries results.
void RunFailoverAtDecision(Scenario& scenario, size_t value_bytes, const std::string& failed_key,
                           std::set<BucketId>& receivers) {
  const std::string value(value_bytes, 'v');
  const std::string home_key = "large";
  scenario.Write(home_key, value);
  std::vector<Operation> operations = {MakeGet(home_key), MakeIncrement("{large}count")};
  for (int index = 0; index < 200; ++index) {
    operations.push_back(MakeIncrement(std::to_string(index)));
  }
  const auto& result = scenario.StartCall(0, operations, {.token = "token"});
  scenario.RunUntilFrame(
      [](const SimFrame& frame) {
        Decision decision;
        return frame.type == Decision::kType && Decode(frame.payload, decision) &&
               decision.code == DecisionCode::kCommit;
      },
      FrameAction::kHold);
  scenario.cluster().KillProgram(scenario.GetPrimary(failed_key));
  scenario.cluster().set_frame_hook([&](const SimFrame& frame) {
    if (Decision decision; frame.type == Decision::kType && Decode(frame.payload, decision) &&
                           !decision.results.empty()) {
      receivers.insert(decision.bucket);
    }
    return FrameAction::kDeliver;
  });
  EXPECT_TRUE(scenario.WaitForResult(result).is_committed());
  EXPECT_TRUE(scenario.cluster().PollUntil([&] { return scenario.CountLocks() == 0; }, 5s));
  scenario.cluster().set_frame_hook(nullptr);
  const Result replay = scenario.Execute(1, operations, {.token = "token"});
  ASSERT_EQ(replay.results.size(), operations.size());
  EXPECT_EQ(replay.results[0].value, value);
  for (size_t index = 1; index < operations.size(); ++index) {
    EXPECT_EQ(replay.results[index].number, 1) << "index=" << index;
    EXPECT_EQ(scenario.Read(operations[index].key), "1") << "index=" << index;
  }
}

TEST(TokenRecordScenario, OnlyTheBucketOfTheTokenReceivesTheResultsAfterAFailover) {
  Scenario scenario(kTwoRounds);
  std::set<BucketId> receivers;
  RunFailoverAtDecision(scenario, kMaxDeferredResultBytes / 2, "large", receivers);
  EXPECT_EQ(receivers, std::set{scenario.GetRoute(MakeTokenKey("token")).bucket});
}

// Above kMaxDeferredResultBytes the token's bucket is the home, so it needs no decision.
TEST(TokenRecordScenario, NoOtherBucketReceivesLargeResultsAfterAFailoverOfTheToken) {
  Scenario scenario(kTwoRounds);
  const std::string token_key = MakeTokenKey("token");
  ASSERT_NE(scenario.GetRoute(token_key).bucket, scenario.GetRoute("large").bucket);
  std::set<BucketId> receivers;
  RunFailoverAtDecision(scenario, size_t{256} << 10U, token_key, receivers);
  receivers.erase(scenario.GetRoute(token_key).bucket);
  EXPECT_EQ(receivers, std::set<BucketId>());
}

TEST(TokenRecordScenario, ConcurrentTokensStayWithinTheMemoryLimit) {
  constexpr size_t kLimitBytes = size_t{8} << 20U;
  Scenario scenario(kTwoRounds);
  SimCluster& cluster = scenario.cluster();
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const std::string value(size_t{512} << 10U, 'v');
  scenario.Write(keys[0], value);
  // A node reads its limit at its start.
  SimProgram& node = scenario.GetPrimary(keys[1]);
  node.memory_limit_bytes = kLimitBytes;
  cluster.KillProgram(node);
  cluster.StartProgram(node);
  cluster.RunFor(20s);
  const std::string tag =
      scenario.FindKey([&](const Route& route) { return route.primary.node == node.index; });
  ASSERT_FALSE(scenario.GetRoute(keys[0]).IsHolder(node.index));

  std::vector<const Scenario::PendingResult*> results;
  for (int index = 0; index < 40; ++index) {
    results.push_back(&scenario.StartCall(
        index % 3, {MakeIncrement(fmt::format("{{{}}}{}", keys[0], index)), MakeGet(keys[0])},
        {.token = fmt::format("{{{}}}{}", tag, index)}));
  }
  size_t commit_count = 0;
  for (const auto* result : results)
    commit_count += scenario.WaitForResult(*result).is_committed() ? 1 : 0;
  EXPECT_GT(commit_count, 0);
  EXPECT_LE(commit_count * value.size(), kLimitBytes);
}

}  // namespace
}  // namespace pairkv::token_record_test
