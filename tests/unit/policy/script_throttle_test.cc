#include "policy/script_throttle.h"

#include <gtest/gtest.h>

namespace pairkv {
namespace {

using std::chrono::milliseconds;

TEST(ScriptThrottleTest, NewLongScriptsTakeHalfOfTheTimeAndNeverDelayAShortOne) {
  ScriptThrottle throttle;
  throttle.RecordRun("trade", Duration(5));
  Time now{};
  int run_count = 0;
  for (; now < Time(milliseconds(3600)); now += milliseconds(1)) {
    const std::string digest = std::to_string(run_count);
    if (throttle.IsAdmitted(digest, now)) {
      throttle.RecordRun(digest, milliseconds(18));
      ++run_count;
    }
    ASSERT_TRUE(throttle.IsAdmitted("trade", now));
  }
  EXPECT_NEAR(run_count, 100, 1);
}

TEST(ScriptThrottleTest, ShortScriptsThatBecomeLongAreRefused) {
  ScriptThrottle throttle;
  for (int index = 0; index < 100; ++index) throttle.RecordRun(std::to_string(index), Duration(5));
  int run_count = 0;
  for (; throttle.IsAdmitted(std::to_string(run_count), Time{}); ++run_count) {
    throttle.RecordRun(std::to_string(run_count), milliseconds(10));
    EXPECT_FALSE(throttle.IsAdmitted(std::to_string(run_count), Time{}));
  }
  EXPECT_EQ(run_count, 4);
}

}  // namespace
}  // namespace pairkv
