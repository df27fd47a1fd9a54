// The results of Client::Update on contended keys, without any fault.
#include <gtest/gtest.h>

#include <map>

#include "client/optimistic_update.h"
#include "tests/simulation/scenarios/scenario.h"
#include "tests/unit/known_issue.h"

namespace pairkv::update_outcome_test {
namespace {

using namespace std::chrono_literals;
using Values = std::vector<OperationResult>;

class UpdateOutcomeScenario : public testing::Test {
 protected:
  UpdateOutcomeScenario() {
    for (size_t count = 0; count < 60; ++count) scenario_.Write(bank_, "1", count % 3);
    for (size_t client = 0; client < 3; ++client) scenario_.Write(wallet_, "1", client);
  }

  void StartUpdateCall(size_t client_index, std::vector<std::string> keys,
                       Client::UpdateFunction update, ClientCore::ResultCallback done,
                       Duration timeout = 2500ms) {
    SimProgram& program = scenario_.GetClient(client_index);
    StartUpdate(*program.client, *program.process,
                UpdateLoop(std::move(keys), "", program.process->GetTime(), timeout),
                std::move(update), std::move(done));
  }

  // Starts `call_count` updates at once, and counts their outcomes.
  std::map<Outcome, size_t> RunUpdates(size_t call_count, const std::vector<std::string>& keys,
                                       const Client::UpdateFunction& update,
                                       Duration timeout = 2500ms) {
    std::map<Outcome, size_t> counts;
    for (size_t index = 0; index < call_count; ++index) {
      StartUpdateCall(
          index % 3, keys, update, [&](const Result& result) { ++counts[result.outcome]; },
          timeout);
    }
    scenario_.cluster().RunFor(timeout + 10ms);
    return counts;
  }

  // A trade sets both keys from 1 to 2. An update sees its pending value of the bank, and adds what
  // `add_operations` does. The wallet evaluates that update before the trade's prepare.
  Result RunUpdateAcrossTrade(const Client::UpdateFunction& add_operations) {
    Scenario::PendingResult trade;
    StartUpdateCall(
        0, keys_,
        [&](const Values&, Transaction& writes) { writes.Set(bank_, "2").Set(wallet_, "2"); },
        [&](Result result) { trade = std::move(result); });
    scenario_.RunUntilFrame(MessageType::kPrepare, FrameAction::kHold);

    // The update has another home, and its check of the bank is delayed.
    Scenario::PendingResult update;
    bool has_run = false;
    const HostIndex bank_host = scenario_.GetPrimary(bank_).host;
    const std::vector<HostIndex> hosts = {scenario_.GetClient(1).host,
                                          scenario_.GetPrimary(home_).host};
    StartUpdateCall(
        1, keys_,
        [&](const Values& values, Transaction& changes) {
          add_operations(values, changes);
          if (std::exchange(has_run, true)) return;
          EXPECT_EQ(values[0].value + values[1].value, "21");
          for (const HostIndex host : hosts) scenario_.network().BlockPath(host, bank_host);
        },
        [&](Result result) { update = std::move(result); });
    scenario_.cluster().RunFor(8ms);
    scenario_.network().ReleaseHeldFrames();
    EXPECT_TRUE(scenario_.WaitForResult(trade).is_committed());
    for (const HostIndex host : hosts) scenario_.network().UnblockPath(host, bank_host);
    return scenario_.WaitForResult(update);
  }

  // Makes `home_` the hottest key that client 1 knows.
  void WriteHomeKey() {
    for (int count = 0; count < 2000; ++count) scenario_.StartCall(1, {MakeSet(home_, "1")});
    scenario_.cluster().RunFor(50ms);
  }

