#include "bench/workload.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <set>

#include "bench/arrival_process.h"
#include "bench/value_format.h"

namespace pairkv::bench {
namespace {

using std::chrono::seconds;

TEST(WorkloadTest, TradesConserveAssetsWithinOneShard) {
  const WorkloadOptions options{.account_count = 48, .bank_count = 20, .skew = 2, .shard_count = 3};
  ASSERT_TRUE(ValidateWorkload(options).ok());
  const KeySpace keys(options.account_count, options.bank_count);
  Workload workload(options, 1);
  for (int count = 0; count < 20'000; ++count) {
    const PlannedOperation planned = workload.PlanOperation();
    std::array<int64_t, 2> sums{};
    std::set<KeyId> distinct_keys;
    std::set<size_t> shards;
    for (const Transfer& transfer : planned.transfers) {
      ASSERT_LT(transfer.key, keys.key_count());
      if (planned.kind != OperationKind::kRead) {
        ASSERT_EQ(keys.IsTraded(transfer.key), IsTrade(planned.kind));
      }
      sums.at(static_cast<size_t>(GetAsset(transfer.key))) += transfer.amount;
      distinct_keys.insert(transfer.key);
      shards.insert(KeySpace::GetShardOfName(keys.FormatKey(transfer.key), 3));
    }
    ASSERT_EQ(sums, (std::array<int64_t, 2>{}));
    ASSERT_EQ(distinct_keys.size(), planned.transfers.size());
    ASSERT_EQ(shards.size(), 1);
  }
}

TEST(WorkloadTest, DefaultsMatchTheMainJobAndNoPlayerIsHotterThanABank) {
  const WorkloadOptions options{.account_count = 40'000'000};
  const KeySpace keys(options.account_count, options.bank_count);
  Workload workload(options, 1);
  constexpr double kOperationCount = 1'000'000;
  std::array<double, kOperationKindCount> kind_counts{};
  double bank_count = 0;
  double top_player_count = 0;
  for (int count = 0; count < kOperationCount; ++count) {
    const PlannedOperation planned = workload.PlanOperation();
    ++kind_counts.at(static_cast<size_t>(planned.kind));
    for (const Transfer& transfer : planned.transfers) {
      if (keys.IsBank(transfer.key)) ++bank_count;
      if (transfer.key < 2) ++top_player_count;
    }
  }
  EXPECT_NEAR(kind_counts[0] / kOperationCount, 0.6, 0.003);
  EXPECT_NEAR(kind_counts[1] / kOperationCount, 0.2, 0.003);
  EXPECT_NEAR(bank_count / kOperationCount, 0.05, 0.001);
  EXPECT_GT(top_player_count, 100);
  EXPECT_LT(top_player_count, bank_count / 100);
}

TEST(WorkloadTest, SeedDeterminesTheOperations) {
  Workload first({}, 7);
  Workload second({}, 7);
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(first.PlanOperation().transfers, second.PlanOperation().transfers);
  }
}

TEST(PowerLawTest, RanksStayInRangeForEveryExponent) {
  for (const double exponent : {0.0, 0.6, 1.0, 2.0}) {
    EXPECT_EQ(PowerLaw(100, exponent).ComputeRank(0), 0);
    EXPECT_EQ(PowerLaw(100, exponent).ComputeRank(1 - 0x1p-53), 99);
  }
}

TEST(ValueFormatTest, SizesMatchTheMainJobAndValuesBelongToOneKey) {
  ValueFormat format({}, 1);
  const Holding holding{5, 6, 7};
  const Operation wallet = format.BuildWrite(0, holding);
  EXPECT_EQ(wallet.key.size(), 20);
  EXPECT_EQ(wallet.value.size(), 64);
  EXPECT_EQ(format.ParseRead(0, {.found = true, .value = wallet.value}), holding);
  EXPECT_EQ(format.ParseRead(2, {.found = true, .value = wallet.value}), std::nullopt);
  std::vector<double> sizes(10'000);
  for (double& size : sizes) size = static_cast<double>(format.BuildWrite(1, {}).value.size());
  std::sort(sizes.begin(), sizes.end());
  EXPECT_NEAR(sizes[5000], 600, 20);
  EXPECT_NEAR(sizes[8413], 1208, 50);  // One sigma above the median.
}

TEST(ArrivalProcessTest, FollowsTheRateSchedule) {
  for (const ArrivalKind kind : {ArrivalKind::kPoisson, ArrivalKind::kUniform}) {
    ArrivalProcess arrivals(ParseRateSchedule("1:20000,1:60000").value(), seconds(1), 0.5, kind, 1);
    std::array<int, 3> counts{};
    while (const auto time = arrivals.DrawNextTime())
      ++counts.at((*time + seconds(1)) / seconds(1));
    EXPECT_NEAR(counts[0], 10'000, 400);
    EXPECT_NEAR(counts[1], 10'000, 400);
    EXPECT_NEAR(counts[2], 30'000, 700);
  }
}

TEST(ArrivalProcessTest, RejectsMalformedSchedules) {
  for (const char* text : {"", "5", "5:0", "0:5", "1:2:3", "nan:5", "1:5,"}) {
    EXPECT_FALSE(ParseRateSchedule(text).ok()) << text;
  }
}

}  // namespace
}  // namespace pairkv::bench
