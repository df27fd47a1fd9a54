// A route names two to four members in up to nine fields. Its *shape* is the route without its
// numbers, and with each member replaced by the ordinal of its first occurrence. A delta has few
// shapes. The format is a MapDelta whose routes are the shapes, the distinct members, and one
// string of numbers: for each route its shape, bucket, version, epoch, members and base.
#include "agent/packed_routes.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"

namespace pairkv {
namespace {

constexpr size_t kMemberFieldCount = 9;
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

// The routes of one plan have consecutive versions. The difference wraps around.
uint64_t EncodeDifference(uint64_t value, uint64_t previous) {
  const uint64_t difference = value - previous;
  return (difference << 1U) ^ (0 - (difference >> 63U));
}

uint64_t DecodeDifference(uint64_t number, uint64_t previous) {
  return previous + ((number >> 1U) ^ (0 - (number & 1U)));
}

class NumberReader {
 public:
  explicit NumberReader(std::string_view numbers) : numbers_(numbers) {}

  bool has_more() const { return is_valid_ && !numbers_.empty(); }
  bool is_valid() const { return is_valid_; }
  void Invalidate() { is_valid_ = false; }

  uint64_t ReadNumber() {
    uint64_t number = 0;
    is_valid_ = is_valid_ && numbers_.Read(number);
    return number;
  }
  template <typename T>
  T ReadElement(const std::vector<T>& elements) {
    const uint64_t index = ReadNumber();
    is_valid_ &= index < elements.size();
    return is_valid_ ? elements[index] : T{};
  }

 private:
  Decoder numbers_;
  bool is_valid_ = true;
};

}  // namespace

std::string PackWholeRoutes(const MapDelta& delta) {
  MapDelta header{delta.cluster_id, delta.bucket_count, delta.base_version, delta.version,
                  delta.nodes};
  std::vector<Member> members;
  ByteBuffer numbers;  // As a vector they would exceed the decoder's limit on elements.
  Encoder encoder(numbers);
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
    encoder.Write(shape_entry->second, EncodeDifference(route.bucket, previous.bucket),
                  EncodeDifference(route.version, previous.version), route.epoch);
    for (const Member& member : route_members) {
      const auto [entry, is_new] =
          member_indexes.try_emplace({member.node, member.incarnation}, members.size());
      if (is_new) members.push_back(member);
      encoder.Write(entry->second);
    }
    if (shape.has_base()) {
      const Base& base = route.base;
      encoder.Write(base.position.marker_epoch, base.position.index, base.first_epoch);
    }
    previous = route;
  }
  return EncodeToString(header, members, numbers.view());
}

std::optional<MapDelta> UnpackWholeRoutes(std::string_view input) {
  MapDelta delta;
  std::vector<Member> members;
  std::string_view numbers;
  if (!Decode(input, delta, members, numbers)) return std::nullopt;
  const std::vector<Route> shapes = std::exchange(delta.routes, {});
  NumberReader reader(numbers);
  Route previous;
  while (reader.has_more()) {
    Route route = reader.ReadElement(shapes);
    const bool has_base = route.has_base();
    route.bucket = static_cast<BucketId>(DecodeDifference(reader.ReadNumber(), previous.bucket));
    route.version = DecodeDifference(reader.ReadNumber(), previous.version);
    route.epoch = static_cast<Epoch>(reader.ReadNumber());
    RouteMembers route_members;
    ConvertMembers(route, [&](const Member& placeholder) {
      const size_t ordinal = placeholder.node;
      if (ordinal == route_members.size()) route_members.push_back(reader.ReadElement(members));
      if (ordinal < route_members.size()) return route_members[ordinal];
      reader.Invalidate();
      return Member{};
    });
    if (has_base) {
      route.base.position.marker_epoch = static_cast<Epoch>(reader.ReadNumber());
      route.base.position.index = reader.ReadNumber();
      route.base.first_epoch = static_cast<Epoch>(reader.ReadNumber());
    }
    delta.routes.push_back(previous = route);
  }
  return reader.is_valid() ? std::optional(std::move(delta)) : std::nullopt;
}

}  // namespace pairkv
