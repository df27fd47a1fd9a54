#include "client/optimistic_update.h"

#include <gtest/gtest.h>

#include "protocol/provisional_version.h"

namespace pairkv {
namespace {

void ConcatenateValues(const std::vector<OperationResult>& values, Transaction& transaction) {
  transaction.Set("a", values[0].value + values[1].value);
}

TEST(OptimisticUpdateTest, ReusesValueOfFailedCheck) {
  std::vector<CallRequest> commits;
  const auto commit = [&](CallRequest request) -> std::optional<Result> {
    commits.push_back(std::move(request));
    if (commits.size() == 1)
      return Result{Outcome::kCheckFailed, {}, 1, {.version = 7, .value = "z"}};
    return Result{Outcome::kCommitted, {{}, {}, {.version = 8}}};
  };
  OptimisticUpdate state({"a", "b"});
  state.RecordRead(0, {.version = 1, .value = "x"});
  state.RecordRead(1, {.version = 2, .value = "y"});
  const Result result = RunOptimisticUpdate(state, ConcatenateValues, commit);
  ASSERT_EQ(commits.size(), 2);
  EXPECT_EQ(commits[1].operations.at(1).number, 7);
  EXPECT_EQ(commits[1].operations.at(2).value, "xz");
  ASSERT_EQ(result.results.size(), 1);
  EXPECT_EQ(result.results[0].version, 8);
}

TEST(OptimisticUpdateTest, StopsAtOtherOutcomes) {
  const auto run_with = [](std::optional<Result> result) {
    OptimisticUpdate state({"a", "b"});
    return RunOptimisticUpdate(state, ConcatenateValues,
                               [&](const CallRequest&) { return result; });
  };
  EXPECT_EQ(run_with(Result{Outcome::kUnknown}).outcome, Outcome::kUnknown);
  EXPECT_EQ(run_with(std::nullopt).outcome, Outcome::kConflict);
  EXPECT_EQ(run_with(Result{Outcome::kCheckFailed, {}, 2}).failed_index, 0);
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
