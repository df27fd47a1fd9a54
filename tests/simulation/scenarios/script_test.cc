// What a script sees, applies and refuses across buckets.
#include <gmock/gmock.h>

#include "protocol/keys.h"
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/raw_request.h"
#include "tests/simulation/scenarios/script_calls.h"

namespace pairkv::script_test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::string_view kIncrementAll =
    "local sum; for _, key in ipairs(KEYS) do sum = redis.call('INCR', key) end; return sum";
constexpr std::string_view kAppendToAll =
    "for _, key in ipairs(KEYS) do redis.call('APPEND', key, ARGV[1]) end";

class ScriptScenario : public testing::Test {
 protected:
  Result Run(std::string_view source, const std::vector<std::string>& arguments = {},
             CallOptions options = {}) {
    return RunScript(scenario_, 0, source, keys_, arguments, std::move(options));
  }
  std::vector<std::string> ReadKeys() {
    return {scenario_.Read(keys_[0]), scenario_.Read(keys_[1]), scenario_.Read(keys_[2])};
  }

  Scenario scenario_{kTwoRounds};
  SimCluster& cluster_ = scenario_.cluster();
  const std::vector<std::string> keys_ = scenario_.FindKeysOnSeparateNodes(3);
};

TEST_F(ScriptScenario, ResultsHaveTheVersionsAfterTheScript) {
  for (const std::string& key : keys_) scenario_.Write(key, "1");
  for (const std::string_view source : {kIncrementAll, std::string_view("return 0"),
                                        std::string_view("redis.call('DEL', KEYS[1], KEYS[2])")}) {
    const Result result = Run(source);
    ASSERT_TRUE(result.is_committed()) << ParseScriptReply(result).text;
    for (size_t index = 0; index < keys_.size(); ++index) {
      const OperationResult read = scenario_.Execute(1, {MakeGet(keys_[index])}).results.at(0);
      EXPECT_EQ(result.results[index].found, read.found);
      EXPECT_EQ(result.results[index].version, read.version);
    }
  }
}

TEST_F(ScriptScenario, FailureAppliesNothingAndIsFinalForItsToken) {
  const std::string source = std::string(kAppendToAll) +
                             " if not redis.call('GET', KEYS[3]):find('open') then "
                             "return redis.error_reply('CLOSED for trade') end";
  const CallOptions options{.token = "order"};
  const Result first = Run(source, {"x"}, options);
  EXPECT_EQ(first.error, ErrorCode::kScriptFailed);
  EXPECT_EQ(ParseScriptReply(first).text, "CLOSED for trade");
  EXPECT_THAT(ReadKeys(), testing::Each(""));
  scenario_.Write(keys_[2], "open");
  EXPECT_EQ(ParseScriptReply(Run(source, {"x"}, options)), ParseScriptReply(first));
  EXPECT_EQ(Run(source, {"y"}, options).error, ErrorCode::kTokenReused);
  EXPECT_EQ(Run(kAppendToAll, {"x"}, options).error, ErrorCode::kTokenReused);
  EXPECT_TRUE(Run(source, {"x"}).is_committed());
}

TEST_F(ScriptScenario, ScriptWithoutWritesOrKeysUsesItsToken) {
  for (const std::vector<std::string>& keys : {keys_, std::vector<std::string>()}) {
    const CallOptions options{.token = fmt::format("token{}", keys.size())};
    constexpr std::string_view kSource = "return math.random(1000000000)";
    const Result first = RunScript(scenario_, 0, kSource, keys, {}, options);
    ASSERT_TRUE(first.is_committed());
    EXPECT_EQ(ParseScriptReply(RunScript(scenario_, 1, kSource, keys, {}, options)),
              ParseScriptReply(first));
    EXPECT_NE(ParseScriptReply(RunScript(scenario_, 1, kSource, keys)), ParseScriptReply(first));
  }
}

