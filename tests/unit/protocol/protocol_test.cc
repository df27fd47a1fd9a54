#include <gtest/gtest.h>

#include <limits>

#include "protocol/cluster_map.h"
#include "protocol/credentials.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

TEST(CodecTest, EncodingIsStable) {
  EXPECT_EQ(EncodeToString(uint32_t{300}, int64_t{-2}, std::string("ab"), std::optional<bool>(true),
                           std::vector<uint8_t>{7}),
            std::string("\xAC\x02\x03\x02"
                        "ab\x01\x01\x01\x07"));
}

TEST(CodecTest, ExtremeValuesRoundTrip) {
  int64_t lowest = 0;
  uint64_t highest = 0;
  ASSERT_TRUE(Decode(
      EncodeToString(std::numeric_limits<int64_t>::min(), std::numeric_limits<uint64_t>::max()),
      lowest, highest));
  EXPECT_EQ(lowest, std::numeric_limits<int64_t>::min());
  EXPECT_EQ(highest, std::numeric_limits<uint64_t>::max());
}

TEST(CodecTest, RejectsOverflowTruncationAndTrailingBytes) {
  uint8_t number = 0;
  std::vector<std::string> strings;
  EXPECT_FALSE(Decode(EncodeToString(256U), number));
  EXPECT_FALSE(Decode(EncodeToString(1U, 1U), number));
  EXPECT_FALSE(Decode(EncodeToString(1'000'000U), strings));
  EXPECT_TRUE(strings.empty());
}

TEST(KeysTest, TagSelectsBucket) {
  constexpr size_t kBucketCount = 16'384;
  EXPECT_EQ(ComputeBucket("a{player}b", kBucketCount), ComputeBucket("player", kBucketCount));
  EXPECT_NE(ComputeBucket("a{}", kBucketCount), ComputeBucket("b{}", kBucketCount));
  // The XXH3-64 of the empty string; stored data depends on this hash.
  EXPECT_EQ(HashBytes(""), 0x2D06800538D394C2U);
}

TEST(KeysTest, UserKeyNeverCollidesWithToken) {
  std::string key = MakeTokenKey("x");
  EscapeKey(key);
  EXPECT_FALSE(IsTokenKey(key));
  EXPECT_EQ(UnescapeKey(key), MakeTokenKey("x"));
}

TEST(CredentialsTest, UnsetPasswordGrantsNothingOnceAnyIsSet) {
  EXPECT_EQ(Credentials().Authenticate(""), Role::kCluster);
  const Credentials credentials{.application_password = "app", .cluster_password = "peer"};
  EXPECT_EQ(credentials.Authenticate(""), Role::kNone);
  EXPECT_EQ(credentials.Authenticate("app"), Role::kApplication);
  EXPECT_EQ(credentials.Authenticate("peer"), Role::kCluster);
}

TEST(ClusterMapTest, RoutesOnlyMoveForward) {
  ClusterMap map;
  ASSERT_TRUE(map.Apply({1, 40, 0, 1, {}, {{.bucket = 33, .version = 1, .epoch = 1}}}));
  EXPECT_TRUE(map.LearnRoute({.bucket = 33, .version = 5, .epoch = 3}));
  EXPECT_EQ(map.Apply({1, 40, 1, 2, {}, {{.bucket = 33, .version = 2, .epoch = 2}}}),
            std::vector<BucketId>());
  EXPECT_EQ(map.GetRoute(33).epoch, 3);
  EXPECT_EQ(map.version(), 2);
  EXPECT_EQ(map.BuildDelta(2).routes.size(), 1);
}

TEST(ClusterMapTest, RejectsGapForeignClusterAndUnknownBucket) {
  ClusterMap map;
  ASSERT_TRUE(map.Apply({1, 4, 0, 1}));
  EXPECT_FALSE(map.Apply({1, 4, 2, 3}));
  EXPECT_FALSE(map.Apply({2, 4, 1, 2}));
  EXPECT_FALSE(map.Apply({1, 4, 1, 2, {}, {{.bucket = 4, .version = 2}}}));
  EXPECT_EQ(map.version(), 1);
}

}  // namespace
}  // namespace pairkv
