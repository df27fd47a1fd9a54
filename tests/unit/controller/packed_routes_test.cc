#include "agent/packed_routes.h"

#include <gtest/gtest.h>

#include <random>

#include "agent/bit_stream.h"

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

TEST(PackedRoutesTest, FailoverTakesASixthOfItsBytesInAClusterOfAnySize) {
  for (const NodeId node_count : {8, 200, 1000}) {
    const MapDelta delta = MakeFailoverDelta(node_count);
    const std::string packed = PackWholeRoutes(delta);
    EXPECT_EQ(EncodeToString(UnpackWholeRoutes(packed).value()), EncodeToString(delta));
    EXPECT_LT(packed.size(), EncodeToString(delta).size() / 6) << node_count << " nodes";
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
  const std::vector<Member> members{{5, 1}, {6, 1}};
  // Each route is its shape in unary, three differences of 0, and its member index, of 0 to 2 bits.
  const auto unpack = [&](NodeId ordinal, size_t route_count, std::string_view bits) {
    const MapDelta shapes{.routes = {{.primary = {ordinal, 0}}}};
    BitWriter writer;
    for (const char bit : bits) {
      if (bit != ' ') writer.WriteBits(bit == '1' ? 1 : 0, 1);
    }
    return UnpackWholeRoutes(
        EncodeToString(shapes, members, route_count, std::move(writer).TakeBytes()));
  };
  EXPECT_EQ(unpack(0, 1, "1000").value().routes.at(0).primary, members[0]);
  EXPECT_EQ(unpack(0, 3, "1000 10001 100010").value().routes.at(2).primary, members[1]);
  EXPECT_FALSE(unpack(0, 1, "01000")) << "shape index";
  EXPECT_FALSE(unpack(0, 3, "1000 10001 100001")) << "member index";
  EXPECT_FALSE(unpack(0, 3, "1000 10001 100011")) << "skipped member";
  EXPECT_FALSE(unpack(0, 2, "1000 1000")) << "missing number";
  EXPECT_FALSE(unpack(0, 1, "1000 1")) << "padding";
  EXPECT_FALSE(unpack(0, 1, "1000 0000 0")) << "unread byte";
  EXPECT_FALSE(unpack(0, size_t{1} << 60U, "1000")) << "route count";
  EXPECT_FALSE(unpack(1, 1, "1000")) << "ordinal";
}

TEST(BitStreamTest, NumbersOfEveryWidthRoundTrip) {
  std::vector<uint64_t> values{0, UINT64_MAX};
  for (int shift = 0; shift < 64; ++shift) {
    values.insert(values.end(), {uint64_t{1} << shift, (uint64_t{1} << shift) - 1});
  }
  for (const int base_width : {0, 1, 12, 33, 63}) {
    BitWriter writer;
    for (const uint64_t value : values) {
      writer.WriteNumber(value, base_width);
      writer.WriteBits(value, GetBitWidth(value));
    }
    const std::string bytes = std::move(writer).TakeBytes();
    BitReader reader(bytes);
    for (const uint64_t value : values) {
      ASSERT_EQ(reader.ReadNumber(base_width), value) << "base_width " << base_width;
      ASSERT_EQ(reader.ReadBits(GetBitWidth(value)), value);
    }
    EXPECT_TRUE(reader.IsComplete());
  }
}

TEST(BitStreamTest, NumberAbove64BitsIsRefused) {
  const std::string bytes = std::string(8, '\0') + std::string(16, '\xff');
  BitReader reader(bytes);
  reader.ReadNumber(1);
  EXPECT_FALSE(reader.is_valid());
}

}  // namespace
}  // namespace pairkv
