// Tells an overloaded cluster from one with a few bad nodes. In an overload, every eviction, cut
// link and drain adds copies to the load. See journal/scaling-overload-detection.md.
#ifndef PAIRKV_CONTROLLER_OVERLOAD_DETECTOR_H_
#define PAIRKV_CONTROLLER_OVERLOAD_DETECTOR_H_

#include <span>

#include "absl/container/btree_map.h"
#include "common/counters.h"
#include "controller/cluster_view.h"
#include "controller/decaying_duration.h"

namespace pairkv {

class OverloadDetector {
 public:
  OverloadDetector(Counters& counters, Time now) : counters_(counters), update_time_(now) {}

  void RecordRoundTrip(Duration round_trip, Time now);
  // `node` has answered soon after its eviction.
  void RecordBriefEviction(NodeId node, Time now) { brief_eviction_times_[node] = now; }
  // `silent_links` are those on which a node has recently reported the other end as silent.
  void Update(std::span<const Link> silent_links, size_t node_count, Time now);

  bool is_overloaded() const { return is_overloaded_; }
  // Also true in the first moments of a possible overload.
  bool is_congested() const { return is_overloaded_ || congested_duration_ > Duration::zero(); }
  // Returns the least probe timeout for any node, which is zero unless is_congested().
  Duration GetMinProbeTimeout(Time now) const;

 private:
  Counters& counters_;
  absl::btree_map<NodeId, Time> brief_eviction_times_;
  DecayingDuration<5> max_round_trip_;
  // Rises while many links are silent, and falls at half that rate otherwise.
  Duration congested_duration_{};
  Time update_time_;
  Time end_time_ = Time::min();
  bool is_overloaded_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_OVERLOAD_DETECTOR_H_
