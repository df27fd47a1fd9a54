// What the controller has observed of each node: who reaches it, and how fast.
#ifndef PAIRKV_CONTROLLER_NODE_HEALTH_H_
#define PAIRKV_CONTROLLER_NODE_HEALTH_H_

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "common/types.h"

namespace pairkv {

// A node's suspicion of another.
struct Suspicion {
  NodeId reporter = kNoNode;
  NodeId suspect = kNoNode;
  Time start_time{};   // Of the first unanswered ping.
  Time report_time{};  // When this controller learned of it.
};

struct NodeHealth {
  uint64_t host = 0;    // As NodeView::host_hash.
  uint64_t domain = 0;  // As NodeView::domain_hash.
  bool has_zone = false;
  std::string_view down_reason;
  Time state_time{};                // When it last went up or down.
  std::optional<Time> return_time;  // Of its first pong while down.
  bool is_connected = false;
  bool has_disconnected = false;
  Time connection_time{};  // When `is_connected` last changed.
  // While it is not connected: `connection_time`, or that of a ping that was unanswered then.
  Time silence_time{};
  std::optional<Time> ping_time;  // Of the unanswered ping.
  Time last_ping_time{};
  bool is_process_probed = false;   // Since `last_ping_time`.
  bool is_process_running = false;  // Since then, a probe was answered.
  std::optional<Duration> min_round_trip;
  Time answered_ping_time{};  // When the last answered ping was sent.
  // Since when a quorum has suspected it, as seen while the current ping was unanswered.
  Time quorum_time = Time::max();
  Time responsive_time{};          // Since when its heartbeats have been within the timeout.
  std::optional<Time> stall_time;  // When it first reported the current disk stall.
  Duration copy_queue_delay{};     // The longest delay that its own copies explain.
  Time copy_queue_time{};
  bool has_disk_failed = false;
  std::vector<Suspicion> suspicions;  // Its own, of other nodes, ordered by suspect.
  Time reporter_start_time{};         // When `suspicions` last stopped being empty.

  bool is_up() const { return down_reason.empty(); }
  Duration GetUnansweredDuration(Time now) const {
    return now - (is_connected ? ping_time.value_or(now) : silence_time);
  }
  bool IsResponsive(Time now, Duration timeout) const {
    return is_connected && is_up() && !stall_time &&
           GetUnansweredDuration(now) < timeout + min_round_trip.value_or(Duration::zero());
  }
};

using HealthTable = std::map<NodeId, NodeHealth>;

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_NODE_HEALTH_H_
