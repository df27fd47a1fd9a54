#include "policy/backlog_monitor.h"

#include <gtest/gtest.h>

namespace pairkv {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

class BacklogMonitorTest : public testing::Test {
 protected:
  // The rates are multiples of 100,000 calls per second. Returns true if any report has found an
  // overload.
  bool Report(Duration duration, double arrival_rate, double completion_rate,
              double normal_rate = 1) {
    const auto count_calls = [](double rate) { return static_cast<uint32_t>(rate * 1000); };
    bool has_overload = false;
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      backlog_count_ += (arrival_rate - completion_rate) * 1000;
      monitor_.AddReport(
          now_, {count_calls(arrival_rate), count_calls(completion_rate), count_calls(normal_rate),
                 static_cast<uint32_t>(std::max(backlog_count_, 0.0) * 10)});
      has_overload = has_overload || GetState().is_overloaded;
    }
    return has_overload;
  }
  BacklogState GetState() const { return monitor_.GetState(now_); }

  double backlog_count_ = 0;
  BacklogMonitor monitor_;
  Time now_{};
};

TEST_F(BacklogMonitorTest, FindsAnExcessOfOnePercent) {
  EXPECT_FALSE(Report(3500ms, 1.01, 1));
  EXPECT_TRUE(Report(1500ms, 1.01, 1));
}

TEST_F(BacklogMonitorTest, FindsASurgeWithinHalfASecond) { EXPECT_TRUE(Report(500ms, 3, 1)); }

TEST_F(BacklogMonitorTest, CountsTheBacklogFromBeforeTheFirstReport) {
  backlog_count_ = 40'000;
  EXPECT_TRUE(Report(500ms, 1.6, 1));
}

TEST_F(BacklogMonitorTest, ReportsTheLatencyOnlyOfAConstantBacklog) {
  backlog_count_ = 20'000;
  Report(1s, 1, 1);
  EXPECT_EQ(GetState().constant_latency_ms, 0);
  Report(500ms, 1, 1);
  EXPECT_EQ(GetState().constant_latency_ms, 200);
  for (const double arrival_rate : {0.99, 1.01}) {
    Report(2s, arrival_rate, 1);
    EXPECT_EQ(GetState().constant_latency_ms, 0);
  }
}

TEST_F(BacklogMonitorTest, BulkIsNoOverload) {
  EXPECT_FALSE(Report(10ms, 200, 1));
  EXPECT_FALSE(Report(2s, 0, 1));
}

TEST_F(BacklogMonitorTest, ClosedLoopThatGrowsForASecondIsNoOverload) {
  EXPECT_FALSE(Report(1s, 1.5, 1, /*normal_rate=*/0));
  EXPECT_FALSE(Report(20s, 1, 1, /*normal_rate=*/0));
}

TEST_F(BacklogMonitorTest, RepeatedStallsAreNoOverload) {
  for (int index = 0; index < 20; ++index) {
    EXPECT_FALSE(Report(400ms, 1, 0));
    EXPECT_FALSE(Report(800ms, 1, 1.5));
  }
}

TEST_F(BacklogMonitorTest, LossOfCapacityIsAnOverloadOnlyIfItLasts) {
  EXPECT_FALSE(Report(3s, 1, 0.7));
  EXPECT_TRUE(Report(1s, 1, 0.7));
}

TEST_F(BacklogMonitorTest, OverloadEndsWithTheGrowthOrTheReports) {
  EXPECT_TRUE(Report(1s, 3, 1));
  Report(1300ms, 1, 1);
  EXPECT_FALSE(GetState().is_overloaded);
  EXPECT_TRUE(Report(1s, 3, 1));
  now_ += 1s;
  EXPECT_FALSE(GetState().is_overloaded);
  EXPECT_FALSE(Report(10ms, 3, 1));
}

}  // namespace
}  // namespace pairkv
