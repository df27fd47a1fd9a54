#include "resp/group_turn.h"

#include <utility>

#include "protocol/keys.h"

namespace pairkv::resp {
namespace {
// Each release wakes all of them, and the last one waits for as many groups.
constexpr size_t kMaxWaiterCount = 64;
}  // namespace

GroupTurn::GroupTurn(Runtime& runtime, ClaimTable& table, WakeCallback on_wake)
    : table_(table), on_wake_(std::move(on_wake)), wait_timer_(runtime, [this] {
        std::erase(table_.waiters, this);
        on_wake_(/*has_timed_out=*/true);
      }) {}

GroupTurn::~GroupTurn() {
  std::erase(table_.waiters, this);
  ReleaseKeys();
}

void GroupTurn::BeginGroup(size_t bucket_count, bool has_unlocked_home) {
  bucket_count_ = bucket_count;
  has_unlocked_home_ = has_unlocked_home;
  key_hashes_.clear();
  first_claimed_key_.reset();
  unclaimed_plan_count_ = 0;
}

bool GroupTurn::AddPlan(const Plan& plan) {
  for (size_t index = 0; plan.has_writes && index < plan.operations.size(); ++index) {
    const std::string& key = plan.operations[index].key;
    const uint64_t hash = key_hashes_.emplace_back(HashBytes(key));
    if (!table_.claims.contains(hash)) continue;
    const BucketId bucket = ComputeBucket(key, bucket_count_);
    if (!first_claimed_key_) first_claimed_key_ = {hash, bucket};
    if (!has_unlocked_home_ || bucket != first_claimed_key_->bucket) return false;
  }
  if (!first_claimed_key_) ++unclaimed_plan_count_;
  return true;
}

void GroupTurn::ClaimKeys() {
  has_claims_ = true;
  for (const uint64_t hash : key_hashes_) ++table_.claims[hash].operation_count;
}

void GroupTurn::ReleaseKeys() {
  if (!std::exchange(has_claims_, false)) return;
  bool has_waiters = false;
  for (const uint64_t hash : key_hashes_) {
    const auto iterator = table_.claims.find(hash);
    has_waiters |= std::exchange(iterator->second.has_waiters, false);
    if (--iterator->second.operation_count == 0) table_.claims.erase(iterator);
  }
  if (!has_waiters) return;
  // Those that find their key claimed again return to the queue in the same order.
  for (GroupTurn* waiter : std::exchange(table_.waiters, {})) {
    waiter->wait_timer_.Stop();
    waiter->on_wake_(/*has_timed_out=*/false);
  }
}

bool GroupTurn::TryWait(size_t plan_count) {
  const size_t waiter_count = table_.waiters.size();
  // It waits for the running group and for each waiter's, and then runs its own.
  if (waiter_count + 2 > plan_count || waiter_count == kMaxWaiterCount) return false;
  table_.claims.at(first_claimed_key_.value().hash).has_waiters = true;
  table_.waiters.push_back(this);
  wait_timer_.Start(kMaxWait);
  return true;
}

}  // namespace pairkv::resp
