// The pacer on a seeded model of one node.
#include "policy/poll_pacer.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kInterval = milliseconds(2);
constexpr Duration kRoundTrip{200};

class PollPacerTest : public testing::TestWithParam<int> {
 protected:
  struct Statistics {
    double request_count = 0;
    double poll_count = 0;
  };

  // Runs an open-loop load of `requests_per_second`, and `caller_count` sequential callers.
  Statistics RunLoad(Duration duration, double requests_per_second, int caller_count) {
    std::multiset<Time> caller_times;
    for (int index = 0; index < caller_count; ++index) {
      caller_times.insert(now_ + kRoundTrip * index / caller_count);
    }
    const auto draw_gap = [&] {
      if (requests_per_second == 0) return 2 * duration;
      return Duration(
          std::lround(std::exponential_distribution(requests_per_second)(random_) * 1e6));
    };
    Time arrival_time = now_ + draw_gap();
    Statistics statistics;
    for (const Time end_time = now_ + duration; now_ < end_time; ++statistics.poll_count) {
      const Time input_time =
          caller_times.empty() ? arrival_time : std::min(arrival_time, *caller_times.begin());
      now_ = std::max(now_ + pacer_.GetPollDelay(now_), input_time);
      pacer_.RecordPoll(now_, ToMilliseconds(now_ + clock_offset_));
      for (; arrival_time <= now_; arrival_time += draw_gap(), ++statistics.request_count) {
        pacer_.RecordRequest();
      }
      for (; !caller_times.empty() && *caller_times.begin() <= now_; ++statistics.request_count) {
        pacer_.RecordRequest();
        caller_times.erase(caller_times.begin());
        caller_times.insert(now_ + kRoundTrip);
      }
    }
    return statistics;
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  Counters counters_;
  PollPacer pacer_{kInterval, {}, counters_};
  Time now_ = seconds(1000) + milliseconds(131) * GetParam();
  Duration clock_offset_{};
};

TEST_P(PollPacerTest, PacesAnOpenLoopWithinTwoSeconds) {
  RunLoad(seconds(2), 3000, 0);
  EXPECT_LT(RunLoad(seconds(20), 3000, 0).poll_count, 1.4 * (seconds(20) / kInterval));
}

TEST_P(PollPacerTest, NeverDelaysALightLoad) {
  RunLoad(seconds(20), 500, 0);
  EXPECT_EQ(counters_.Get("paced_polls"), 0);
}

TEST_P(PollPacerTest, CostsSequentialCallersUnderThreePercent) {
  for (const int caller_count : {1, 16}) {
    EXPECT_GT(RunLoad(seconds(10), 0, caller_count).request_count,
              0.97 * caller_count * (seconds(10) / kRoundTrip));
  }
}

TEST_P(PollPacerTest, StopsWithinOneSecondForSequentialCallersAndResumesAfterThem) {
  RunLoad(seconds(3), 3000, 0);
  RunLoad(milliseconds(1100), 3000, 1);
  EXPECT_GT(RunLoad(seconds(5), 3000, 1).request_count, 0.9 * (5 * 3000 + seconds(5) / kRoundTrip));
  RunLoad(seconds(10), 3000, 0);
  EXPECT_LT(RunLoad(seconds(10), 3000, 0).poll_count, 1.5 * (seconds(10) / kInterval));
}

TEST_P(PollPacerTest, ResumesAfterAStepOfTheClock) {
  for (const Duration step : {seconds(0), seconds(-500), seconds(1'000'000)}) {
    clock_offset_ += step;
    RunLoad(seconds(2), 3000, 0);
    EXPECT_LT(RunLoad(seconds(10), 3000, 0).poll_count, 1.5 * (seconds(10) / kInterval));
  }
}

TEST_P(PollPacerTest, SuspensionLastsAtLeastOneInterval) {
  RunLoad(seconds(2), 3000, 0);
  while (pacer_.GetPollDelay(now_) == Duration::zero()) RunLoad(milliseconds(1), 3000, 0);
  pacer_.Suspend(now_ - kInterval / 2);
  EXPECT_EQ(pacer_.GetPollDelay(now_), Duration::zero());
  EXPECT_EQ(pacer_.GetPollDelay(now_ + kInterval / 2), kInterval / 2);
  pacer_.Suspend(now_ - milliseconds(50), milliseconds(100));
  pacer_.Suspend(now_ - kInterval);
  EXPECT_EQ(pacer_.GetPollDelay(now_ + kInterval / 2), Duration::zero());
}

INSTANTIATE_TEST_SUITE_P(Seeds, PollPacerTest, testing::Range(1, 5));

}  // namespace
}  // namespace pairkv
