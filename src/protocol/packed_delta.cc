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

}  // namespace

// The format is a MapDelta whose routes are the distinct placements, which are routes with bucket,
// version and epoch 0, followed by a sequence of PackedRoute.
std::string PackDelta(const MapDelta& delta) {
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
  return EncodeToString(header, routes);
}

std::optional<MapDelta> UnpackDelta(std::string_view input) {
  MapDelta delta;
  std::vector<PackedRoute> routes;
  if (!Decode(input, delta, routes)) return std::nullopt;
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
