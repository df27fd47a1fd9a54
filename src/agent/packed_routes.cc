// A route names two to four members in up to nine fields. Its *shape* is the route without its
// numbers, and with each member replaced by the ordinal of its first occurrence. A delta has few
// shapes. The format is a MapDelta whose routes are the shapes, the distinct members in the order
// of their first use, the route count, and a bit stream: for each route its shape, bucket, version,
// epoch, members and base.
#include "agent/packed_routes.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "agent/bit_stream.h"

namespace pairkv {
namespace {

constexpr size_t kMemberFieldCount = 9;
// The usual widths in bits of a difference between buckets, epochs and the versions of two plans,
// and of a log index.
constexpr int kBucketWidth = 1;
constexpr int kEpochWidth = 1;
constexpr int kVersionWidth = 10;
constexpr int kLogIndexWidth = 12;
constexpr size_t kMinRouteBits = 4;
using RouteMembers = absl::InlinedVector<Member, kMemberFieldCount>;

// Assigns `convert(member)` to each member field of `route` that is set.
void ConvertMembers(Route& route, const auto& convert) {
  Member move_source{route.move_source, 0};
  for (Member* member : std::array<Member*, kMemberFieldCount>{
           &route.primary, &route.backup, &route.first_holder, &route.second_holder, &move_source,
           &route.move_target, &route.base.member, &route.early_backup, &route.suffix_holder}) {
    if (member->node != kNoNode) *member = convert(*member);
  }
  route.move_source = move_source.node;
}

// Takes one bit if `value` is `expected`, and few if it is near. The difference wraps around.
void WriteDifference(BitWriter& writer, uint64_t value, uint64_t expected, int base_width = 0) {
  const uint64_t difference = value - expected;
  writer.WriteBits(difference == 0 ? 0 : 1, 1);
  if (difference == 0) return;
  writer.WriteNumber(((difference << 1U) ^ (0 - (difference >> 63U))) - 1, base_width);
}

template <typename T>
T ReadDifference(BitReader& reader, uint64_t expected, int base_width = 0) {
  const uint64_t number = reader.ReadBits(1) == 0 ? 0 : reader.ReadNumber(base_width) + 1;
  return static_cast<T>(expected + ((number >> 1U) ^ (0 - (number & 1U))));
}

template <typename T>
T GetElement(const std::vector<T>& elements, uint64_t index, BitReader& reader) {
  if (index < elements.size()) return elements[index];
  reader.Invalidate();
  return T{};
}

}  // namespace

std::string PackWholeRoutes(const MapDelta& delta) {
  MapDelta header{delta.cluster_id, delta.bucket_count, delta.base_version, delta.version,
                  delta.nodes};
  std::vector<Member> members;
  BitWriter writer;
  absl::flat_hash_map<std::string, size_t> shape_indexes;
  absl::flat_hash_map<std::pair<NodeId, Incarnation>, size_t> member_indexes;
  ByteBuffer key;
  Route previous;
  for (const Route& route : delta.routes) {
    // The codec omits the base and its companions unless the origin is an extended one.
    Route shape = route.origin >= Origin::kHolderExtended ? route : route.RemoveBase();
    shape.bucket = 0;
    shape.version = 0;
    shape.epoch = 0;
    if (shape.has_base()) {
      shape.base.position = {};
      shape.base.first_epoch = 0;
    }
    RouteMembers route_members;
    ConvertMembers(shape, [&](const Member& member) {
      const auto ordinal = static_cast<size_t>(
          std::find(route_members.begin(), route_members.end(), member) - route_members.begin());
      if (ordinal == route_members.size()) route_members.push_back(member);
      return Member{static_cast<NodeId>(ordinal), 0};
    });
    Encoder(key).Write(shape);
    const auto [shape_entry, is_new_shape] =
        shape_indexes.try_emplace(absl::string_view(key.data(), key.size()), header.routes.size());
    key.Consume(key.size());
    if (is_new_shape) header.routes.push_back(shape);
    writer.WriteNumber(shape_entry->second, 0);
    // The routes of one plan have consecutive versions.
    WriteDifference(writer, route.bucket, previous.bucket + 1, kBucketWidth);
    WriteDifference(writer, route.version, previous.version + 1, kVersionWidth);
    WriteDifference(writer, route.epoch, previous.epoch, kEpochWidth);
    for (const Member& member : route_members) {
      const auto [entry, is_new] =
          member_indexes.try_emplace({member.node, member.incarnation}, members.size());
      writer.WriteBits(entry->second, GetBitWidth(members.size()));
      if (is_new) members.push_back(member);
    }
    if (shape.has_base()) {
      const Base& base = route.base;
      WriteDifference(writer, base.position.marker_epoch, route.epoch - 1);
      writer.WriteNumber(base.position.index, kLogIndexWidth);
      WriteDifference(writer, base.first_epoch, route.epoch);
    }
    previous = route;
  }
  return EncodeToString(header, members, delta.routes.size(), std::move(writer).TakeBytes());
}

std::optional<MapDelta> UnpackWholeRoutes(std::string_view input) {
  MapDelta delta;
  std::vector<Member> members;
  size_t route_count = 0;
  std::string_view bits;
  if (!Decode(input, delta, members, route_count, bits) ||
      route_count > std::min(kMaxBucketCount, 8 * bits.size() / kMinRouteBits)) {
    return std::nullopt;
  }
  const std::vector<Route> shapes = std::exchange(delta.routes, {});
  delta.routes.reserve(route_count);
  BitReader reader(bits);
  size_t used_member_count = 0;
  const auto read_member = [&] {
    const uint64_t index = reader.ReadBits(GetBitWidth(used_member_count));
    if (index > used_member_count) reader.Invalidate();
    if (index == used_member_count) ++used_member_count;
    return GetElement(members, index, reader);
  };
  Route previous;
  while (reader.is_valid() && delta.routes.size() < route_count) {
    Route route = GetElement(shapes, reader.ReadNumber(0), reader);
    const bool has_base = route.has_base();
    route.bucket = ReadDifference<BucketId>(reader, previous.bucket + 1, kBucketWidth);
    route.version = ReadDifference<MapVersion>(reader, previous.version + 1, kVersionWidth);
    route.epoch = ReadDifference<Epoch>(reader, previous.epoch, kEpochWidth);
    RouteMembers route_members;
    ConvertMembers(route, [&](const Member& placeholder) {
      const size_t ordinal = placeholder.node;
      if (ordinal == route_members.size()) route_members.push_back(read_member());
      if (ordinal < route_members.size()) return route_members[ordinal];
      reader.Invalidate();
      return Member{};
    });
    if (has_base) {
      route.base.position.marker_epoch = ReadDifference<Epoch>(reader, route.epoch - 1);
      route.base.position.index = reader.ReadNumber(kLogIndexWidth);
      route.base.first_epoch = ReadDifference<Epoch>(reader, route.epoch);
    }
    delta.routes.push_back(previous = route);
  }
  return reader.IsComplete() ? std::optional(std::move(delta)) : std::nullopt;
}

}  // namespace pairkv
