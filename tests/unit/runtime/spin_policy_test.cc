#include "runtime/spin_policy.h"

#include <gtest/gtest.h>

namespace pairkv {
namespace {

class SpinPolicyTest : public testing::Test {
 protected:
  static constexpr Duration kMaxSpin{200};

  // Returns the spin duration after `duration` of which the loop waited `wait_percent` for a core.
  Duration RunWithoutSleep(Duration duration, int wait_percent, bool is_pinned = true) {
    for (const Time end_time = now_ + duration; now_ < end_time;) {
      now_ += SpinPolicy::kReviewInterval;
      run_queue_time_ += SpinPolicy::kReviewInterval * wait_percent / 100;
      policy_.RecordSleep({});
      EXPECT_TRUE(policy_.IsReviewDue(now_));
      policy_.ReviewCore(now_, run_queue_time_, is_pinned);
    }
    return policy_.GetSpinDuration();
  }

  SpinPolicy policy_{kMaxSpin};
  Time now_{};
  Duration run_queue_time_{};
};

TEST_F(SpinPolicyTest, SpinsOnlyWhilePinnedAndBusy) {
  EXPECT_EQ(RunWithoutSleep(SpinPolicy::kReviewInterval, 0, /*is_pinned=*/false), Duration::zero());
  EXPECT_EQ(RunWithoutSleep(SpinPolicy::kReviewInterval, 0), kMaxSpin);
  policy_.RecordSleep(2 * SpinPolicy::kMaxBusySleep);
  EXPECT_EQ(policy_.GetSpinDuration(), Duration::zero());
}

TEST_F(SpinPolicyTest, BacksOffOnASharedCore) {
  EXPECT_EQ(RunWithoutSleep(2 * SpinPolicy::kReviewInterval, 50), Duration::zero());
  EXPECT_EQ(RunWithoutSleep(SpinPolicy::kContentionBackoff / 2, 0), Duration::zero());
  EXPECT_EQ(RunWithoutSleep(SpinPolicy::kContentionBackoff / 2, 0), kMaxSpin);
}

}  // namespace
}  // namespace pairkv