  Scenario scenario_{kTwoRounds};
  const std::vector<std::string> all_keys_ = scenario_.FindKeysOnSeparateNodes(3);
  const std::string bank_ = all_keys_[0];
  const std::string wallet_ = all_keys_[1];
  const std::string home_ = all_keys_[2];
  const std::vector<std::string> keys_ = {bank_, wallet_};
};

TEST_F(UpdateOutcomeScenario, CheckFromValuesThatNeverCoexistedIsNotFinalWithoutWrites) {
  WriteHomeKey();
  const Result result = RunUpdateAcrossTrade([&](const Values& values, Transaction& changes) {
    changes.CheckEqual(wallet_, values[0].value).CheckExists(home_);
  });
  EXPECT_EQ(result.outcome, Outcome::kCommitted);
}

TEST_F(UpdateOutcomeScenario, CheckFromValuesThatNeverCoexistedIsNotFinalWithWrites) {
  WriteHomeKey();
  const Result result = RunUpdateAcrossTrade([&](const Values& values, Transaction& changes) {
    changes.CheckEqual(wallet_, values[0].value).Set(home_, "audited");
  });
  EXPECT_EQ(result.outcome, Outcome::kCommitted);
}

TEST_F(UpdateOutcomeScenario, LimitErrorFromValuesThatNeverCoexistedIsNotFinal) {
  const Result result = RunUpdateAcrossTrade([&](const Values& values, Transaction& changes) {
    changes.Set(std::string(values[0].value == values[1].value ? 1 : kMaxKeyBytes + 1, 'k'), "v");
  });
  EXPECT_EQ(result.outcome, Outcome::kCommitted);
}

TEST_F(UpdateOutcomeScenario, TrueFailuresOnAHotKeyAreReported) {
  size_t failure_count = 0;
  for (size_t index = 0; index < 20; ++index) {
    scenario_.cluster().driver().Schedule(index * 5ms, [&, index] {
      StartUpdateCall(
          index % 3, {bank_},
          [index, this](const Values&, Transaction& changes) {
            changes.CheckExists(fmt::format("{{{}}}{}", wallet_, index)).Set(bank_, "wrong");
          },
          [&](const Result& result) {
            failure_count += result.outcome == Outcome::kCheckFailed ? 1 : 0;
          });
    });
  }
  RunUpdates(200, {bank_}, [&](const Values&, Transaction& writes) { writes.Set(bank_, "v"); });
  EXPECT_EQ(failure_count, 20);
}

TEST_F(UpdateOutcomeScenario, FunctionsThatAddNothingDoNotStallAHotKey) {
  size_t run_count = 0;
  auto counts = RunUpdates(300, {bank_}, [&](const Values&, Transaction& writes) {
    if (++run_count % 3 != 0) writes.Set(bank_, "v");
  });
  EXPECT_EQ(counts[Outcome::kCommitted], 300);
}

TEST_F(UpdateOutcomeScenario, TimeoutInTheQueueOfAHotKeyIsAConflict) {
  auto counts = RunUpdates(
      1500, {bank_}, [&](const Values&, Transaction& writes) { writes.Set(bank_, "v"); }, 300ms);
  EXPECT_GT(counts[Outcome::kConflict], 0);
  EXPECT_EQ(counts[Outcome::kCommitted] + counts[Outcome::kConflict], 1500);
}

// Ten updates of a slow client among those of fast ones, in a cluster of its own.
class SlowClientRun final : public UpdateOutcomeScenario {
 public:
  size_t CountSlowCommits(Duration start_delay) {
    scenario_.cluster().RunFor(start_delay);
    const auto update = [&](const Values&, Transaction& writes) { writes.Set(bank_, "v"); };
    scenario_.network().SetExtraLatency(scenario_.GetClient(2).host, 60ms);
    size_t slow_commit_count = 0;
    size_t fast_commit_count = 0;
    for (size_t index = 0; index < 5000; ++index) {
      scenario_.cluster().driver().Schedule(index * 2ms, [&, index] {
        const bool is_slow = index % 300 == 0 && index < 3000;
        StartUpdateCall(
            is_slow ? 2 : index % 2, {bank_}, update, [&, is_slow](const Result& result) {
              (is_slow ? slow_commit_count : fast_commit_count) += result.is_committed() ? 1 : 0;
            });
      });
    }
    scenario_.cluster().RunFor(13s);
    EXPECT_EQ(fast_commit_count, 4990);
    return slow_commit_count;
  }

 private:
  void TestBody() override {}
};

// The count varies with the start time, so one run would show the bug only by chance.
TEST_F(UpdateOutcomeScenario, SlowClientCommitsOnAHotKey) {
  size_t min_commit_count = 10;
  for (int index = 0; index < 8; ++index) {
    min_commit_count = std::min(min_commit_count, SlowClientRun().CountSlowCommits(index * 1ms));
  }
  ExpectKnownIssue(min_commit_count < 10, "3.10: not all slow updates commit");
}

// One burst of updates in a cluster of its own.
class TwoHotKeyBurst final : public UpdateOutcomeScenario {
 public:
  size_t CountRuns(Duration start_delay) {
    scenario_.cluster().RunFor(start_delay);
    size_t run_count = 0;
    auto counts = RunUpdates(100, keys_, [&](const Values&, Transaction& writes) {
      ++run_count;
      writes.Set(bank_, "v").Set(wallet_, "v");
    });
    EXPECT_EQ(counts[Outcome::kCommitted], 100);
    return run_count;
  }

 private:
  void TestBody() override {}
};

// The count varies with the start time, so one burst would show the bug only by chance.
TEST_F(UpdateOutcomeScenario, UpdatesOfTwoHotKeysNeedFewAttempts) {
  size_t max_run_count = 0;
  for (int index = 0; index < 100; ++index) {
    max_run_count = std::max(max_run_count, TwoHotKeyBurst().CountRuns(index * 1ms));
  }
  RecordProperty("max_run_count", static_cast<int>(max_run_count));
  ExpectKnownIssue(max_run_count >= 600, "U8: in some bursts, an update runs six times on average");
}

TEST_F(UpdateOutcomeScenario, UpdatesOfTwoHotKeysNeedFewAttemptsAtOtherStartTimes) {
  constexpr int kBurstCount = 20;
  size_t run_count = 0;
  for (int index = 0; index < kBurstCount; ++index) {
    const size_t burst_run_count = TwoHotKeyBurst().CountRuns(index * 5ms);
    EXPECT_LT(burst_run_count, 650);
    run_count += burst_run_count;
  }
  RecordProperty("mean_run_count", static_cast<int>(run_count / kBurstCount));
  EXPECT_LT(run_count, kBurstCount * 580);
}

}  // namespace
}  // namespace pairkv::update_outcome_test
