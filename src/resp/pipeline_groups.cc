// The part of Pipeline that merges tasks into groups, and splits a group that failed.
#include <algorithm>
#include <utility>

#include "resp/pipeline.h"

namespace pairkv::resp {
namespace {

// A smaller write locks few keys, and the client's own retries cope with its conflicts.
constexpr size_t kMinScheduledOperationCount = 4;
constexpr uint8_t kMaxScheduledConflictCount = 4;
// Leaves time to read the healthy keys separately when one bucket of a merged read is stalled.
constexpr Duration kMergedReadTimeout = std::chrono::milliseconds(200);
// It does not grow with the conflicts, because the last winner would then keep the hot keys.
constexpr size_t kMaxBackoffTaskCount = 8;
constexpr uint32_t kMaxHotConflictCount = 24;  // Further conflicts halve the group.

}  // namespace

bool Pipeline::TryStartGroup(Entry& first, Duration timeout) {
  using ReadMode = MergeGroup::ReadMode;
  if (first.must_run_alone) return false;
  if (server_.options.merge_reads_with_writes)
    return StartMerged(first, timeout, ReadMode::kLock, merge_limit_);
  return (HasAlternatingWrites(first) &&
          StartMerged(first, timeout, ReadMode::kValidate, merge_limit_)) ||
         StartMerged(first, timeout, ReadMode::kExclude, merge_limit_);
}

Pipeline::Entry* Pipeline::FindMergeCandidate(const Entry& first, size_t& position) {
  if (first.key_hashes.empty()) {
    while (admitted_count_ + ++position < entries_.size()) {
      Entry& entry = entries_[admitted_count_ + position];
      if (entry.state != State::kDone) return entry.task.query ? nullptr : &entry;
    }
    return nullptr;
  }
  const KeyQueue& queue = key_queues_[first.key_hashes[0]];
  if (++position >= queue.size() || queue[position]->key_hashes.size() > 1) return nullptr;
  return queue[position];
}

bool Pipeline::HasAlternatingWrites(const Entry& first) {
  size_t write_run_count = 0;
  size_t entry_count = 0;
  size_t position = 0;
  bool was_write = false;
  for (const Entry* entry = &first; entry != nullptr && ++entry_count <= merge_limit_;
       entry = FindMergeCandidate(first, position)) {
    const bool is_write = entry->task.plan.has_writes;
    if (!std::exchange(was_write, is_write) && is_write &&
        ++write_run_count == MergeGroup::kMinValidatedWriteRunCount) {
      return true;
    }
  }
  return false;
}

bool Pipeline::StartMerged(Entry& first, Duration timeout, MergeGroup::ReadMode read_mode,
                           size_t max_count) {
  // The scheduler is for connections with one call at a time.
  const bool is_scheduled =
      first.key_hashes.empty() && server_.options.max_merged_command_count > 1;
  const bool is_scheduled_alone = is_scheduled && read_mode != MergeGroup::ReadMode::kValidate &&
                                  first.task.plan.has_writes &&
                                  first.task.plan.operations.size() >= kMinScheduledOperationCount;
  size_t position = 0;
  Entry* candidate = max_count > 1 ? FindMergeCandidate(first, position) : nullptr;
  if (candidate == nullptr && !is_scheduled_alone) return false;
  MergeGroup group(server_.client.GetMap(), read_mode);
  if (!group.TryAdd(first.task.plan)) return false;
  const auto is_worthwhile = [&] {
    return group.IsWorthwhile() || (is_scheduled_alone && group.takes_locks());
  };
  GroupScheduler::Keys keys(server_.group_scheduler, read_mode);
  const auto is_blocked = [&] {
    return keys.IsBlocked() && group.takes_locks() && is_worthwhile();
  };
  Batch batch;
  const auto add_entry = [&](Entry& entry) {
    batch.push_back(&entry);
    if (is_scheduled) keys.AddPlan(entry.task.plan);
  };
  add_entry(first);
  while (!is_blocked() && candidate != nullptr && batch.size() < max_count &&
         !candidate->must_run_alone && !candidate->is_refused &&
         group.TryAdd(candidate->task.plan)) {
    add_entry(*candidate);
    candidate = FindMergeCandidate(first, position);
  }
  if (is_blocked()) {
    // A task never waits for a key that only a later one uses.
    if (keys.unclaimed_plan_count() > 0) {
      return StartMerged(first, timeout, read_mode, keys.unclaimed_plan_count());
    }
    // A late task would get its timeout again after the wait.
    return timeout >= kLateTaskTimeout + GroupScheduler::kMaxWait && waiter_.TryWait(keys);
  }
  if (!is_worthwhile()) return false;
  const bool claims_keys = is_scheduled && group.takes_locks();
  if (claims_keys && !server_.group_scheduler.MakeRoom(keys, timeout)) {
    return StartMerged(first, timeout, read_mode, max_count);
  }
  // Writes keep the full timeout, because giving up on them leaves their outcome unknown.
  if (!group.has_writes()) timeout = std::min(timeout, kMergedReadTimeout);
  Execute(std::move(batch), group.CopyOperations(),
          {.retry_conflicts = false,
           .timeout = timeout,
           .single_attempt = true,
           .validates_reads = group.validates_reads()},
          claims_keys ? &keys : nullptr);
  return true;
}

void Pipeline::SplitBatch(const Batch& batch, const Result& result) {
  server_.runtime.counters().Increment("resp_merge_splits");
  if (batch.size() == 1) {
    // One conflict reaches every member of a shared transaction. If they all retried outside the
    // scheduler, they would cause the next ones.
    Entry& entry = *batch[0];
    entry.state = State::kWaiting;
    entry.must_run_alone = result.outcome != Outcome::kConflict ||
                           ++entry.conflict_count == kMaxScheduledConflictCount;
    return;
  }
  const size_t alone_count = DrawBackoffTaskCount(batch, result);
  if (alone_count == 0) {
    // Finding an unavailable bucket by halving would cost a timeout for each step.
    merge_limit_ = result.outcome == Outcome::kUnavailable ? 1 : batch.size() / 2;
  }
  for (size_t index = 0; index < batch.size(); ++index) {
    batch[index]->state = State::kWaiting;
    batch[index]->must_run_alone = index < alone_count;
  }
  if (HasFailedIndex(result)) {
    if (size_t index = result.failed_index; Entry* entry = FindOwner(batch, index)) {
      entry->must_run_alone = true;
    }
  }
  if (!batch[0]->key_hashes.empty()) ready_entries_.push_back(batch[0]);
}

// A smaller group would lock the hot key too, and abort the groups of other servers. A task alone
// has its hot key in the home, so it makes progress while it leaves them time to commit.
size_t Pipeline::DrawBackoffTaskCount(const Batch& batch, const Result& result) {
  if (result.outcome != Outcome::kConflict || hot_conflict_count_ == kMaxHotConflictCount) return 0;
  size_t index = result.failed_index;
  const Entry* entry = FindOwner(batch, index);
  if (entry == nullptr || server_.client.GetKeyHeat(entry->task.plan.operations[index].key) == 0) {
    return 0;
  }
  ++hot_conflict_count_;
  return 1 + server_.runtime.GenerateRandom() % kMaxBackoffTaskCount;
}

Pipeline::Entry* Pipeline::FindOwner(const Batch& batch, size_t& operation_index) {
  for (Entry* entry : batch) {
    const size_t operation_count = entry->task.plan.operations.size();
    if (operation_index < operation_count) return entry;
    operation_index -= operation_count;
  }
  return nullptr;
}

}  // namespace pairkv::resp
