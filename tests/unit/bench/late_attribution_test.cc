#include "bench/late_attribution.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench/report.h"

namespace pairkv::bench {
namespace {

using namespace std::chrono_literals;

FinishedOperation MakeLateTrade() {
  return {.kind = OperationKind::kHotTrade,
          .intended_time = 1500ms,
          .placements = {{.primary = 3, .backup = 1}, {.primary = 1, .backup = 4}},
          .latency = 120ms,
          .is_late = true};
}

TEST(LateAttributionTest, ChoosesTheFirstCauseThatApplies) {
  Attribution attribution;
  FinishedOperation trade = MakeLateTrade();
  const auto expect_cause = [&](LateCause cause) {
    AttributeOperation(trade, attribution);
    EXPECT_EQ(attribution.GetLateCount(trade.kind, cause), 1);
  };
  expect_cause(LateCause::kSlowHops);
  trade.retry_count = 1;
  expect_cause(LateCause::kRetries);
  trade.generator_lag = 61ms;
  expect_cause(LateCause::kGeneratorLag);
  trade.has_route_changed = true;
  expect_cause(LateCause::kRouteChange);
  EXPECT_EQ(attribution.total.trade_count, 1);
}

TEST(LateAttributionTest, CountsEachNodeOnceAndReportsTheWorstFirst) {
  Attribution part;
  FinishedOperation trade = MakeLateTrade();
  AttributeOperation(trade, part);
  trade.placements = {{.primary = 4, .backup = 0}};
  AttributeOperation(trade, part);
  AttributeOperation({.placements = trade.placements, .latency = 1s, .is_late = true}, part);
  BenchResult result;
  result.run.process_indexes = {0};
  result.run.value.attribution.Merge(part);
  result.run.value.attribution.Merge(part);
  const Json report = BuildReport(result);
  EXPECT_EQ(report["run"]["late"]["nodes"][0]["mean_single_key_latency_ms"], 100);
  EXPECT_THAT(FormatReport(report),
              testing::HasSubstr("late hot trades: slow hops 4\n"
                                 "late by node: 4 on 4, 2 on 0, 2 on 1, 2 on 3, median 2\n"));
}

TEST(LateAttributionTest, FormatsSlowLogLine) {
  std::string log;
  AppendSlowLogLine(MakeLateTrade(), log);
  EXPECT_EQ(log, "1.5000,hot_trades,120.0,0.0,0,0,3/1 1/4\n");
}

}  // namespace
}  // namespace pairkv::bench
