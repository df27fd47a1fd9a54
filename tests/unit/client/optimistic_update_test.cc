#include "client/optimistic_update.h"

#include <gtest/gtest.h>

namespace pairkv {
namespace {

void ConcatenateValues(const std::vector<OperationResult>& values, Transaction& transaction) {
  transaction.Set("a", values[0].value + values[1].value);
}

TEST(OptimisticUpdateTest, ReusesValueOfFailedCheck) {
  std::vector<Transaction> commits;
  const auto commit = [&](Transaction transaction) -> std::optional<Result> {
    commits.push_back(std::move(transaction));
    if (commits.size() == 1)
      return Result{Outcome::kCheckFailed, {}, 1, {.version = 7, .value = "z"}};
    return Result{Outcome::kCommitted, {{}, {}, {.version = 8}}};
  };
  const Result result =
      RunOptimisticUpdate({"a", "b"}, {{.version = 1, .value = "x"}, {.version = 2, .value = "y"}},
                          ConcatenateValues, commit);
  ASSERT_EQ(commits.size(), 2);
  EXPECT_EQ(commits[1].operations().at(1).number, 7);
  EXPECT_EQ(commits[1].operations().at(2).value, "xz");
  ASSERT_EQ(result.results.size(), 1);
  EXPECT_EQ(result.results[0].version, 8);
}

TEST(OptimisticUpdateTest, StopsAtOtherOutcomes) {
  const auto run_with = [](std::optional<Result> result) {
    return RunOptimisticUpdate({"a", "b"}, {{}, {}}, ConcatenateValues,
                               [&](const Transaction&) { return result; });
  };
  EXPECT_EQ(run_with(Result{Outcome::kUnknown}).outcome, Outcome::kUnknown);
  EXPECT_EQ(run_with(std::nullopt).outcome, Outcome::kConflict);
  EXPECT_EQ(run_with(Result{Outcome::kCheckFailed, {}, 2}).failed_index, 0);
}

}  // namespace
}  // namespace pairkv
