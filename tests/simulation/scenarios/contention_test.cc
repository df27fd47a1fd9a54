// Updates on a contended key whose callers or nodes are slow.
#include <gtest/gtest.h>

#include "client/optimistic_update.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::contention_test {
namespace {

using namespace std::chrono_literals;

const CallOptions kRetrying{.retries_failed_check = true};

std::vector<Operation> MakeUpdate(const std::string& key, uint64_t version) {
  return {{.code = OpCode::kCheckVersion, .key = key, .number = static_cast<int64_t>(version)},
          MakeIncrement(key)};
}

// A bank that is hot, and wallets on other nodes.
class HotKeyScenario : public testing::Test {
 protected:
  HotKeyScenario() {
    for (int count = 0; count < 20; ++count) scenario_.Write(bank_, "0");
  }

  std::vector<Operation> MakeTrade(uint64_t bank_version, const std::string& wallet) const {
    std::vector<Operation> operations = MakeUpdate(bank_, bank_version);
    operations.push_back(MakeIncrement(wallet));
    return operations;
  }

  // Returns the failure of a trade with a stale version, whose participant's vote is held back.
  Result FailBeforeVote(std::vector<Operation> operations) {
    const auto& call = scenario_.StartCall(0, std::move(operations), kRetrying);
    scenario_.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
    scenario_.cluster().RunUntil([&] { return call.has_value(); }, 1ms);
    EXPECT_EQ(call.value_or(Result{}).outcome, Outcome::kCheckFailed);
    return call.value_or(Result{});
  }

  uint64_t GetCounter(std::string_view name) {
    return scenario_.GetPrimary(bank_).process->counters().Get(name);
  }

  Scenario scenario_{kTwoRounds};
  const std::vector<std::string> keys_ = scenario_.FindKeysOnSeparateNodes(3);
  const std::string bank_ = keys_[0];
};

TEST_F(HotKeyScenario, RetryBeforeTheVoteCommitsWithTheVoteOfTheFirstRequest) {
  const Result failure = FailBeforeVote(MakeTrade(0, keys_[1]));
  const auto& retry =
      scenario_.StartCall(0, MakeTrade(failure.current.version, keys_[1]), kRetrying);
  scenario_.cluster().RunFor(10ms);
  EXPECT_FALSE(retry.has_value());
  scenario_.network().ReleaseHeldFrames();
  EXPECT_EQ(scenario_.WaitForResult(retry).outcome, Outcome::kCommitted);
  EXPECT_EQ(GetCounter("votes_reused"), 1);
  EXPECT_EQ(GetCounter("votes_not_reused"), 0);
  EXPECT_EQ(scenario_.Read(keys_[1]), "1");
  scenario_.FinishAndCheck();
}

TEST_F(HotKeyScenario, WriterWithoutItsVoteDelaysAnotherTradeBrieflyAndLosesNoUpdate) {
  const Result failure = FailBeforeVote(MakeTrade(0, keys_[1]));
  const auto& retry =
      scenario_.StartCall(0, MakeTrade(failure.current.version, keys_[1]), kRetrying);
  scenario_.cluster().RunFor(2ms);
  const Time start_time = scenario_.now();
  const Result other = scenario_.Execute(1, MakeTrade(0, keys_[2]), kRetrying);
  EXPECT_TRUE(
      scenario_.Execute(1, MakeTrade(other.current.version, keys_[2]), kRetrying).is_committed());
  EXPECT_LT(scenario_.now() - start_time, TransactionTuning().response_timeout + 10ms);
  EXPECT_FALSE(retry.has_value());
  scenario_.network().ReleaseHeldFrames();
  const Result second_failure = scenario_.WaitForResult(retry);
  EXPECT_EQ(second_failure.outcome, Outcome::kCheckFailed);
  EXPECT_EQ(second_failure.current.value, "1");
  scenario_.FinishAndCheck();
}

TEST_F(HotKeyScenario, RetryDoesNotReportARefusalFromBeforeItsStart) {
  const auto make_trade = [&](uint64_t bank_version) {
    std::vector<Operation> operations = MakeUpdate(bank_, bank_version);
    operations.push_back({.code = OpCode::kCheckExists, .key = keys_[1]});
    return operations;
  };
  const Result failure = FailBeforeVote(make_trade(0));
  scenario_.Write(keys_[1], "created");
  const auto& retry = scenario_.StartCall(0, make_trade(failure.current.version), kRetrying);
  scenario_.cluster().RunFor(2ms);
  scenario_.network().ReleaseHeldFrames();
  EXPECT_EQ(scenario_.WaitForResult(retry).outcome, Outcome::kCommitted);
  EXPECT_EQ(GetCounter("inherited_prepares_refused"), 1);
  scenario_.FinishAndCheck();
}

TEST_F(HotKeyScenario, ReadWaitsForUncommittedTrades) {
  const auto read_bank = [&] {
    const auto& read = scenario_.StartCall(kParallelConfirmationClient, {MakeGet(bank_)});
    scenario_.cluster().RunFor(5ms);
    return read ? read->results.at(0).value : "(waiting)";
  };
  // The first read opens the client's connection to the backup.
  for (int count = 0; count < 2; ++count) ASSERT_EQ(read_bank(), "0");
  const auto& first = scenario_.StartCall(0, {MakeIncrement(bank_), MakeIncrement(keys_[1])});
  const std::string& backup_name = scenario_.GetBackup(bank_).name;
  scenario_.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.type == MessageType::kBatchAck && frame.sender == backup_name;
      },
      FrameAction::kHold);
  const auto& second = scenario_.StartCall(0, {MakeIncrement(bank_), MakeIncrement(keys_[2])});
  for (int count = 0; count < 3; ++count) EXPECT_EQ(read_bank(), "(waiting)");
  EXPECT_FALSE(first.has_value());
  scenario_.network().ReleaseHeldFrames();
  EXPECT_TRUE(scenario_.WaitForResult(second).is_committed());
  EXPECT_EQ(read_bank(), "2");
  scenario_.FinishAndCheck();
}

