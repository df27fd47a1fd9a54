#include "controller/capacity_weights.h"

#include <algorithm>

#include "absl/container/btree_map.h"

namespace pairkv {
namespace {

// Unequal shares make the load unequal, so they must gain more than the rest of the data.
constexpr double kSufficientDataRatio = 0.96;
constexpr int kBisectionStepCount = 10;
// A node without a limit reports more than this.
constexpr double kUnlimitedCapacityBytes = kUnlimitedMemoryBytes / 2.0;

struct NodeCapacity {
  NodeId node = kNoNode;
  uint64_t host = 0;
  uint64_t domain = 0;
  double byte_count = 0;
};
using CapacityLabel = uint64_t NodeCapacity::*;
using GroupCapacities = absl::btree_map<uint64_t, double>;

GroupCapacities SumCapacities(const std::vector<NodeCapacity>& nodes, CapacityLabel label) {
  GroupCapacities groups;
  for (const NodeCapacity& node : nodes) groups[node.*label] += node.byte_count;
  return groups;
}

// The two copies of a bucket are in different domains if there are several, else on different
// hosts.
CapacityLabel ChooseSeparatingLabel(const std::vector<NodeCapacity>& nodes) {
  const auto is_in_first_domain = [&](const NodeCapacity& node) {
    return node.domain == nodes.front().domain;
  };
  return std::ranges::all_of(nodes, is_in_first_domain) ? &NodeCapacity::host
                                                        : &NodeCapacity::domain;
}

double ComputeMaxData(const std::vector<NodeCapacity>& nodes) {
  double total_bytes = 0;
  double largest_bytes = 0;
  const GroupCapacities groups = SumCapacities(nodes, ChooseSeparatingLabel(nodes));
  for (const auto& [label, byte_count] : groups) {
    total_bytes += byte_count;
    largest_bytes = std::max(largest_bytes, byte_count);
  }
  // A lone host keeps its copies, and no second ones are made.
  return groups.size() == 1 ? total_bytes : std::min(total_bytes / 2, total_bytes - largest_bytes);
}

// No node counts with more than `max_node_bytes`.
double ComputeMaxDataAfterFailure(std::vector<NodeCapacity> nodes, double max_node_bytes) {
  for (NodeCapacity& node : nodes) node.byte_count = std::min(node.byte_count, max_node_bytes);
  double data_bytes = ComputeMaxData(nodes);
  const CapacityLabel label = ChooseSeparatingLabel(nodes);
  GroupCapacities groups = SumCapacities(nodes, label);
  if (groups.size() == 1) return data_bytes;
  // The worst failure is that of one of the two largest groups.
  for (int rank = 0; rank < 2; ++rank) {
    const auto largest = std::ranges::max_element(groups, {}, &GroupCapacities::value_type::second);
    std::vector<NodeCapacity> survivors = nodes;
    std::erase_if(survivors,
                  [&](const NodeCapacity& node) { return node.*label == largest->first; });
    data_bytes = std::min(data_bytes, ComputeMaxData(survivors));
    groups.erase(largest);
  }
  return data_bytes;
}

}  // namespace

CapacityWeights ComputeCapacityWeights(const ClusterView& view, const MemoryLedger& memory) {
  std::vector<NodeCapacity> nodes;
  double low_bytes = kUnlimitedMemoryBytes;
  double high_bytes = 0;
  for (const NodeId node : view.node_ids) {
    const NodeView& info = view.nodes[node];
    if (info.is_removed) continue;
    const auto byte_count =
        static_cast<double>(std::max<int64_t>(memory.GetCapacityBytes(node), 1));
    nodes.push_back({node, info.host_hash, info.domain_hash, byte_count});
    low_bytes = std::min(low_bytes, byte_count);
    if (byte_count < kUnlimitedCapacityBytes) high_bytes = std::max(high_bytes, byte_count);
  }
  if (low_bytes >= kSufficientDataRatio * high_bytes) return {};
  const double max_data_bytes = ComputeMaxDataAfterFailure(nodes, high_bytes);
  const auto is_sufficient = [&](double max_node_bytes) {
    return ComputeMaxDataAfterFailure(nodes, max_node_bytes) >=
           kSufficientDataRatio * max_data_bytes;
  };
  if (is_sufficient(low_bytes)) return {};
  // Finds the least capacity from which on all nodes may have equal shares.
  for (int step = 0; step < kBisectionStepCount; ++step) {
    const double middle_bytes = (low_bytes + high_bytes) / 2;
    (is_sufficient(middle_bytes) ? high_bytes : low_bytes) = middle_bytes;
  }
  CapacityWeights result{std::vector<double>(view.nodes.size(), 1), max_data_bytes};
  for (const NodeCapacity& node : nodes) {
    result.weights[node.node] = std::min(node.byte_count / high_bytes, 1.0);
  }
  return result;
}

}  // namespace pairkv
