// The memory that each node needs for the copies that the routes give it, finished or not.
#ifndef PAIRKV_CONTROLLER_MEMORY_LEDGER_H_
#define PAIRKV_CONTROLLER_MEMORY_LEDGER_H_

#include <utility>
#include <vector>

#include "agent/control.pb.h"
#include "policy/memory_budget.h"
#include "protocol/cluster_map.h"

namespace pairkv {

// A bucket without a reported size is empty, and a node without a report is unlimited.
class MemoryLedger {
 public:
  explicit MemoryLedger(const ClusterMap& map) : map_(map), bucket_bytes_(map.bucket_count()) {}

  // Returns true if a node may now have room that it lacked.
  bool AddReport(NodeId sender, const control::MemoryReport& report);
  // Call it before `new_route` replaces the route of its bucket in the map.
  void ChangeRoute(const Route& new_route);

  // Returns true if `node` has a copy of the bucket of `route`, or the memory for one within
  // `fill_ratio` of its capacity.
  bool HasRoom(NodeId node, const Route& route, double fill_ratio = 1) const;

  int64_t GetBucketBytes(BucketId bucket) const { return bucket_bytes_[bucket]; }
  int64_t GetCapacityBytes(NodeId node) const { return ReadAccount(node).capacity_bytes; }
  // Returns true if the capacity of a node has changed since the previous call.
  bool TakeCapacityChange() { return std::exchange(has_capacity_changed_, false); }
  int64_t GetAssignedBytes(NodeId node) const { return ReadAccount(node).assigned_bytes; }
  // Returns true if the bucket of `route` exceeds the room that an even failover leaves on a node.
  bool IsLarge(const Route& route) const;
  // Returns the room that `node` with `used_bytes` has left while it receives the image of
  // `bucket`.
  int64_t GetFreeBytesWithImage(NodeId node, int64_t used_bytes, BucketId bucket) const;

 private:
  struct Account {
    int64_t capacity_bytes = kUnlimitedMemoryBytes;
    int64_t assigned_bytes = 0;
    mutable bool has_refused = false;  // HasRoom has returned false.

    int64_t GetFreeBytes() const { return capacity_bytes - assigned_bytes; }
  };

  Account& GetAccount(NodeId node);
  Account ReadAccount(NodeId node) const {
    return node < accounts_.size() ? accounts_[node] : Account();
  }
  // Adds `byte_count`, which may be negative, to each node of `route`.
  void AssignBytes(const Route& route, int64_t byte_count);

  const ClusterMap& map_;
  std::vector<int64_t> bucket_bytes_;
  std::vector<Account> accounts_;  // By node ID.
  bool has_capacity_changed_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_MEMORY_LEDGER_H_
