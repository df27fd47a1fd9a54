#include "resp/pipeline.h"

#include <algorithm>
#include <utility>

#include "protocol/keys.h"
#include "protocol/operation_traits.h"

namespace pairkv::resp {
namespace {

constexpr size_t kMaxReplyBytes = size_t{16} << 20U;
constexpr size_t kMaxSmallReplyBytes = size_t{64} << 10U;

}  // namespace

size_t GetMaxReplyBytes(const ServerState& server) {
  if (!server.IsUnderBufferPressure()) return kMaxReplyBytes;
  return std::min(kMaxSmallReplyBytes, 1 + server.GetBufferShare() / 4);
}

Pipeline::Pipeline(ServerState& server, Connection& connection, Callback on_progress)
    : server_(server), connection_(connection), on_progress_(std::move(on_progress)) {}

void Pipeline::AddTask(Task task) {
  if (!task.plan.NeedsCall() && !task.query) {
    if (!queue_.empty()) return queue_.AppendReply(task.encoded_reply);
    block_replies_ += task.encoded_reply;
    if (!task.is_inside_block) FlushBlockReplies();
    return;
  }
  QueuedTask& queued = queue_.AddTask(std::move(task));
  queued.is_refused = unknown_writes_.RefuseTask(queued.task);
  deadlines_.SetDeadline(queued);
}

void Pipeline::FlushBlockReplies() {
  if (block_replies_.empty()) return;
  connection_.GetOutput().Append(block_replies_);
  block_replies_.clear();
}

void Pipeline::FlushReplies() {
  if (queue_.empty() || queue_.tasks().front().state == QueuedTask::State::kDone) {
    FlushBlockReplies();
  }
  queue_.FlushReplies([this]() -> ByteBuffer& { return connection_.GetOutput(); });
}

void Pipeline::RestartDeadlines() {
  for (QueuedTask& queued : queue_.tasks()) {
    if (queued.state == QueuedTask::State::kWaiting) deadlines_.SetDeadline(queued);
  }
}

void Pipeline::RefuseTasks() {
  for (QueuedTask& queued : queue_.tasks()) queued.is_refused = true;
}

bool Pipeline::IsFull() const {
  const size_t available_bytes =
      server_.IsUnderBufferPressure() ? server_.GetBufferShare() : server_.options.max_buffer_bytes;
  return queue_.IsFull() || queue_.GetBufferedBytes() > available_bytes / 4;
}

void Pipeline::StartTasks() {
  if (budget_.is_waiting()) return;
  budget_timer_.Stop();
  while (!planner_.is_waiting() && !budget_.is_waiting()) {
    QueuedTask* first = queue_.FindStartableTask(GetMaxReplyBytes(server_));
    if (first == nullptr) break;
    StartTask(*first);
  }
  if (budget_.is_waiting()) return budget_timer_.Start(server_.options.reply_timeout);
  budget_.CancelRequest();
}

void Pipeline::StartTask(QueuedTask& first) {
  const Plan& plan = first.task.plan;
  if (plan.GetWatchCheckCount() > 0 && plan.watch_list->has_failed && plan.token.empty()) {
    return FailTask(first, {.outcome = Outcome::kCheckFailed});
  }
  const Duration timeout = deadlines_.ComputeTimeout(first);
  // The reply of a write cannot be refused afterwards.
  const bool lacks_reply_space =
      plan.has_writes && plan.value_count > 0 && server_.IsOverBufferLimit();
  if (timeout == Duration() || server_.is_stopping || lacks_reply_space) {
    server_.runtime.counters().Increment("resp_refused_commands");
    // An earlier send of the same token may have applied.
    return FailTask(first,
                    {.outcome = plan.token.empty() ? Outcome::kUnavailable : Outcome::kUnknown});
  }
  if (first.task.query) return StartQuery(first, timeout);
  if (!budget_.TryAdmit(plan.value_count)) return;
  GroupPlanner::Choice choice = planner_.PlanCall(first, timeout, budget_.GetMaxGroupValueCount());
  if (auto* group = std::get_if<GroupPlanner::RunGroup>(&choice)) {
    StartCall(std::move(*group));
  } else if (std::holds_alternative<GroupPlanner::RunAlone>(choice)) {
    StartAlone(first, timeout);
  }
}

void Pipeline::HandleBudgetTimeout() {
  server_.runtime.counters().Increment("resp_reply_budget_timeouts");
  budget_.CancelRequest();
  deadlines_.RecordTimeout(queue_);
  if (QueuedTask* first = queue_.FindStartableTask()) first->is_refused = true;
  on_progress_();
}

void Pipeline::StartQuery(QueuedTask& queued, Duration timeout) {
  queue_.BeginCall({&queued});
  keyspace_reader_ =
      KeyspaceReader::Start(server_, std::move(*queued.task.query), timeout,
                            [this, &queued](std::string encoded_reply, bool has_timed_out) {
                              queue_.EndCall({&queued});
                              if (has_timed_out) deadlines_.RecordTimeout(queue_);
                              queue_.FinishTask(queued, std::move(encoded_reply));
                              keyspace_reader_.reset();
                              on_progress_();
                            });
}

void Pipeline::StartAlone(QueuedTask& queued, Duration timeout) {
  Plan& plan = queued.task.plan;
  for (size_t index = 0; index < plan.GetWatchCheckCount(); ++index) {
    // With a token the cluster must decide, in case of a replay.
    plan.operations[index].number = plan.watch_list->has_failed
                                        ? kImpossibleVersion
                                        : static_cast<int64_t>(plan.watch_list->versions[index]);
  }
  for (const Operation& operation : plan.operations) {
    if (plan.has_writes) queued.moved_key_hashes.push_back(HashBytes(operation.key));
  }
  // A caller that lost a race for a watched key gets the next one. Only a nil reply may rest on a
  // write that is not committed yet, so the block must have no version check of its own.
  const auto version_check_count = static_cast<size_t>(
      std::ranges::count(plan.operations, OpCode::kCheckVersion, &Operation::code));
  const bool queues_for_key = version_check_count > 0 && plan.has_writes && plan.retry_conflicts &&
                              version_check_count == plan.GetWatchCheckCount() &&
                              !plan.watch_list->has_failed;
  StartCall({{&queued},
             std::move(plan.operations),
             {.retry_conflicts = plan.retry_conflicts,
              .token = plan.token,
              .timeout = timeout,
              .retries_failed_check = queues_for_key,
              .rereads_keys = queues_for_key}});
}

void Pipeline::StartCall(GroupPlanner::RunGroup call) {
  queue_.BeginCall(call.batch);
  call.options.pending_write_counts = {unknown_writes_.pending_count()};
  size_t value_count = 0;
  for (const QueuedTask* queued : call.batch) {
    const Plan& plan = queued->task.plan;
    value_count += plan.value_count;
    is_repeatable_ &= !plan.watch_list && (!plan.has_writes || !plan.token.empty());
  }
  auto done = [weak_self = std::weak_ptr(self_), batch = std::move(call.batch), value_count,
               charge = budget_.BeginCall(value_count),
               is_speculative = call.options.single_attempt](const Result& result,
                                                             bool is_shared = false) {
    const auto self = weak_self.lock();
    if (!self) return;
    (*self)->budget_.EndCall(charge, value_count, result.results);
    // An operation's failure may depend on the other tasks of its transaction.
    const bool is_final =
        !is_speculative || (batch.size() == 1 && !is_shared && HasFailedIndex(result));
    (*self)->HandleResult(batch, result, is_final);
  };
  if (call.keys) {
    server_.group_scheduler.ExecuteGroup(*call.keys, std::move(call.operations),
                                         std::move(call.options), std::move(done));
  } else {
    server_.client.Execute(std::move(call.operations), std::move(call.options), std::move(done));
  }
}

void Pipeline::HandleResult(const Batch& batch, const Result& result, bool is_final) {
  queue_.EndCall(batch);
  on_progress_();
  const bool is_conflict_retried = batch.size() == 1 && batch[0]->task.plan.retry_conflicts;
  const bool is_stalled = result.outcome == Outcome::kUnavailable || result.is_unknown() ||
                          (result.outcome == Outcome::kConflict && is_conflict_retried);
  if (is_stalled && deadlines_.IsNearDeadline(*batch[0])) deadlines_.RecordTimeout(queue_);

  if (result.is_committed()) {
    Results results = result.results;
    for (QueuedTask* queued : batch) {
      const size_t count = batch.size() == 1 ? results.size() : queued->task.plan.operations.size();
      CommitTask(*queued, results.first(count));
      results.remove_prefix(count);
    }
    planner_.RecordCommit(batch);
  } else if (result.is_unknown()) {
    HandleUnknownOutcome(batch);
  } else if (is_final) {
    FailTask(*batch[0], result);
  } else {
    planner_.SplitBatch(batch, result);
  }
}

void Pipeline::HandleUnknownOutcome(const Batch& batch) {
  unknown_writes_.AddWrites(batch, queue_, server_.runtime.GetTime());
  for (QueuedTask* queued : batch) {
    const Plan& plan = queued->task.plan;
    const bool may_apply = plan.has_writes || !plan.token.empty();
    FailTask(*queued, {.outcome = may_apply ? Outcome::kUnknown : Outcome::kUnavailable});
  }
}

void Pipeline::CommitTask(QueuedTask& queued, Results results) {
  const Plan& plan = queued.task.plan;
  if (MustRefuseLargeReplies() && !plan.has_writes && plan.token.empty() &&
      CountValueBytes(results) > kMaxSmallReplyBytes) {
    return FailTask(queued, {.outcome = Outcome::kUnavailable});
  }
  if (plan.watch_list && !plan.is_multi) {
    for (size_t index = 0; index < results.size(); ++index) {
      plan.watch_list->versions[plan.watch_offset + index] = results[index].version;
    }
  }
  // The next reply in order skips the scratch buffer, which saves two copies and an allocation.
  FlushReplies();
  const bool is_next = &queued == &queue_.tasks().front();
  if (is_next) FlushBlockReplies();
  ReplyWriter writer(is_next ? connection_.GetOutput() : server_.scratch, queued.task.protocol);
  WriteCommittedReply(plan, results, writer);
  queue_.FinishTask(queued, server_.TakeScratch());
}

void Pipeline::FailTask(QueuedTask& queued, const Result& result) {
  const Plan& plan = queued.task.plan;
  if (plan.watch_list) plan.watch_list->has_failed = true;
  ReplyWriter writer(server_.scratch, queued.task.protocol);
  WriteFailedReply(plan, result, writer);
  queue_.FinishTask(queued, server_.TakeScratch());
  on_progress_();
}

}  // namespace pairkv::resp
