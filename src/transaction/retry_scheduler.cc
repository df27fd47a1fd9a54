#include "transaction/retry_scheduler.h"

#include <algorithm>

#include "protocol/keys.h"
#include "protocol/provisional_version.h"
#include "protocol/read_reservation.h"

namespace pairkv {
namespace {

constexpr size_t kMaxExpiredGrantCount = 4096;
// That many stale retries in a row suspend a key's reservations for this many grant timeouts.
constexpr size_t kMaxStaleRetryCount = 8;
constexpr int kStaleRetryTimeoutFactor = 20;

bool IsKeyVersionCheck(const OperationView& operation) {
  return operation.code == OpCode::kCheckVersion && (operation.flags & kOnField) == 0;
}

// Returns the indexes of the version checks that precede every other operation of the caller. Only
// these are queued, because any other failure must be reported in request order.
auto GetLeadingChecks(const SplitTransaction& transaction) {
  const OperationList& operations = transaction.operations();
  const auto* first = std::ranges::find_if_not(operations, IsTokenKey, &OperationView::key);
  // A queued check must see the stored version, and the operations before `first` may write a
  // token.
  const auto* last = std::find_if(first, operations.end(), [](const OperationView& operation) {
    return !IsKeyVersionCheck(operation) || IsTokenKey(operation.key);
  });
  return std::pair(static_cast<uint32_t>(first - operations.begin()),
                   static_cast<uint32_t>(last - operations.begin()));
}

bool HaveSameLeadingChecks(const SplitTransaction& left, const SplitTransaction& right) {
  const auto [begin, end] = GetLeadingChecks(left);
  return GetLeadingChecks(right) == std::pair(begin, end) &&
         std::ranges::equal(OperationSpan(left.operations()).first(end),
                            OperationSpan(right.operations()).first(end), {}, &OperationView::key,
                            &OperationView::key);
}

// Returns the new value of `key` if the only write in the home of `transaction` is a plain kSet.
std::optional<std::string_view> FindWrittenValue(const SplitTransaction& transaction,
                                                 std::string_view key) {
  std::optional<std::string_view> value;
  for (const OperationView& operation : transaction.GetOperations(transaction.home_part())) {
    if (!IsWrite(operation.code)) continue;
    if (value || operation.code != OpCode::kSet || operation.key != key || operation.flags != 0 ||
        operation.number != 0) {
      return std::nullopt;
    }
    value = operation.value;
  }
  return value;
}

}  // namespace

bool IsRetried(const Attempt& attempt, const Verdict& verdict) {
  return attempt.mode == ExecuteMode::kRetriesFailedCheck &&
         verdict.code == ReplyCode::kCheckFailed &&
         IsKeyVersionCheck(attempt.transaction->operations()[verdict.failed_index]);
}

bool RereadsKeys(const Attempt& attempt) {
  return std::ranges::any_of(attempt.transaction->operations(), [](const OperationView& operation) {
    return IsKeyVersionCheck(operation) && (operation.flags & kRetryRereadsKeys) != 0;
  });
}

// A retry comes from the same client, checks the same keys, and has read the reported version or a
// later one. Other calls of that client may have read the same version.
Ticket RetryScheduler::ClaimReservation(const Caller& caller, const Bucket& home,
                                        const SplitTransaction& transaction) {
  if (IsReadReservationRequest(transaction.operations())) {
    const OperationView& request = transaction.operations()[0];
    if ((request.flags & kRetryRereadsKeys) == 0) HandleReleaseRequest(caller, request);
    return 0;
  }
  for (auto [index, end] = GetLeadingChecks(transaction); index < end; ++index) {
    const OperationView& check = transaction.operations()[index];
    const Ticket ticket = table_.FindHolder(check.key);
    if (ticket == 0) continue;
    Entry& entry = entries_.at(ticket);
    const Attempt& holder = *entry.attempt;
    if (holder.state() != AttemptState::kAwaitingRetry ||
        holder.home != BucketEpoch{home.id, home.primary_epoch}) {
      continue;
    }
    const bool is_current = IsCurrent(check, home);
    const auto checked_version = static_cast<uint64_t>(check.number);
    const bool follows_report =
        RereadsKeys(holder) ? RemoveEpoch(checked_version) >= RemoveEpoch(entry.reported_version)
                            : checked_version == entry.reported_version;
    const bool is_retry = !entry.awaits_release && holder.caller.client_id == caller.client_id &&
                          (follows_report || is_current) &&
                          HaveSameLeadingChecks(*holder.transaction, transaction);
    // A WATCH caller has not promised to retry, so the key goes to the first one that is current.
    if (is_retry || (is_current && (check.flags & kRetryRereadsKeys) != 0 && RereadsKeys(holder))) {
      if (RereadsKeys(holder)) CountRereadingRetry(check.key, is_current);
      entry = {&holder, index};
      table_.RecordRetry(ticket, context_.GetTime());
      return ticket;
    }
  }
  return 0;
}

void RetryScheduler::CountRereadingRetry(std::string_view key, bool is_current) {
  if (stale_retries_.size() >= kMaxExpiredGrantCount) stale_retries_.clear();
  StaleRetries& stale = stale_retries_[HashBytes(key)];
  stale.count = is_current ? 0 : stale.count + 1;
  if (stale.count < kMaxStaleRetryCount) return;
  stale.no_grant_end_time =
      context_.GetTime() + kStaleRetryTimeoutFactor * context_.tuning.grant_timeout;
}

bool RetryScheduler::TryEnqueue(const Attempt& attempt, const Bucket& home,
                                std::optional<uint32_t> failed_index) {
  if (attempt.mode != ExecuteMode::kRetriesFailedCheck) return false;
  const SplitTransaction& transaction = *attempt.transaction;
  const bool precedes_read = IsReadReservationRequest(transaction.operations());
  if (precedes_read && !RereadsKeys(attempt)) return false;
  const auto [begin, end] = GetLeadingChecks(transaction);
  for (uint32_t part_index = 0; part_index < transaction.home_part().size(); ++part_index) {
    const uint32_t index = transaction.GetRequestIndex(transaction.home_part(), part_index);
    if (index < begin || index >= end) continue;
    const std::string_view key = transaction.operations()[index].key;
    const bool is_contended =
        failed_index ? index == *failed_index
                     : table_.IsContended(key) || context_.evaluator.GetWriteRate(key) != 0;
    // The first writer locks the key itself if it repeats its round at a FixedTime.
    const PreparedWrite* owner = home.state.FindLock(key);
    const bool has_foreign_lock = owner != nullptr && (owner->entry.attempt.home != home.id ||
                                                       table_.FindLastWriter(key) == 0);
    if ((!is_contended || has_foreign_lock) && !precedes_read) continue;
    RemoveAttempt(attempt);
    if (const auto expired = expired_grant_times_.find(attempt.caller.client_id);
        expired != expired_grant_times_.end() &&
        context_.GetTime() - expired->second < context_.tuning.grant_timeout) {
      expired_grant_times_.erase(expired);
    }
    entries_[attempt.ticket] = {&attempt, index};
    table_.AddWaiter(key, attempt.ticket, !RereadsKeys(attempt), context_.GetTime());
    return true;
  }
  return false;
}

RetryScheduler::Position RetryScheduler::AdvancePosition(const Attempt& attempt, Bucket& home) {
  if (table_.GetPosition(attempt.ticket) == Position::kHolder) {
    Entry& entry = entries_.at(attempt.ticket);
    entry = {&attempt, entry.check_index};
    const std::optional<ResultView> pending_value = ReadPendingValue(home, entry.GetCheck().key);
    if (IsCurrent(entry.GetCheck(), home)) {
      if (context_.tuning.max_pending_writer_count > 0 && entry.GetCheck().number != 0) {
        entry.value = FindWrittenValue(*attempt.transaction, entry.GetCheck().key);
      }
      table_.AddWriter(attempt.ticket, entry.value.has_value(), context_.GetTime());
    } else if (!pending_value && table_.FindLastWriter(entry.GetCheck().key) != 0) {
      // That writer's version has no provisional form, so the check is evaluated after its outcome.
      table_.AddWriter(attempt.ticket, /*has_known_value=*/false, context_.GetTime());
    } else if (!ReportFailedCheck(entry, home, pending_value)) {
      RemoveAttempt(attempt);
    }
  }
  return table_.GetPosition(attempt.ticket);
}

Evaluation RetryScheduler::ApplyReservedVersion(const Attempt& attempt, const Bucket& home,
                                                const Evaluation& evaluation) {
  const auto entry = entries_.find(attempt.ticket);
  if (entry == entries_.end() || !entry->second.reservation) return evaluation;
  context_.node.CountEvent("speculative_values_committed");
  return context_.evaluator.reserved_versions().ApplyReservation(*entry->second.reservation, home,
                                                                 evaluation);
}

void RetryScheduler::RemoveAttempt(const Attempt& attempt, bool has_committed) {
  if (has_committed) ReleaseCheckedKeys(attempt.transaction->operations());
  const auto entry = entries_.extract(attempt.ticket);
  if (entry.empty()) return;
  if (attempt.state() == AttemptState::kAwaitingRetry &&
      (!RereadsKeys(attempt) || entry.mapped().awaits_release) &&
      table_.GetPosition(attempt.ticket) == Position::kNone) {
    if (expired_grant_times_.size() >= kMaxExpiredGrantCount) expired_grant_times_.clear();
    expired_grant_times_[attempt.caller.client_id] = entry.mapped().report_time;
  }
  table_.RemoveTicket(attempt.ticket, has_committed, context_.GetTime());
}

void RetryScheduler::HandleReleaseRequest(const Caller& caller, const OperationView& request) {
  expired_grant_times_.erase(caller.client_id);
  Entry* entry = FindReadReservation(request.key);
  if (entry != nullptr && entry->GetCheck().field == request.field) ReleaseReadReservation(*entry);
}

void RetryScheduler::ReleaseCheckedKeys(OperationSpan operations) {
  if (entries_.empty()) return;
  for (const OperationView& operation : operations) {
    if (operation.code != OpCode::kCheckVersion) continue;
    if (Entry* entry = FindReadReservation(operation.key)) ReleaseReadReservation(*entry);
  }
}

RetryScheduler::Entry* RetryScheduler::FindReadReservation(std::string_view key) {
  const auto entry = entries_.find(table_.FindHolder(key));
  return entry != entries_.end() && entry->second.awaits_release ? &entry->second : nullptr;
}

void RetryScheduler::ReleaseReadReservation(Entry& entry) {
  entry.awaits_release = false;
  table_.RevokeGrant(entry.attempt->ticket);
}

std::optional<ResultView> RetryScheduler::ReadPendingValue(Bucket& home, std::string_view key) {
  const Ticket writer = table_.FindLastWriter(key);
  if (writer == 0) return std::nullopt;
  Entry& entry = entries_.at(writer);
  if (!entry.value || entry.attempt->home.epoch != home.primary_epoch) return std::nullopt;
  if (!entry.reservation) {
    entry.reservation = context_.evaluator.reserved_versions().ReserveVersion(home);
  }
  const uint64_t version = home.state.table().ToClientVersion(entry.reservation->index);
  const std::optional<uint64_t> provisional =
      ProvisionalVersion{home.primary_epoch, version}.Encode();
  if (!provisional) return std::nullopt;
  return ResultView{true, context_.evaluator.GetWriteRate(key), *provisional, 0, *entry.value};
}

bool RetryScheduler::IsCurrent(const OperationView& check, const Bucket& home) const {
  const KeyTable& table = home.state.table();
  const LogIndex version = ResolveCheckedVersion(check, home);
  if (table.MayHaveDeletedKey(check.key, check.value)) return false;
  const Ticket writer = table_.FindLastWriter(check.key);
  if (writer == 0) return version == table.Find(check.key).version;
  const auto& reservation = entries_.at(writer).reservation;
  return reservation && version == table.ToClientVersion(reservation->index);
}

// The reply does not wait for the key's last write to commit, which would double the holder's time.
bool RetryScheduler::ReportFailedCheck(Entry& entry, Bucket& home,
                                       const std::optional<ResultView>& pending_value) {
  const OperationView& check = entry.GetCheck();
  const Caller& caller = entry.attempt->caller;
  const Verdict verdict{ReplyCode::kCheckFailed, ErrorCode::kNone, entry.check_index};
  if (IsReadReservationRequest(entry.attempt->transaction->operations())) {
    entry.awaits_release = true;
    table_.ExtendGrant(entry.attempt->ticket);
    context_.Respond(caller, verdict,
                     context_.EncodeTemporary(ResultView{.number = kReadReservationGranted}));
  } else if (pending_value) {
    context_.node.CountEvent("speculative_grants");
    entry.reported_version = pending_value->version;
    context_.Respond(caller, verdict, context_.EncodeTemporary(*pending_value));
  } else {
    if (home.state.FindLock(check.key) != nullptr) return false;
    Evaluation evaluation = context_.evaluator.Evaluate(home, {&check, 1});
    if (evaluation.verdict.code != ReplyCode::kCheckFailed) return false;
    evaluation.verdict = verdict;
    const std::optional<uint64_t> version = context_.RespondProvisionally(home, caller, evaluation);
    if (!version) context_.RespondWhenCommitted(home, caller, evaluation, /*has_written=*/false);
    entry.reported_version = version.value_or(home.state.table().Find(check.key).version);
  }
  entry.report_time = context_.GetTime();
  const auto stale = stale_retries_.find(HashBytes(check.key));
  const bool is_grant_useless = stale != stale_retries_.end() && RereadsKeys(*entry.attempt) &&
                                entry.report_time < stale->second.no_grant_end_time;
  if (is_grant_useless || expired_grant_times_.contains(caller.client_id)) {
    context_.node.CountEvent("grants_revoked");
    table_.RevokeGrant(entry.attempt->ticket);
  }
  contention_.RecordGrant(home.id);
  return true;
}

}  // namespace pairkv
