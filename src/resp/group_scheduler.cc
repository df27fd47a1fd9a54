#include "resp/group_scheduler.h"

#include <algorithm>
#include <utility>

namespace pairkv::resp {
namespace {

// A release may visit all of them.
constexpr size_t kMaxWaiterCount = 1024;

}  // namespace

GroupScheduler::Waiter::Waiter(GroupScheduler& scheduler,
                               absl::AnyInvocable<void(bool has_timed_out)> on_wake)
    : scheduler_(scheduler), on_wake_(std::move(on_wake)), timer_(scheduler.runtime_, [this] {
        std::erase(scheduler_.waiters_, this);
        on_wake_(/*has_timed_out=*/true);
      }) {}

GroupScheduler::Waiter::~Waiter() {
  if (is_waiting()) std::erase(scheduler_.waiters_, this);
}

bool GroupScheduler::Waiter::TryWait(const GroupKeys& keys) {
  if (scheduler_.waiters_.size() == kMaxWaiterCount || !keys.first_claimed_key()) return false;
  scheduler_.runtime_.counters().Increment("resp_group_waits");
  key_hash_ = keys.first_claimed_key()->hash;
  scheduler_.claims_.at(key_hash_).has_waiters = true;
  scheduler_.waiters_.push_back(this);
  timer_.Start(scheduler_.max_wait_);
  return true;
}

bool GroupScheduler::StartIncompatibleGroups(const GroupKeys& keys, Duration timeout) {
  if (!open_transaction_.HasAnyKey(keys) ||
      open_transaction_.CanAddGroup(keys, timeout, client_.GetMap().bucket_count())) {
    return false;
  }
  StartOpenTransaction();
  return true;
}

void GroupScheduler::ExecuteGroup(const GroupKeys& keys, std::vector<Operation> operations,
                                  CallOptions options, SharedTransaction::ResultCallback done) {
  if (start_timer_.is_running() &&
      (open_transaction_.empty() || open_transaction_.HasAnyKey(keys))) {
    if (!open_transaction_.empty()) runtime_.counters().Increment("resp_shared_groups");
    open_transaction_.AddGroup(keys, std::move(operations), std::move(options), std::move(done));
    return;
  }
  SharedTransaction transaction;
  transaction.AddGroup(keys, std::move(operations), std::move(options), std::move(done));
  StartTransaction(std::move(transaction));
}

void GroupScheduler::StartOpenTransaction() {
  if (!open_transaction_.empty()) StartTransaction(std::exchange(open_transaction_, {}));
}

void GroupScheduler::StartTransaction(SharedTransaction transaction) {
  for (const GroupKey& key : transaction.keys_to_claim()) {
    KeyClaim& claim = claims_[key.hash];
    ++claim.operation_count;
    if (key.IsLocked(transaction.home())) ++claim.locked_count;
  }
  std::vector<Operation> operations = transaction.TakeOperations();
  CallOptions options = transaction.options();
  client_.Execute(std::move(operations), std::move(options),
                  [weak_self = std::weak_ptr(self_),
                   transaction = std::move(transaction)](Result result) mutable {
                    // First, so that the waiters go before the members' next groups.
                    if (const auto self = weak_self.lock()) (*self)->ReleaseKeys(transaction);
                    transaction.DistributeResult(std::move(result));
                  });
}

void GroupScheduler::ReleaseKeys(const SharedTransaction& transaction) {
  bool has_waiters = false;
  for (const GroupKey& key : transaction.keys_to_claim()) {
    const auto iterator = claims_.find(key.hash);
    if (key.IsLocked(transaction.home())) --iterator->second.locked_count;
    has_waiters |= std::exchange(iterator->second.has_waiters, false);
    if (--iterator->second.operation_count == 0) claims_.erase(iterator);
  }
  if (!has_waiters) return;
  // Those that find their key claimed again return to the queue in the same order.
  for (Waiter* waiter : waiters_) {
    const auto iterator = claims_.find(waiter->key_hash_);
    if (iterator != claims_.end() && iterator->second.has_waiters) continue;
    waiter->timer_.Stop();
    waiter->on_wake_(/*has_timed_out=*/false);
  }
  std::erase_if(waiters_, [](const Waiter* waiter) { return !waiter->is_waiting(); });
  start_timer_.Stop();
  start_timer_.Defer();
}

}  // namespace pairkv::resp
