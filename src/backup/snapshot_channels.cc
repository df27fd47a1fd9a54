#include "backup/snapshot_channels.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "protocol/incarnation_tags.h"

namespace pairkv {
namespace {
constexpr Duration kResponseTimeout = std::chrono::seconds(3);
}  // namespace

class SnapshotChannels::NodeChannel final : public Channel::Handler {
 public:
  NodeChannel(SnapshotChannels& owner, NodeId node, std::string address, Hello hello)
      : owner_(owner),
        node_(node),
        address_(std::move(address)),
        channel_(owner.runtime_, address_, std::move(hello), *this) {}

  Channel& channel() { return channel_; }
  void RecordRequest(Time now) { first_request_time_ = std::min(first_request_time_, now); }
  bool IsResponsive(Time now) const { return first_request_time_ > now - kResponseTimeout; }

  bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override {
    if (CutReply reply; type == CutReply::kType && !owner_.IsKnownProcess(channel.remote()) &&
                        Decode(payload, reply) && owner_.MatchesOpenChannels(reply)) {
      owner_.LearnNodes(node_, reply);
    }
    if (!owner_.AdmitProcess(channel.remote())) {
      channel.CloseLater(MakeUnknownProcessError(channel.remote()));
      return true;
    }
    first_request_time_ = Time::max();
    return owner_.handler_.OnNodeMessage(node_, type, payload);
  }
  void OnFragment(Channel& /*channel*/) override { owner_.handler_.OnNodeFragment(node_); }
  void OnClose(Channel& /*channel*/, const absl::Status& reason) override {
    const auto self = owner_.channels_.extract(node_);
    owner_.handler_.OnNodeClosed(
        node_, absl::Status(reason.code(),
                            fmt::format("{}: {}", address_, std::string(reason.message()))));
  }

 private:
  SnapshotChannels& owner_;
  NodeId node_;
  std::string address_;
  Time first_request_time_ = Time::max();  // Since the last message.
  Channel channel_;
};

SnapshotChannels::SnapshotChannels(Runtime& runtime, std::vector<std::string> seed_addresses,
                                   std::string password, Handler& handler)
    : runtime_(runtime),
      seed_addresses_(std::move(seed_addresses)),
      password_(std::move(password)),
      handler_(handler),
      client_id_(runtime.GenerateRandom() | 1U) {}

SnapshotChannels::~SnapshotChannels() = default;

std::vector<NodeId> SnapshotChannels::ConnectNodes() {
  std::erase_if(channels_, [&](const auto& item) {
    const auto& [node, channel] = item;
    return (IsSeed(node) && !nodes_.empty()) || !channel->IsResponsive(runtime_.GetTime());
  });
  for (NodeId index = 0; nodes_.empty() && index < seed_addresses_.size(); ++index) {
    DialNode(kNoNode + 1 + index, seed_addresses_[index]);
  }
  // A node that was reported as down may be the only one left that has a newer map.
  for (const auto& [node, info] : nodes_) DialNode(node, info.address);
  std::vector<NodeId> nodes;
  nodes.reserve(channels_.size());
  for (const auto& [node, channel] : channels_) nodes.push_back(node);
  return nodes;
}

void SnapshotChannels::LearnNodes(NodeId node, const CutReply& reply) {
  const ClusterId cluster_id = channels_.at(node)->channel().remote().cluster_id;
  if (reply.nodes.empty() || (cluster_id_ != 0 && cluster_id != cluster_id_)) return;
  cluster_id_ = cluster_id;
  map_version_ = std::max(map_version_, reply.map_version);
  std::vector<NodeInfo> infos = reply.nodes;
  DecodeIncarnationTags(reply.incarnation_tags, infos);
  for (const NodeInfo& info : infos) {
    if (info.node <= kMaxNodeId && info.version >= nodes_[info.node].version)
      nodes_[info.node] = info;
  }
}

bool SnapshotChannels::IsEvicted(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry != nodes_.end() && !entry->second.is_up;
}

bool SnapshotChannels::IsKnownProcess(const Hello& hello) const {
  const auto entry = nodes_.find(hello.node);
  return MatchesProcess(hello, entry != nodes_.end() ? &entry->second : nullptr);
}

// MatchesOpenChannels needs a reply that lists every node.
MapVersion SnapshotChannels::map_version() const {
  return runtime_.GetTime() - last_refusal_time_ < kResponseTimeout ? 0 : map_version_;
}

// Known processes without a controller never hear of restarts. A copy of a stopped cluster has no
// running member's tag.
bool SnapshotChannels::MatchesOpenChannels(const CutReply& reply) const {
  std::vector<NodeInfo> infos = reply.nodes;
  DecodeIncarnationTags(reply.incarnation_tags, infos);
  bool has_match = false;
  for (const auto& [node, node_channel] : channels_) {
    const Channel& channel = node_channel->channel();
    if (!channel.is_open() || !IsKnownProcess(channel.remote())) continue;
    const uint32_t tag = UnpackTag(channel.remote().client_id);
    const auto info = std::ranges::find(infos, channel.remote().node, &NodeInfo::node);
    if (tag == 0 || info == infos.end() ||
        (info->incarnation_tag != tag && !IsReplacedProcess(channel.remote(), &*info))) {
      return false;
    }
    has_match = true;
  }
  return has_match;
}

// A process that no known one has listed may belong to a copy of the cluster. If no known process
// answers any more, the whole cluster has restarted, and the nodes are learned from the seeds
// again.
bool SnapshotChannels::AdmitProcess(const Hello& hello) {
  if (nodes_.empty() || IsKnownProcess(hello)) {
    last_admission_time_ = runtime_.GetTime();
    return true;
  }
  last_refusal_time_ = runtime_.GetTime();
  if (runtime_.GetTime() - last_admission_time_ > kResponseTimeout) {
    nodes_.clear();
    map_version_ = 0;
  }
  return false;
}

void SnapshotChannels::CloseChannel(NodeId node) { channels_.erase(node); }

Channel* SnapshotChannels::StartRequest(NodeId node) {
  const auto iterator = channels_.find(node);
  if (iterator == channels_.end()) return nullptr;
  iterator->second->RecordRequest(runtime_.GetTime());
  return &iterator->second->channel();
}

void SnapshotChannels::DialNode(NodeId node, const std::string& address) {
  if (channels_.contains(node)) return;
  channels_[node] =
      std::make_unique<NodeChannel>(*this, node, address,
                                    Hello{.kind = ChannelKind::kSnapshot,
                                          .cluster_id = cluster_id_,
                                          .password = password_,
                                          .target_node = IsSeed(node) ? kNoNode : node,
                                          .client_id = client_id_,
                                          .node_time_ms = kAcceptsIncarnationTags});
}

}  // namespace pairkv
