#include "policy/peer_monitor.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

constexpr int kAveragedPongCount = 8;

}  // namespace

PeerMonitor::PeerMonitor(Runtime& runtime, const ControllerTuning& tuning, Delegate& delegate)
    : runtime_(runtime),
      tuning_(tuning),
      delegate_(delegate),
      timeout_(tuning.peer_timeout.ToDuration({})),
      check_timer_(runtime, [this] { CheckPeers(); }) {}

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

void PeerMonitor::RecordRoundTrip(Duration round_trip) {
  // One paused peer must not delay the suspicion of the next.
  const Duration sample = std::clamp(round_trip, Duration::zero(), 2 * timeout_);
  mean_round_trip_ += (sample - mean_round_trip_) / kAveragedPongCount;
  timeout_ = tuning_.peer_timeout.ToDuration(mean_round_trip_);
  // The other pings of a busy link measure only its stalls. A mean that is too high falls quickly.
  sample_timer_.Stop();
  sample_timer_.Start(2 * round_trip < mean_round_trip_ ? tuning_.peer_timeout.min
                                                        : tuning_.heartbeat_interval);
}

void PeerMonitor::SampleRoundTrip() {
  if (timeout_ <= tuning_.peer_timeout.min) return;
  for (size_t count = 0; count < peers_.size(); ++count) {
    sampled_index_ = (sampled_index_ + 1) % peers_.size();
    const Peer& state = peers_[sampled_index_];
    if (state.is_partner && state.incarnation != 0 && !state.is_suspected) {
      delegate_.SendPing(static_cast<NodeId>(sampled_index_));
      break;
    }
  }
  sample_timer_.Start(tuning_.heartbeat_interval);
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

// The ping only shows that the awaited answer is not waiting for a sync.
Time PeerMonitor::GetSilenceStartTime(const Peer& state) const {
  return std::clamp(state.expectation_time, state.first_ping_time - tuning_.peer_timeout.min,
                    state.first_ping_time);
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
      state.first_ping_time = state.expectation_time = now - timeout_ / 2;
    }
    if (GetDeadline(state) <= now) {
      state.last_ping_time = now;
      if (has_ping && !std::exchange(state.is_suspected, true)) {
        delegate_.OnSuspicionStart(peer, now - GetSilenceStartTime(state));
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
