// A script applies once and as a whole, whichever process fails at whichever step.
#include <gmock/gmock.h>

#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/planted_failure.h"
#include "tests/simulation/scenarios/role_fault.h"
#include "tests/simulation/scenarios/script_calls.h"
#include "transaction/messages.h"

namespace pairkv::script_fault_test {
namespace {

using namespace std::chrono_literals;

// Every run writes another value, so the keys show a second one.
constexpr std::string_view kRandomAppend = R"(
local value = math.random(1000000000) .. ' '
for _, key in ipairs(KEYS) do redis.call('APPEND', key, value) end
return value
)";

// Returns the value that all `keys` have.
std::string ReadCommonValue(Scenario& scenario, const std::vector<std::string>& keys) {
  const auto read = [&](const std::string& key) {
    return ParseScriptReply(RunScript(scenario, 1, "return redis.call('GET', KEYS[1])", {key}));
  };
  const ScriptReply first = read(keys[0]);
  EXPECT_NE(first.type, ScriptReply::Type::kError) << first.text;
  for (const std::string& key : keys) EXPECT_EQ(read(key), first) << key;
  return first.text;
}

class ScriptRoleFaultScenario : public testing::TestWithParam<bool> {};

// With a token, its bucket is the participant that fails.
TEST_P(ScriptRoleFaultScenario, ScriptAppliesOnceWhenEachRoleFailsAtEachStep) {
  using enum MessageType;
  const std::vector<std::vector<MessageType>> steps = {
      {kPrepare},     {kPrepare, kBatch},     {kPrepare, kBatchAck},     {kVote},
      {kVote, kVote}, {kVote, kVote, kBatch}, {kVote, kVote, kBatchAck}, {kDecision},
      {kDecisionAck},
  };
  const bool has_token = GetParam();
  VisitRoleFaults(steps, [&](const RoleFault& fault) {
    Scenario scenario{kTwoRounds};
    std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
    const std::string failing_key = keys[fault.GetKeyOffsetFromHome()];
    CallOptions options;
    if (has_token) {
      options.token = "{" + keys[1] + "}";
      keys.erase(keys.begin() + 1);
    }
    const auto call = StartScript(scenario, 0, kRandomAppend, keys, {}, options);
    fault.Inject(scenario, failing_key);
    scenario.cluster().RunFor(kFailoverTimeout);
    EXPECT_EQ(scenario.CountLocks(), 0);
    const Result resend =
        has_token ? RunScript(scenario, 2, kRandomAppend, keys, {}, options) : Result();
    scenario.HealCluster();
    const Result result = scenario.WaitForResult(*call);
    const std::string value = ReadCommonValue(scenario, keys);
    EXPECT_LE(std::ranges::count(value, ' '), 1) << value;
    if (has_token) {
      ASSERT_TRUE(resend.is_committed());
      EXPECT_EQ(ParseScriptReply(resend).text, value);
    }
    if (!result.is_unknown()) {
      EXPECT_EQ(value, result.is_committed() ? ParseScriptReply(result).text : "");
    }
    EXPECT_EQ(WaitForCheck(scenario.cluster(), CheckConverged, kRecoveryTimeout + kResultRetention),
              absl::OkStatus());
  });
}

INSTANTIATE_TEST_SUITE_P(HasToken, ScriptRoleFaultScenario, testing::Bool());

// The replaced home has the old value of its key, and gets a vote with the other key's new one.
void RunReadAtReplacedHome() {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const std::vector<Operation> reads = {MakeGet(keys[0]), MakeGet(keys[1])};
  ASSERT_TRUE(scenario.WaitForResult(scenario.StartCallAsScript(0, reads)).is_committed());
  SimProgram& home = scenario.GetPrimary(keys[0]);
  const auto& read = scenario.StartCallAsScript(0, reads);
  scenario.RunUntilFrame(MessageType::kPrepare, FrameAction::kHold);
  scenario.GetClient(0).process->Pause(/*freeze_clock=*/true);
  home.process->Pause(/*freeze_clock=*/true);
  scenario.CutLinks(home, scenario.cluster().controllers());
  scenario.CutLinks(home, {&scenario.GetBackup(keys[0])});
  scenario.WaitForFailover(home);
  ASSERT_TRUE(scenario.Execute(1, MakeTrade(keys)).is_committed());
  scenario.network().ReleaseHeldFrames();
  scenario.cluster().RunFor(5ms);
  const uint64_t run_count = CountEvents(scenario, "script_runs");
  home.process->Resume();
  scenario.cluster().RunFor(20ms);
  EXPECT_GT(CountEvents(scenario, "script_runs"), run_count);
  scenario.GetClient(0).process->Resume();
  const Result result = scenario.WaitForResult(read);
  ASSERT_TRUE(result.is_committed());
  EXPECT_EQ(result.results[0].value, result.results[1].value);
  scenario.FinishAndCheck();
}

TEST(ScriptFaultScenario, ReplacedHomeReturnsNoStaleReply) { RunReadAtReplacedHome(); }

#ifdef PAIRKV_PLANTED_BUGS
TEST(ScriptFaultScenario, FailsWithPlantedBugs) {
  ExpectFailureWithPlantedBug(PlantedBug::kUnconfirmedScriptReply, RunReadAtReplacedHome);
}
#endif

// Drops every decision of the call, and destroys both disks of the bucket of `lost_key`.
void RunScriptAndLoseBucket(Scenario& scenario, const std::vector<std::string>& keys,
                            const std::string& lost_key, const CallOptions& options = {}) {
  SimCluster& cluster = scenario.cluster();
  cluster.set_frame_hook([](const SimFrame& frame) {
    return frame.type == Decision::kType ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  ASSERT_TRUE(RunScript(scenario, 0, kRandomAppend, keys, {}, options).is_committed());
  for (SimProgram* node : {&scenario.GetPrimary(lost_key), &scenario.GetBackup(lost_key)}) {
    cluster.KillProgram(*node);
    node->storage->files().clear();
  }
  cluster.set_frame_hook(nullptr);
  scenario.HealCluster();
  cluster.RunFor(5s);
  for (BucketId bucket = 0; bucket < Scenario::kDefaultBucketCount; ++bucket) {
    // The controller refuses the buckets that are not lost.
    cluster.admin().ForceRecoverBucket(bucket, [](const absl::Status& /*status*/) {});
  }
  ASSERT_EQ(WaitForCheck(cluster, CheckConverged, kRecoveryTimeout), absl::OkStatus());
}

TEST(ScriptFaultScenario, LossOfTheTokensBucketLeavesTheScriptWhole) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  RunScriptAndLoseBucket(scenario, {keys[0], keys[1]}, keys[2], {.token = "{" + keys[2] + "}"});
  EXPECT_NE(ReadCommonValue(scenario, {keys[0], keys[1]}), "");
}

TEST(ScriptFaultScenario, LossOfTheHomeUnlocksTheOtherKeysUnchanged) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  RunScriptAndLoseBucket(scenario, keys, keys[0]);
  EXPECT_EQ(ReadCommonValue(scenario, keys), "");
}

}  // namespace
}  // namespace pairkv::script_fault_test
