// A transaction with a token commits in one round, and its record still gets all results.
#include <gtest/gtest.h>

#include "protocol/token_record.h"
#include "tests/simulation/scenarios/planted_failure.h"
#include "tests/simulation/scenarios/role_fault.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::one_round_token_test {
namespace {

using namespace std::chrono_literals;

// Its three keys are on three pairs without a common node. The token is in the first one's bucket.
struct Trade {
  explicit Trade(uint32_t max_format_version = kMaxFormatVersion)
      : scenario(/*bucket_count=*/3, {}, max_format_version) {
    for (const std::string& key : keys) scenario.Read(key, 0);
    cluster.RunFor(200ms);
  }

  const Scenario::PendingResult& Start(size_t client_index = 0) {
    return scenario.StartCall(
        client_index, operations,
        {.retry_conflicts = retries_conflicts, .token = token, .timeout = 20s});
  }
  void DropOutcomes(const std::vector<std::string>& dropped_keys) {
    std::set<BucketId> buckets;
    for (const std::string& key : dropped_keys) buckets.insert(scenario.GetRoute(key).bucket);
    cluster.set_frame_hook([buckets](const SimFrame& frame) {
      Request request;
      return frame.type == Request::kType && Decode(frame.payload, request) &&
                     request.kind == RequestKind::kFinish && buckets.contains(request.bucket)
                 ? FrameAction::kDrop
                 : FrameAction::kDeliver;
    });
  }
  void ExpectOneCommit(const Scenario::PendingResult& pending) {
    const Result first = scenario.WaitForResult(pending);
    const Result replay = scenario.WaitForResult(Start(1));
    ASSERT_TRUE(first.is_committed());
    ASSERT_TRUE(replay.is_committed());
    for (size_t index = 0; index < 3; ++index) {
      EXPECT_EQ(replay.results.at(index).number, (std::array{5, 7, 16}[index]));
      EXPECT_EQ(replay.results.at(index).version, first.results.at(index).version);
    }
    EXPECT_EQ(scenario.Read(keys[1]), "16");
    EXPECT_EQ(scenario.Read(keys[2]), "7");
  }
  uint64_t CountOneRoundCommits() {
    return scenario.GetClient(0).process->counters().Get("client_one_round_commits");
  }

  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  const std::string token = "{" + keys[0] + "}";
  bool retries_conflicts = true;
  std::vector<Operation> operations = {MakeIncrement(keys[1], 5), MakeIncrement(keys[2], 7),
                                       MakeIncrement(keys[1], 11), MakeIncrement(keys[0])};
};

TEST(OneRoundTokenScenario, TakesOneRoundFromFormat5On) {
  for (const uint32_t version : {kMinWritableFormatVersion, kVersion5FormatVersion}) {
    Trade trade(version);
    trade.ExpectOneCommit(trade.Start());
    EXPECT_EQ(trade.CountOneRoundCommits(), version == kVersion5FormatVersion ? 1 : 0);
  }
}

TEST(OneRoundTokenScenario, BucketWithOnlyTheTokenDoesNotVoteInOneRound) {
  Trade trade;
  trade.operations.pop_back();
  trade.ExpectOneCommit(trade.Start());
  EXPECT_EQ(trade.CountOneRoundCommits(), 0);
}

// One bucket has committed and the other is prepared when the home asks for their votes.
void RunRecoveryOfResults() {
  Trade trade;
  trade.DropOutcomes({trade.keys[0], trade.keys[1]});
  trade.ExpectOneCommit(trade.Start());
  EXPECT_EQ(trade.CountOneRoundCommits(), 1);
}

TEST(OneRoundTokenScenario, HomeCollectsTheResultsWithoutTheClient) { RunRecoveryOfResults(); }

#ifdef PAIRKV_PLANTED_BUGS
TEST(OneRoundTokenScenario, FailsWithPlantedBugs) {
  ExpectFailureWithPlantedBug(PlantedBug::kOutcomeOmitsResults, RunRecoveryOfResults);
}
#endif

TEST(OneRoundTokenScenario, ReplayHasTheResultsWhenEachRoleFailsAtEachStep) {
  using enum MessageType;
  const std::vector<std::vector<MessageType>> steps = {
      {kRequest},         {kBatch},    {kBatchAck},   {kReply}, {kReply, kReply, kReply},
      {kReply, kRequest}, {kDecision}, {kDecisionAck}};
  VisitRoleFaults(steps, [](const RoleFault& fault) {
    Trade trade;
    const auto& result = trade.Start();
    fault.Inject(trade.scenario, trade.keys[fault.GetKeyOffsetFromHome()]);
    trade.cluster.RunFor(kFailoverTimeout);
    EXPECT_EQ(trade.scenario.CountLocks(), 0);
    trade.scenario.HealCluster();
    trade.ExpectOneCommit(result);
  });
}

// In the second case client 2 has learned that a key is hot, and takes two rounds.
TEST(OneRoundTokenScenario, ConcurrentSendsDoNotConflictWithEachOther) {
  for (const int write_count : {0, 100}) {
    for (Duration delay = -1ms; delay <= 1ms; delay += 50us) {
      Trade trade;
      trade.retries_conflicts = false;
      const std::string bank = "{" + trade.keys[1] + "}bank";
      trade.operations.push_back(MakeIncrement(bank));
      for (const std::string& key : trade.keys) trade.scenario.Read(key, 2);
      for (int count = 0; count < write_count; ++count)
        trade.scenario.Execute(2, {MakeIncrement(bank)});
      const auto& first = trade.Start(delay < 0ms ? 2 : 0);
      trade.cluster.RunFor(std::chrono::abs(delay));
      trade.ExpectOneCommit(trade.Start(delay < 0ms ? 0 : 2));
      trade.ExpectOneCommit(first);
    }
  }
}

TEST(OneRoundTokenScenario, LargeResultsAreRecordedByTheirOwnHome) {
  for (const size_t value_bytes : {kMaxDeferredResultBytes / 2, 2 * kMaxDeferredResultBytes}) {
    Trade trade;
    const std::string key = "{" + trade.keys[2] + "}value";
    const std::string value(value_bytes, 'v');
    trade.scenario.Write(key, value);
    trade.operations.push_back(MakeGet(key));
    trade.ExpectOneCommit(trade.Start());
    EXPECT_EQ(trade.CountOneRoundCommits(), 0);
    EXPECT_EQ(trade.scenario.WaitForResult(trade.Start()).results.at(4).value, value);
  }
}

}  // namespace
}  // namespace pairkv::one_round_token_test
