// Finds the peers from which a node receives nothing. See journal/quorum-detection.md.
#ifndef PAIRKV_POLICY_PEER_MONITOR_H_
#define PAIRKV_POLICY_PEER_MONITOR_H_

#include <vector>

#include "policy/controller_tuning.h"
#include "runtime/runtime.h"

namespace pairkv {

// Any message shows that its sender runs, so a busy link carries no pings. A peer is suspected from
// the timeout of a ping, or the loss of its connection, until its next message.
class PeerMonitor {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    virtual void SendPing(NodeId peer) = 0;
    // `unanswered_duration` is the age of the first unanswered message to `peer`.
    virtual void OnSuspicionStart(NodeId peer, Duration unanswered_duration) = 0;
    virtual void OnSuspicionEnd(NodeId peer) = 0;
  };

  // `tuning` outlives the monitor.
  PeerMonitor(Runtime& runtime, const ControllerTuning& tuning, Delegate& delegate);

  // Forgets the earlier process of `peer` if `incarnation` differs. A peer is ignored while its
  // incarnation is 0, which is the default.
  void SetIncarnation(NodeId peer, Incarnation incarnation);
  // A partner is also pinged while it owes no answer.
  void SetPartner(NodeId peer, bool is_partner);

  // A message was sent to `peer` that it answers at once, or after a sync.
  void ExpectAnswer(NodeId peer) {
    if (peer >= peers_.size() || peers_[peer].expectation_time != Time::max()) return;
    peers_[peer].expectation_time = runtime_.GetTime();
    ScheduleCheck(runtime_.GetTime() + timeout_);
  }
  void RecordMessage(NodeId peer) {
    if (peer >= peers_.size()) return;
    peers_[peer].message_time = runtime_.GetTime();
    ClearExpectation(peer);
  }
  void RecordConnectionLoss(NodeId peer);
  void RecordRoundTrip(Duration round_trip);

  bool IsSuspected(NodeId peer) const { return peer < peers_.size() && peers_[peer].is_suspected; }

 private:
  struct Peer {
    Time message_time{};
    // These two are Time::max() from each message until the next such event.
    Time expectation_time = Time::max();
    Time first_ping_time = Time::max();
    Time last_ping_time{};
    Incarnation incarnation = 0;
    bool is_partner = false;
    bool is_suspected = false;
  };

  Peer& GetPeer(NodeId peer);
  void ClearExpectation(NodeId peer) {
    Peer& state = peers_[peer];
    state.expectation_time = state.first_ping_time = Time::max();
    if (std::exchange(state.is_suspected, false)) [[unlikely]] {
      delegate_.OnSuspicionEnd(peer);
    }
  }
  // Returns when `state` needs a ping or becomes suspected, or Time::max().
  Time GetDeadline(const Peer& state) const;
  // Requires an unanswered ping.
  Time GetSilenceStartTime(const Peer& state) const;
  void ScheduleCheck(Time deadline);
  void CheckPeers();
  // Pings the next partner that is not suspected, if the timeout is above its minimum.
  void SampleRoundTrip();

  Runtime& runtime_;
  const ControllerTuning& tuning_;
  Delegate& delegate_;
  std::vector<Peer> peers_;  // By node ID.
  int partner_count_ = 0;
  Duration mean_round_trip_{};
  Duration timeout_;
  Time check_time_ = Time::max();
  Timer check_timer_;
  size_t sampled_index_ = 0;  // In `peers_`.
  Timer sample_timer_{runtime_, [this] { SampleRoundTrip(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_PEER_MONITOR_H_
