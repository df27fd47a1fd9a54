#include "client/coordinated_commit.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "protocol/script_request.h"

namespace pairkv {
namespace {
constexpr uint32_t kMaxConflictsInLowerQueue = 2;
constexpr uint32_t kMaxPromptScriptMoveCount = 4;
constexpr uint32_t kMaxTokenHomeConflictCount = 8;
}  // namespace

void CoordinatedCommit::SetTransaction(std::span<const Operation> operations,
                                       std::span<const BucketId> buckets, size_t guard_count) {
  operations_ = operations;
  buckets_ = buckets;
  guard_count_ = guard_count;
  validates_reads_ &= !HasScript(operations);
}

bool CoordinatedCommit::ChooseHome() {
  bool allows_one_round = false;
  validates_reads_ = validates_reads_ && !fixed_home_ && ChooseUnusedHome();
  if (queue_home_ && (fixed_home_ || !MayQueueAt(*queue_home_))) queue_home_.reset();
  if (fixed_home_ || queue_home_) {
    home_ = fixed_home_ ? *fixed_home_ : *queue_home_;
  } else if (!validates_reads_) {
    allows_one_round = ChooseHomeByKeys();
  }
  is_two_phase_ =
      std::ranges::any_of(buckets_, [this](BucketId bucket) { return bucket != home_; });
  return allows_one_round && is_two_phase_;
}

bool CoordinatedCommit::ChooseHomeByKeys() {
  // A retry that went to another home would leave the reserved key idle until a timeout.
  const std::optional<size_t> reserved_index =
      options_.retries_failed_check ? context_.homes.ClaimReservation(operations_) : std::nullopt;
  has_reservation_ = reserved_index.has_value();
  if (reserved_index) {
    home_ = buckets_[*reserved_index];
    return false;
  }
  const auto first_write =
      std::ranges::find_if(operations_.subspan(guard_count_), IsWrite, &Operation::code);
  const size_t default_index =
      std::min(static_cast<size_t>(first_write - operations_.begin()), operations_.size() - 1);
  const HomeSelector::Choice choice =
      context_.homes.FindHottestKey(operations_, default_index, context_.now());
  home_ = buckets_[choice.operation_index];
  if (!MayBeHome(home_)) home_ = buckets_[default_index];
  has_hot_home_ = choice.log2_write_rate > 0;
  return choice.log2_write_rate <= context_.options.one_round.max_log2_write_rate;
}

bool CoordinatedCommit::ChooseUnusedHome() {
  const absl::flat_hash_set<BucketId> buckets(buckets_.begin(), buckets_.end());
  const size_t bucket_count = context_.dispatcher.map().bucket_count();
  const size_t first_bucket = context_.runtime.GenerateRandom() % bucket_count;
  // The failure of a node without any of the keys would leave them locked.
  absl::flat_hash_set<std::pair<NodeId, NodeId>> pairs;
  const auto get_pair = [&](BucketId bucket) -> std::pair<NodeId, NodeId> {
    const Route& route = context_.dispatcher.map().GetRoute(bucket);
    return std::minmax(route.primary.node, route.backup.node);
  };
  for (const BucketId bucket : buckets) pairs.insert(get_pair(bucket));
  for (const bool needs_used_pair : {true, false}) {
    for (size_t offset = 0; offset < bucket_count; ++offset) {
      home_ = static_cast<BucketId>((first_bucket + offset) % bucket_count);
      if ((!needs_used_pair || pairs.contains(get_pair(home_))) && !buckets.contains(home_) &&
          !context_.dispatcher.IsSuspect(home_)) {
        return true;
      }
    }
  }
  return false;
}

void CoordinatedCommit::SetBody(std::string body) {
  body_ = std::move(body);
  body_account_.SetBytes(body_.size());
  request_.ReplaceBody(body_);
}

void CoordinatedCommit::Submit(Time node_deadline) {
  submit_time_ = context_.now();
  request_.Submit({.bucket = home_,
                   .body = body_,
                   .is_single_attempt = options_.single_attempt,
                   .mode = ChooseExecuteMode(),
                   .deadline = std::min(call_.deadline(), node_deadline),
                   .sends_deadline = node_deadline != Time::max() || queue_home_ ||
                                     options_.retries_failed_check});
}

ExecuteMode CoordinatedCommit::ChooseExecuteMode() const {
  if (validates_reads_) return ExecuteMode::kUnlocksReads;
  if (queue_home_) return ExecuteMode::kFollowsConflict;
  if (options_.retries_failed_check) return ExecuteMode::kRetriesFailedCheck;
  // A timed retry rarely finds a key free that a merged pipeline locks again and again. The
  // deadline must not pass during the node's wait, which would leave the outcome unknown.
  const bool waits_for_lock = conflict_count_ > 0 && !is_two_phase_ &&
                              call_.deadline() - context_.now() > context_.tuning().repeat_interval;
  return waits_for_lock ? ExecuteMode::kFollowsConflict : ExecuteMode::kPlain;
}

bool CoordinatedCommit::IsQueueTimeout(const Reply& reply) const {
  const Duration max_wait =
      std::min(context_.options.tuning.transaction.max_wait, call_.deadline() - submit_time_);
  return queue_home_ && reply.code == ReplyCode::kOverloaded &&
         context_.now() - submit_time_ >= max_wait / 4;
}

void CoordinatedCommit::RecordFailure() {
  if (is_two_phase_) failed_homes_.insert(home_);
}

// The retry after a failed validation has another home, and may meet this attempt's locks.
bool CoordinatedCommit::StopValidatingReads() {
  if (validates_reads_) RecordFailure();
  return std::exchange(validates_reads_, false);
}

// The dispatcher resends an attempt whose home has left its epoch without telling this call.
bool CoordinatedCommit::MayOwnLock(const ConflictBody& owner) const {
  return failed_homes_.contains(static_cast<BucketId>(owner.owner_home)) ||
         (owner.owner_home == home_ && owner.owner_epoch < request_.epoch());
}

// Contenders that share a home wait in its queue instead of aborting each other. Of two queues that
// conflict, the one with the lower bucket remains. See journal/overlapping-writes.md.
bool CoordinatedCommit::TryFollowOwner(const ConflictBody& owner, BucketId conflict_bucket) {
  const auto owner_home = static_cast<BucketId>(owner.owner_home);
  // A single hot key is better made the home: any other home locks it for a round trip, and so
  // sends its further callers into the queue too. A single conflict needs no queue.
  const bool is_hot = owner.log2_write_rate > 0;
  const bool expects_conflicts = queue_home_ || (has_hot_home_ ? is_hot && conflict_bucket != home_
                                                               : !is_hot && conflict_count_ > 0);
  // The calls of a busy queue hardly conflict, and so would never join that of this call.
  const bool stays =
      queue_home_ && (*queue_home_ == owner_home ||
                      (*queue_home_ < owner_home && conflict_count_ < kMaxConflictsInLowerQueue));
  if (!is_two_phase_ || !expects_conflicts || stays || !MayQueueAt(owner_home) ||
      !MayBeHome(owner_home)) {
    return false;
  }
  context_.CountEvent("client_queued_retries");
  queue_home_ = owner_home;
  ++conflict_count_;
  return true;
}

// A script can join only the queues at its own keys, so several queues may remain and abort each
// other's attempts.
bool CoordinatedCommit::IsBetweenQueues() const {
  return queue_home_ && conflict_count_ > kMaxPromptScriptMoveCount && HasScript(operations_);
}

// Only a common home recognizes two sends of one token, and each client chooses the home by its own
// write rates. At the first conflict only one of two sends moves, so that they do not swap homes.
bool CoordinatedCommit::TryJoinOtherSend(const ConflictBody& owner) {
  const auto owner_home = static_cast<BucketId>(owner.owner_home);
  if (options_.token.empty() || !owner.owner_sequence.empty() || owner_home == home_ ||
      std::ranges::count(buckets_, owner_home) == 0 || !MayBeHome(owner_home) ||
      conflict_count_ >= kMaxTokenHomeConflictCount) {
    return false;
  }
  fixed_home_ = conflict_count_++ == 0 ? std::min(home_, owner_home) : owner_home;
  return true;
}

// Only the home has all writes of a script, so its loss must concern one of the script's keys.
bool CoordinatedCommit::MayBeHome(BucketId bucket) const {
  return !HasScript(operations_) || std::ranges::count(buckets_.subspan(guard_count_), bucket) > 0;
}

// The deadline must not pass during the node's wait, which would leave the outcome unknown.
bool CoordinatedCommit::MayQueueAt(BucketId home) const {
  if (!options_.retry_conflicts || options_.retries_failed_check ||
      home >= context_.dispatcher.map().bucket_count() || context_.dispatcher.IsSuspect(home)) {
    return false;
  }
  return call_.deadline() - context_.now() > context_.tuning().repeat_interval;
}

}  // namespace pairkv
