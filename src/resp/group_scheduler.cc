#include "resp/group_scheduler.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "protocol/keys.h"
#include "resp/merge.h"

namespace pairkv::resp {
namespace {

// Each release wakes all of them.
constexpr size_t kMaxWaiterCount = 1024;
// A shared transaction has its members' shortest timeout, after which its outcome is unknown.
constexpr Duration kMaxTimeoutDifference = std::chrono::milliseconds(500);

}  // namespace

void GroupScheduler::Keys::AddPlan(const Plan& plan) {
  operation_count_ += plan.operations.size();
  byte_count_ += plan.byte_count;
  for (size_t index = 0; plan.has_writes && index < plan.operations.size(); ++index) {
    const std::string& key = plan.operations[index].key;
    const uint64_t hash = hashes_.emplace_back(HashBytes(key));
    if (!scheduler_.claims_.contains(hash)) continue;
    const BucketId bucket = ComputeBucket(key, scheduler_.client_.GetMap().bucket_count());
    if (!first_claimed_key_) first_claimed_key_ = {hash, bucket};
    is_blocked_ |= !may_share_home_ || bucket != first_claimed_key_->bucket;
  }
  if (!first_claimed_key_) ++unclaimed_plan_count_;
}

GroupScheduler::Waiter::Waiter(GroupScheduler& scheduler,
                               absl::AnyInvocable<void(bool has_timed_out)> on_wake)
    : scheduler_(scheduler), on_wake_(std::move(on_wake)), timer_(scheduler.runtime_, [this] {
        std::erase(scheduler_.waiters_, this);
        on_wake_(/*has_timed_out=*/true);
      }) {}

GroupScheduler::Waiter::~Waiter() {
  if (is_waiting()) std::erase(scheduler_.waiters_, this);
}

bool GroupScheduler::Waiter::TryWait(const Keys& keys) {
  if (scheduler_.waiters_.size() == kMaxWaiterCount || !keys.first_claimed_key_) return false;
  scheduler_.runtime_.counters().Increment("resp_group_waits");
  scheduler_.claims_.at(keys.first_claimed_key_->hash).has_waiters = true;
  scheduler_.waiters_.push_back(this);
  timer_.Start(kMaxWait);
  return true;
}

bool GroupScheduler::MakeRoom(const Keys& keys, Duration timeout) {
  const Transaction& open = open_transaction_;
  const bool has_room =
      open.operations.size() + keys.operation_count_ <= kMaxMergedOperationCount &&
      open.byte_count + keys.byte_count_ <= kMaxMergedBytes &&
      std::chrono::abs(open.options.timeout - timeout) <= kMaxTimeoutDifference;
  if (has_room || !OverlapsOpenTransaction(keys)) return true;
  StartOpenTransaction();
  return false;
}

void GroupScheduler::Execute(const Keys& keys, std::vector<Operation> operations,
                             CallOptions options, ClientCore::ResultCallback done) {
  Transaction own;
  const bool is_shared =
      start_timer_.is_running() && (open_key_hashes_.empty() || OverlapsOpenTransaction(keys));
  Transaction& transaction = is_shared ? open_transaction_ : own;
  transaction.members.push_back({operations.size(), std::move(done)});
  transaction.key_hashes.insert(transaction.key_hashes.end(), keys.hashes_.begin(),
                                keys.hashes_.end());
  transaction.byte_count += keys.byte_count_;
  if (transaction.members.size() == 1) {
    transaction.operations = std::move(operations);
    transaction.options = std::move(options);
  } else {
    runtime_.counters().Increment("resp_shared_groups");
    std::ranges::move(operations, std::back_inserter(transaction.operations));
    transaction.options.timeout = std::min(transaction.options.timeout, options.timeout);
  }
  if (!is_shared) return StartTransaction(std::move(own));
  open_key_hashes_.insert(keys.hashes_.begin(), keys.hashes_.end());
}

bool GroupScheduler::OverlapsOpenTransaction(const Keys& keys) const {
  return !open_key_hashes_.empty() && std::ranges::any_of(keys.hashes_, [this](uint64_t hash) {
    return open_key_hashes_.contains(hash);
  });
}

void GroupScheduler::StartOpenTransaction() {
  open_key_hashes_.clear();
  if (!open_transaction_.members.empty()) StartTransaction(std::exchange(open_transaction_, {}));
}

void GroupScheduler::StartTransaction(Transaction transaction) {
  for (const uint64_t hash : transaction.key_hashes) ++claims_[hash].operation_count;
  std::vector<Operation> operations = std::move(transaction.operations);
  CallOptions options = std::move(transaction.options);
  client_.Execute(std::move(operations), std::move(options),
                  [weak_self = std::weak_ptr(self_),
                   transaction = std::move(transaction)](Result result) mutable {
                    // First, so that the waiters go before the members' next groups.
                    if (const auto self = weak_self.lock()) {
                      (*self)->ReleaseKeys(transaction.key_hashes);
                    }
                    DistributeResult(transaction, std::move(result));
                  });
}

void GroupScheduler::ReleaseKeys(const std::vector<uint64_t>& key_hashes) {
  bool has_waiters = false;
  for (const uint64_t hash : key_hashes) {
    const auto iterator = claims_.find(hash);
    has_waiters |= std::exchange(iterator->second.has_waiters, false);
    if (--iterator->second.operation_count == 0) claims_.erase(iterator);
  }
  if (!has_waiters) return;
  // Those that find their key claimed again return to the queue in the same order.
  for (Waiter* waiter : std::exchange(waiters_, {})) {
    waiter->timer_.Stop();
    waiter->on_wake_(/*has_timed_out=*/false);
  }
  start_timer_.Stop();
  start_timer_.Defer();
}

void GroupScheduler::DistributeResult(Transaction& transaction, Result result) {
  if (transaction.members.size() == 1) return transaction.members[0].done(std::move(result));
  size_t begin = 0;
  for (Member& member : transaction.members) {
    const size_t end = begin + member.operation_count;
    Result own{.outcome = result.outcome, .error = result.error};
    if (result.is_committed()) {
      const auto results = absl::MakeSpan(result.results).subspan(begin, member.operation_count);
      own.results.assign(std::move_iterator(results.begin()), std::move_iterator(results.end()));
    } else if (begin <= result.failed_index && result.failed_index < end) {
      own.failed_index = result.failed_index - begin;
    } else if (HasFailedIndex(result)) {
      own = {.outcome = Outcome::kConflict};
    }
    member.done(std::move(own));
    begin = end;
  }
}

}  // namespace pairkv::resp
