#include "controller/liveness_confirmer.h"

#include <algorithm>
#include <utility>

namespace pairkv {

void LivenessConfirmer::RecordMessage(NodeId node, const control::ToController& message) {
  NodeProgress& progress = nodes_[node];
  if (message.is_pong()) progress.answered_ping_sequence = progress.ping_sequence;
  // A node repeats its request until it has both the confirmation and the map that it refers to.
  progress.awaits_confirmation = message.liveness_request() != 0;
  if (std::exchange(progress.request, message.liveness_request()) != message.liveness_request()) {
    progress.request_sequence = ++sequence_;
  }
}

void LivenessConfirmer::SendConfirmations(const ClusterMap& map) {
  uint64_t confirmed_sequence = sequence_;
  MapVersion map_version = 0;
  for (const NodeInfo& info : map.nodes()) {
    map_version = std::max(map_version, info.version);
    if (!info.is_up) continue;
    confirmed_sequence = std::min(confirmed_sequence, nodes_[info.node].answered_ping_sequence);
  }
  for (auto& [node, progress] : nodes_) {
    if (!progress.awaits_confirmation || progress.request_sequence > confirmed_sequence) continue;
    progress.awaits_confirmation = false;
    control::FromController message;
    message.mutable_liveness_confirmation()->set_request(progress.request);
    message.mutable_liveness_confirmation()->set_map_version(map_version);
    sessions_.Send(progress.session, std::move(message));
  }
}

}  // namespace pairkv
