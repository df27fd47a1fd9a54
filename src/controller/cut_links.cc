#include "controller/cut_links.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinLifetime = 4s;
constexpr Duration kMaxLifetime = 16s;
constexpr Duration kExpiredMarkRetention = 10s;

}  // namespace

bool CutLinks::MarkLink(Link link, Time now) {
  Mark& mark = marks_[link];
  const bool is_new = !std::exchange(mark.is_current, true);
  if (is_new) {
    mark.lifetime = std::clamp(2 * mark.lifetime, kMinLifetime, kMaxLifetime);
    counters_.Increment("controller_cut_links");
    spdlog::info("the link between nodes {} and {} is cut", link.first, link.second);
  }
  mark.expiry_time = now + mark.lifetime;
  return is_new;
}

bool CutLinks::ExpireMarks(Time now) {
  bool has_changed = false;
  for (auto& [link, mark] : marks_) {
    if (mark.expiry_time <= now) has_changed |= std::exchange(mark.is_current, false);
  }
  absl::erase_if(marks_, [now](const auto& entry) {
    return now - entry.second.expiry_time > kExpiredMarkRetention;
  });
  return has_changed;
}

void CutLinks::RemoveNode(NodeId node) {
  absl::erase_if(marks_, [node](const auto& entry) { return HasEnd(entry.first, node); });
}

void CutLinks::DescribeLinks(ClusterView& view) const {
  for (const auto& [link, mark] : marks_) {
    if (!mark.is_current) continue;
    view.cut_links.insert(link);
    ++view.nodes[link.first].cut_link_count;
    ++view.nodes[link.second].cut_link_count;
  }
  const auto rank = [&](NodeId node) { return std::pair(view.nodes[node].cut_link_count, node); };
  for (const auto& [first, second] : view.cut_links) {
    if (!view.nodes[first].is_usable || !view.nodes[second].is_usable) continue;
    view.nodes[std::max(rank(first), rank(second)).second].is_demoted = true;
  }
}

}  // namespace pairkv
