// Read-then-commit transactions: unconfirmed reads, reservations and the reuse of votes.
#include <gtest/gtest.h>

#include "protocol/provisional_version.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::optimistic_test {
namespace {

using std::chrono::milliseconds;

const CallOptions kRetrying{.retries_failed_check = true};

std::vector<Operation> MakeUpdate(const std::string& bank, uint64_t version,
                                  const std::string& value, const std::string& wallet,
                                  int64_t amount) {
  return {{.code = OpCode::kCheckVersion, .key = bank, .number = static_cast<int64_t>(version)},
          MakeSet(bank, value),
          MakeIncrement(wallet, amount)};
}

TEST(OptimisticScenario, UnconfirmedReadNeedsNoBackupButNeverSeesAnUncommittedValue) {
  Scenario scenario{kTwoRounds};
  const std::string key = "register:a";
  scenario.Write(key, "old");
  scenario.CutLinks(scenario.GetPrimary(key), {&scenario.GetBackup(key)});
  const auto& first_read = scenario.StartCall(1, {MakeGet(key)}, {.is_checked_later = true});
  scenario.cluster().RunFor(milliseconds(10));
  ASSERT_TRUE(first_read.has_value());
  EXPECT_EQ(first_read.value_or(Result{}).results.at(0).value, "old");

  scenario.StartCall(1, {MakeSet(key, "new")});
  scenario.cluster().RunFor(milliseconds(10));
  const auto& second_read = scenario.StartCall(1, {MakeGet(key)}, {.is_checked_later = true});
  scenario.cluster().RunFor(milliseconds(10));
  EXPECT_FALSE(second_read.has_value());
  scenario.FinishAndCheck();
}

// Client::Update returns the error of its read, so no commit validates it.
TEST(OptimisticScenario, UnconfirmedReadReportsNoErrorFromAReplacedPrimary) {
  Scenario scenario{kTwoRounds};
  const std::string key = "register:a";
  ASSERT_TRUE(
      scenario.Execute(0, {{.code = OpCode::kHashSet, .key = key, .field = "f"}}).is_committed());
  SimProgram& primary = scenario.GetPrimary(key);
  std::vector<SimProgram*> others = scenario.cluster().nodes();
  std::erase(others, &primary);
  scenario.CutLinks(scenario.GetClient(0), others);
  others.push_back(&scenario.GetClient(1));
  for (SimProgram* controller : scenario.cluster().controllers()) others.push_back(controller);
  scenario.CutLinks(primary, others);
  scenario.WaitForFailover(primary);
  scenario.Write(key, "a string");

  const Result read = scenario.Execute(0, {MakeGet(key)}, {.is_checked_later = true});
  EXPECT_EQ(read.outcome, Outcome::kUnavailable);
}

TEST(OptimisticScenario, RetryWithOtherOperationsDoesNotReuseTheVotes) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  scenario.Write(keys[0], "first");
  const Result failure = scenario.Execute(0, MakeUpdate(keys[0], 0, "a", keys[1], 5), kRetrying);
  ASSERT_EQ(failure.outcome, Outcome::kCheckFailed);
  EXPECT_GT(scenario.CountLocks(), 0);
  EXPECT_EQ(
      scenario.Execute(0, MakeUpdate(keys[0], failure.current.version, "b", keys[1], 7), kRetrying)
          .outcome,
      Outcome::kCommitted);
  EXPECT_EQ(scenario.Read(keys[1]), "7");
  scenario.FinishAndCheck();
}

TEST(OptimisticScenario, ProvisionalVersionFailsAfterAFailoverReusesItsIndex) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const std::string& bank = keys[0];
  scenario.Write(bank, "first");
  SimProgram& primary = scenario.GetPrimary(bank);
  scenario.CutLinks(primary, {&scenario.GetBackup(bank)});
  // The next epoch's marker takes the index of the first write.
  for (const char* value : {"lost 1", "lost 2"}) {
    scenario.StartCall(1, {MakeSet(bank, value)}, {.single_attempt = true});
    scenario.cluster().RunFor(milliseconds(5));
  }
  const Result failure = scenario.Execute(0, MakeUpdate(bank, 0, "a", keys[1], 5), kRetrying);
  ASSERT_EQ(failure.current.value, "lost 2");
  const ProvisionalVersion version =
      ProvisionalVersion::Decode(failure.current.version).value_or(ProvisionalVersion{});

  scenario.cluster().KillProgram(primary);
  scenario.WaitForFailover(primary);
  ASSERT_EQ(scenario.Execute(1, {MakeSet(bank, "kept")}).results.at(0).version, version.index);
  const Result retry =
      scenario.Execute(0, MakeUpdate(bank, failure.current.version, "b", keys[1], 5), kRetrying);
  EXPECT_EQ(retry.outcome, Outcome::kCheckFailed);
  EXPECT_EQ(retry.current.value, "kept");
  scenario.FinishAndCheck();
}

