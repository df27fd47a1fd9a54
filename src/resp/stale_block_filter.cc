#include "resp/stale_block_filter.h"

#include <algorithm>
#include <utility>

namespace pairkv::resp {
namespace {

// A pass takes about as long as one failure, and fewer blocks rarely have two.
constexpr size_t kMinFilteredBlockCount = 12;
constexpr size_t kMaxFilteredBlockCount = 128;

// Returns how many checks of a key's version start `plan`. A check for version 0 can hold again.
// Only a token makes it safe to run a block twice.
size_t CountLeadingVersionChecks(const Plan& plan) {
  if (!plan.has_writes || plan.token.empty() || plan.watch_list || !plan.retry_conflicts) return 0;
  const auto end = std::ranges::find_if(plan.operations, [](const Operation& operation) {
    return operation.code != OpCode::kCheckVersion || operation.number <= 0 ||
           (operation.flags & kOnField) != 0;
  });
  return static_cast<size_t>(end - plan.operations.begin());
}

}  // namespace

bool StaleBlockFilter::TryStartPass(QueuedTask& first, Duration timeout, size_t max_task_count) {
  const RespTuning& tuning = server_.options.tuning;
  if (remaining_pass_count_ == 0 || first.is_filtered || first.task.query ||
      timeout < tuning.late_call_timeout + 2 * tuning.stall_timeout) {
    return false;
  }
  std::vector<QueuedTask*> tasks;
  std::vector<std::pair<QueuedTask*, size_t>> blocks;
  size_t position = 0;
  for (QueuedTask* queued = &first;
       queued != nullptr && !queued->is_refused && blocks.size() < kMaxFilteredBlockCount;
       queued = queue_.FindNextInGroup(first, position)) {
    if (queued->task.ordering != Ordering::kConnection || tasks.size() / 2 >= max_task_count) break;
    tasks.push_back(queued);
    const size_t check_count = CountLeadingVersionChecks(queued->task.plan);
    if (check_count > 0) blocks.emplace_back(queued, check_count);
  }
  --remaining_pass_count_;
  if (blocks.size() < kMinFilteredBlockCount) return false;
  server_.runtime.counters().Increment("resp_stale_block_passes");
  pass_ = std::make_shared<size_t>(0);
  stall_timer_.Start(tuning.stall_timeout);
  for (QueuedTask* queued : tasks) queued->is_filtered = true;
  for (const auto& [block, check_count] : blocks) ReadVersions(*block, check_count);
  return true;
}

// One read of several buckets would have to lock their keys to confirm a failure.
void StaleBlockFilter::ReadVersions(QueuedTask& block, size_t check_count) {
  // `block` may be gone once it is set.
  const auto is_stale = std::make_shared<bool>(false);
  for (size_t index = 0; index < check_count; ++index) {
    const Operation& check = block.task.plan.operations[index];
    Execute({{.code = OpCode::kGetType, .key = check.key}},
            {.timeout = server_.options.tuning.stall_timeout},
            [this, &block, checked_version = check.number, is_stale](const Result& result) {
              if (result.is_committed() &&
                  std::cmp_greater(result.results[0].version, checked_version) &&
                  !std::exchange(*is_stale, true)) {
                RunStaleBlock(block);
              }
            });
  }
}

// The call stores the failure under the token, or finds the outcome of an earlier send.
void StaleBlockFilter::RunStaleBlock(QueuedTask& block) {
  RecordFailure();
  server_.runtime.counters().Increment("resp_stale_blocks");
  const Task& task = block.task;
  // It does that in order if this call has no answer in time, or another one.
  block.must_run_alone = true;
  for (const QueuedTask& earlier : queue_.tasks()) {
    if (&earlier == &block) break;
    if (earlier.task.plan.token == task.plan.token) return;
  }
  const Time now = server_.runtime.GetTime();
  block.trace.RecordCallStart(now);
  Execute(task.plan.operations,
          {.token = task.plan.token,
           .token_options = task.plan.token_options,
           .timeout = server_.options.reply_timeout,
           .age = now - task.receive_time,
           .max_age = now - task.socket_time,
           .ignores_failed_value = true},
          [this, &block](const Result& result) {
            if (result.outcome == Outcome::kCheckFailed) on_failure_(block, result);
          });
}

void StaleBlockFilter::Execute(std::vector<Operation> operations, CallOptions options,
                               ClientCore::ResultCallback done) {
  ++*pass_;
  server_.client.Execute(
      std::move(operations), std::move(options),
      [this, pass = std::weak_ptr(pass_), done = std::move(done)](Result result) mutable {
        if (pass.expired()) return;
        done(std::move(result));
        if (--*pass_ == 0) EndPass();
      });
}

void StaleBlockFilter::EndPass() {
  pass_.reset();
  stall_timer_.Stop();
  on_end_();
}

}  // namespace pairkv::resp
