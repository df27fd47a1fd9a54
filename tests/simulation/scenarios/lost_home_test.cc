// The forced recovery of a home must not damage writes that changed none of its keys.
#include <gtest/gtest.h>

#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/raw_request.h"
#include "transaction/messages.h"

namespace pairkv::lost_home_test {
namespace {

using namespace std::chrono_literals;

class LostHomeScenario : public testing::Test {
 protected:
  explicit LostHomeScenario(OneRoundOptions one_round = kTwoRounds) : scenario_(one_round) {}

  // Keeps the home's decisions from the buckets of `keys`.
  void DropDecisions(const std::vector<std::string>& keys) {
    std::set<BucketId> buckets;
    for (const std::string& key : keys) buckets.insert(scenario_.GetRoute(key).bucket);
    cluster_.set_frame_hook([buckets](const SimFrame& frame) {
      Decision decision;
      return frame.type == Decision::kType && Decode(frame.payload, decision) &&
                     buckets.contains(decision.bucket)
                 ? FrameAction::kDrop
                 : FrameAction::kDeliver;
    });
  }

  void LoseAndRecoverHome() {
    LoseHome();
    RecoverHome();
  }

  void LoseHome() {
    for (SimProgram* node : {&scenario_.GetPrimary(home_key_), &scenario_.GetBackup(home_key_)}) {
      cluster_.KillProgram(*node);
      node->storage->files().clear();
    }
    cluster_.set_frame_hook(nullptr);
  }

  void RecoverHome() {
    scenario_.HealCluster();
    StartRecovery();
    ASSERT_EQ(WaitForCheck(cluster_, CheckConverged, kRecoveryTimeout), absl::OkStatus());
  }

  void StartRecovery() {
    cluster_.RunFor(5s);
    for (BucketId bucket = 0; bucket < Scenario::kDefaultBucketCount; ++bucket) {
      // The controller refuses the buckets that are not lost.
      cluster_.admin().ForceRecoverBucket(bucket, [](const absl::Status& /*status*/) {});
    }
  }

  // Returns ReplyCode::kUnknown if the home has not replied soon after its commit.
  ReplyCode SendTrade(ExecuteMode mode) {
    RawSession session(scenario_, home_key_);
    const uint64_t id =
        session.SendRequest({{.code = OpCode::kIncrement, .key = trade_keys_[0], .number = 1},
                             {.code = OpCode::kIncrement, .key = trade_keys_[1], .number = 1}},
                            mode);
    return session.WaitForReply(id, 30ms).code;
  }

