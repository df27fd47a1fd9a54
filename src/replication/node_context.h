// What the components of one registered node share.
#ifndef PAIRKV_REPLICATION_NODE_CONTEXT_H_
#define PAIRKV_REPLICATION_NODE_CONTEXT_H_

#include <string>

#include "agent/control_agent.h"
#include "common/format_version.h"
#include "policy/copy_pacer.h"
#include "policy/moving_median.h"
#include "policy/tuning.h"
#include "protocol/channel.h"
#include "protocol/incarnation_tags.h"
#include "replication/bucket_table.h"
#include "replication/memory_limiter.h"

namespace pairkv {

struct NodeContext {
  Runtime& runtime;
  WriteAheadLog& log;
  BucketTable& buckets;
  MemoryLimiter& memory;
  const ClusterMap& map;
  ControlAgent& agent;
  // Adopts a route that arrived from a peer, if it is newer, and acts on it before returning.
  absl::AnyInvocable<void(const Route&)> learn_route;
  Member self;
  Password cluster_password;
  const Tuning& tuning;
  Duration node_time_offset{};
  // Every node of the cluster reads this version of the log entries. It never decreases.
  uint32_t cluster_format_version = kMinWritableFormatVersion;
  // When the last cut of a backup released the commits; Time::max() while one holds them.
  Time cut_release_time = Time::min();
  CopyPacer copy_pacer{tuning.replication};
  MovingMedian commit_latency;  // From the sealing of a batch until both copies have synced it.

  // Monotonic, yet close to Unix time, so that stamps from different nodes are comparable.
  uint64_t GetNodeTimeMs() const {
    return static_cast<uint64_t>(ToMilliseconds(runtime.GetTime() + node_time_offset));
  }
  uint64_t GetUnixTimeMs() const { return static_cast<uint64_t>(runtime.GetUnixTimeMs()); }
  FeedTime GetFeedTime(const Bucket& bucket) const {
    return {bucket.state.IsFeedOn() ? GetUnixTimeMs() : 0};
  }
  void CountEvent(std::string_view name) const { runtime.counters().Increment(name); }

  // Returns 0 if the map lacks `node`.
  Incarnation GetRegisteredIncarnation(NodeId node) const {
    const NodeInfo* info = map.FindNode(node);
    return info != nullptr ? info->incarnation : 0;
  }

  // Returns null if the address of `target` is not known. No other process accepts the channel.
  std::unique_ptr<Channel> Dial(const Member& target, ChannelKind kind,
                                Channel::Handler& handler) const {
    const NodeInfo* info = map.FindNode(target.node);
    if (info == nullptr) return nullptr;
    const uint32_t target_tag = info->incarnation == target.incarnation ? info->incarnation_tag : 0;
    return std::make_unique<Channel>(
        runtime, info->address,
        Hello{.kind = kind,
              .cluster_id = map.cluster_id(),
              .password = cluster_password,
              .target_node = target.node,
              .node = self.node,
              .client_id = PackIncarnation(self.incarnation, agent.GetIncarnationTag()),
              .generation = PackIncarnation(target.incarnation, target_tag)},
        handler);
  }
};

// Decodes `payload` as a Message and passes it to `handler`. Returns false if it is malformed, or
// if `handler` returns false.
template <typename Message, typename Handler>
bool DecodeAndHandle(std::string_view payload, const Handler& handler) {
  Message message;
  if (!Decode(payload, message)) return false;
  if constexpr (std::is_void_v<std::invoke_result_t<Handler, Message&>>) {
    handler(message);
    return true;
  } else {
    return handler(message);
  }
}

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_NODE_CONTEXT_H_
