#include "resp/group_scheduler.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "protocol/keys.h"

namespace pairkv::resp {
namespace {

// A release may visit all of them.
constexpr size_t kMaxWaiterCount = 1024;
// A shared transaction has its members' shortest timeout, after which its outcome is unknown.
constexpr Duration kMaxTimeoutDifference = std::chrono::milliseconds(500);

}  // namespace

void GroupScheduler::Keys::AddPlan(const Plan& plan) {
  if (operation_count_ == 0) {
    for (const Operation& each : plan.operations) first_key_hashes_.push_back(HashBytes(each.key));
  }
  operation_count_ += plan.operations.size();
  byte_count_ += plan.byte_count;
  const bool needs_claims = plan.has_writes || read_mode_ == MergeGroup::ReadMode::kLock;
  if (needs_claims || validates_reads()) {
    for (const Operation& operation : plan.operations) AddKey(operation.key, needs_claims);
  }
  if (!first_claimed_key_) ++unclaimed_plan_count_;
}

bool GroupScheduler::Keys::IsBlocked() const {
  return first_claimed_key_ &&
         (needs_locked_key_ || GetHome() == kNoBucket || first_claimed_key_->bucket != GetHome());
}

void GroupScheduler::Keys::AddKey(std::string_view name, bool needs_claim) {
  Key& key = (needs_claim ? keys_to_claim_ : validated_keys_).emplace_back(Key{HashBytes(name)});
  if (const uint8_t heat = validates_reads() ? 0 : scheduler_.client_.GetKeyHeat(name); heat > 0) {
    key.bucket = ComputeBucket(name, scheduler_.client_.GetMap().bucket_count());
    RecordHeat(key.bucket, heat);
  }
  const auto iterator = scheduler_.claims_.find(key.hash);
  if (iterator == scheduler_.claims_.end()) return;
  if (!first_claimed_key_) first_claimed_key_ = key;
  // Groups that shared a home one after another would starve its waiters.
  needs_locked_key_ |= iterator->second.locked_count > 0 || iterator->second.has_waiters ||
                       key.bucket != first_claimed_key_->bucket;
}

void GroupScheduler::Keys::RecordHeat(BucketId bucket, uint8_t heat) {
  if (bucket != hottest_bucket_) second_heat_ = std::max(second_heat_, std::min(heat, max_heat_));
  if (heat <= max_heat_) return;
  max_heat_ = heat;
  hottest_bucket_ = bucket;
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
  key_hash_ = keys.first_claimed_key_->hash;
  scheduler_.claims_.at(key_hash_).has_waiters = true;
  scheduler_.waiters_.push_back(this);
  timer_.Start(kMaxWait);
  return true;
}

bool GroupScheduler::MakeRoom(const Keys& keys, Duration timeout) {
  const Transaction& open = open_transaction_;
  // The home of a validated call is a bucket without any of its keys.
  const size_t max_operation_count =
      open.options.validates_reads || keys.validates_reads()
          ? std::min(kMaxMergedOperationCount, client_.GetMap().bucket_count() - 1)
          : kMaxMergedOperationCount;
  const bool has_room = open.operations.size() + keys.operation_count_ <= max_operation_count &&
                        open.byte_count + keys.byte_count_ <= kMaxMergedBytes &&
                        std::chrono::abs(open.options.timeout - timeout) <= kMaxTimeoutDifference;
  if (!OverlapsOpenTransaction(keys) || (has_room && ConflictsWithEachOpenMember(keys))) {
    return true;
  }
  StartOpenTransaction();
  return false;
}

void GroupScheduler::Execute(const Keys& keys, std::vector<Operation> operations,
                             CallOptions options, ResultCallback done) {
  Transaction own;
  const bool is_shared =
      start_timer_.is_running() && (open_members_.empty() || OverlapsOpenTransaction(keys));
  Transaction& transaction = is_shared ? open_transaction_ : own;
  transaction.members.push_back({operations.size(), std::move(done)});
  std::ranges::copy(keys.keys_to_claim_, std::back_inserter(transaction.keys));
  transaction.byte_count += keys.byte_count_;
  if (transaction.members.size() == 1) {
    transaction.home = keys.GetHome();
    transaction.operations = std::move(operations);
    transaction.options = std::move(options);
  } else {
    runtime_.counters().Increment("resp_shared_groups");
    if (transaction.home != keys.GetHome()) transaction.home = kNoBucket;
    std::ranges::move(operations, std::back_inserter(transaction.operations));
    transaction.options.timeout = std::min(transaction.options.timeout, options.timeout);
    transaction.options.validates_reads |= options.validates_reads;
  }
  if (!is_shared) return StartTransaction(std::move(own));
  open_members_.emplace_back(keys);
}

GroupScheduler::OpenMember::OpenMember(const Keys& keys)
    : first_key_hashes(keys.first_key_hashes_) {
  for (const Key& key : keys.keys_to_claim_) key_hashes.insert(key.hash);
}

bool GroupScheduler::OpenMember::WouldWaitFor(const OpenMember& other) const {
  return std::ranges::any_of(first_key_hashes,
                             [&](uint64_t hash) { return other.key_hashes.contains(hash); });
}

bool GroupScheduler::OverlapsOpenTransaction(const Keys& keys) const {
  return std::ranges::any_of(open_members_, [&](const OpenMember& member) {
    const auto is_open = [&](const Key& key) { return member.key_hashes.contains(key.hash); };
    return std::ranges::any_of(keys.keys_to_claim_, is_open) ||
           std::ranges::any_of(keys.validated_keys_, is_open);
  });
}

// The members share one outcome and its delay, which a write on other keys must never wait for.
bool GroupScheduler::ConflictsWithEachOpenMember(const Keys& keys) const {
  const OpenMember candidate(keys);
  return std::ranges::all_of(open_members_, [&](const OpenMember& member) {
    return candidate.WouldWaitFor(member) && member.WouldWaitFor(candidate);
  });
}

void GroupScheduler::StartOpenTransaction() {
  open_members_.clear();
  if (!open_transaction_.members.empty()) StartTransaction(std::exchange(open_transaction_, {}));
}

void GroupScheduler::StartTransaction(Transaction transaction) {
  for (const Key& key : transaction.keys) {
    Claim& claim = claims_[key.hash];
    ++claim.operation_count;
    if (transaction.IsLocked(key)) ++claim.locked_count;
  }
  std::vector<Operation> operations = std::move(transaction.operations);
  CallOptions options = std::move(transaction.options);
  client_.Execute(std::move(operations), std::move(options),
                  [weak_self = std::weak_ptr(self_),
                   transaction = std::move(transaction)](Result result) mutable {
                    // First, so that the waiters go before the members' next groups.
                    if (const auto self = weak_self.lock()) {
                      (*self)->ReleaseKeys(transaction);
                    }
                    DistributeResult(transaction, std::move(result));
                  });
}

void GroupScheduler::ReleaseKeys(const Transaction& transaction) {
  bool has_waiters = false;
  for (const Key& key : transaction.keys) {
    const auto iterator = claims_.find(key.hash);
    if (transaction.IsLocked(key)) --iterator->second.locked_count;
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

void GroupScheduler::DistributeResult(Transaction& transaction, Result result) {
  if (transaction.members.size() == 1)
    return transaction.members[0].done(std::move(result), /*is_shared=*/false);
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
    member.done(std::move(own), /*is_shared=*/true);
    begin = end;
  }
}

}  // namespace pairkv::resp
