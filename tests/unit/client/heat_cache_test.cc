#include "client/heat_cache.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace pairkv {
namespace {

std::string FormatBank(int number) { return fmt::format("guildbank:{:010}", number); }

TEST(HeatCacheTest, KeepsHundredsOfEquallyHotKeys) {
  constexpr int kKeyCount = 300;
  HeatCache cache;
  for (int number = 0; number < kKeyCount; ++number) cache.RecordHeat(FormatBank(number), 5, {});
  for (int number = 0; number < kKeyCount; ++number) {
    EXPECT_EQ(cache.GetHeat(FormatBank(number), {}), 5) << number;
  }
}

TEST(HeatCacheTest, FullCacheTakesTheLatestKeyUnlessAllOthersAreHotter) {
  HeatCache cache;
  cache.RecordHeat("hottest", 9, {});
  for (int number = 0; number < 20'000; ++number) {
    cache.RecordHeat(FormatBank(number), 5, {});
    ASSERT_EQ(cache.GetHeat(FormatBank(number), {}), 5) << number;
  }
  cache.RecordHeat("warm", 3, {});
  EXPECT_EQ(cache.GetHeat("warm", {}), 0);
  EXPECT_EQ(cache.GetHeat("hottest", {}), 9);
  EXPECT_EQ(cache.GetHeat("hottest", Time(2 * HeatCache::kDecayPerLevel)), 7);
}

}  // namespace
}  // namespace pairkv
