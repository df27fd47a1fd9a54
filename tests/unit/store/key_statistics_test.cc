#include <fmt/core.h>
#include <gtest/gtest.h>

#include "store/key_sampler.h"
#include "store/key_table.h"

namespace pairkv {
namespace {

TEST(KeySamplerTest, EstimatesTheRatesOfKeysThatAreReadInAFixedCycle) {
  constexpr uint64_t kCycleCount = 20'000;
  KeySampler sampler;
  for (uint64_t cycle = 0; cycle < kCycleCount; ++cycle) {
    for (const char* key : {"first", "second", "first"}) sampler.RecordRead(key, 0);
    sampler.RecordRead(fmt::format("cold{}", cycle), 0);
  }
  const KeyStatistics statistics = sampler.ListKeys(10, 0);
  ASSERT_EQ(statistics.read_keys.size(), 2U);
  EXPECT_EQ(statistics.read_keys[0].name, "first");
  EXPECT_NEAR(statistics.read_keys[0].value, 2 * kCycleCount, kCycleCount / 5.0);
  EXPECT_NEAR(statistics.read_keys[1].value, kCycleCount, kCycleCount / 5.0);
  EXPECT_TRUE(statistics.contended_keys.empty());
  EXPECT_TRUE(sampler.ListKeys(10, 2000).read_keys.empty());
}

TEST(LargestKeyTest, FollowsWritesAndDeletions) {
  KeyTable table;
  const auto apply = [&](MutationType type, std::string_view key, size_t byte_count) {
    const std::string value(byte_count, 'x');
    table.Apply({.type = type, .key = key, .value = value}, 1, {});
    const KeyTable::LargeKey* largest = table.FindLargestKey();
    return largest == nullptr ? "" : fmt::format("{} {}", largest->key, largest->byte_count);
  };
  EXPECT_EQ(apply(MutationType::kPut, "a", 4095), "");
  EXPECT_EQ(apply(MutationType::kAppend, "a", 1), "a 4096");
  EXPECT_EQ(apply(MutationType::kPut, "b", 9000), "b 9000");
  EXPECT_EQ(apply(MutationType::kPut, "a", 5000), "b 9000");
  EXPECT_EQ(apply(MutationType::kPut, "b", 8000), "b 8000");
  EXPECT_EQ(apply(MutationType::kDelete, "a", 0), "b 8000");
  EXPECT_EQ(apply(MutationType::kDelete, "b", 0), "");
}

}  // namespace
}  // namespace pairkv
