#include "controller/reachability.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "absl/container/flat_hash_set.h"

namespace pairkv {
namespace {

constexpr int kLinkTimeoutFactor = 10;  // Of the failure timeout.

}  // namespace

void Reachability::RemoveNode(NodeId node) {
  absl::erase_if(cut_link_end_times_,
                 [node](const auto& link) { return HasEnd(link.first, node); });
}

void Reachability::AttributeFaults(Time now, Duration min_age, PartnerLister list_partners) {
  zones_.clear();
  for (const auto& [node, health] : nodes_) {
    if (!health.has_zone) continue;
    Zone& zone = zones_[health.domain];
    ++zone.node_count;
    ++(health.is_up() ? zone.up_count : zone.silent_count);
  }
  absl::btree_set<ZoneLink> links = FindLostZoneLinks(min_age, list_partners);
  has_new_zone_fault_ = !std::ranges::includes(suspected_zone_links_, links);
  suspected_zone_links_ = std::move(links);
  lost_zone_links_.clear();
  if (!suspected_zone_links_.empty()) {
    lost_zone_links_ = FindLostZoneLinks(tuning_.zone_link_timeout, list_partners);
  }

  suspicions_.clear();
  for (const auto& [node, health] : nodes_) {
    if (!health.is_up()) continue;
    for (const Suspicion& suspicion : health.suspicions) {
      const ZoneLink link = GetZoneLink(suspicion);
      if (nodes_.at(suspicion.suspect).is_up() && !suspected_zone_links_.contains(link) &&
          !cut_zone_link_end_times_.contains(link)) {
        suspicions_.push_back(suspicion);
      }
    }
  }
  std::ranges::sort(suspicions_, {}, [](const Suspicion& entry) {
    return std::tuple(entry.suspect, entry.start_time, entry.reporter);
  });
  UpdateSilentZones(now, min_age);
  CountFaults(now, min_age);
}

ZoneLink Reachability::GetZoneLink(const Suspicion& suspicion) const {
  return std::minmax(nodes_.at(suspicion.reporter).domain, nodes_.at(suspicion.suspect).domain);
}

absl::btree_set<ZoneLink> Reachability::FindLostZoneLinks(Duration min_duration,
                                                          PartnerLister list_partners) const {
  struct Evidence {
    size_t reporter_count = 0;
    absl::flat_hash_set<NodeId> suspects;
  };
  // By the zones of the reporters and of the suspects: a one-way fault has only one direction.
  absl::btree_map<std::pair<uint64_t, uint64_t>, Evidence> directions;
  for (const auto& [node, health] : nodes_) {
    if (!health.has_zone || !health.is_up()) continue;
    absl::btree_map<uint64_t, std::vector<NodeId>> suspects_by_zone;
    for (const Suspicion& suspicion : health.suspicions) {
      const NodeHealth& suspect = nodes_.at(suspicion.suspect);
      // Both ends have run since, so a stall of neither explains the suspicion.
      if (suspect.has_zone && suspect.is_up() && suspect.domain != health.domain &&
          std::min(suspect.answered_ping_time, health.answered_ping_time) >=
              suspicion.start_time + min_duration) {
        suspects_by_zone[suspect.domain].push_back(suspicion.suspect);
      }
    }
    if (suspects_by_zone.empty()) continue;
    for (const NodeId partner : list_partners(node)) {
      const auto peer = nodes_.find(partner);
      if (peer == nodes_.end() || !peer->second.is_up()) continue;
      const auto entry = suspects_by_zone.find(peer->second.domain);
      if (entry != suspects_by_zone.end() && !std::ranges::binary_search(entry->second, partner)) {
        suspects_by_zone.erase(entry);
      }
    }
    for (const auto& [zone, suspects] : suspects_by_zone) {
      Evidence& evidence = directions[{health.domain, zone}];
      ++evidence.reporter_count;
      evidence.suspects.insert(suspects.begin(), suspects.end());
    }
  }
  const auto is_majority = [this](size_t node_count, uint64_t zone) {
    return node_count >= 2 && 2 * node_count > zones_.at(zone).up_count;
  };
  absl::btree_set<ZoneLink> links;
  for (const auto& [direction, evidence] : directions) {
    if (is_majority(evidence.reporter_count, direction.first) &&
        is_majority(evidence.suspects.size(), direction.second)) {
      links.insert(std::minmax(direction.first, direction.second));
    }
  }
  return links;
}

void Reachability::UpdateSilentZones(Time now, Duration min_age) {
  size_t up_count = 0;
  for (const auto& [node, health] : nodes_) {
    if (!health.is_up()) continue;
    ++up_count;
    if (health.has_zone && health.GetUnansweredDuration(now) >= min_age &&
        !ListSuspicions(node).empty()) {
      ++zones_[health.domain].silent_count;
    }
  }
  is_largest_zone_silent_ = false;
  absl::btree_map<uint64_t, ZoneSilence> silent_zones;
  for (const auto& [domain, zone] : zones_) {
    const bool has_silent_up_node = zone.silent_count > zone.node_count - zone.up_count;
    if (!has_silent_up_node || 2 * zone.silent_count <= zone.node_count) continue;
    ZoneSilence silence = silent_zones_.try_emplace(domain, ZoneSilence{now}).first->second;
    if (!silence.is_confirmed && AreOtherZonesHeard(domain, silence.start_time)) {
      silence.is_confirmed = has_new_zone_fault_ = true;
    }
    silent_zones[domain] = silence;
    is_largest_zone_silent_ |= 2 * zone.up_count > up_count && zone.up_count < up_count;
  }
  silent_zones_ = std::move(silent_zones);
}

// Half of the nodes must answer, of which `zone` counts as at most the other half.
bool Reachability::AreOtherZonesHeard(uint64_t zone, Time since_time) const {
  size_t other_count = 0;
  size_t heard_count = 0;
  for (const auto& [node, health] : nodes_) {
    if (!health.is_up() || health.domain == zone) continue;
    ++other_count;
    if (health.answered_ping_time >= since_time) ++heard_count;
  }
  return heard_count > 0 &&
         2 * heard_count >= other_count + std::min(zones_.at(zone).up_count, other_count);
}

// A maximal matching: one bad host or silent zone adds 1, however many nodes and links it has.
void Reachability::CountFaults(Time now, Duration min_age) {
  const auto get_vertex = [this](NodeId node) {
    const NodeHealth& health = nodes_.at(node);
    const auto silence = silent_zones_.find(health.domain);
    return silence != silent_zones_.end() && silence->second.is_confirmed ? health.domain
                                                                          : health.host;
  };
  absl::flat_hash_set<uint64_t> vertices;
  fault_count_ = 0;
  for (const Suspicion& suspicion : suspicions_) {
    const uint64_t first = get_vertex(suspicion.reporter);
    const uint64_t second = get_vertex(suspicion.suspect);
    if (now - suspicion.start_time < min_age || vertices.contains(first) ||
        vertices.contains(second) ||
        cut_link_end_times_.contains(MakeLink(suspicion.reporter, suspicion.suspect))) {
      continue;
    }
    vertices.insert({first, second});
    ++fault_count_;
  }
}

std::span<const Suspicion> Reachability::ListSuspicions(NodeId suspect) const {
  return {std::ranges::lower_bound(suspicions_, suspect, {}, &Suspicion::suspect),
          std::ranges::upper_bound(suspicions_, suspect, {}, &Suspicion::suspect)};
}

bool Reachability::NeedsPing(const NodeHealth& health, Time now) const {
  const auto awaits_answer = [&](const auto& entry) {
    return !entry.second.is_confirmed && health.last_ping_time < entry.second.start_time;
  };
  const auto awaits_cut = [&](const ZoneLink& link) {
    return (link.first == health.domain || link.second == health.domain) &&
           !cut_zone_link_end_times_.contains(link);
  };
  return std::ranges::any_of(silent_zones_, awaits_answer) ||
         (now - health.last_ping_time >= tuning_.zone_link_timeout / 4 &&
          std::ranges::any_of(suspected_zone_links_, awaits_cut));
}

// A link is cut if one end keeps suspecting the other although both answer this controller.
bool Reachability::UpdateCutLinks(Time now, Duration timeout, Time earliest_time) {
  const Time end_time = now + tuning_.cut_link_retention;
  bool has_changed = false;
  for (const ZoneLink& link : lost_zone_links_) {
    if (!cut_zone_link_end_times_.insert_or_assign(link, end_time).second) continue;
    has_changed = true;
    counters_.Increment("controller_cut_zone_links");
    spdlog::warn("a link between two zones is cut; `pairkv status` names them");
  }
  const Duration link_timeout = std::min(kLinkTimeoutFactor * timeout, tuning_.cut_link_retention);
  for (const Suspicion& suspicion : suspicions_) {
    const Link link = MakeLink(suspicion.reporter, suspicion.suspect);
    const NodeHealth& first = nodes_.at(link.first);
    const NodeHealth& second = nodes_.at(link.second);
    const Time min_start_time =
        std::max({suspicion.start_time, first.state_time, second.state_time, first.connection_time,
                  second.connection_time, earliest_time});
    // A late heartbeat restarts the timeout, but not without a limit.
    const Time start_time = std::clamp(std::max(first.responsive_time, second.responsive_time),
                                       min_start_time, min_start_time + tuning_.heartbeat_timeout);
    if (!cut_link_end_times_.contains(link)) {
      if (now - start_time < link_timeout || now - suspicion.report_time < link_timeout / 2 ||
          !first.IsResponsive(now, timeout) || !second.IsResponsive(now, timeout)) {
        continue;
      }
      has_changed = true;
      counters_.Increment("controller_cut_links");
      spdlog::info("the link between nodes {} and {} is cut", link.first, link.second);
    } else if (now - suspicion.start_time < link_timeout / 2) {
      continue;  // A working link has brief suspicions too.
    }
    cut_link_end_times_[link] = end_time;
  }
  const auto has_expired = [now](const auto& link) { return link.second <= now; };
  has_changed |= absl::erase_if(cut_link_end_times_, has_expired) > 0;
  has_changed |= absl::erase_if(cut_zone_link_end_times_, has_expired) > 0;
  return has_changed;
}

void Reachability::DescribeLinks(ClusterView& view) const {
  absl::btree_set<std::pair<NodeId, uint64_t>> cut_hosts;
  for (const auto& [link, end_time] : cut_link_end_times_) {
    view.cut_links.insert(link);
    for (const auto& [node, peer] : {link, Link(link.second, link.first)}) {
      ++view.nodes[node].cut_link_count;
      if (cut_hosts.emplace(node, nodes_.at(peer).host).second) ++view.nodes[node].cut_host_count;
    }
  }
  const auto rank = [&](NodeId node) {
    return std::pair(view.nodes[node].GetLinkFaultRank(), node);
  };
  for (const auto& [first, second] : view.cut_links) {
    if (!view.nodes[first].is_usable || !view.nodes[second].is_usable) continue;
    view.nodes[std::max(rank(first), rank(second)).second].is_demoted = true;
  }
  DescribeZoneLinks(view);
}

void Reachability::DescribeZoneLinks(ClusterView& view) const {
  absl::btree_map<uint64_t, uint32_t> lost_node_counts;  // By zone.
  for (const auto& [link, end_time] : cut_zone_link_end_times_) {
    const auto first = zones_.find(link.first);
    const auto second = zones_.find(link.second);
    if (first == zones_.end() || second == zones_.end()) continue;
    view.cut_zone_links.insert(link);
    lost_node_counts[link.first] += static_cast<uint32_t>(second->second.node_count);
    lost_node_counts[link.second] += static_cast<uint32_t>(first->second.node_count);
  }
  // The zone that has lost more nodes is cut from more zones, or is the smaller one.
  const auto rank = [&](uint64_t zone) { return std::pair(lost_node_counts[zone], zone); };
  absl::btree_set<uint64_t> demoted_zones;
  for (const auto& [first, second] : view.cut_zone_links) {
    if (zones_.at(first).up_count == 0 || zones_.at(second).up_count == 0) continue;
    demoted_zones.insert(std::max(rank(first), rank(second)).second);
  }
  for (const auto& [node, health] : nodes_) {
    if (!demoted_zones.contains(health.domain)) continue;
    view.nodes[node].cut_link_count += lost_node_counts[health.domain];
    view.nodes[node].is_demoted = true;
  }
}

}  // namespace pairkv
