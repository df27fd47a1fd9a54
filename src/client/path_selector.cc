#include "client/path_selector.h"

#include <algorithm>

namespace pairkv {
namespace {

constexpr int kRepeatsPerDirectProbe = 5;  // Of ClientTuning::repeat_interval.

constexpr int kGracePeriodDivisor = 4;  // Of the timeout of a probe.
}  // namespace

void PathSelector::ProbeRelay(NodeLink& link, Duration timeout) {
  const NodeInfo* info = map_.FindNode(link.node());
  if (relay_timeout_timer_.is_running() || info == nullptr || !info->is_up) return;
  // The path works, and a probe would add handshakes to those that delay this one.
  if (link.IsHandshakeQueued()) return;
  const Time now = runtime_.GetTime();
  if (now - relay_probe_time_ > 2 * timeout) attempt_count_ = 0;
  const NodeLink* relay = ChooseRelay(link);
  if (relay == nullptr) return;
  runtime_.counters().Increment("client_relay_probes");
  ++attempt_count_;
  relay_probe_time_ = now;
  relay_probe_timeout_ = timeout;
  relay_address_ = relay->address();
  relay_probe_ = {link.DialProbe(relay_address_, *this), &link};
  relay_timeout_timer_.Start(timeout);
}

const NodeLink* PathSelector::ChooseRelay(const NodeLink& link) const {
  std::vector<NodeLink*> relays = links_.ListOpenLinks();
  std::erase_if(relays,
                [&](const NodeLink* relay) { return relay == &link || relay->is_relayed(); });
  if (relays.empty()) return nullptr;
  // A recent reply shows a working path, and differs between clients.
  std::ranges::stable_sort(relays, std::greater(), &NodeLink::last_receive_time);
  return relays[attempt_count_ % relays.size()];
}

void PathSelector::ProbeDirectPath() {
  direct_probe_ = {};
  std::vector<NodeLink*> relayed_links = links_.ListRelayedLinks();
  if (relayed_links.empty()) return;
  NodeLink& link = *relayed_links[direct_probe_count_++ % relayed_links.size()];
  direct_probe_ = {link.DialProbe(/*relay_address=*/"", *this), &link};
  direct_timer_.Start(kRepeatsPerDirectProbe * tuning_.repeat_interval);
}

void PathSelector::OnOpen(Channel& channel) {
  if (&channel == direct_probe_.channel.get()) {
    NodeLink& link = *std::exchange(direct_probe_, {}).link;
    if (link.is_relayed()) link.ChangePath(/*relay_address=*/"");
    return ProbeDirectPath();
  }
  // A node that has only been paused may answer the probe before a write, which needs a sync.
  relay_probe_.channel.reset();
  relay_timeout_timer_.Stop();
  relay_timeout_timer_.Start(relay_probe_timeout_ / kGracePeriodDivisor);
}

void PathSelector::EndRelayProbe() {
  const Probe probe = std::exchange(relay_probe_, {});
  if (probe.link == nullptr || probe.channel != nullptr) return;
  NodeLink& link = *probe.link;
  if (link.last_receive_time() >= relay_probe_time_) return;
  runtime_.counters().Increment("client_relayed_links");
  attempt_count_ = 0;
  direct_timer_.Start(kRepeatsPerDirectProbe * tuning_.repeat_interval);
  link.ChangePath(relay_address_);
}

void PathSelector::OnClose(Channel& channel, const absl::Status& /*reason*/) {
  (&channel == direct_probe_.channel.get() ? direct_probe_ : relay_probe_) = {};
}

}  // namespace pairkv