// Seed 20033919: each of these callers held the key's reservation for 50 ms.
TEST_F(HotKeyScenario, CallersThatDoNotRetryMakeNoOtherCallTimeOut) {
  std::vector<Scenario::PendingResult*> calls;
  for (size_t index = 0; index < 40; ++index) {
    const std::string wallet = scenario_.FindKey([](const Route&) { return true; });
    calls.push_back(&scenario_.StartCall(index % 2, MakeTrade(0, wallet),
                                         {.timeout = 300ms, .retries_failed_check = true}));
  }
  for (const Scenario::PendingResult* call : calls) {
    EXPECT_EQ(scenario_.WaitForResult(*call).outcome, Outcome::kCheckFailed);
  }
  scenario_.FinishAndCheck();
}

TEST_F(HotKeyScenario, OverdueRetryQueuesAgainAndLosesNoUpdate) {
  const Result slow = scenario_.Execute(0, MakeTrade(0, keys_[1]), kRetrying);
  const Result next = scenario_.Execute(1, MakeTrade(0, keys_[2]), kRetrying);
  ASSERT_EQ(next.current.version, slow.current.version);
  const auto& overdue =
      scenario_.StartCall(0, MakeTrade(slow.current.version, keys_[1]), kRetrying);
  scenario_.cluster().RunFor(2ms);
  EXPECT_TRUE(
      scenario_.Execute(1, MakeTrade(next.current.version, keys_[2]), kRetrying).is_committed());
  const Result failure = scenario_.WaitForResult(overdue);
  ASSERT_EQ(failure.outcome, Outcome::kCheckFailed);
  EXPECT_TRUE(
      scenario_.Execute(0, MakeTrade(failure.current.version, keys_[1]), kRetrying).is_committed());
  EXPECT_EQ(scenario_.Read(bank_), "2");
  scenario_.FinishAndCheck();
}

TEST_F(HotKeyScenario, BacklogHoldsNoLocks) {
  constexpr size_t kCallCount = 40;
  // The holder never retries, and new calls keep arriving after the backlog has become old.
  std::vector<Scenario::PendingResult*> calls;
  for (size_t index = 0; index < kCallCount; ++index) {
    const std::string wallet = scenario_.FindKey([](const Route&) { return true; });
    calls.push_back(&scenario_.StartCall(0, MakeTrade(0, wallet), kRetrying));
    if (index == kCallCount / 2) scenario_.cluster().RunFor(42ms);
  }
  scenario_.cluster().RunFor(5ms);
  // Both members of a pair count.
  EXPECT_LE(scenario_.CountLocks(), 2 * (TransactionTuning().prepare_lookahead + 1));
  for (const Scenario::PendingResult* call : calls) scenario_.WaitForResult(*call);
  scenario_.FinishAndCheck();
}

TEST_F(HotKeyScenario, CallerThatReadsAgainMeetsNoLockAndKeepsItsReservation) {
  const auto make_trade = [&](uint64_t bank_version, const std::string& wallet) {
    std::vector<Operation> operations = MakeTrade(bank_version, wallet);
    operations[0].flags = kRetryRereadsKeys;
    return operations;
  };
  ASSERT_EQ(scenario_.Execute(0, make_trade(0, keys_[1]), kRetrying).outcome,
            Outcome::kCheckFailed);
  const auto& other = scenario_.StartCall(1, make_trade(0, keys_[2]), kRetrying);
  const uint64_t version = scenario_.Execute(0, {MakeGet(bank_)}).results.at(0).version;
  EXPECT_EQ(scenario_.CountLocks(), 0);
  EXPECT_FALSE(other.has_value());
  EXPECT_TRUE(scenario_.Execute(0, make_trade(version, keys_[1]), kRetrying).is_committed());
  EXPECT_EQ(scenario_.WaitForResult(other).current.value, "1");
  EXPECT_EQ(GetCounter("reservations_unused"), 0);
  scenario_.FinishAndCheck();
}

