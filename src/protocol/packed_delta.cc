#include "protocol/packed_delta.h"

#include <utility>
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

// The fields of a Base that differ between the routes of one placement.
struct PackedBase {
  CopyPosition position;
  Epoch first_epoch = 0;
  PAIRKV_FIELDS(position, first_epoch)
};

}  // namespace

// The format is a MapDelta whose routes are the distinct placements, which are routes with bucket,
// version and epoch 0, followed by a sequence of PackedRoute. With kWhole, a sequence with one
// PackedBase for each route that has a base follows.
std::string PackDelta(const MapDelta& delta, RouteDetail detail) {
  MapDelta header{delta.cluster_id, delta.bucket_count, delta.base_version, delta.version,
                  delta.nodes};
  absl::flat_hash_map<std::string, uint32_t> placement_indexes;
  std::vector<PackedRoute> routes;
  routes.reserve(delta.routes.size());
  std::vector<PackedBase> bases;
  ByteBuffer key;
  BucketId previous_bucket = 0;
  for (const Route& route : delta.routes) {
    PAIRKV_CHECK(route.bucket >= previous_bucket, "bucket {} is out of order", route.bucket);
    Route placement = detail == RouteDetail::kWhole ? route : route.RemoveBase();
    if (placement.has_base()) {
      bases.push_back({std::exchange(placement.base.position, {}),
                       std::exchange(placement.base.first_epoch, 0)});
    }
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
  return detail == RouteDetail::kWhole ? EncodeToString(header, routes, bases)
                                       : EncodeToString(header, routes);
}

std::optional<MapDelta> UnpackDelta(std::string_view input, RouteDetail detail) {
  MapDelta delta;
  std::vector<PackedRoute> routes;
  std::vector<PackedBase> bases;
  const bool is_whole = detail == RouteDetail::kWhole;
  if (!(is_whole ? Decode(input, delta, routes, bases) : Decode(input, delta, routes))) {
    return std::nullopt;
  }
  auto base = bases.begin();
  const std::vector<Route> placements = std::exchange(delta.routes, {});
  delta.routes.reserve(routes.size());
  BucketId bucket = 0;
  for (const PackedRoute& packed : routes) {
    if (packed.placement_index >= placements.size()) return std::nullopt;
    Route& route = delta.routes.emplace_back(placements[packed.placement_index]);
    route.bucket = bucket += packed.bucket_increment;
    route.version = packed.version;
    route.epoch = packed.epoch;
    if (!is_whole || !route.has_base()) continue;
    if (base == bases.end()) return std::nullopt;
    route.base.position = base->position;
    route.base.first_epoch = (base++)->first_epoch;
  }
  if (base != bases.end()) return std::nullopt;
  return delta;
}

}  // namespace pairkv
