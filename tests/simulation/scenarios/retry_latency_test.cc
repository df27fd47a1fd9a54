// What the retry of a version-checked transaction does not wait for.
#include <gtest/gtest.h>

#include "protocol/provisional_version.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::retry_latency_test {
namespace {

using std::chrono::milliseconds;

const CallOptions kRetrying{.retries_failed_check = true};

std::vector<Operation> MakeUpdate(const std::string& checked_key, uint64_t version,
                                  const std::vector<std::string>& written_keys) {
  std::vector<Operation> operations{
      {.code = OpCode::kCheckVersion, .key = checked_key, .number = static_cast<int64_t>(version)}};
  for (const std::string& key : written_keys) operations.push_back(MakeSet(key, "updated"));
  return operations;
}

TEST(RetryLatencyScenario, FailedCheckOfAOneRoundCommitNeedsNoBackupAndNoOtherVote) {
  Scenario scenario;
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  scenario.Write(keys[1], "new");
  scenario.GetBackup(keys[1]).process->Pause();
  scenario.GetPrimary(keys[0]).process->Pause();
  const auto& pending = scenario.StartCall(0, MakeUpdate(keys[1], 0, keys), kRetrying);
  scenario.cluster().RunFor(milliseconds(10));
  const Result failure = pending.value_or(Result{});
  ASSERT_EQ(failure.outcome, Outcome::kCheckFailed);
  EXPECT_EQ(failure.current.value, "new");
  EXPECT_TRUE(ProvisionalVersion::Decode(failure.current.version).has_value());

  scenario.GetBackup(keys[1]).process->Resume();
  scenario.GetPrimary(keys[0]).process->Resume();
  EXPECT_TRUE(scenario.Execute(0, MakeUpdate(keys[1], failure.current.version, keys), kRetrying)
                  .is_committed());
  scenario.FinishAndCheck();
}

TEST(RetryLatencyScenario, ConflictReportsTheOwnersValueWithoutASecondAttempt) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  for (const size_t client_index : {size_t{0}, size_t{1}}) {
    ASSERT_TRUE(scenario.Execute(client_index, MakeTrade(keys)).is_committed());
  }
  const uint64_t version = scenario.Execute(0, {MakeGet(keys[1])}).results.at(0).version;
  scenario.cluster().RunFor(milliseconds(100));
  scenario.GetPrimary(keys[2]).process->Pause();
  scenario.StartCall(1, MakeTrade(keys));
  scenario.cluster().RunFor(milliseconds(3));
  const uint64_t& conflict_count =
      scenario.GetClient(0).process->counters().Get("client_conflicts");
  const uint64_t earlier_conflict_count = conflict_count;
  const auto& pending =
      scenario.StartCall(0, MakeUpdate(keys[1], version, {keys[0], keys[1]}), kRetrying);
  scenario.cluster().RunFor(milliseconds(15));
  scenario.GetPrimary(keys[2]).process->Resume();

  const Result failure = scenario.WaitForResult(pending);
  EXPECT_EQ(failure.outcome, Outcome::kCheckFailed);
  EXPECT_EQ(failure.current.value, "3");
  EXPECT_EQ(conflict_count, earlier_conflict_count + 1);
  EXPECT_TRUE(ProvisionalVersion::Decode(failure.current.version).has_value());
  scenario.FinishAndCheck();
}

TEST(RetryLatencyScenario, ClientThatMissedItsGrantReservesNothingUntilItRetriesInTime) {
  Scenario scenario{kTwoRounds};
  const std::string key = "register:a";
  scenario.Write(key, "first");
  // Client 0 fails its check, and does not retry before client 1 has failed too.
  const auto is_other_client_delayed = [&](int attempt_count) {
    for (int count = 0; count < attempt_count; ++count) {
      EXPECT_EQ(scenario.Execute(0, MakeUpdate(key, 0, {key}), kRetrying).outcome,
                Outcome::kCheckFailed);
    }
    const auto& pending = scenario.StartCall(1, MakeUpdate(key, 0, {key}), kRetrying);
    scenario.cluster().RunFor(milliseconds(15));
    const bool is_delayed = !pending.has_value();
    scenario.cluster().RunFor(milliseconds(200));
    return is_delayed;
  };
  EXPECT_TRUE(is_other_client_delayed(1));
  EXPECT_FALSE(is_other_client_delayed(1));
  EXPECT_TRUE(is_other_client_delayed(2));
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::retry_latency_test
