// An incarnation's random tag distinguishes a node's process from those of a copied or restored
// cluster, which issues the same incarnations. A tag of 0 means none. See docs/formats.md.
#ifndef PAIRKV_PROTOCOL_INCARNATION_TAGS_H_
#define PAIRKV_PROTOCOL_INCARNATION_TAGS_H_

#include <fmt/core.h>

#include <algorithm>
#include <span>
#include <string>
#include <string_view>

#include "protocol/channel.h"
#include "protocol/cluster_map.h"

namespace pairkv {

// The Hello::node_time_ms of a dialer that asks for a map or a cut, whose replies end with tags.
inline constexpr uint64_t kAcceptsIncarnationTags = 1;

// Refuses a dialer that could not tell the nodes from those of a copy of the cluster.
inline absl::Status CheckAcceptsIncarnationTags(const Hello& dialer) {
  if (dialer.node_time_ms == kAcceptsIncarnationTags) return absl::OkStatus();
  return absl::FailedPreconditionError("this client is of a release before 0.2.1; upgrade it");
}

// A field of a Hello that holds an incarnation has the tag in its upper half.
constexpr uint64_t PackIncarnation(Incarnation incarnation, uint32_t tag) {
  return uint64_t{tag} << 32U | incarnation;
}
constexpr uint32_t UnpackTag(uint64_t field) { return static_cast<uint32_t>(field >> 32U); }

constexpr bool AreTagsCompatible(uint32_t left, uint32_t right) {
  return left == right || left == 0 || right == 0;
}

// Returns false if the node that sent `hello` is not the process of `info`, which may be null.
inline bool MatchesProcess(const Hello& hello, const NodeInfo* info) {
  const uint32_t tag = UnpackTag(hello.client_id);
  return tag == 0 || (info != nullptr && AreTagsCompatible(tag, info->incarnation_tag));
}

// Returns true if the sender of `hello` is a process that the cluster of `info` has replaced.
inline bool IsReplacedProcess(const Hello& hello, const NodeInfo* info) {
  return info != nullptr && std::ranges::count(info->replaced_tags, UnpackTag(hello.client_id)) > 0;
}

inline absl::Status MakeUnknownProcessError(const Hello& hello) {
  return absl::FailedPreconditionError(fmt::format(
      "node {} has restarted, or its address leads to a copy of the cluster", hello.node));
}

inline std::string EncodeIncarnationTags(std::span<const NodeInfo> nodes) {
  std::string tags;
  for (const NodeInfo& info : nodes) tags += EncodeToString(info.incarnation_tag);
  for (size_t index = 0; index < nodes.size(); ++index) {
    for (const uint32_t tag : nodes[index].replaced_tags) tags += EncodeToString(index, tag);
  }
  return tags;
}

// A node for which `tags` has no value keeps its tag.
inline void DecodeIncarnationTags(std::string_view tags, std::span<NodeInfo> nodes) {
  Decoder decoder(tags);
  uint32_t tag = 0;
  for (NodeInfo& info : nodes) {
    if (decoder.Read(tag)) info.incarnation_tag = tag;
  }
  for (size_t index = 0; decoder.Read(index, tag) && index < nodes.size();) {
    nodes[index].replaced_tags.push_back(tag);
  }
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_INCARNATION_TAGS_H_
