#include "policy/load_shedder.h"

#include <gtest/gtest.h>

#include <deque>

namespace pairkv {
namespace {

using namespace std::chrono_literals;

// A core that serves kCapacity requests in each iteration of a millisecond.
class LoadShedderTest : public testing::Test {
 protected:
  static constexpr size_t kCapacity = 100;

  struct Totals {
    size_t refused_count = 0;
    size_t timely_count = 0;
  };

  Totals RunLoad(Duration duration, size_t arrival_count, Duration busy_time = 1ms) {
    Totals totals;
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      if (!shedder_.ShouldRefuseInput(now_, total_busy_time_, {}, last_input_)) {
        for (size_t index = 0; index < arrival_count; ++index) AdmitRequest();
      } else {
        shedder_.RecordRefusal(now_);
        totals.refused_count += arrival_count;
      }
      for (size_t count = 0; count < kCapacity && !queue_.empty(); queue_.pop_front()) {
        const auto [ticket, time] = queue_.front();
        if (shedder_.is_overloaded() && now_ - time > tuning_.max_wait) {
          shedder_.RecordWithdrawal(ticket);
          ++totals.refused_count;
          continue;
        }
        ++count;
        shedder_.RecordCompletion(ticket, now_ - time > tuning_.late_latency);
        totals.timely_count += now_ - time <= 30ms ? 1 : 0;
      }
      total_busy_time_ += busy_time;
    }
    return totals;
  }

  void AdmitRequest() { queue_.emplace_back(shedder_.RecordAdmission(), now_); }

  SheddingTuning tuning_;
  LoadShedder shedder_{tuning_};
  LoadShedder::Ticket last_input_ = LoadShedder::kNoTicket;
  std::deque<std::pair<LoadShedder::Ticket, Time>> queue_;
  Time now_ = 1s;
  Duration total_busy_time_{};
};

TEST_F(LoadShedderTest, ServesItsCapacityInTimeAtAnyOverload) {
  for (const size_t arrival_count : {150, 300, 1000}) {
    RunLoad(1s, arrival_count);
    EXPECT_GE(RunLoad(1s, arrival_count).timely_count, 950 * kCapacity) << arrival_count;
    RunLoad(100ms, kCapacity / 2);
    EXPECT_EQ(RunLoad(1s, kCapacity / 2).refused_count, 0U);
    EXPECT_FALSE(shedder_.is_overloaded());
  }
}

TEST_F(LoadShedderTest, RefusesNothingBehindAShortBurst) {
  for (size_t index = 0; index < 90 * kCapacity; ++index) AdmitRequest();
  EXPECT_EQ(RunLoad(2s, kCapacity).refused_count, 0U);
}

TEST_F(LoadShedderTest, RefusesNothingWhileTheCoreHasIdleTime) {
  EXPECT_EQ(RunLoad(2s, 2 * kCapacity, /*busy_time=*/700us).refused_count, 0U);
}

TEST_F(LoadShedderTest, RequestsThatWaitForANodeLeaveTheBacklog) {
  RunLoad(1s, 3 * kCapacity);
  for (size_t index = 0; index < 100 * kCapacity; ++index) shedder_.RecordAdmission();
  RunLoad(200ms, 3 * kCapacity);
  EXPECT_GE(RunLoad(1s, 3 * kCapacity).timely_count, 950 * kCapacity);
}

}  // namespace
}  // namespace pairkv
