#include "policy/key_count_lock.h"

#include <gtest/gtest.h>

namespace pairkv {
namespace {

using namespace std::chrono_literals;

TEST(KeyCountLockTest, ConstantRequestsLockAQuarterOfTheTime) {
  KeyCountLock lock;
  int locked_ms = 0;
  for (int time_ms = 0; time_ms < 16'000; ++time_ms) {
    const Time now = Time() + time_ms * 1ms;
    lock.AddOwner(time_ms, 1h, now);
    locked_ms += lock.IsLocked(now) ? 1 : 0;
  }
  EXPECT_EQ(locked_ms, 4000);
}

TEST(KeyCountLockTest, LastOwnerEndsTheLock) {
  KeyCountLock lock;
  const Time start_time = Time() + 1s;
  lock.AddOwner(1, 50ms, start_time);
  lock.AddOwner(2, 50ms, start_time);
  lock.RemoveOwner(1, start_time + 1ms);
  EXPECT_TRUE(lock.IsLocked(start_time + 2ms));
  lock.RemoveOwner(2, start_time + 2ms);
  EXPECT_EQ(lock.GetDelay(start_time + 2ms), 6ms);
}

}  // namespace
}  // namespace pairkv
