#include "client/optimistic_update.h"

#include <gtest/gtest.h>

#include "protocol/provisional_version.h"

namespace pairkv {
namespace {

void ConcatenateValues(const std::vector<OperationResult>& values, Transaction& transaction) {
  transaction.Set("a", values[0].value + values[1].value);
}

constexpr Duration kTimeout = std::chrono::seconds(1);

// Returns a loop that has read "x" and "y".
UpdateLoop StartLoop(std::string token = {}) {
  UpdateLoop loop({"a", "b"}, std::move(token), Time(), kTimeout);
  EXPECT_EQ(loop.BuildCalls(ConcatenateValues, Time()).size(), 2);
  loop.RecordResult(1, {Outcome::kCommitted, {{.version = 2, .value = "y"}}});
  loop.RecordResult(0, {Outcome::kCommitted, {{.version = 1, .value = "x"}}});
  return loop;
}

Result TakeFinalResult(UpdateLoop& loop, Time now = {}) {
  EXPECT_TRUE(loop.BuildCalls(ConcatenateValues, now).empty());
  return loop.TakeResult();
}

TEST(OptimisticUpdateTest, ReusesValueOfFailedCheck) {
  UpdateLoop loop = StartLoop();
  EXPECT_EQ(loop.BuildCalls(ConcatenateValues, Time()).at(0).operations.at(2).value, "xy");
  loop.RecordResult(0, {Outcome::kCheckFailed, {}, 1, {.version = 7, .value = "z"}});
  const CallRequest retry = loop.BuildCalls(ConcatenateValues, kTimeout / 4).at(0);
  EXPECT_EQ(retry.operations.at(1).number, 7);
  EXPECT_EQ(retry.operations.at(2).value, "xz");
  EXPECT_EQ(retry.options.timeout, kTimeout * 3 / 4);
  loop.RecordResult(0, {Outcome::kCommitted, {{}, {}, {.version = 8}}});
  const Result result = TakeFinalResult(loop);
  ASSERT_EQ(result.results.size(), 1);
  EXPECT_EQ(result.results[0].version, 8);
}

TEST(OptimisticUpdateTest, StopsAtOtherOutcomes) {
  const auto run_with = [](Result result, Time end_time = {}, std::string token = {}) {
    UpdateLoop loop = StartLoop(std::move(token));
    loop.BuildCalls(ConcatenateValues, Time());
    loop.RecordResult(0, std::move(result));
    return TakeFinalResult(loop, end_time);
  };
  EXPECT_EQ(run_with({Outcome::kUnknown}).outcome, Outcome::kUnknown);
  EXPECT_EQ(run_with({Outcome::kCheckFailed}, kTimeout).outcome, Outcome::kConflict);
  EXPECT_EQ(run_with({Outcome::kCheckFailed}, kTimeout, "token").outcome, Outcome::kUnknown);
  EXPECT_EQ(run_with({Outcome::kCheckFailed, {}, 2}).failed_index, 0);
}

TEST(OptimisticUpdateTest, FailedReadWithATokenIsUnknown) {
  UpdateLoop loop({"a"}, "token", Time(), kTimeout);
  loop.BuildCalls(ConcatenateValues, Time());
  loop.RecordResult(0, {Outcome::kUnavailable});
  EXPECT_TRUE(loop.BuildCalls(ConcatenateValues, Time()).at(0).operations.empty());
  loop.RecordResult(0, {Outcome::kUnknown});  // The token has no record.
  loop.BuildCalls(ConcatenateValues, Time());
  loop.RecordResult(0, {Outcome::kUnavailable});
  EXPECT_TRUE(TakeFinalResult(loop).is_unknown());
}

TEST(OptimisticUpdateTest, ChecksAProvisionalVersionButShowsTheFunctionItsIndex) {
  const uint64_t version = ProvisionalVersion{.epoch = 3, .index = 7}.Encode().value_or(0);
  OptimisticUpdate state({"a"});
  state.RecordRead(0, {.version = version});
  EXPECT_EQ(state.values()[0].version, 7);
  EXPECT_EQ(state.BuildCommit({}).operations.at(0).number, version);
}

TEST(OptimisticUpdateTest, AcceptsProvisionalValuesOnlyWithoutTheCallersVersionChecks) {
  const OptimisticUpdate state({"a"});
  EXPECT_TRUE(state.BuildCommit({{.code = OpCode::kSet}}).options.retries_failed_check);
  EXPECT_FALSE(state.BuildCommit({{.code = OpCode::kCheckVersion}}).options.retries_failed_check);
}

}  // namespace
}  // namespace pairkv
