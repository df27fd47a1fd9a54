#include "client/home_selector.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace pairkv {
namespace {

std::string FormatBank(int number) { return fmt::format("guildbank:{:010}", number); }

TEST(HomeSelectorTest, KeepsHundredsOfEquallyHotKeys) {
  constexpr int kKeyCount = 300;
  HomeSelector homes;
  for (int number = 0; number < kKeyCount; ++number)
    homes.RecordWriteRate(FormatBank(number), 5, {});
  for (int number = 0; number < kKeyCount; ++number) {
    EXPECT_EQ(homes.GetLog2WriteRate(FormatBank(number), {}), 5) << number;
  }
}

TEST(HomeSelectorTest, FullCacheTakesTheLatestKeyUnlessAllOthersAreHotter) {
  HomeSelector homes;
  homes.RecordWriteRate("hottest", 9, {});
  for (int number = 0; number < 20'000; ++number) {
    homes.RecordWriteRate(FormatBank(number), 5, {});
    ASSERT_EQ(homes.GetLog2WriteRate(FormatBank(number), {}), 5) << number;
  }
  homes.RecordWriteRate("warm", 3, {});
  EXPECT_EQ(homes.GetLog2WriteRate("warm", {}), 0);
  EXPECT_EQ(homes.GetLog2WriteRate("hottest", {}), 9);
  EXPECT_EQ(homes.GetLog2WriteRate("hottest", Time(2 * HomeSelector::kWriteRateHalfLife)), 7);
}

}  // namespace
}  // namespace pairkv
