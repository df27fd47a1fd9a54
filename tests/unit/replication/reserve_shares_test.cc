#include "replication/reserve_shares.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace pairkv::reserve_shares_test {
namespace {

// Returns the shares of the first node. Each node has a host of its own.
BucketShares ComputeShares(const std::vector<std::string>& zones) {
  std::vector<NodeInfo> nodes;
  for (NodeId node = 0; node < zones.size(); ++node) {
    nodes.push_back({.node = node, .host = std::to_string(node), .zone = zones[node]});
  }
  return ComputeReserveShares(nodes, nodes[0]);
}

TEST(ReserveSharesTest, ReserveCoversAZoneIfThereIsAnother) {
  EXPECT_DOUBLE_EQ(ComputeShares({"", "", "", "", "", ""}).after_failure, 2.0 / 5);
  EXPECT_DOUBLE_EQ(ComputeShares({"a", "a", "a", "a", "a", "a"}).after_failure, 2.0 / 5);
  EXPECT_DOUBLE_EQ(ComputeShares({"a", "A", "b", "B", "c", "c."}).after_failure, 2.0 / 4);
  EXPECT_DOUBLE_EQ(ComputeShares({"a", "a", "a", "b", "b", "b"}).after_failure, 2.0 / 3);
  EXPECT_DOUBLE_EQ(ComputeShares({"a", "a", "a", "b", "b", "b"}).normal, 1.0 / 3);
}

}  // namespace
}  // namespace pairkv::reserve_shares_test
