// Asynchronous updates with a token: contention, replays and faults.
#include <gtest/gtest.h>

#include <deque>

#include "client/optimistic_update.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::update_token_test {
namespace {

using std::chrono::milliseconds;

class UpdateTokenScenario : public testing::Test {
 protected:
  explicit UpdateTokenScenario(OneRoundOptions one_round = {}) : scenario_(one_round) {}

  const Scenario::PendingResult& StartUpdateCall(size_t client_index, std::vector<std::string> keys,
                                                 std::string token, Client::UpdateFunction update,
                                                 Duration timeout = milliseconds(2500)) {
    Scenario::PendingResult& result = results_.emplace_back();
    SimProgram& program = scenario_.GetClient(client_index);
    StartUpdate(*program.client, *program.process,
                UpdateLoop(std::move(keys), std::move(token), program.process->GetTime(), timeout),
                std::move(update), [&result](Result final) { result = std::move(final); });
    return result;
  }
  Result RunUpdate(std::string token, Client::UpdateFunction update) {
    return scenario_.WaitForResult(StartUpdateCall(0, keys_, std::move(token), std::move(update)));
  }
  // Appends "+" to each key.
  Client::UpdateFunction MakeAppender() const {
    return [this](const std::vector<OperationResult>& values, Transaction& changes) {
      changes.Set(keys_[0], values[0].value + "+").Set(keys_[1], values[1].value + "+");
    };
  }

  void RunResendAfterTimeout(MessageType last_frame) {
    const auto& first = StartUpdateCall(0, keys_, "token", MakeAppender(), milliseconds(30));
    scenario_.RunUntilFrame(last_frame, FrameAction::kDeliver);
    scenario_.CutLinks(scenario_.GetClient(0), scenario_.cluster().nodes());
    const Time start_time = scenario_.now();
    EXPECT_TRUE(scenario_.WaitForResult(first).is_unknown());
    EXPECT_LT(scenario_.now() - start_time, milliseconds(31));
    scenario_.HealCluster();
    EXPECT_TRUE(RunUpdate("token", MakeAppender()).is_committed());
    EXPECT_EQ(scenario_.Read(keys_[1]), "+");
  }

  Scenario scenario_;
  const std::vector<std::string> keys_ = scenario_.FindKeysOnSeparateNodes(2);
  std::deque<Scenario::PendingResult> results_;
};

TEST_F(UpdateTokenScenario, ContendersWithRepeatedTokensApplyOnceEach) {
  constexpr size_t kTokenCount = 10;
  for (size_t index = 0; index < 3 * kTokenCount; ++index) {
    StartUpdateCall(index % 3, keys_, std::to_string(index / 3), MakeAppender());
  }
  for (const Scenario::PendingResult& result : results_) {
    EXPECT_EQ(scenario_.WaitForResult(result).outcome, Outcome::kCommitted);
  }
  for (const std::string& key : keys_)
    EXPECT_EQ(scenario_.Read(key), std::string(kTokenCount, '+'));
}

TEST_F(UpdateTokenScenario, ReplayReturnsTheFirstResultsWhateverItsFunctionAdds) {
  const auto replace_with_hash = [&](const std::vector<OperationResult>&, Transaction& changes) {
    changes.Increment(keys_[1], 7).HashSet(keys_[0], "f", "v").HashGetAll(keys_[0]);
  };
  const auto expect_first_results = [](const Result& result) {
    ASSERT_EQ(result.results.size(), 3);
    EXPECT_EQ(result.results[0].number, 7);
    EXPECT_EQ(result.results[2].items, (std::vector<std::string>{"f", "v"}));
  };
  expect_first_results(RunUpdate("token", replace_with_hash));
  // The replay's own read now fails on the hash.
  expect_first_results(RunUpdate("token", MakeAppender()));
  scenario_.Write(keys_[0], "string");
  expect_first_results(RunUpdate("token", MakeAppender()));
  expect_first_results(
      RunUpdate("token", [](const std::vector<OperationResult>&, Transaction&) {}));
  EXPECT_EQ(scenario_.Read(keys_[1]), "7");
}

TEST_F(UpdateTokenScenario, OperationsBeyondALimitGoThroughTheToken) {
  const auto exceed_limit = [&](const std::vector<OperationResult>&, Transaction& changes) {
    changes.Set(keys_[0], "small").Set(std::string(kMaxKeyBytes + 1, 'k'), "value");
  };
  ASSERT_TRUE(RunUpdate("committed", MakeAppender()).is_committed());
  EXPECT_TRUE(RunUpdate("committed", exceed_limit).is_committed());

  const Result refusal = RunUpdate("refused", exceed_limit);
  EXPECT_EQ(refusal.error, ErrorCode::kKeyTooLarge);
  EXPECT_EQ(refusal.failed_index, 1);
  EXPECT_EQ(scenario_.Read(keys_[0]), "+");
  // An error before execution is not stored.
  EXPECT_TRUE(RunUpdate("refused", MakeAppender()).is_committed());
  EXPECT_EQ(scenario_.Read(keys_[0]), "++");
}

TEST_F(UpdateTokenScenario, FailuresAreFinal) {
  const auto require_funds = [&](const std::vector<OperationResult>&, Transaction& changes) {
    changes.Set(keys_[0], "bought").CheckMin(keys_[1], 5);
  };
  EXPECT_EQ(RunUpdate("check", require_funds).outcome, Outcome::kCheckFailed);
  scenario_.Write(keys_[1], "9");
  const Result replay = RunUpdate("check", require_funds);
  EXPECT_EQ(replay.outcome, Outcome::kCheckFailed);
  EXPECT_EQ(replay.failed_index, 1);

  ASSERT_TRUE(scenario_.Execute(1, {{.code = OpCode::kHashSet, .key = keys_[0]}}).is_committed());
  EXPECT_EQ(RunUpdate("type", require_funds).error, ErrorCode::kWrongType);
  scenario_.Write(keys_[0], "string");
  EXPECT_EQ(RunUpdate("type", require_funds).error, ErrorCode::kWrongType);
  EXPECT_EQ(scenario_.Read(keys_[0]), "string");
}

TEST_F(UpdateTokenScenario, OtherKeysOrATransactionCannotReuseTheToken) {
  ASSERT_TRUE(RunUpdate("token", MakeAppender()).is_committed());
  const auto& other_keys = StartUpdateCall(1, {keys_[1], keys_[0]}, "token", MakeAppender());
  EXPECT_EQ(scenario_.WaitForResult(other_keys).error, ErrorCode::kTokenReused);
  EXPECT_EQ(scenario_.Execute(1, {MakeSet(keys_[0], "x")}, {.token = "token"}).error,
            ErrorCode::kTokenReused);
}

TEST_F(UpdateTokenScenario, ResendAfterItsOwnTimeoutAppliesOnce) {
  RunResendAfterTimeout(MessageType::kBatchAck);
}

class TwoRoundUpdateTokenScenario : public UpdateTokenScenario {
 protected:
  TwoRoundUpdateTokenScenario() : UpdateTokenScenario(kTwoRounds) {}
};

TEST_F(TwoRoundUpdateTokenScenario, ResendAfterItsOwnTimeoutAppliesOnce) {
  RunResendAfterTimeout(MessageType::kVote);
}

}  // namespace
}  // namespace pairkv::update_token_test
