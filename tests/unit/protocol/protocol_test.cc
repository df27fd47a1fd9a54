#include <gtest/gtest.h>

#include <limits>

#include "protocol/cluster_map.h"
#include "protocol/credentials.h"
#include "protocol/keys.h"
#include "protocol/packed_delta.h"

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

TEST(PackedDeltaTest, RoundTripsAndSharesPlacements) {
  MapDelta delta{7, 4096, 3, 900, {{1, 4, 2, true, "node1:1", "host1"}}};
  for (BucketId bucket = 1; bucket < delta.bucket_count; bucket += 3) {
    const Member primary{bucket % 5, 2};
    const Member backup{bucket % 7, 3};
    delta.routes.push_back({bucket,
                            4 + bucket % 800,
                            1 + bucket % 9,
                            bucket % 2 == 0,
                            primary,
                            backup,
                            true,
                            Origin::kNew,
                            backup,
                            primary,
                            primary.node,
                            {9, 1}});
  }
  const std::string packed = PackDelta(delta);
  EXPECT_EQ(EncodeToString(UnpackDelta(packed).value()), EncodeToString(delta));
  EXPECT_LT(packed.size(), EncodeToString(delta).size() / 3);
  EXPECT_FALSE(UnpackDelta(packed.substr(0, packed.size() - 1)));
  const std::string relative = PackDelta(delta, DeltaFormat::kRelative);
  EXPECT_EQ(EncodeToString(UnpackDelta(relative).value()), EncodeToString(delta));
  EXPECT_FALSE(UnpackDelta(relative.substr(0, relative.size() - 1)));
  EXPECT_FALSE(UnpackDelta(relative + '\0'));
  // One route whose placement index is 0, without any placement.
  EXPECT_FALSE(UnpackDelta(EncodeToString(MapDelta{}, 1U, 0U, 0U, 1U, 1U)));
}

TEST(PackedDeltaTest, RelativeRouteOfAFailoverTakesTwoBytes) {
  MapDelta delta{7, 16384, 100'000, 104'096};
  for (BucketId index = 0; index < 4096; ++index) {
    delta.routes.push_back({4 * index, 100'001U + index, 2, false, {index % 7, 1}, {7, 1}});
  }
  const std::string packed = PackDelta(delta, DeltaFormat::kRelative);
  EXPECT_EQ(UnpackDelta(packed).value().routes, delta.routes);
  EXPECT_LT(packed.size(), 2 * delta.routes.size() + 256);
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
