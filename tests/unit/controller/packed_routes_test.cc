#include "agent/packed_routes.h"

#include <gtest/gtest.h>

#include <random>

namespace pairkv {
namespace {

MapDelta MakeFailoverDelta(NodeId node_count) {
  std::mt19937 random(node_count);
  const auto draw_member = [&] { return Member{static_cast<NodeId>(random() % node_count), 2}; };
  MapDelta delta{7, 16'384, 500'000, 504'096, {{1, 4, 2, false, "db1:1", "db1"}}};
  for (BucketId index = 0; index < 4096; ++index) {
    Route route{.bucket = 4 * index,
                .version = delta.base_version + 1 + index,
                .epoch = 2 + index % 9,
                .primary = draw_member(),
                .backup = draw_member(),
                .origin = Origin::kHolderExtended,
                .second_holder = draw_member()};
    route.first_holder = route.primary;
    route.early_backup = route.backup;
    delta.routes.push_back(route);
  }
  return delta;
}

TEST(PackedRoutesTest, FailoverTakesAThirdOfItsBytesInAClusterOfAnySize) {
  for (const NodeId node_count : {8, 200, 1000}) {
    const MapDelta delta = MakeFailoverDelta(node_count);
    const std::string packed = PackWholeRoutes(delta);
    EXPECT_EQ(EncodeToString(UnpackWholeRoutes(packed).value()), EncodeToString(delta));
    EXPECT_LT(packed.size(), EncodeToString(delta).size() / 3) << node_count << " nodes";
  }
}

TEST(PackedRoutesTest, RandomRoutesRoundTrip) {
  std::mt19937_64 random(1);
  const auto draw = [&](uint32_t limit) { return static_cast<uint32_t>(random() % limit); };
  const auto draw_member = [&] { return draw(3) == 0 ? Member{} : Member{draw(4), draw(2)}; };
  MapDelta delta;
  for (int count = 0; count < 2000; ++count) {
    const Route route{static_cast<BucketId>(random()),
                      random(),
                      static_cast<Epoch>(random()),
                      draw(2) == 0,
                      draw_member(),
                      draw_member(),
                      draw(2) == 0,
                      Origin::kForcedExtended,
                      draw_member(),
                      draw_member(),
                      draw_member().node,
                      draw_member(),
                      {draw_member(), {draw(9), random()}, draw(2) == 0, draw(9)},
                      draw_member(),
                      draw_member()};
    delta.routes.push_back(draw(2) == 0 ? route : route.RemoveBase());
  }
  EXPECT_EQ(UnpackWholeRoutes(PackWholeRoutes(delta)).value().routes, delta.routes);
}

TEST(PackedRoutesTest, LargestMapRoundTrips) {
  MapDelta delta = MakeFailoverDelta(200);
  delta.routes.resize(kMaxBucketCount, delta.routes.front());
  EXPECT_TRUE(UnpackWholeRoutes(PackWholeRoutes(delta)).value().routes == delta.routes);
}

TEST(PackedRoutesTest, MalformedInputIsRefused) {
  const std::vector<Member> members{{5, 1}};
  const auto unpack = [&](NodeId ordinal, const std::vector<uint64_t>& numbers) {
    const MapDelta shapes{.routes = {{.primary = {ordinal, 0}}}};
    return UnpackWholeRoutes(EncodeToString(shapes, members, numbers));
  };
  EXPECT_EQ(unpack(0, {0, 2, 2, 1, 0}).value().routes.at(0).primary, members[0]);
  EXPECT_FALSE(unpack(0, {1, 2, 2, 1, 0})) << "shape index";
  EXPECT_FALSE(unpack(0, {0, 2, 2, 1, 1})) << "member index";
  EXPECT_FALSE(unpack(0, {0, 2, 2, 1})) << "missing number";
  EXPECT_FALSE(unpack(1, {0, 2, 2, 1, 0})) << "ordinal";
}

}  // namespace
}  // namespace pairkv
