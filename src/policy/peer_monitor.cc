#include "policy/peer_monitor.h"

#include <algorithm>
#include <utility>

namespace pairkv {

PeerMonitor::PeerMonitor(Runtime& runtime, const ControllerTuning& tuning, Delegate& delegate)
    : runtime_(runtime),
      tuning_(tuning),
      delegate_(delegate),
      timeout_(tuning.peer_timeout.ToDuration({})),
      check_timer_(runtime, [this] { CheckPeers(); }),
      sampling_timer_(runtime, [this] { SendSamplingPing(); }) {}

PeerMonitor::Peer& PeerMonitor::GetPeer(NodeId peer) {
  if (peer >= peers_.size()) peers_.resize(peer + 1);
  return peers_[peer];
}

void PeerMonitor::SetIncarnation(NodeId peer, Incarnation incarnation) {
  if (std::exchange(GetPeer(peer).incarnation, incarnation) == incarnation) return;
  RecordMessage(peer);
  ScheduleCheck(GetDeadline(peers_[peer]));
}

void PeerMonitor::SetPartner(NodeId peer, bool is_partner) {
  if (std::exchange(GetPeer(peer).is_partner, is_partner) == is_partner) return;
  partner_count_ += is_partner ? 1 : -1;
  sampling_timer_.Start(tuning_.heartbeat_interval);
  ScheduleCheck(GetDeadline(peers_[peer]));
}

void PeerMonitor::RecordConnectionLoss(NodeId peer) {
  Peer& state = GetPeer(peer);
  const bool is_needed = state.is_partner || state.expectation_time != Time::max();
  if (state.incarnation == 0 || !is_needed || std::exchange(state.is_suspected, true)) return;
  const Time now = runtime_.GetTime();
  state.first_ping_time = std::min(state.first_ping_time, now);
  state.last_ping_time = now;
  ScheduleCheck(GetDeadline(state));
  delegate_.OnSuspicionStart(peer, now - state.first_ping_time);
}

void PeerMonitor::SendSamplingPing() {
  if (partner_count_ == 0) return;
  sampling_timer_.Start(tuning_.heartbeat_interval);
  do {
    sampled_peer_ = static_cast<NodeId>((sampled_peer_ + 1) % peers_.size());
  } while (!peers_[sampled_peer_].is_partner);
  Peer& state = peers_[sampled_peer_];
  if (state.incarnation == 0 || state.is_suspected) return;
  state.sampling_time = std::min(state.sampling_time, runtime_.GetTime());
  delegate_.SendPing(sampled_peer_);
}

std::optional<Duration> PeerMonitor::RecordPong(NodeId peer, Time ping_time) {
  Peer& state = GetPeer(peer);
  if (ping_time < state.sampling_time) return std::nullopt;
  state.sampling_time = Time::max();
  state.round_trip = runtime_.GetTime() - ping_time;
  std::vector<Duration> round_trips;
  for (const Peer& other : peers_) {
    if (other.is_partner && other.round_trip > Duration::zero())
      round_trips.push_back(other.round_trip);
  }
  if (round_trips.empty()) return std::nullopt;
  // A paused or slow partner does not move the lower median.
  std::ranges::sort(round_trips);
  const Duration median = round_trips[(round_trips.size() - 1) / 2];
  timeout_ = tuning_.peer_timeout.ToDuration(median);
  return round_trips.size() > 1 ? std::optional(median) : std::nullopt;
}

Time PeerMonitor::GetDeadline(const Peer& state) const {
  if (state.incarnation == 0) return Time::max();
  if (state.is_suspected) {
    // A ping may be lost with its connection. The intervals double, up to the longest timeout.
    return state.last_ping_time + std::clamp(state.last_ping_time - state.first_ping_time, timeout_,
                                             tuning_.peer_timeout.max);
  }
  if (state.first_ping_time != Time::max()) return state.first_ping_time + timeout_;
  const Time idle_deadline =
      state.is_partner
          ? state.message_time + std::max(tuning_.idle_ping_interval * partner_count_, 4 * timeout_)
          : Time::max();
  if (state.expectation_time == Time::max()) return idle_deadline;
  return std::min(idle_deadline, state.expectation_time + timeout_);
}

void PeerMonitor::ScheduleCheck(Time deadline) {
  if (deadline >= check_time_) return;
  check_time_ = std::max(deadline, runtime_.GetTime());
  check_timer_.Stop();
  check_timer_.Start(check_time_ - runtime_.GetTime());
}

void PeerMonitor::CheckPeers() {
  const Time now = runtime_.GetTime();
  // This node could not receive while it was stalled, so that time is no evidence against a peer.
  const Duration own_stall = std::max(now - check_time_, Duration::zero());
  check_time_ = Time::max();
  Time next_deadline = Time::max();
  for (NodeId peer = 0; peer < peers_.size(); ++peer) {
    Peer& state = peers_[peer];
    const bool has_ping = state.first_ping_time != Time::max();
    if (has_ping && !state.is_suspected && own_stall > timeout_ / 2) {
      state.first_ping_time = now - timeout_ / 2;
    }
    if (GetDeadline(state) <= now) {
      state.last_ping_time = now;
      if (has_ping && !std::exchange(state.is_suspected, true)) {
        delegate_.OnSuspicionStart(peer, now - state.first_ping_time);
      } else {
        state.first_ping_time = std::min(state.first_ping_time, now);
        delegate_.SendPing(peer);
      }
    }
    next_deadline = std::min(next_deadline, GetDeadline(state));
  }
  ScheduleCheck(next_deadline);
}

}  // namespace pairkv
