#include "controller/memory_ledger.h"

#include <algorithm>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/container/inlined_vector.h"

namespace pairkv {
namespace {

constexpr int64_t kLargeBucketDivisor = 10;

int64_t ClampBytes(uint64_t byte_count, uint64_t max_bytes) {
  return static_cast<int64_t>(std::min(byte_count, max_bytes));
}

auto ListNodesWithCopy(const Route& route) {
  absl::InlinedVector<NodeId, 6> nodes;
  for (const Member& member : {route.primary, route.backup, route.first_holder, route.second_holder,
                               route.move_target, route.base.member}) {
    if (member.node != kNoNode && !absl::c_linear_search(nodes, member.node))
      nodes.push_back(member.node);
  }
  return nodes;
}

}  // namespace

bool MemoryLedger::AddReport(NodeId sender, const control::MemoryReport& report) {
  const Account old_account = GetAccount(sender);
  accounts_[sender].capacity_bytes = ClampBytes(report.capacity_bytes(), kUnlimitedMemoryBytes);
  has_capacity_changed_ |= accounts_[sender].capacity_bytes != old_account.capacity_bytes;
  for (const control::MemoryReport::Copy& copy : report.copies()) {
    if (copy.bucket() >= bucket_bytes_.size()) continue;
    const Route& route = map_.GetRoute(copy.bucket());
    // Any other node's copy may be old.
    if (!route.IsHolder(sender)) continue;
    const int64_t byte_count = ClampBytes(copy.memory_bytes(), UINT32_MAX);
    AssignBytes(route, byte_count - std::exchange(bucket_bytes_[copy.bucket()], byte_count));
  }
  return old_account.has_refused && accounts_[sender].GetFreeBytes() > old_account.GetFreeBytes();
}

void MemoryLedger::ChangeRoute(const Route& new_route) {
  const int64_t byte_count = bucket_bytes_[new_route.bucket];
  if (byte_count == 0) return;
  AssignBytes(map_.GetRoute(new_route.bucket), -byte_count);
  AssignBytes(new_route, byte_count);
}

bool MemoryLedger::HasRoom(NodeId node, const Route& route, double fill_ratio) const {
  if (node >= accounts_.size()) return true;
  const Account& account = accounts_[node];
  const auto limit_bytes =
      static_cast<int64_t>(static_cast<double>(account.capacity_bytes) * fill_ratio);
  const bool has_room = account.assigned_bytes + bucket_bytes_[route.bucket] <= limit_bytes ||
                        absl::c_linear_search(ListNodesWithCopy(route), node);
  account.has_refused |= !has_room;
  return has_room;
}

bool MemoryLedger::IsLarge(const Route& route) const {
  return bucket_bytes_[route.bucket] >
         std::min(GetCapacityBytes(route.primary.node), GetCapacityBytes(route.backup.node)) /
             kLargeBucketDivisor;
}

int64_t MemoryLedger::GetFreeBytesWithImage(NodeId node, int64_t used_bytes,
                                            BucketId bucket) const {
  const int64_t capacity_bytes = GetCapacityBytes(node);
  const auto receive_limit_bytes =
      static_cast<int64_t>(MemoryBudget::CreateFromCapacity(capacity_bytes).GetReceiveLimitBytes());
  // The receiver holds an image both encoded and decoded.
  return std::min(capacity_bytes, receive_limit_bytes - bucket_bytes_[bucket]) -
         bucket_bytes_[bucket] - used_bytes;
}

MemoryLedger::Account& MemoryLedger::GetAccount(NodeId node) {
  if (node >= accounts_.size()) accounts_.resize(node + 1);
  return accounts_[node];
}

void MemoryLedger::AssignBytes(const Route& route, int64_t byte_count) {
  for (const NodeId node : ListNodesWithCopy(route)) GetAccount(node).assigned_bytes += byte_count;
}

}  // namespace pairkv
