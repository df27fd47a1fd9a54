#include "controller/bucket_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace pairkv {
namespace {

TEST(BucketMapTest, MatchesAnOrderedMapWhileIterationsEraseEntries) {
  for (const BucketId bucket_count : {1U, 63U, 64U, 65U, 1000U}) {
    std::mt19937 random(bucket_count);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
    BucketMap<int> map(bucket_count);
    std::map<BucketId, int> expected;
    for (int round = 0; round < 100; ++round) {
      for (auto count = random() % 20; count > 0; --count) {
        const auto bucket = static_cast<BucketId>(random() % bucket_count);
        ASSERT_EQ(++map[bucket], ++expected[bucket]);
      }
      auto next = expected.begin();
      for (const auto& [bucket, value] : map) {
        ASSERT_NE(next, expected.end());
        ASSERT_EQ(bucket, next->first);
        ASSERT_EQ(value, next->second);
        const bool is_erased = random() % 3 == 0;
        if (is_erased) map.Erase(bucket);
        next = is_erased ? expected.erase(next) : std::next(next);
      }
      ASSERT_EQ(next, expected.end());
      ASSERT_EQ(map.empty(), expected.empty());
    }
  }
}

}  // namespace
}  // namespace pairkv
