// The policy constants of failure detection and node scores. See tuning.h, and docs/internals.md
// for the rules that use them.
#ifndef PAIRKV_POLICY_CONTROLLER_TUNING_H_
#define PAIRKV_POLICY_CONTROLLER_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

struct ControllerTuning {
  using Milliseconds = std::chrono::milliseconds;

  // PeerMonitor, in each node. The round trip is that of its pings.
  // A peer that owes an answer is pinged after this long without any message, and reported once the
  // ping has been unanswered for as long.
  RoundTripMultiple peer_timeout{2, Milliseconds(8), Milliseconds(200)};
  // A node pings one of its idle partners in each such interval, on average.
  Duration idle_ping_interval = Milliseconds(12);
  // A node counts as unreachable once one in this many of another node's clients report it.
  uint32_t clients_per_report = 20;

  // FailureDetector. The round trip is the median node's heartbeat delay.
  Duration heartbeat_interval = Milliseconds(100);
  RoundTripMultiple failure_timeout{6, Milliseconds(30), Milliseconds(2000)};
  // Instead, if that is shorter and another thread of the node answers. Its event loop then only
  // waits for a CPU or a page, or runs a large request.
  Duration running_process_timeout = Milliseconds(300);
  uint32_t max_report_quorum = 3;
  Duration heartbeat_timeout = Milliseconds(2500);  // Without any report.
  Duration disk_stall_timeout = Milliseconds(1000);
  // Of the extension of `failure_timeout` that follows a wrong verdict.
  Duration backoff_half_life = Milliseconds(3000);
  // A node that comes up gets no planned move, and its delays do not count, for this long.
  Duration warm_up_duration = Milliseconds(500);
  Duration cut_link_retention = Milliseconds(4000);  // After the last report of the link.
  // Most nodes of a zone have heard nothing from another for this long. It exceeds the time in
  // which a lost datagram is repaired.
  Duration zone_link_timeout = Milliseconds(160);
  // A heartbeat that is this late, although the node's partners hear it, has lost a packet.
  Duration min_retransmission_delay = Milliseconds(100);

  // NodeScores. The round trip is the 75th percentile of the nodes' heartbeat delays.
  RoundTripMultiple slow_delay{3, Milliseconds(5)};
  // Instead, if that is lower, for a node of a large zone. The round trip is that of the other
  // zones.
  RoundTripMultiple slow_zone_delay{3, Milliseconds(15)};
  // A longer delay counts as this one, which makes most trades through the node late.
  Duration max_counted_delay = Milliseconds(45);
  // A delay of `max_counted_delay` above `slow_delay` adds 1 to the score in this time.
  Duration score_rise_duration = Milliseconds(180);
  Duration score_decay_duration = std::chrono::seconds(50);  // Subtracts 1.
  double eviction_score = 0.6;  // Added when a node that was down answers again.
  double exclusion_score = 3;   // The maximum. An excluded node starts with it, and returns at 0.
  uint32_t nodes_per_exclusion = 5;
  // A node whose log grows faster has a bulk load or a copy, which would delay any node.
  double busy_log_bytes_per_second = 8e6;
  // A node with more requests, and with 1.5 times those of the median node, is overloaded, not
  // slow.
  double busy_requests_per_second = 20'000;

  void RandomizeParameters(TuningRandomizer& randomizer) {
    randomizer.ScaleParameters(peer_timeout, idle_ping_interval, clients_per_report,
                               heartbeat_interval, failure_timeout, max_report_quorum,
                               heartbeat_timeout, disk_stall_timeout, backoff_half_life,
                               warm_up_duration, cut_link_retention, slow_delay, max_counted_delay,
                               score_rise_duration, score_decay_duration, eviction_score,
                               busy_log_bytes_per_second, zone_link_timeout, slow_zone_delay);
    randomizer.DrawParameter(exclusion_score, 1.0, 10.0);
    randomizer.DrawParameter(nodes_per_exclusion, 3, 20);
  }
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_CONTROLLER_TUNING_H_
