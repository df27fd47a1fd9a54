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

void Pipeline::AddTask(Task task, Time arrival_time) {
  is_inside_block_ = task.is_inside_block;
  if (!task.plan.NeedsCall() && !task.query) {
    if (!queue_.empty()) return queue_.AppendReply(task.encoded_reply);
    block_replies_ += task.encoded_reply;
    if (!task.is_inside_block) FlushBlockReplies();
    return;
  }
  QueuedTask& queued = queue_.AddTask(std::move(task));
  queued.is_refused = unknown_writes_.RefuseTask(queued.task);
  deadlines_.SetDeadline(queued, arrival_time);
}

void Pipeline::FlushBlockReplies() {
  if (block_replies_.empty()) return;
  connection_.GetOutput().Append(block_replies_);
  block_replies_.clear();
}

void Pipeline::FlushReplies() {
  // A client that has the reply to MULTI would resend the rest of the block as plain commands.
  is_repeatable_ &= !is_inside_block_ || server_.options.requires_tokens;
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

bool Pipeline::IsFull() const {
  const size_t available_bytes =
      server_.IsUnderBufferPressure() ? server_.GetBufferShare() : server_.options.max_buffer_bytes;
  return queue_.IsFull() || queue_.GetBufferedBytes() > available_bytes / 4;
}

void Pipeline::StartTasks() {
  if (budget_.is_waiting() && !server_.is_stopping) return;
  if (server_.is_stopping) budget_.CancelRequest();
  budget_timer_.Stop();
  while (!planner_.is_waiting()) {
    QueuedTask* first = queue_.FindStartableTask(GetMaxReplyBytes(server_));
    if (first == nullptr) break;
    StartTask(*first);
    if (budget_.is_waiting()) return budget_timer_.Start(deadlines_.ComputeMaxWait(*first));
  }
  budget_.CancelRequest();
}

void Pipeline::StartTask(QueuedTask& first) {
  const Plan& plan = first.task.plan;
  if (plan.GetWatchCheckCount() > 0 && plan.watch_list->has_failed && plan.token.empty()) {
    return FailTask(first, {.outcome = Outcome::kCheckFailed});
  }
  const Duration timeout = deadlines_.ComputeTimeout(first);
  // The reply of a write cannot be refused afterwards. Clients that read theirs get more space, so
  // that the unread replies of others do not stop them.
  const size_t max_buffer_bytes = server_.options.max_buffer_bytes *
                                  (connection_.GetUnsentBytes() < kMaxSmallReplyBytes ? 2 : 1);
  const bool lacks_reply_space =
      plan.has_writes && plan.value_count > 0 && server_.buffered_bytes > max_buffer_bytes;
  if (timeout == Duration() || server_.is_stopping || lacks_reply_space) {
    server_.runtime.counters().Increment("resp_refused_commands");
    // An earlier send of the same token may have applied.
    return FailTask(first,
                    {.outcome = plan.token.empty() ? Outcome::kUnavailable : Outcome::kUnknown});
  }
  if (first.task.query) return StartQuery(first, timeout);
  // Its predicted size is only a guess, and would keep the budget from reads that can be answered.
  first.is_outside_budget =
      !budget_.has_sample() && plan.value_count > 0 && server_.NeedsSuspectBucket(plan);
  if (first.is_outside_budget) return StartAlone(first, timeout);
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
  if (QueuedTask* first = queue_.FindStartableTask()) {
    deadlines_.RecordTimeout(*first, queue_);
    first->is_refused = true;
  }
  on_progress_();
}

void Pipeline::StartQuery(QueuedTask& queued, Duration timeout) {
  queue_.BeginCall({&queued});
  keyspace_reader_ =
      KeyspaceReader::Start(server_, std::move(*queued.task.query), timeout,
                            [this, &queued](std::string encoded_reply, bool has_timed_out) {
                              queue_.EndCall({&queued});
                              if (has_timed_out) deadlines_.RecordTimeout(queued, queue_);
                              queue_.FinishTask(queued, std::move(encoded_reply));
                              keyspace_reader_.reset();
                              on_progress_();
                            });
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
  StartCall({{&queued},
             std::move(plan.operations),
             {.retry_conflicts = plan.retry_conflicts,
              .token = plan.token,
              .timeout = timeout,
              .retries_failed_check = queues_for_key,
              .rereads_keys = queues_for_key,
              .fails_unless_replayed = follows_failed_watch}});
}

void Pipeline::StartCall(GroupPlanner::RunGroup call) {
  queue_.BeginCall(call.batch);
  bool may_write = false;
  size_t value_count = 0;
  for (const QueuedTask* queued : call.batch) {
    const Plan& plan = queued->task.plan;
    value_count += plan.value_count;
    is_repeatable_ &= !plan.watch_list && (!plan.has_writes || !plan.token.empty());
    may_write |= plan.has_writes || !plan.token.empty();
    if (!plan.watch_list) continue;
    // The lists of one call share the origin of the oldest.
    if (!call.options.version_origin) call.options.version_origin = plan.watch_list->origin;
    plan.watch_list->origin = call.options.version_origin;
  }
  if (may_write) {
    call.batch[0]->pending_write_count = std::make_shared<size_t>(0);
    call.options.pending_write_counts = {call.batch[0]->pending_write_count};
  }
  call.batch[0]->call_time = server_.runtime.GetTime();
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
  on_progress_();
  const bool is_conflict_retried = batch.size() == 1 && batch[0]->task.plan.retry_conflicts;
  const bool is_stalled = result.outcome == Outcome::kUnavailable || result.is_unknown() ||
                          (result.outcome == Outcome::kConflict && is_conflict_retried);
  if (is_stalled && deadlines_.HasTimedOut(*batch[0], is_final || result.is_unknown())) {
    deadlines_.RecordTimeout(*batch[0], queue_);
  }

  if (result.is_committed()) {
    Results results = result.results;
    for (QueuedTask* queued : batch) {
      const size_t count = batch.size() == 1 ? results.size() : queued->task.plan.operations.size();
      CommitTask(*queued, results.first(count));
      results.remove_prefix(count);
    }
    planner_.RecordCommit(batch);
    deadlines_.RecordCommit();
  } else if (result.is_unknown()) {
    HandleUnknownOutcome(batch);
  } else if (is_final) {
    FailTask(*batch[0], result);
  } else {
    planner_.SplitBatch(batch, result);
  }
}

void Pipeline::HandleUnknownOutcome(const Batch& batch) {
  unknown_writes_.AddWrites(batch, queue_);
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
      plan.watch_list->stamps[plan.watch_offset + index] = results[index].value;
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
