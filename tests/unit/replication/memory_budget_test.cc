#include "policy/memory_budget.h"

#include <gtest/gtest.h>

#include <vector>

namespace pairkv {
namespace {

void ExpectShares(const std::vector<size_t>& node_counts, double normal, double after_failure) {
  const BucketShares shares = ComputeBucketShares(node_counts, /*own_index=*/0);
  EXPECT_DOUBLE_EQ(shares.normal, normal) << testing::PrintToString(node_counts);
  EXPECT_DOUBLE_EQ(shares.after_failure, after_failure) << testing::PrintToString(node_counts);
}

TEST(MemoryBudgetTest, SharesFollowTheHosts) {
  ExpectShares({1}, 1, 1);
  ExpectShares({2, 2}, 0.5, 0.5);
  ExpectShares({1, 1, 1}, 2.0 / 3, 1);
  ExpectShares({1, 1, 1, 1, 1}, 0.4, 0.5);
  ExpectShares({4, 4, 4}, 2.0 / 12, 0.25);
  // The single node then holds one copy of every bucket.
  ExpectShares({1, 4, 4}, 2.0 / 9, 1);
  ExpectShares({4, 4, 1}, 2.0 / 9, 0.25);
}

TEST(MemoryBudgetTest, FailoverDoesNotChangeTheLimitPerBucket) {
  const MemoryBudget budget(size_t{1} << 30U);
  const BucketShares shares{.normal = 0.4, .after_failure = 0.5};
  const size_t normal_bytes = budget.GetGrowthLimitBytes(shares, 0.4);
  const size_t failover_bytes = budget.GetGrowthLimitBytes(shares, 0.5);
  EXPECT_NEAR(static_cast<double>(normal_bytes) / 0.4, static_cast<double>(failover_bytes) / 0.5,
              10);
  EXPECT_EQ(budget.GetGrowthLimitBytes(shares, 0), normal_bytes);
  EXPECT_EQ(budget.GetGrowthLimitBytes(shares, 1), failover_bytes);
  EXPECT_LT(failover_bytes, budget.GetCapacityBytes());
  EXPECT_LT(budget.GetTokenLimitBytes(failover_bytes), budget.GetReceiveLimitBytes());
  EXPECT_LT(budget.GetReceiveLimitBytes(), budget.limit_bytes());
}

}  // namespace
}  // namespace pairkv