TEST_F(ScriptScenario, ReplyThatNoTokenCanHoldAppliesNothing) {
  const std::string source = std::string(kAppendToAll) + " return string.rep('x', 70000)";
  EXPECT_EQ(Run(source, {"x"}, {.token = "order"}).error, ErrorCode::kResultTooLarge);
  EXPECT_THAT(ReadKeys(), testing::Each(""));
  EXPECT_EQ(ParseScriptReply(Run(source, {"x"})).text.size(), 70'000);
}

TEST_F(ScriptScenario, SourceIsSentOncePerProcessOfTheHome) {
  for (const int64_t sum : {1, 2}) EXPECT_EQ(ParseScriptReply(Run(kIncrementAll)).integer, sum);
  EXPECT_EQ(CountEvents(scenario_, "client_script_sources_sent"), 1);
  SimProgram& home = scenario_.GetPrimary(keys_[0]);
  cluster_.KillProgram(home);
  scenario_.WaitForFailover(home);
  EXPECT_EQ(ParseScriptReply(Run(kIncrementAll)).integer, 3);
  EXPECT_EQ(CountEvents(scenario_, "client_script_sources_sent"), 2);
  EXPECT_EQ(ParseScriptReply(Run("")), ScriptReply());
}

TEST_F(ScriptScenario, KeyOfTheHomeIsFreeWhileTheVotesAreAwaited) {
  const auto& call = scenario_.StartCallAsScript(0, MakeTrade(keys_));
  scenario_.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
  EXPECT_TRUE(
      scenario_.Execute(1, {MakeIncrement(keys_[0])}, {.retry_conflicts = false}).is_committed());
  EXPECT_GT(scenario_.CountLocks(), 0);
  scenario_.network().ReleaseHeldFrames();
  EXPECT_EQ(scenario_.WaitForResult(call).results.at(0).number, 2);
  scenario_.FinishAndCheck();
}

TEST_F(ScriptScenario, BucketOfALargeValueBecomesTheHome) {
  const std::string large_value(kMaxScriptBytes + 1, 'x');
  scenario_.Write(keys_[1], large_value);
  EXPECT_TRUE(Run(kAppendToAll, {"y"}).is_committed());
  scenario_.Write(keys_[2], large_value);
  EXPECT_EQ(Run(kAppendToAll, {"z"}).error, ErrorCode::kValueTooLarge);
  EXPECT_TRUE(ReadKeys() == std::vector<std::string>({"y", large_value + "y", large_value}));
}

TEST_F(ScriptScenario, LimitOnValuesCoversAllOtherBucketsTogether) {
  const std::string value(kMaxScriptBytes * 2 / 3, 'x');
  for (const std::string& key : {keys_[1], keys_[2]}) scenario_.Write(key, value);
  EXPECT_TRUE(Run("return 0").is_committed());
  scenario_.Write(keys_[0], value);
  EXPECT_EQ(Run("return 0").error, ErrorCode::kValueTooLarge);
}

TEST_F(ScriptScenario, GrowthBeyondTheReservationTakesOneMoreRound) {
  EXPECT_TRUE(Run(kAppendToAll, {std::string(4000, 'x')}).is_committed());
  EXPECT_EQ(CountEvents(scenario_, "rounds_repeated_for_growth"), 0);
  EXPECT_TRUE(Run(kAppendToAll, {std::string(50'000, 'x')}).is_committed());
  EXPECT_EQ(CountEvents(scenario_, "rounds_repeated_for_growth"), 1);
  EXPECT_THAT(ReadKeys(), testing::Each(testing::SizeIs(54'000)));
}

TEST_F(ScriptScenario, HashOfAnotherBucketKeepsItsOtherFieldsAndItsTtl) {
  for (const int field_count : {3, 300}) {
    std::vector<Operation> writes = {{.code = OpCode::kDelete, .key = keys_[1]}};
    for (int field = 0; field < field_count; ++field) {
      writes.push_back({OpCode::kHashSet, 0, keys_[1], std::to_string(field), "1"});
    }
    writes.push_back({.code = OpCode::kExpire, .key = keys_[1], .number = 60'000});
    ASSERT_TRUE(scenario_.Execute(1, writes).is_committed());
    EXPECT_TRUE(
        Run("redis.call('HDEL', KEYS[2], 0); redis.call('HINCRBY', KEYS[2], 1, 4)").is_committed());
    const Result read = scenario_.Execute(1, {{.code = OpCode::kHashLength, .key = keys_[1]},
                                              {OpCode::kHashGet, 0, keys_[1], "1"},
                                              {.code = OpCode::kGetTtl, .key = keys_[1]}});
    EXPECT_EQ(read.results.at(0).number, field_count - 1);
    EXPECT_EQ(read.results.at(1).value, "5");
    EXPECT_NEAR(read.results.at(2).number, 60'000, 100);
  }
}

TEST_F(ScriptScenario, TtlCountsOnTheClockOfItsKeysNode) {
  scenario_.GetPrimary(keys_[1]).process->StepWallClock(-1h);
  scenario_.GetPrimary(keys_[2]).process->StepWallClock(1h);
  EXPECT_TRUE(Run("for _, key in ipairs(KEYS) do redis.call('SET', key, 1, 'PX', 5000) end")
                  .is_committed());
  EXPECT_EQ(ParseScriptReply(Run(kIncrementAll)).integer, 2);
  const ScriptReply ttls = ParseScriptReply(Run(
      "local ttls = {}; for i = 1, 3 do ttls[i] = redis.call('PTTL', KEYS[i]) end return ttls"));
  ASSERT_EQ(ttls.elements.size(), 3);
  for (const ScriptReply& ttl : ttls.elements) EXPECT_NEAR(ttl.integer, 5000, 100);
  cluster_.RunFor(5s);
  EXPECT_THAT(ReadKeys(), testing::Each(""));
}

TEST_F(ScriptScenario, KeyThatExpiresAfterItsVoteIsAbsent) {
  ASSERT_TRUE(Run("redis.call('MSET', KEYS[1], 5, KEYS[2], 5); redis.call('PEXPIRE', KEYS[2], 50)")
                  .is_committed());
  const auto call = StartScript(scenario_, 0, kIncrementAll, {keys_[0], keys_[1]});
  scenario_.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
  cluster_.RunFor(60ms);
  scenario_.network().ReleaseHeldFrames();
  EXPECT_EQ(ParseScriptReply(scenario_.WaitForResult(*call)).integer, 1);
  EXPECT_EQ(ReadKeys(), std::vector<std::string>({"6", "1", ""}));
}

// One key expires in every millisecond, so no round ends without an expiry.
TEST_F(ScriptScenario, KeysThatKeepExpiringAreSeenAtOneTime) {
  std::vector<std::string> keys;
  std::vector<Operation> sets;
  const uint64_t start_ms = scenario_.GetPrimary(keys_[0]).process->GetUnixTimeMs() + 50;
  for (size_t index = 0; index < kMaxScriptKeyCount; ++index) {
    sets.push_back({OpCode::kSet, kAbsoluteTime, keys.emplace_back(std::to_string(index)), "", "",
                    static_cast<int64_t>(start_ms + index)});
  }
  ASSERT_TRUE(scenario_.Execute(0, sets).is_committed());
  cluster_.RunFor(60ms);
  const Result result = RunScript(scenario_, 0, R"(
    local flags = ''
    for _, key in ipairs(KEYS) do flags = flags .. redis.call('DEL', key) end
    return flags)",
                                  keys);
  EXPECT_THAT(ParseScriptReply(result).text, testing::MatchesRegex("0+1+"));
  EXPECT_GT(CountEvents(scenario_, "rounds_repeated_at_fixed_time"), 0);
}

TEST_F(ScriptScenario, LongScriptsAreRefusedAndShortOnesRun) {
  constexpr std::string_view kEndless = "while true do end";
  ASSERT_TRUE(Run(kIncrementAll).is_committed());
  EXPECT_EQ(Run(kEndless).error, ErrorCode::kScriptFailed);
  const uint64_t run_count = CountEvents(scenario_, "script_runs");
  for (int count = 0; count < 100; ++count) StartScript(scenario_, 0, kEndless, {keys_[0]});
  cluster_.RunFor(2ms);
  EXPECT_LE(CountEvents(scenario_, "script_runs") - run_count, 10);
  const uint64_t refusal_count = CountEvents(scenario_, "long_scripts_refused");
  EXPECT_GE(refusal_count, 90);
  EXPECT_EQ(ParseScriptReply(RunScript(scenario_, 1, kIncrementAll, keys_)).integer, 2);
  EXPECT_EQ(CountEvents(scenario_, "long_scripts_refused"), refusal_count);
}

TEST_F(ScriptScenario, MalformedRequestsAreRefused) {
  const std::string digest = ComputeLongDigest("return 1");
  const std::string value = EncodeToString(size_t{0}) + "return 1";
  const OperationView script{OpCode::kRunScript, 0, {}, digest, value, 1};
  const OperationView home_key{.code = OpCode::kDeclareKey, .key = keys_[0]};
  const OperationView other_key{.code = OpCode::kDeclareKey, .key = keys_[1]};
  const std::vector<std::vector<OperationView>> requests = {
      {home_key},
      {script, home_key},
      {other_key, script},
      {{.code = OpCode::kSet, .key = keys_[0]}, script},
      {{.code = OpCode::kDeclareReadKey, .key = keys_[0]}, script},
      {{.code = OpCode::kDeclareKey, .flags = 1, .key = keys_[0]}, script},
      {{.code = OpCode::kDeclareKey, .key = keys_[0], .number = -1}, script},
      {home_key, {OpCode::kRunScript, 0, {}, "another digest", value, 1}},
      {home_key, {OpCode::kRunScript, 0, {}, digest, value, 2}},
      {home_key, {OpCode::kRunScript, 0, {}, digest, value, -1}},
      {home_key, {OpCode::kRunScript, 2, {}, digest, value, 1}},
  };
  RawSession session(scenario_, keys_[0]);
  for (size_t index = 0; index < requests.size(); ++index) {
    EXPECT_EQ(session.WaitForReply(session.SendRequest(requests[index])).error,
              ErrorCode::kInvalidOperation)
        << index;
  }
  EXPECT_TRUE(session.WaitForReply(session.SendRequest({home_key, other_key, script})).ok());
}

TEST(ScriptUpgradeScenario, ScriptsAreRefusedUntilFormat5IsActive) {
  Scenario scenario(Scenario::kDefaultBucketCount, kTwoRounds, kMinWritableFormatVersion);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  for (const std::string token : {"", "order"}) {
    const Result result = RunScript(scenario, 0, kIncrementAll, keys, {}, {.token = token});
    EXPECT_EQ(result.outcome, Outcome::kInvalid);
    EXPECT_THAT(ParseScriptReply(result).text, HasSubstr("scripts_disabled"));
  }
  scenario.cluster().AllowLatestFormat();
  scenario.cluster().RunFor(kFailoverTimeout);
  EXPECT_EQ(ParseScriptReply(RunScript(scenario, 0, kIncrementAll, keys)).integer, 1);
}

}  // namespace
}  // namespace pairkv::script_test
