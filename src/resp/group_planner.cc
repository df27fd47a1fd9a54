#include "resp/group_planner.h"

#include <algorithm>
#include <utility>

namespace pairkv::resp {
namespace {

using ReadMode = MergeGroup::ReadMode;

// Returns the task of an operation of `batch`, and makes `operation_index` relative to that task.
QueuedTask* FindOwner(const Batch& batch, size_t& operation_index) {
  for (QueuedTask* queued : batch) {
    const size_t operation_count = queued->task.plan.operations.size();
    if (operation_index < operation_count) return queued;
    operation_index -= operation_count;
  }
  return nullptr;
}

}  // namespace

GroupPlanner::GroupPlanner(ServerState& server, TaskQueue& queue, Callback on_wake)
    : server_(server),
      queue_(queue),
      waiter_(server.group_scheduler,
              [this, on_wake = std::move(on_wake)](bool has_timed_out) mutable {
                if (has_timed_out) queue_.FindStartableTask()->must_run_alone = true;
                on_wake();
              }) {}

GroupPlanner::Choice GroupPlanner::PlanCall(QueuedTask& first, Duration timeout,
                                            size_t max_task_count, size_t max_value_count) {
  if (first.must_run_alone) return RunAlone{};
  const Limits limits{timeout, std::min(max_task_count, max_task_count_), max_value_count};
  if (server_.options.merge_reads_with_writes) return PlanGroup(first, ReadMode::kLock, limits);
  if (HasAlternatingWrites(first)) {
    Choice choice = PlanGroup(first, ReadMode::kValidate, limits);
    if (!std::holds_alternative<RunAlone>(choice)) return choice;
  }
  return PlanGroup(first, ReadMode::kExclude, limits);
}

bool GroupPlanner::HasAlternatingWrites(const QueuedTask& first) {
  size_t write_run_count = 0;
  size_t task_count = 0;
  size_t position = 0;
  bool was_write = false;
  for (const QueuedTask* queued = &first; queued != nullptr && ++task_count <= max_task_count_;
       queued = queue_.FindNextInGroup(first, position)) {
    const bool is_write = queued->task.plan.has_writes;
    if (!std::exchange(was_write, is_write) && is_write &&
        ++write_run_count == MergeGroup::kMinValidatedWriteRunCount) {
      return true;
    }
  }
  return false;
}

GroupPlanner::Choice GroupPlanner::PlanGroup(QueuedTask& first, ReadMode read_mode, Limits limits) {
  const Plan& plan = first.task.plan;
  // The scheduler is for connections with one call at a time.
  const bool is_scheduled =
      first.key_hashes.empty() && server_.options.max_merged_command_count > 1;
  const bool is_scheduled_alone = is_scheduled && read_mode != ReadMode::kValidate &&
                                  plan.has_writes && plan.token.empty() &&
                                  plan.operations.size() >= tuning_.min_scheduled_operation_count;
  size_t position = 0;
  QueuedTask* next = limits.task_count > 1 ? queue_.FindNextInGroup(first, position) : nullptr;
  if (next == nullptr && !is_scheduled_alone) return RunAlone{};
  MergeGroup group(server_.client.GetMap(), read_mode, limits.value_count);
  if (!group.TryAddPlan(plan)) return RunAlone{};

  const auto should_merge = [&] {
    return group.ShouldMerge() || (is_scheduled_alone && group.takes_locks());
  };
  GroupKeys keys(server_.client, server_.group_scheduler.claims(), read_mode);
  const auto is_blocked = [&] { return keys.IsBlocked() && group.takes_locks() && should_merge(); };
  RunGroup call;
  const auto add_task = [&](QueuedTask& queued) {
    call.batch.push_back(&queued);
    if (is_scheduled) keys.AddPlan(queued.task.plan);
  };
  add_task(first);
  while (!is_blocked() && next != nullptr && call.batch.size() < limits.task_count &&
         !next->must_run_alone && !next->is_refused && next->is_filtered == first.is_filtered &&
         group.TryAddPlan(next->task.plan)) {
    add_task(*next);
    next = queue_.FindNextInGroup(first, position);
  }

  if (is_blocked()) {
    // A task never waits for a key that only a later one uses.
    limits.task_count = keys.unclaimed_plan_count();
    if (limits.task_count > 0) return PlanGroup(first, read_mode, limits);
    has_waited_ = true;
    // A late task would get its timeout again after the wait.
    const bool has_time = limits.timeout >= tuning_.late_call_timeout + tuning_.stall_timeout;
    return has_time && waiter_.TryWait(keys) ? Choice(WaitForKeys{}) : RunAlone{};
  }
  if (!should_merge()) return RunAlone{};
  if (is_scheduled && group.takes_locks()) {
    if (server_.group_scheduler.StartIncompatibleGroups(keys, limits.timeout)) {
      return PlanGroup(first, read_mode, limits);
    }
    call.keys.emplace(std::move(keys));
  }
  call.operations = group.CopyOperations();
  // Writes keep the full timeout, because giving up on them leaves their outcome unknown.
  if (!group.has_writes()) limits.timeout = std::min(limits.timeout, tuning_.stall_timeout);
  // A group must not wait for a lock that only its later tasks need. Single tasks retry together,
  // so that each server is one contender.
  call.options = {.retry_conflicts = call.batch.size() == 1,
                  .timeout = limits.timeout,
                  .single_attempt = true,
                  .is_merged = call.batch.size() > 1,
                  .validates_reads = group.validates_reads(),
                  .token_blocks = group.ListTokenBlocks()};
  return call;
}

void GroupPlanner::RecordCommit(const Batch& batch) {
  if (batch.size() > 1) hot_conflict_count_ = 0;
  max_task_count_ =
      std::min(max_task_count_ + 1 + batch.size() / 4, server_.options.max_merged_command_count);
}

void GroupPlanner::SplitBatch(const Batch& batch, const Result& result) {
  server_.runtime.counters().Increment("resp_merge_splits");
  if (batch.size() == 1) {
    // One conflict reaches every member of a shared transaction. If they all retried outside the
    // scheduler, they would cause the next ones.
    batch[0]->must_run_alone = result.outcome != Outcome::kConflict ||
                               ++batch[0]->conflict_count >= tuning_.max_scheduled_conflict_count;
    return;
  }
  const size_t alone_count = DrawBackoffTaskCount(batch, result);
  if (alone_count == 0) {
    // Finding an unavailable bucket by halving would cost a timeout for each step.
    max_task_count_ = result.outcome == Outcome::kUnavailable ? 1 : batch.size() / 2;
  }
  for (size_t index = 0; index < batch.size(); ++index) {
    batch[index]->must_run_alone = index < alone_count;
  }
  if (!HasFailedIndex(result)) return;
  if (size_t index = result.failed_index; QueuedTask* owner = FindOwner(batch, index)) {
    owner->must_run_alone = true;
  }
}

// A smaller group would lock the hot key too, and abort the groups of other servers. A task alone
// has its hot key in the home, so it makes progress while it leaves them time to commit.
size_t GroupPlanner::DrawBackoffTaskCount(const Batch& batch, const Result& result) {
  if (result.outcome != Outcome::kConflict ||
      hot_conflict_count_ == tuning_.max_hot_conflict_count) {
    return 0;
  }
  size_t index = result.failed_index;
  const QueuedTask* owner = FindOwner(batch, index);
  if (owner == nullptr ||
      server_.client.GetKeyWriteRate(owner->task.plan.operations[index].key) == 0) {
    return 0;
  }
  ++hot_conflict_count_;
  return 1 + server_.runtime.GenerateRandom() % tuning_.max_backoff_command_count;
}

}  // namespace pairkv::resp
