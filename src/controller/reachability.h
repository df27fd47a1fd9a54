// Explains the nodes' suspicions by the fewest faults: of a zone, a link between zones, a host, or
// a link between nodes. See journal/zones.md.
#ifndef PAIRKV_CONTROLLER_REACHABILITY_H_
#define PAIRKV_CONTROLLER_REACHABILITY_H_

#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "common/counters.h"
#include "controller/cluster_view.h"
#include "controller/node_health.h"
#include "policy/controller_tuning.h"

namespace pairkv {

class Reachability {
 public:
  using PartnerLister = absl::FunctionRef<std::vector<NodeId>(NodeId)>;

  // The arguments outlive it.
  Reachability(const HealthTable& nodes, const ControllerTuning& tuning, Counters& counters)
      : nodes_(nodes), tuning_(tuning), counters_(counters) {}

  void RemoveNode(NodeId node);
  // Ignores any suspicion or silence that is shorter than `min_age`.
  void AttributeFaults(Time now, Duration min_age, PartnerLister list_partners);
  // Follows AttributeFaults. No link's timeout starts before `earliest_time`. Returns true if a
  // link was cut or has healed.
  bool UpdateCutLinks(Time now, Duration timeout, Time earliest_time);
  // Fills in the cut links, and demotes one end of each.
  void DescribeLinks(ClusterView& view) const;

  // The rest are results of the last AttributeFaults.
  // Returns the suspicions of `suspect` that no link between zones explains, oldest first.
  std::span<const Suspicion> ListSuspicions(NodeId suspect) const;
  // Returns true if a ping to the node now would help to tell a zone's fault from another one.
  bool NeedsPing(const NodeHealth& health, Time now) const;
  size_t fault_count() const { return fault_count_; }
  // True if a zone or its link now explains suspicions that had counted as separate faults.
  bool has_new_zone_fault() const { return has_new_zone_fault_; }
  // True if a zone with most of the nodes is silent. This controller may be the one that is cut
  // off.
  bool is_largest_zone_silent() const { return is_largest_zone_silent_; }

 private:
  struct Zone {
    size_t node_count = 0;  // With those that are down.
    size_t up_count = 0;
    size_t silent_count = 0;  // Down, or both suspected and not answering.
  };
  struct ZoneSilence {
    Time start_time{};
    bool is_confirmed = false;  // Enough other nodes have answered since `start_time`.
  };

  // Returns the links over which most nodes of one zone have lost all their partners in the other.
  // Only suspects count that have answered the controller `min_duration` into the suspicion.
  absl::btree_set<ZoneLink> FindLostZoneLinks(Duration min_duration,
                                              PartnerLister list_partners) const;
  void UpdateSilentZones(Time now, Duration min_age);
  bool AreOtherZonesHeard(uint64_t zone, Time since_time) const;
  void CountFaults(Time now, Duration min_age);
  ZoneLink GetZoneLink(const Suspicion& suspicion) const;
  void DescribeZoneLinks(ClusterView& view) const;

  const HealthTable& nodes_;
  const ControllerTuning& tuning_;
  Counters& counters_;
  absl::btree_map<uint64_t, Zone> zones_;
  std::vector<Suspicion> suspicions_;  // Between nodes that are up, by suspect and start time.
  absl::btree_map<uint64_t, ZoneSilence> silent_zones_;
  absl::btree_set<ZoneLink> suspected_zone_links_;
  absl::btree_set<ZoneLink> lost_zone_links_;  // Those suspected for the zone link timeout.
  absl::btree_map<ZoneLink, Time> cut_zone_link_end_times_;
  absl::btree_map<Link, Time> cut_link_end_times_;
  size_t fault_count_ = 0;
  bool has_new_zone_fault_ = false;
  bool is_largest_zone_silent_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_REACHABILITY_H_
