#include "resp/pipeline.h"

#include <algorithm>
#include <utility>

#include "protocol/keys.h"
#include "protocol/operation_traits.h"
#include "resp/client_list.h"
#include "resp/output_monitor.h"

namespace pairkv::resp {
namespace {

constexpr Duration kSpacePollInterval = std::chrono::milliseconds(20);

bool MayApply(const QueuedTask* queued) {
  const Plan& plan = queued->task.plan;
  return plan.has_writes || (!plan.token.empty() && !plan.looks_up_token);
}

// Omits the parts of a reply that are no larger than its command, which is already counted.
size_t EstimateReplyBytes(Results results) {
  constexpr size_t kItemHeaderBytes = 8;
  size_t byte_count = CountValueBytes(results);
  for (const OperationResult& result : results)
    byte_count += kItemHeaderBytes * result.items.size();
  return byte_count;
}

}  // namespace

Pipeline::Pipeline(ServerState& server, const SessionState& session, Connection& connection,
                   Callback on_progress, Callback on_large_reply)
    : server_(server),
      session_(session),
      connection_(connection),
      on_progress_(std::move(on_progress)),
      on_large_reply_(std::move(on_large_reply)) {}

void Pipeline::AddTask(Task&& task, Time arrival_time) {
  is_inside_block_ = task.is_inside_block;
  if (task.is_block_remainder) RefuseBlockRemainder();
  const bool is_answered = !task.plan.NeedsCall() && !task.query;
  if (is_answered || shedder_.TryRefuseNewTask(task)) {
    const std::string_view reply = is_answered ? task.encoded_reply : shedder_.GetRefusalReply();
    if (!queue_.empty()) return queue_.AppendReply(reply);
    block_replies_ += reply;
    if (!task.is_inside_block) FlushBlockReplies();
    return;
  }
  QueuedTask& queued = queue_.AddTask(std::move(task));
  unknown_writes_.OnTaskArrived(queued);
  deadlines_.SetDeadline(queued, arrival_time);
  shedder_.OnTaskQueued(queued);
}

void Pipeline::RefuseBlockRemainder() {
  for (size_t index = queue_.tasks().size(); index > 0; --index) {
    QueuedTask& queued = queue_.tasks()[index - 1];
    if (std::exchange(queued.task.is_block_remainder, true)) return;
    const Plan& plan = queued.task.plan;
    if (plan.has_writes && plan.token.empty())
      queued.is_refused = queued.follows_unknown_write = true;
  }
}

void Pipeline::FlushBlockReplies() {
  if (block_replies_.empty()) return;
  connection_.GetOutput().Append(block_replies_);
  block_replies_.clear();
}

void Pipeline::FlushReplies() {
  // A client that has the reply to MULTI would resend the rest of the block as plain commands.
  is_repeatable_ &= !is_inside_block_ || !server_.options.HasTokenlessKeys();
  if (queue_.empty() || queue_.tasks().front().state == QueuedTask::State::kDone) {
    FlushBlockReplies();
  }
  queue_.FlushReplies([this]() -> ByteBuffer& { return connection_.GetOutput(); });
}

void Pipeline::RestartDeadlines() {
  for (QueuedTask& queued : queue_.tasks()) {
    if (queued.state == QueuedTask::State::kWaiting) {
      deadlines_.SetDeadline(queued, server_.runtime.GetTime());
    }
  }
}

void Pipeline::RefuseTasks() {
  for (QueuedTask& queued : queue_.tasks()) queued.is_refused = true;
}

void Pipeline::RefuseWrites() {
  for (QueuedTask& queued : queue_.tasks()) queued.is_refused |= queued.task.plan.has_writes;
}

bool Pipeline::IsFull() const {
  const size_t available_bytes =
      server_.buffers.IsUnderPressure() ? server_.GetBufferShare() : server_.buffers.limit_bytes();
  return queue_.IsFull() || queue_.GetBufferedBytes() > available_bytes / 4;
}

void Pipeline::StartTasks(bool is_stopping) {
  if (budget_.is_waiting() && !is_stopping) return;
  if (is_stopping) budget_.CancelRequest();
  budget_timer_.Stop();
  space_timer_.Stop();
  while (!planner_.is_waiting() && !space_timer_.is_running() && !stale_blocks_.is_running()) {
    QueuedTask* first = queue_.FindStartableTask(GetMaxReplyBytes(server_));
    if (first == nullptr || !StartTask(*first, is_stopping)) break;
    if (budget_.is_waiting()) return budget_timer_.Start(deadlines_.ComputeMaxWait(*first));
  }
  budget_.CancelRequest();
}

bool Pipeline::StartTask(QueuedTask& first, bool is_stopping) {
  const Plan& plan = first.task.plan;
  if (plan.GetWatchCheckCount() > 0 && plan.token.empty() && plan.watch_list->has_failed) {
    FailTask(first, {.outcome = Outcome::kCheckFailed});
    return true;
  }
  if (shedder_.TryRefuseWaitingTask(first)) {
    queue_.FinishTask(first, std::string(shedder_.GetRefusalReply()));
    on_progress_();
    return true;
  }
  const Duration timeout = deadlines_.ComputeTimeout(first);
  if (timeout == Duration() || is_stopping ||
      (plan.has_writes && !server_.buffers.HasRequestSpace(first.byte_count))) {
    server_.runtime.counters().Increment("resp_refused_commands");
    // An earlier send of the same token or block may have applied.
    const bool is_unknown =
        !plan.token.empty() || (plan.has_writes && first.task.is_block_remainder);
    FailTask(first, {.outcome = is_unknown ? Outcome::kUnknown : Outcome::kUnavailable});
    return true;
  }
  // The others may be refused instead, or have no time left for a wait.
  const bool is_scheduled =
      first.key_hashes.empty() && first.ticket == LoadShedder::kNoTicket && !first.follows_timeout;
  // The task of a failed group keeps its grant, so that each wait ends with a reply.
  const size_t max_task_count = is_scheduled && first.call_time == Time()
                                    ? backlog_account_.RequestCall(first.task.receive_time)
                                    : SIZE_MAX;
  if (max_task_count == 0) return false;
  if (is_scheduled && stale_blocks_.TryStartPass(first, timeout, max_task_count)) {
    backlog_account_.BeginCall();
  } else {
    StartAdmittedTask(first, timeout, max_task_count);
  }
  return true;
}

void Pipeline::StartAdmittedTask(QueuedTask& first, Duration timeout, size_t max_task_count) {
  const Plan& plan = first.task.plan;
  if (first.task.query) return StartQuery(first, timeout);
  if (const size_t shortage_bytes = GetShortageBytes(first); shortage_bytes > 0) {
    server_.buffers.RecordShortage(shortage_bytes);
    return WaitForSpace(first, timeout);
  }
  // Its predicted size is only a guess, and would keep the budget from reads that can be answered.
  first.is_outside_budget =
      !budget_.has_sample() && plan.value_count > 0 && server_.NeedsSuspectBucket(plan);
  if (first.is_outside_budget) return StartAlone(first, timeout);
  if (!budget_.TryAdmit(plan.value_count)) return;
  GroupPlanner::Choice choice =
      planner_.PlanCall(first, timeout, max_task_count, budget_.GetMaxGroupValueCount());
  if (auto* group = std::get_if<GroupPlanner::RunGroup>(&choice)) {
    StartCall(std::move(*group));
  } else if (std::holds_alternative<GroupPlanner::RunAlone>(choice)) {
    StartAlone(first, timeout);
  }
}

size_t Pipeline::GetShortageBytes(const QueuedTask& queued) const {
  const BufferPool& buffers = server_.buffers;
  const size_t value_count = queued.task.plan.value_count;
  if (!buffers.IsUnderPressure() || value_count == 0) return 0;
  if (!MayApply(&queued)) {
    return buffers.HasReadReplySpace(queued.dropped_reply_bytes) ? 0 : queued.dropped_reply_bytes;
  }
  if (write_reply_bytes_)
    return buffers.CanStartWrite(*write_reply_bytes_) ? 0 : *write_reply_bytes_;
  // A prediction from other commands delays a write, but does not refuse it.
  const bool is_wait_over =
      queued.space_deadline &&
      server_.runtime.GetTime() + server_.options.reply_timeout * 3 / 4 >= *queued.space_deadline;
  const size_t byte_count =
      is_wait_over ? 0 : std::min(budget_.PredictBytes(value_count), kMaxValueBytes);
  return buffers.HasWriteReplySpace(byte_count) ? 0 : byte_count;
}

void Pipeline::WaitForSpace(QueuedTask& queued, Duration timeout) {
  const Time now = server_.runtime.GetTime();
  if (!queued.space_deadline) queued.space_deadline = now + timeout;
  if (now < *queued.space_deadline) return space_timer_.Start(kSpacePollInterval);
  deadlines_.RecordTimeout(queued, queue_);
  queued.is_refused = true;
  // Otherwise one large reply would refuse all later writes of the connection.
  if (MayApply(&queued)) write_reply_bytes_.reset();
}

void Pipeline::HandleBudgetTimeout() {
  server_.runtime.counters().Increment("resp_reply_budget_timeouts");
  budget_.CancelRequest();
  if (QueuedTask* first = queue_.FindStartableTask()) {
    deadlines_.RecordTimeout(*first, queue_);
    first->is_refused = true;
  }
  on_progress_();
}

void Pipeline::StartQuery(QueuedTask& queued, Duration timeout) {
  queue_.BeginCall({&queued});
  queued.trace.RecordCallStart(server_.runtime.GetTime());
  auto done = [this, &queued](std::string encoded_reply, bool has_timed_out) {
    queue_.EndCall({&queued});
    if (has_timed_out) deadlines_.RecordTimeout(queued, queue_);
    if (server_.buffers.HasReadReplySpace(encoded_reply.size())) {
      FinishTask(queued, has_timed_out ? Outcome::kUnavailable : Outcome::kCommitted,
                 std::move(encoded_reply));
      on_large_reply_();
    } else {
      server_.buffers.RecordShortage(encoded_reply.size());
      FailTask(queued, {.outcome = Outcome::kUnavailable});
    }
    running_query_.reset();
    on_progress_();
  };
  KeyspaceQuery& query = *queued.task.query;
  running_query_ = query.command_name == "client"
                       ? StartClientList(server_, queued.task.protocol, done)
                       : KeyspaceReader::Start(server_, query, timeout, done);
}

void Pipeline::StartAlone(QueuedTask& queued, Duration timeout) {
  Plan& plan = queued.task.plan;
  // Only the cluster knows whether the block is the replay of a token. The failed WATCH may be left
  // from another user of a pooled connection, so it is no part of the token's request.
  const bool follows_failed_watch = plan.GetWatchCheckCount() > 0 && plan.watch_list->has_failed;
  if (follows_failed_watch) {
    const auto begin = plan.operations.begin();
    plan.operations.erase(begin, begin + static_cast<ptrdiff_t>(plan.GetWatchCheckCount()));
    plan.watch_list.reset();
  }
  for (size_t index = 0; index < plan.GetWatchCheckCount(); ++index) {
    plan.operations[index].number = static_cast<int64_t>(plan.watch_list->versions[index]);
    plan.operations[index].value = plan.watch_list->stamps[index];
  }
  for (const Operation& operation : plan.operations) {
    if (plan.has_writes) queued.moved_key_hashes.push_back(HashBytes(operation.key));
  }
  // A caller that lost a race for a watched key gets the next one. Only a nil reply may rest on a
  // write that is not committed yet, so the block must have no version check of its own.
  const auto version_check_count = static_cast<size_t>(
      std::ranges::count(plan.operations, OpCode::kCheckVersion, &Operation::code));
  const bool queues_for_key = version_check_count > 0 && plan.has_writes && plan.retry_conflicts &&
                              version_check_count == plan.GetWatchCheckCount();
  // CommitBatch lets a read that has kept its operations run again.
  const bool keeps_operations =
      server_.buffers.IsUnderPressure() && !MayApply(&queued) && plan.value_count > 0;
  StartCall({{&queued},
             keeps_operations ? std::vector(plan.operations) : std::exchange(plan.operations, {}),
             {.retry_conflicts = plan.retry_conflicts,
              .token = plan.token,
              .token_options = plan.token_options,
              .looks_up_token = plan.looks_up_token,
              .timeout = timeout,
              .retries_failed_check = queues_for_key,
              .rereads_keys = queues_for_key,
              .ignores_failed_value = true,
              .fails_unless_replayed = follows_failed_watch}});
}

void Pipeline::StartCall(GroupPlanner::RunGroup call) {
  queue_.BeginCall(call.batch);
  if (call.batch[0]->key_hashes.empty()) backlog_account_.BeginCall();
  bool may_write = false;
  size_t value_count = 0;
  const Time now = server_.runtime.GetTime();
  for (QueuedTask* queued : call.batch) {
    queued->trace.RecordCallStart(now);
    const Plan& plan = queued->task.plan;
    value_count += plan.value_count;
    is_repeatable_ &= !plan.watch_list && (!plan.has_writes || !plan.token.empty());
    may_write |= MayApply(queued);
    if (!plan.watch_list) continue;
    // The lists of one call share the origin of the oldest.
    if (!call.options.version_origin) call.options.version_origin = plan.watch_list->origin;
    plan.watch_list->origin = call.options.version_origin;
  }
  if (may_write) {
    call.batch[0]->pending_write_count = std::make_shared<size_t>(0);
    call.options.pending_write_counts = {call.batch[0]->pending_write_count};
  }
  call.batch[0]->call_time = now;
  call.options.age = now - call.batch[0]->task.receive_time;
  call.options.max_age = now - call.batch[0]->task.socket_time;
  const size_t charged_value_count = call.batch[0]->is_outside_budget ? 0 : value_count;
  auto done = [weak_self = std::weak_ptr(self_), batch = std::move(call.batch), value_count,
               charge = budget_.BeginCall(charged_value_count),
               is_speculative = call.options.single_attempt](Result result,
                                                             bool is_shared = false) {
    const auto self = weak_self.lock();
    if (!self) return;
    (*self)->budget_.EndCall(charge, value_count, result.results);
    // An operation's failure may depend on the other tasks of its transaction.
    const bool is_final =
        !is_speculative || (batch.size() == 1 && !is_shared && HasFailedIndex(result));
    if (result.is_committed() && !batch[0]->task.plan.field_patterns.empty()) {
      return (*self)->FilterFields(*batch[0], std::move(result));
    }
    (*self)->HandleResult(batch, result, is_final);
  };
  if (call.keys) {
    server_.group_scheduler.ExecuteGroup(*call.keys, std::move(call.operations),
                                         std::move(call.options), std::move(done));
  } else {
    server_.client.Execute(std::move(call.operations), std::move(call.options), std::move(done));
  }
}

void Pipeline::FilterFields(QueuedTask& queued, Result result) {
  queued.field_filter =
      std::make_unique<FieldFilter>(server_.runtime, queued.task.plan, std::move(result),
                                    [this, &queued](const Result& filtered) {
                                      HandleResult({&queued}, filtered, /*is_final=*/true);
                                    });
}

void Pipeline::HandleResult(const Batch& batch, const Result& result, bool is_final) {
  queue_.EndCall(batch);
  for (QueuedTask* queued : batch) queued->trace.RecordCallEnd(result);
  on_progress_();
  if (batch[0]->key_hashes.empty()) backlog_account_.EndCall();
  if (batch[0]->task.plan.looks_up_token) return FailTask(*batch[0], result);
  const bool is_conflict_retried = batch.size() == 1 && batch[0]->task.plan.retry_conflicts;
  const bool is_stalled = result.outcome == Outcome::kUnavailable || result.is_unknown() ||
                          (result.outcome == Outcome::kConflict && is_conflict_retried);
  if (is_stalled && deadlines_.HasTimedOut(*batch[0], is_final || result.is_unknown())) {
    deadlines_.RecordTimeout(*batch[0], queue_);
  }

  if (result.is_committed()) {
    CommitBatch(batch, result.results);
    planner_.RecordCommit(batch);
  } else if (result.is_unknown()) {
    HandleUnknownOutcome(batch, result.error);
  } else if (is_final) {
    FailTask(*batch[0], result);
  } else {
    if (result.outcome == Outcome::kCheckFailed) stale_blocks_.RecordFailure();
    planner_.SplitBatch(batch, result);
  }
}

void Pipeline::HandleUnknownOutcome(const Batch& batch, ErrorCode error) {
  const std::shared_ptr<size_t> pending_count = batch[0]->pending_write_count;
  for (QueuedTask* queued : batch) {
    queued->pending_write_count = pending_count;
    FailTask(*queued, {.outcome = MayApply(queued) ? Outcome::kUnknown : Outcome::kUnavailable,
                       .error = batch.size() == 1 ? error : ErrorCode::kNone});
  }
}

void Pipeline::CommitBatch(const Batch& batch, Results results) {
  BufferPool& buffers = server_.buffers;
  const bool is_read_only = std::ranges::none_of(batch, MayApply);
  for (QueuedTask* queued : batch) {
    const Plan& plan = queued->task.plan;
    const Results own_results = batch.size() == 1 ? results : results.first(plan.operations.size());
    results.remove_prefix(own_results.size());
    const size_t reply_bytes = EstimateReplyBytes(own_results);
    const bool is_write = MayApply(queued);
    if (is_write && plan.value_count > 0) write_reply_bytes_ = reply_bytes;
    if (is_write ? buffers.HasWriteReplySpace(reply_bytes)
                 : buffers.HasReadReplySpace(reply_bytes)) {
      CommitTask(*queued, own_results);
      if (reply_bytes > kMaxUncheckedReplyBytes) on_large_reply_();
      continue;
    }
    server_.runtime.counters().Increment("resp_dropped_results");
    buffers.RecordShortage(reply_bytes);
    if (is_read_only && !plan.operations.empty()) {
      queued->dropped_reply_bytes = reply_bytes;
      queued->must_run_alone = true;
      return;
    }
    FailTask(*queued, {.outcome = is_write ? Outcome::kUnknown : Outcome::kUnavailable,
                       .error = ErrorCode::kResultTooLarge});
  }
}

void Pipeline::CommitTask(QueuedTask& queued, Results results) {
  const Plan& plan = queued.task.plan;
  if (plan.watch_list && !plan.is_multi) {
    plan.watch_list->is_acknowledged = true;
    for (size_t index = 0; index < results.size(); ++index) {
      plan.watch_list->versions[plan.watch_offset + index] = results[index].version;
      plan.watch_list->stamps[plan.watch_offset + index] = results[index].value;
    }
  }
  // The next reply in order skips the scratch buffer, which saves two copies and an allocation.
  FlushReplies();
  const bool is_next = &queued == &queue_.tasks().front();
  if (is_next) FlushBlockReplies();
  ByteBuffer& output = is_next ? connection_.GetOutput() : server_.scratch;
  // Growth by doubling would take up to three times the reply's size.
  if (const size_t byte_count = EstimateReplyBytes(results); byte_count > kMaxSmallReplyBytes) {
    output.Reserve(byte_count + kMaxUncheckedReplyBytes);
  }
  ReplyWriter writer(output, queued.task.protocol);
  WriteCommittedReply(plan, results, writer);
  FinishTask(queued, Outcome::kCommitted, server_.TakeScratch());
}

void Pipeline::FailTask(QueuedTask& queued, const Result& result) {
  const Plan& plan = queued.task.plan;
  if (plan.watch_list && !plan.is_multi) plan.watch_list->has_failed = true;
  const bool is_pending = queued.pending_write_count && *queued.pending_write_count > 0;
  // Nothing can pass a write whose results were dropped, which has applied, or an expired token.
  const bool is_final = result.error == ErrorCode::kResultTooLarge ||
                        (result.error == ErrorCode::kTokenExpired && !is_pending);
  if (result.is_unknown() && MayApply(&queued) && !is_final)
    unknown_writes_.AddWrite(queued, queue_);
  ReplyWriter writer(server_.scratch, queued.task.protocol);
  // After -TRYAGAIN, unlike nil, a client could resend the block without its WATCH.
  if (plan.GetWatchCheckCount() > 0 && plan.token.empty() &&
      (result.outcome == Outcome::kUnavailable || result.outcome == Outcome::kConflict)) {
    WriteFailedReply(plan, {.outcome = Outcome::kCheckFailed}, writer);
  } else {
    WriteFailedReply(plan, result, writer);
  }
  FinishTask(queued, result.outcome, server_.TakeScratch());
  on_progress_();
}

void Pipeline::FinishTask(QueuedTask& queued, Outcome outcome, std::string encoded_reply) {
  if (outcome != Outcome::kUnavailable && outcome != Outcome::kUnknown) deadlines_.RecordProgress();
  server_.latencies.RecordTask(queued, outcome, session_.name);
  shedder_.OnTaskEnded(queued);
  queue_.FinishTask(queued, std::move(encoded_reply));
}

}  // namespace pairkv::resp