  Scenario scenario_;
  SimCluster& cluster_ = scenario_.cluster();
  const std::vector<std::string> keys_ = scenario_.FindKeysOnSeparateNodes(3);
  const std::string home_key_ = keys_[0];
  const std::vector<std::string> trade_keys_ = {keys_[1], keys_[2]};
};

TEST_F(LostHomeScenario, TradeThatOneParticipantHasAppliedIsCompleted) {
  DropDecisions({trade_keys_[1]});
  ASSERT_EQ(SendTrade(ExecuteMode::kUnlocksReads), ReplyCode::kOk);
  LoseAndRecoverHome();
  ExpectAllOrNothing(scenario_, trade_keys_, Outcome::kCommitted);
}

TEST_F(LostHomeScenario, TradeThatOnlyTheHomeKnowsIsNotAcknowledged) {
  DropDecisions(trade_keys_);
  const ReplyCode code = SendTrade(ExecuteMode::kFollowsConflict);
  LoseAndRecoverHome();
  ExpectAllOrNothing(scenario_, trade_keys_,
                     code == ReplyCode::kOk ? Outcome::kCommitted : Outcome::kUnknown);
}

TEST_F(LostHomeScenario, TradeThatIsMergedWithAWriteOfTheHomeIsCompleted) {
  // A single attempt does not wait for a connection.
  for (const std::string& key : keys_) scenario_.Read(key, /*client_index=*/0);
  DropDecisions({trade_keys_[1]});
  ASSERT_TRUE(scenario_.Execute(0, MakeTrade(keys_), {.single_attempt = true, .is_merged = true})
                  .is_committed());
  LoseAndRecoverHome();
  ExpectAllOrNothing(scenario_, trade_keys_, Outcome::kCommitted);
}

TEST_F(LostHomeScenario, RebuiltDecisionStartsEveryTtlAtItsCommitTime) {
  std::vector<Operation> writes = {MakeIncrement(home_key_)};
  std::vector<Operation> reads;
  for (const std::string& key : keys_) scenario_.Read(key, /*client_index=*/0);
  for (const std::string& key : trade_keys_) {
    writes.push_back({.code = OpCode::kSet, .key = key, .number = 600'000});
    reads.push_back({.code = OpCode::kGetTtl, .key = key});
  }
  const auto& write = scenario_.StartCall(0, writes, {.single_attempt = true, .is_merged = true});
  scenario_.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
  cluster_.RunFor(20ms);
  DropDecisions({trade_keys_[1]});
  scenario_.network().ReleaseHeldFrames();
  ASSERT_TRUE(scenario_.WaitForResult(write).is_committed());
  LoseAndRecoverHome();
  const Result ttls = scenario_.Execute(0, reads);
  EXPECT_GT(ttls.results.at(0).number, 0);
  EXPECT_NEAR(ttls.results.at(0).number, ttls.results.at(1).number, 2);
}

class LostVoterScenario : public LostHomeScenario {
 protected:
  LostVoterScenario() : LostHomeScenario(OneRoundOptions{}) {}

  // The lost bucket has only the token. The call ends before the recovery.
  const Scenario::PendingResult& StartTokenTrade() {
    for (const std::string& key : keys_) scenario_.Read(key, /*client_index=*/0);
    cluster_.RunFor(200ms);
    return scenario_.StartCall(0, MakeTrade(trade_keys_),
                               {.token = "{" + home_key_ + "}", .timeout = 1s});
  }

  // Drops the client's outcomes and the home's decisions for the buckets of `keys`.
  void DropOutcomes(const std::vector<std::string>& keys) {
    std::set<BucketId> buckets;
    for (const std::string& key : keys) buckets.insert(scenario_.GetRoute(key).bucket);
    cluster_.set_frame_hook([buckets](const SimFrame& frame) {
      if (Request request; frame.type == Request::kType && Decode(frame.payload, request) &&
                           request.kind == RequestKind::kFinish &&
                           buckets.contains(request.bucket)) {
        return FrameAction::kDrop;
      }
      Decision decision;
      return frame.type == Decision::kType && Decode(frame.payload, decision) &&
                     buckets.contains(decision.bucket)
                 ? FrameAction::kDrop
                 : FrameAction::kDeliver;
    });
  }

  void ExpectNoTransactionState() {
    cluster_.RunFor(5s);
    EXPECT_EQ(scenario_.CountLocks(), 0);
    for (const SimProgram* node : cluster_.nodes()) {
      for (const CopySummary& copy : node->node->SummarizeCopies())
        EXPECT_EQ(copy.outcome_count, 0);
    }
  }
};

TEST_F(LostVoterScenario, TradeThatOnlyChecksAKeyOfTheLostBucketStaysWhole) {
  const BucketId first_bucket = scenario_.GetRoute(trade_keys_[0]).bucket;
  cluster_.set_frame_hook([&](const SimFrame& frame) {
    Request request;
    return frame.type == Request::kType && Decode(frame.payload, request) &&
                   request.kind == RequestKind::kFinish && request.bucket == first_bucket
               ? FrameAction::kDrop
               : FrameAction::kDeliver;
  });
  std::vector<Operation> trade = MakeTrade(trade_keys_);
  trade.insert(trade.begin(), {.code = OpCode::kCheckAbsent, .key = home_key_});
  ASSERT_TRUE(scenario_.Execute(0, trade).is_committed());
  LoseAndRecoverHome();
  ExpectAllOrNothing(scenario_, trade_keys_, Outcome::kCommitted);
}

// The parameter is the time from the start of the trade to the loss of the token's bucket.
class LostTokenVoterScenario : public LostVoterScenario,
                               public testing::WithParamInterface<Duration> {};

TEST_P(LostTokenVoterScenario, TradeThatOneKeyBucketHasNotCommittedStaysWhole) {
  const auto& result = StartTokenTrade();
  DropOutcomes({trade_keys_[1]});
  cluster_.RunFor(GetParam());
  LoseHome();
  const Outcome outcome = scenario_.WaitForResult(result).outcome;
  RecoverHome();
  ExpectAllOrNothing(scenario_, trade_keys_, outcome);
  ExpectNoTransactionState();
}

// From before the prepares until the other key bucket has acknowledged the home's decision.
INSTANTIATE_TEST_SUITE_P(AtEachStep, LostTokenVoterScenario,
                         testing::Values(0us, 100us, 200us, 400us, 700us, 1ms, 1500us, 2ms, 3ms,
                                         5ms, 10ms, 30ms, 100ms, 300ms, 900ms));

TEST_F(LostVoterScenario, AcknowledgedTradeThatNoKeyBucketHasCommittedSurvivesItsTokenBucket) {
  const auto& result = StartTokenTrade();
  DropOutcomes(trade_keys_);
  ASSERT_TRUE(scenario_.WaitForResult(result).is_committed());
  LoseAndRecoverHome();
  ExpectAllOrNothing(scenario_, trade_keys_, Outcome::kCommitted);
}

TEST_F(LostVoterScenario, KeyBucketsForgetTheCommitOfATokenWithoutAFault) {
  ASSERT_TRUE(scenario_.WaitForResult(StartTokenTrade()).is_committed());
  ExpectNoTransactionState();
}

TEST_F(LostHomeScenario, ParticipantsForgetTheCommitWithoutAFault) {
  ASSERT_EQ(SendTrade(ExecuteMode::kUnlocksReads), ReplyCode::kOk);
  cluster_.RunFor(1400ms);
  for (const SimProgram* node : cluster_.nodes()) {
    for (const CopySummary& copy : node->node->SummarizeCopies()) EXPECT_EQ(copy.outcome_count, 0);
  }
}

}  // namespace
}  // namespace pairkv::lost_home_test
