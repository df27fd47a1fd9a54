#include "common/memory_pool.h"

#include <gtest/gtest.h>

#include <deque>

namespace pairkv {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20U;

TEST(MemoryPoolTest, CapacityIsWhatTheDataAndTheMeasuredOverheadLeave) {
  MemoryPool pool;
  pool.set_limit_bytes(1000 * kMebibyte);
  pool.set_data_bytes(500 * kMebibyte);
  EXPECT_EQ(pool.GetCapacityBytes(), 436 * kMebibyte);
  {
    MemoryAccount account(pool);
    account.AddBytes(100 * kMebibyte);
    pool.RecordProcessBytes(850 * kMebibyte);
    EXPECT_EQ(pool.GetFreeBytes(), 150 * kMebibyte);
  }
  EXPECT_EQ(pool.GetFreeBytes(), 300 * kMebibyte);
  EXPECT_EQ(pool.GetMaxCapacityBytes(), 436 * kMebibyte);
  pool.set_data_bytes(2000 * kMebibyte);
  EXPECT_EQ(pool.GetFreeBytes(), MemoryPool::kMinCapacityBytes);
}

TEST(MemoryPoolTest, StalledOwnersLeaveAShareToTheOthers) {
  for (const size_t owner_count : {1, 3, 15}) {
    MemoryPool pool;
    pool.set_limit_bytes(1024 * kMebibyte);
    std::deque<MemoryAccount> accounts;
    while (accounts.size() < owner_count) accounts.emplace_back(pool);
    for (bool has_grown = true; std::exchange(has_grown, false);) {
      for (MemoryAccount& account : accounts) {
        if (account.ExceedsShare()) continue;
        account.AddBytes(kSmallMessageBytes);
        has_grown = true;
      }
    }
    EXPECT_GE(pool.GetAvailableBytes(0) + kMebibyte, pool.GetCapacityBytes() / (owner_count + 1));
  }
}

TEST(MemoryPoolTest, AnOverdrawnPoolAdmitsOnlyTheGuaranteedBytes) {
  MemoryPool pool;
  pool.set_limit_bytes(kMinProcessLimitBytes);
  MemoryAccount large(pool);
  large.AddBytes(2 * pool.GetCapacityBytes());
  MemoryAccount small(pool);
  small.AddBytes(MemoryAccount::kGuaranteedBytes);
  EXPECT_EQ(pool.GetAvailableBytes(0), 0);
  EXPECT_FALSE(small.ExceedsShare());
  small.AddBytes(1);
  EXPECT_TRUE(small.ExceedsShare());
}

}  // namespace
}  // namespace pairkv
