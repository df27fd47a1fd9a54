#include "protocol/packed_delta.h"

#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/check.h"

namespace pairkv {
namespace {

struct PackedRoute {
  BucketId bucket_increment = 0;  // Over the previous route's bucket.
  uint32_t placement_index = 0;
  Epoch epoch = 0;
  MapVersion version = 0;
  PAIRKV_FIELDS(bucket_increment, placement_index, epoch, version)
};

// The low bits of the first number of a relative route. The others hold its bucket increment.
constexpr uint64_t kHasEpoch = 1;
constexpr uint64_t kHasVersion = 2;
constexpr unsigned kFlagBitCount = 2;

// The routes of one failover have consecutive versions, and mostly the same epoch.
ByteBuffer EncodeRelativeRoutes(const std::vector<PackedRoute>& routes) {
  ByteBuffer numbers;
  Encoder encoder(numbers);
  PackedRoute previous;
  for (const PackedRoute& route : routes) {
    const uint64_t flags = (route.epoch != previous.epoch ? kHasEpoch : 0) |
                           (route.version != previous.version + 1 ? kHasVersion : 0);
    encoder.Write(uint64_t{route.bucket_increment} << kFlagBitCount | flags, route.placement_index);
    if ((flags & kHasEpoch) != 0) encoder.Write(route.epoch);
    if ((flags & kHasVersion) != 0) encoder.Write(route.version);
    previous = route;
  }
  return numbers;
}

bool DecodeRelativeRoutes(std::string_view numbers, std::vector<PackedRoute>& routes) {
  PackedRoute route;
  for (Decoder decoder(numbers); !decoder.empty(); routes.push_back(route)) {
    uint64_t first_number = 0;
    ++route.version;
    if (routes.size() >= kMaxBucketCount || !decoder.Read(first_number, route.placement_index) ||
        ((first_number & kHasEpoch) != 0 && !decoder.Read(route.epoch)) ||
        ((first_number & kHasVersion) != 0 && !decoder.Read(route.version))) {
      return false;
    }
    route.bucket_increment = static_cast<BucketId>(first_number >> kFlagBitCount);
  }
  return true;
}

}  // namespace

// The format is a MapDelta whose routes are the distinct placements, which are routes with bucket,
// version and epoch 0, followed by a sequence of PackedRoute. In the relative format that sequence
// is empty, and a string of EncodeRelativeRoutes follows it.
std::string PackDelta(const MapDelta& delta, DeltaFormat format) {
  MapDelta header{delta.cluster_id, delta.bucket_count, delta.base_version, delta.version,
                  delta.nodes};
  absl::flat_hash_map<std::string, uint32_t> placement_indexes;
  std::vector<PackedRoute> routes;
  routes.reserve(delta.routes.size());
  ByteBuffer key;
  BucketId previous_bucket = 0;
  for (const Route& route : delta.routes) {
    PAIRKV_CHECK(route.bucket >= previous_bucket, "bucket {} is out of order", route.bucket);
    Route placement = route.RemoveBase();
    placement.bucket = 0;
    placement.version = 0;
    placement.epoch = 0;
    Encoder(key).Write(placement);
    const auto [entry, is_new] = placement_indexes.try_emplace(
        absl::string_view(key.data(), key.size()), static_cast<uint32_t>(header.routes.size()));
    key.Consume(key.size());
    if (is_new) header.routes.push_back(placement);
    routes.push_back({route.bucket - previous_bucket, entry->second, route.epoch, route.version});
    previous_bucket = route.bucket;
  }
  if (format == DeltaFormat::kAbsolute) return EncodeToString(header, routes);
  return EncodeToString(header, std::vector<PackedRoute>(), EncodeRelativeRoutes(routes).view());
}

std::optional<MapDelta> UnpackDelta(std::string_view input) {
  MapDelta delta;
  std::vector<PackedRoute> routes;
  Decoder decoder(input);
  if (!decoder.Read(delta, routes)) return std::nullopt;
  if (std::string_view numbers;
      !decoder.empty() && (!routes.empty() || !Decode(decoder.remaining(), numbers) ||
                           !DecodeRelativeRoutes(numbers, routes))) {
    return std::nullopt;
  }
  const std::vector<Route> placements = std::exchange(delta.routes, {});
  delta.routes.reserve(routes.size());
  BucketId bucket = 0;
  for (const PackedRoute& packed : routes) {
    if (packed.placement_index >= placements.size()) return std::nullopt;
    Route& route = delta.routes.emplace_back(placements[packed.placement_index]);
    route.bucket = bucket += packed.bucket_increment;
    route.version = packed.version;
    route.epoch = packed.epoch;
  }
  return delta;
}

}  // namespace pairkv