TEST(OptimisticScenario, AbandonedRetryConflictsWithNoWriteAndNeverApplies) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  scenario.Write(keys[0], "first");
  ASSERT_EQ(scenario.Execute(0, MakeUpdate(keys[0], 0, "a", keys[1], 5), kRetrying).outcome,
            Outcome::kCheckFailed);
  const CallOptions try_once{.retry_conflicts = false};
  EXPECT_EQ(scenario.Execute(1, {MakeIncrement(keys[1])}, try_once).outcome, Outcome::kCommitted);
  EXPECT_EQ(scenario.Execute(1, {MakeSet(keys[0], "b")}, try_once).outcome, Outcome::kCommitted);
  scenario.FinishAndCheck();
  EXPECT_EQ(scenario.Read(keys[1]), "1");
}

// The holder keeps its reservation with retries that fail again, so the queue outlasts its timeout.
TEST(OptimisticScenario, QueueTimeoutAnswersEveryWaiterAndAppliesNone) {
  constexpr size_t kContenderCount = 40;
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const std::string& bank = keys[0];
  scenario.Write(bank, "first");
  // A write that needs no reservation precedes each retry.
  const auto send_holder_request = [&](uint64_t version) {
    scenario.Write(bank, "first");
    return scenario.Execute(0, MakeUpdate(bank, version, "holder", keys[1], 1), kRetrying)
        .current.version;
  };
  uint64_t version = send_holder_request(0);
  std::vector<std::pair<std::string, Scenario::PendingResult*>> calls;
  for (size_t index = 0; index < kContenderCount; ++index) {
    const std::string wallet = scenario.FindKey([](const Route&) { return true; });
    calls.emplace_back(
        wallet, &scenario.StartCall(index % 2, MakeUpdate(bank, 0, wallet, wallet, 1), kRetrying));
  }
  for (const Time end_time = scenario.now() + milliseconds(1200); scenario.now() < end_time;) {
    version = send_holder_request(version);
  }
  for (const auto& [wallet, call] : calls) {
    const Result result = scenario.WaitForResult(*call);
    EXPECT_EQ(result.outcome, Outcome::kCheckFailed) << wallet;
    EXPECT_EQ(result.current.value, "first");
  }
  EXPECT_GT(scenario.GetPrimary(bank).process->counters().Get("queue_timeouts"), 0);
  scenario.FinishAndCheck();
  for (const auto& [wallet, call] : calls) EXPECT_EQ(scenario.Read(wallet), "");
}

TEST(OptimisticScenario, EachOfManyContendersFailsItsCheckOnlyOnce) {
  constexpr size_t kContenderCount = 12;
  Scenario scenario{kTwoRounds};
  const std::string bank = scenario.FindKeysOnSeparateNodes(1)[0];
  scenario.Write(bank, "first");
  std::vector<std::string> wallets;
  std::vector<Scenario::PendingResult*> calls;
  for (size_t index = 0; index < kContenderCount; ++index) {
    wallets.push_back(scenario.FindKey([](const Route&) { return true; }));
    calls.push_back(&scenario.StartCall(
        index % 2, MakeUpdate(bank, 0, "x" + wallets[index], wallets[index], 1), kRetrying));
  }
  std::vector<bool> has_retried(kContenderCount);
  for (size_t turn = 0; turn < kContenderCount; ++turn) {
    size_t index = 0;
    ASSERT_TRUE(scenario.cluster().RunUntil(
        [&] {
          for (index = 0; index < kContenderCount; ++index) {
            if (!has_retried[index] && calls[index]->has_value()) return true;
          }
          return false;
        },
        milliseconds(100)));
    has_retried[index] = true;
    const uint64_t version = calls[index]->value_or(Result{}).current.version;
    calls[index] = &scenario.StartCall(
        index % 2, MakeUpdate(bank, version, wallets[index], wallets[index], 1), kRetrying);
  }
  for (size_t index = 0; index < kContenderCount; ++index) {
    EXPECT_EQ(scenario.WaitForResult(*calls[index]).outcome, Outcome::kCommitted) << index;
    EXPECT_EQ(scenario.Read(wallets[index]), "1");
  }
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::optimistic_test
