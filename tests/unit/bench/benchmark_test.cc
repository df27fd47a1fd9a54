#include "bench/benchmark.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "bench/report.h"
#include "bench/result_file.h"
#include "bench/run_registry.h"
#include "tests/unit/bench/model_backend.h"

namespace pairkv::bench {
namespace {

using ::testing::HasSubstr;

BenchOptions MakeOptions(TradeStyle style = TradeStyle::kVersioned) {
  return {.workload = {.account_count = 64, .bank_count = 4, .trade_style = style},
          .rate = 5000,
          .duration_seconds = 0.2,
          .arrival_kind = ArrivalKind::kUniform,
          .warm_up_seconds = 0.05,
          .thread_count = 2,
          .is_quiet = true};
}

BenchResult Execute(const BenchOptions& options, ModelStore& store) {
  const auto pool = WorkerPool::Create(options.thread_count, 5, {}, [&store](Worker& worker) {
    return CreateModelBackend(*worker.loop, store);
  });
  return ExecutePhases(options, *pool.value()).value();
}

Json RunWithDefect(Defect defect, const BenchOptions& options = MakeOptions()) {
  ModelStore store(defect);
  return BuildReport(Execute(options, store));
}

std::string MakeTemporaryPath(const std::string& name) {
  return testing::TempDir() + "/bench-" + std::to_string(getpid()) + "-" + name;
}

TEST(BenchmarkTest, CorrectStorePassesWithBothTradeStyles) {
  for (const TradeStyle style : {TradeStyle::kVersioned, TradeStyle::kGuarded}) {
    const Json report = RunWithDefect(Defect::kNone, MakeOptions(style));
    EXPECT_THAT(FormatReport(report), HasSubstr("PASS"));
    EXPECT_EQ(report["run"]["offered_rate"], 5000);
    EXPECT_EQ(report["audit"]["key_count"], 132);
    EXPECT_EQ(report["audit"]["equal_bucket_count"], 8);
  }
}

TEST(BenchmarkTest, ContendedTradesRetryAndConserve) {
  BenchOptions options = MakeOptions();
  options.concurrency = 32;
  const Json report = RunWithDefect(Defect::kNone, options);
  EXPECT_THAT(FormatReport(report), HasSubstr("PASS"));
  EXPECT_GT(report["run"]["trade_retry_count"], 0);
}

TEST(BenchmarkTest, AuditDetectsOnePartialTrade) {
  for (const TradeStyle style : {TradeStyle::kVersioned, TradeStyle::kGuarded}) {
    const Json audit = RunWithDefect(Defect::kPartialTrade, MakeOptions(style))["audit"];
    EXPECT_TRUE(audit["coin_surplus"] != 0 || audit["item_surplus"] != 0) << audit;
  }
}

TEST(BenchmarkTest, AuditDetectsLostTradesAlthoughTotalsAreConserved) {
  ModelStore store(Defect::kLostTrade);
  BenchResult result = Execute(MakeOptions(), store);
  result.violations = {};
  EXPECT_THAT(FindViolations(result).examples, testing::ElementsAre(HasSubstr("record 0 writes")));
}

TEST(BenchmarkTest, DetectsIgnoredVersionChecks) {
  BenchOptions options = MakeOptions();
  options.concurrency = 32;
  EXPECT_THAT(FormatReport(RunWithDefect(Defect::kIgnoredCheck, options)),
              HasSubstr("totals changed"));
}

TEST(BenchmarkTest, DetectsWrongAnswersAndUnequalCopies) {
  EXPECT_THAT(FormatReport(RunWithDefect(Defect::kStaleRead)), HasSubstr("expected at least"));
  EXPECT_THAT(FormatReport(RunWithDefect(Defect::kCorruptValue)), HasSubstr("corrupt"));
  EXPECT_THAT(FormatReport(RunWithDefect(Defect::kUnequalCopies)), HasSubstr("FAIL: 1 violations"));
}

TEST(BenchmarkTest, FailedAndUnknownTradesAreLateButNotViolations) {
  for (const Defect defect : {Defect::kUnknownOutcomes, Defect::kUnavailableTrades}) {
    const Json report = RunWithDefect(defect);
    EXPECT_THAT(FormatReport(report), HasSubstr("PASS"));
    EXPECT_EQ(report["run"]["late_trade_ratio"], 1);
    EXPECT_GE(report["run"]["latency"]["trades"]["p50_ms"], 2500);
  }
}

TEST(BenchmarkTest, OperationsBeyondThePendingLimitAreCountedAsLate) {
  BenchOptions options = MakeOptions();
  options.rate = 2'000'000;
  options.max_pending_count = 2;
  const Json run = RunWithDefect(Defect::kNone, options)["run"];
  EXPECT_GT(run["refused_count"], 0);
  EXPECT_EQ(run["refused_count"], run["outcomes"]["unavailable"]);
  EXPECT_NEAR(run["offered_rate"].get<double>(), 2'000'000, 20);
}

TEST(BenchmarkTest, HistoryHoldsOnlySampledKeys) {
  BenchOptions options = MakeOptions();
  options.history = {MakeTemporaryPath("history"), 1'000'000'000, 1};
  RunWithDefect(Defect::kNone, options);
  const checker::History history = checker::ReadHistoryFile(options.history.file).value();
  std::filesystem::remove(options.history.file);
  ASSERT_FALSE(history.transactions.empty());
  for (const checker::Transaction& transaction : history.transactions) {
    EXPECT_LT(transaction.start_us, transaction.end_us);
    for (const auto& access : transaction.accesses) EXPECT_EQ(access.key, "guildbank:0000000000");
  }
}

TEST(BenchmarkTest, MergeNeedsEachProcessExactlyOnce) {
  ModelStore store(Defect::kNone);
  BenchOptions options = MakeOptions();
  options.process_count = 2;
  std::vector<std::string> paths;
  for (const char* phase : {"load", "audit"}) {
    options.phases = {phase};
    for (options.process_index = 0; options.process_index < 2; ++options.process_index) {
      paths.push_back(MakeTemporaryPath(std::to_string(paths.size())));
      ASSERT_TRUE(WriteResultFile(Execute(options, store), paths.back()).ok());
    }
  }
  const Json report = BuildReport(MergeResultFiles(paths).value());
  EXPECT_EQ(report["ok"], true);
  EXPECT_EQ(report["audit"]["key_count"], 132);
  EXPECT_THAT(MergeResultFiles({paths[2]}).status().ToString(), HasSubstr("1 of 2"));
  EXPECT_THAT(MergeResultFiles({paths[2], paths[2]}).status().ToString(), HasSubstr("twice"));
  std::filesystem::resize_file(paths[0], 40);
  EXPECT_THAT(MergeResultFiles(paths).status().ToString(), HasSubstr("corrupt"));
  for (const std::string& path : paths) std::filesystem::remove(path);
}

TEST(BenchmarkTest, AuditIsRefusedUntilEveryProcessHasFinishedItsRun) {
  ModelStore store(Defect::kNone);
  BenchOptions options = MakeOptions();
  Execute(options, store);
  const auto pool = WorkerPool::Create(options.thread_count, 2, {}, [&store](Worker& worker) {
    return CreateModelBackend(*worker.loop, store);
  });
  options.process_count = 2;
  BenchOptions other = options;
  other.process_index = 1;
  ASSERT_TRUE(RegisterRun(other, *pool.value(), std::chrono::seconds(1)).ok());
  options.phases = {"run"};
  Execute(options, store);
  options.phases = {"audit"};
  EXPECT_THAT(ExecutePhases(options, *pool.value()).status().ToString(),
              HasSubstr("lists 1 load processes"));
  ASSERT_TRUE(UnregisterRun(other, *pool.value()).ok());
  EXPECT_TRUE(Execute(options, store).audit.has_run());
}

TEST(BenchmarkTest, AttributesAndLogsEveryLateTrade) {
  BenchOptions options = MakeOptions(TradeStyle::kGuarded);
  options.slow_log_file = MakeTemporaryPath("slow");
  options.slow_log_threshold_ms = 2499;
  const Json run = RunWithDefect(Defect::kUnavailableTrades, options)["run"];
  for (const char* kind : {"ordinary_trades", "hot_trades"}) {
    EXPECT_EQ(run["late"]["causes"][kind]["route_change"], run["latency"][kind]["count"]);
  }
  std::ifstream file(options.slow_log_file);
  size_t trade_line_count = 0;
  for (std::string line; std::getline(file, line);) {
    if (line.find("_trades,") != std::string::npos) ++trade_line_count;
  }
  std::filesystem::remove(options.slow_log_file);
  EXPECT_EQ(trade_line_count, run["latency"]["trades"]["count"]);
}

TEST(ReportTest, ChargesEachFaultWithTheBinsUntilTheNextOne) {
  BenchResult result;
  result.run.process_indexes = {0};
  RunResult& run = result.run.value;
  run.timeline.resize(30);
  const auto make_bin = [](uint64_t late_count, uint64_t outage_us) {
    return TimelineBin{.operation_count = 20,
                       .late_operation_count = late_count,
                       .trade_count = 10,
                       .late_trade_count = late_count,
                       .max_latency_us = 2'000'000,
                       .max_single_key_latency_us = outage_us};
  };
  run.timeline[10] = make_bin(5, 400'000);
  run.timeline[11] = make_bin(2, 300'000);
  run.timeline[21] = make_bin(1, 900'000);
  run.faults = {{"kill", 1, 1050}, {"pause", 2, 2000}};
  const Json report = BuildReport(result)["run"];
  EXPECT_EQ(report["faults"][0]["outage_ms"], 400);
  EXPECT_EQ(report["faults"][0]["late_trade_count"], 7);
  EXPECT_EQ(report["faults"][1]["outage_ms"], 900);
  EXPECT_EQ(report["stalls"].size(), 2);

  // These operations were running when the pause began.
  run.timeline[19] = make_bin(1, 950'000);
  const Json faults = BuildReport(result)["run"]["faults"];
  EXPECT_EQ(faults[0]["outage_ms"], 400);
  EXPECT_EQ(faults[1]["outage_ms"], 950);
}

}  // namespace
}  // namespace pairkv::bench