TEST_F(HotKeyScenario, WatchThatIsNotRetriedDoesNotDelayACurrentOne) {
  const CallOptions watching{.retries_failed_check = true, .rereads_keys = true};
  ASSERT_EQ(scenario_.Execute(0, MakeTrade(0, keys_[1]), watching).outcome, Outcome::kCheckFailed);
  const uint64_t version = scenario_.Execute(1, {MakeGet(bank_)}).results.at(0).version;
  EXPECT_TRUE(scenario_.Execute(1, MakeTrade(version, keys_[2]), watching).is_committed());
  EXPECT_EQ(GetCounter("reservations_unused"), 0);
  scenario_.FinishAndCheck();
}

// The primary of `key` has an uncommitted write of it, which the returned update has read.
OptimisticUpdate ReadUncommittedValue(Scenario& scenario, const std::string& key) {
  scenario.Write(key, "first");
  scenario.CutLinks(scenario.GetPrimary(key), {&scenario.GetBackup(key)});
  // The next epoch's marker takes the index of the first of these.
  for (const char* value : {"uncommitted 1", "uncommitted 2"}) {
    scenario.StartCall(1, {MakeSet(key, value)}, {.single_attempt = true});
    scenario.cluster().RunFor(5ms);
  }
  OptimisticUpdate update({key});
  CallRequest read = update.BuildRead(0);
  update.RecordRead(0, scenario.Execute(0, read.operations, read.options).results.at(0));
  EXPECT_EQ(update.values()[0].value, "uncommitted 2");
  return update;
}

TEST(ContentionScenario, ProvisionalReadPassesItsCheckAtAParticipantOnceItsWriteCommits) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const OptimisticUpdate update = ReadUncommittedValue(scenario, keys[1]);
  const CallRequest commit = update.BuildCommit({MakeSet(keys[0], "a"), MakeSet(keys[1], "b")});
  const auto& call = scenario.StartCall(0, commit.operations, commit.options);
  scenario.cluster().RunFor(10ms);
  EXPECT_FALSE(call.has_value());
  scenario.HealCluster();
  EXPECT_EQ(scenario.WaitForResult(call).outcome, Outcome::kCommitted);
  scenario.FinishAndCheck();
}

TEST(ContentionScenario, ProvisionalReadFailsItsCheckAfterAFailoverReusesItsIndex) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const OptimisticUpdate update = ReadUncommittedValue(scenario, keys[1]);
  SimProgram& primary = scenario.GetPrimary(keys[1]);
  scenario.cluster().KillProgram(primary);
  scenario.WaitForFailover(primary);
  ASSERT_EQ(scenario.Execute(1, {MakeSet(keys[1], "kept")}).results.at(0).version,
            update.values()[0].version);
  const CallRequest commit = update.BuildCommit({MakeSet(keys[0], "a"), MakeSet(keys[1], "b")});
  const Result result = scenario.Execute(0, commit.operations, commit.options);
  EXPECT_EQ(result.outcome, Outcome::kCheckFailed);
  EXPECT_EQ(result.current.value, "kept");
  scenario.FinishAndCheck();
}

TEST(ContentionScenario, ContendedBucketLeavesASlowNodeAndKeepsEveryUpdate) {
  Scenario scenario{kTwoRounds};
  const std::string bank = scenario.FindKeysOnSeparateNodes(1)[0];
  const SimProgram& slow_node = scenario.GetPrimary(bank);
  const std::string cold_key = scenario.FindKey([&](const Route& route) {
    return route.primary.node == slow_node.index && route.bucket != scenario.GetRoute(bank).bucket;
  });
  scenario.network().SetExtraLatency(slow_node.host, 4ms);
  int64_t update_count = 0;
  for (const Time end_time = scenario.now() + 20s; scenario.now() < end_time; ++update_count) {
    for (Result result{.outcome = Outcome::kCheckFailed}; !result.is_committed();) {
      ASSERT_EQ(result.outcome, Outcome::kCheckFailed);
      result = scenario.Execute(0, MakeUpdate(bank, result.current.version), kRetrying);
    }
    scenario.cluster().RunFor(20ms);
  }
  EXPECT_FALSE(scenario.GetRoute(bank).IsHolder(slow_node.index));
  EXPECT_TRUE(scenario.GetRoute(cold_key).IsHolder(slow_node.index));
  EXPECT_EQ(scenario.Read(bank), std::to_string(update_count));
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::contention_test
