#include "client/known_process_probe.h"

#include <algorithm>
#include <tuple>

namespace pairkv {
namespace {

constexpr size_t kMaxProbedNodeCount = 16;
// The timeout consists of ticks, so that a pause of the client consumes only one.
constexpr Duration kTickInterval = std::chrono::milliseconds(200);
constexpr uint32_t kTimeoutTickCount = 5;

}  // namespace

void KnownProcessProbe::Start() {
  if (tick_timer_.is_running()) return;
  send_timer_.Start(std::max(start_time_ + kTickInterval - runtime_.GetTime(), Duration::zero()));
}

bool KnownProcessProbe::HandleReadyLink(const NodeLink& link) {
  if (link.last_receive_time() < start_time_ || std::ranges::count(pending_links_, &link) == 0) {
    return false;
  }
  Stop();
  return true;
}

void KnownProcessProbe::HandleClosedLink(const NodeLink& link) {
  if (std::erase(pending_links_, &link) == 0 || !pending_links_.empty()) return;
  Stop();
  on_failure_();
}

void KnownProcessProbe::Stop() {
  pending_links_.clear();
  send_timer_.Stop();
  tick_timer_.Stop();
}

void KnownProcessProbe::SendProbes() {
  runtime_.counters().Increment("client_process_probes");
  // The nodes that are most likely to answer come first.
  std::vector<std::tuple<bool, bool, bool, uint64_t, NodeId>> candidates;
  for (const NodeInfo& info : map_.nodes()) {
    if (info.incarnation == 0 || info.address.empty()) continue;
    const NodeLink* link = links_.FindLink(info.node);
    candidates.emplace_back(!info.is_up, link != nullptr && link->has_failed(),
                            link == nullptr || !link->is_open(), runtime_.GenerateRandom(),
                            info.node);
  }
  std::ranges::sort(candidates);
  candidates.resize(std::min(candidates.size(), kMaxProbedNodeCount));
  for (const auto& candidate : candidates) {
    NodeLink& link = *links_.GetLink(std::get<NodeId>(candidate));
    link.is_open() ? link.StartPinging() : link.ConnectWithoutDelay();
    pending_links_.push_back(&link);
  }
  start_time_ = runtime_.GetTime();
  tick_count_ = 0;
  tick_timer_.Start(kTickInterval);
}

void KnownProcessProbe::CheckTimeout() {
  if (++tick_count_ < kTimeoutTickCount) return tick_timer_.Start(kTickInterval);
  Stop();
  on_failure_();
}

}  // namespace pairkv
