// Framing of the Protobuf messages in control.proto.
#ifndef PAIRKV_AGENT_MESSAGES_H_
#define PAIRKV_AGENT_MESSAGES_H_

#include <algorithm>
#include <string>
#include <string_view>

#include "agent/control.pb.h"
#include "agent/packed_routes.h"
#include "common/format_version.h"
#include "policy/growth_limits.h"
#include "protocol/channel.h"
#include "protocol/cluster_map.h"

namespace pairkv {

// Of the control messages. Adding a field does not change it.
inline constexpr uint32_t kControlFormatVersion = 1;

template <typename Message>
std::string EncodeControl(Message message) {
  message.set_format_version(kControlFormatVersion);
  return message.SerializeAsString();
}

template <typename Message>
[[nodiscard]] bool DecodeControl(std::string_view payload, Message& message) {
  return message.ParseFromArray(payload.data(), static_cast<int>(payload.size())) &&
         message.format_version() == kControlFormatVersion;
}

template <typename Message>
void SendControl(Channel& channel, Message message) {
  channel.SendPayload(MessageType::kControl, EncodeControl(std::move(message)));
}

inline control::Result EncodeResult(const absl::Status& status) {
  control::Result result;
  result.set_code(static_cast<uint32_t>(status.code()));
  result.set_message(std::string(status.message()));
  return result;
}

inline absl::Status DecodeResult(const control::Result& result) {
  return {static_cast<absl::StatusCode>(result.code()), result.message()};
}

inline control::FormatVersions EncodeFormat(const ClusterFormat& format) {
  control::FormatVersions versions;
  versions.set_required_version(format.required_version);
  versions.set_active_version(format.active_version);
  return versions;
}

// A program that knows only format version 1 leaves the fields of a format version at 0.
inline uint32_t DecodeFormatVersion(uint32_t field) { return std::max(field, 1U); }

inline ClusterFormat DecodeFormat(const control::FormatVersions& versions) {
  return {DecodeFormatVersion(versions.required_version()),
          DecodeFormatVersion(versions.active_version())};
}

// The encoding of a MapDelta, which clients also read, has no zones. The message that contains it
// has them in its field `zones`. A failover waits while etcd parses and stores its routes, so they
// are packed where `format` allows it.
template <typename Message>
void EncodeMapDelta(const MapDelta& delta, const ClusterFormat& format, Message& message) {
  const bool is_packed = format.active_version >= kVersion5FormatVersion;
  message.set_is_map_delta_packed(is_packed);
  message.set_map_delta(is_packed ? PackWholeRoutes(delta) : EncodeToString(delta));
  if (std::ranges::all_of(delta.nodes, &std::string::empty, &NodeInfo::zone)) return;
  for (const NodeInfo& info : delta.nodes) message.add_zones(info.zone);
}

template <typename Message>
[[nodiscard]] bool DecodeMapDelta(const Message& message, MapDelta& delta) {
  if (message.is_map_delta_packed()) {
    std::optional<MapDelta> unpacked = UnpackWholeRoutes(message.map_delta());
    if (!unpacked) return false;
    delta = *std::move(unpacked);
  } else if (!Decode(message.map_delta(), delta)) {
    return false;
  }
  if (message.zones().empty()) return true;
  if (message.zones_size() != std::ssize(delta.nodes)) return false;
  int index = 0;
  for (NodeInfo& info : delta.nodes) info.zone = message.zones(index++);
  return true;
}

inline control::GrowthLimits EncodeGrowthLimits(const GrowthLimits& limits) {
  control::GrowthLimits message;
  message.set_node_bytes(limits.node_bytes);
  for (const auto& [bucket, byte_count] : limits.bucket_bytes) {
    control::GrowthLimits::Bucket& entry = *message.add_buckets();
    entry.set_bucket(bucket);
    entry.set_memory_bytes(byte_count);
  }
  return message;
}

inline GrowthLimits DecodeGrowthLimits(const control::FromController& ping) {
  if (!ping.has_growth_limits()) return {};
  GrowthLimits limits{ping.growth_limits().node_bytes()};
  for (const control::GrowthLimits::Bucket& entry : ping.growth_limits().buckets()) {
    limits.bucket_bytes[entry.bucket()] = entry.memory_bytes();
  }
  return limits;
}

}  // namespace pairkv

#endif  // PAIRKV_AGENT_MESSAGES_H_
