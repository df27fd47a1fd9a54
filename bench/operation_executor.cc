#include "bench/operation_executor.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "bench/trade_script.h"
#include "pairkv/client.h"
#include "protocol/provisional_version.h"

namespace pairkv::bench {
namespace {

// After this many failed version checks a trade backs off, so that contenders for one key do not
// fill the servers with attempts of which only one can commit.
constexpr uint32_t kImmediateRetryCount = 3;
constexpr Duration kInitialBackoff = std::chrono::milliseconds(1);
constexpr uint32_t kMaxBackoffDoublingCount = 5;

}  // namespace

struct OperationExecutor::Task {
  struct KeyState {
    uint64_t min_version = 0;  // When the latest request was sent.
    uint64_t read_version = 0;
    Holding read_holding;
    Holding written_holding;
    size_t write_index = 0;  // Of the operation that writes the key.
  };

  struct VersionedTrade {
    std::array<Operation, kMaxTradeKeyCount> writes;  // Without a key until they are computed.
    // Of each key's read. That of a commit has index 0.
    std::array<Backend::ResultCallback, kMaxTradeKeyCount> callbacks;
    size_t read_count = 0;
  };

  KeyId GetKey(size_t index) const { return planned.transfers[index].key; }
  size_t key_count() const { return planned.transfers.size(); }
  // Passes `result` to the update, which may finish the task.
  void ResumeUpdate(Result result, size_t callback_index = 0) const {
    std::exchange(trade->callbacks[callback_index], nullptr)(std::move(result));
  }
  // The task is reused afterwards.
  void Finish(Outcome final_outcome) {
    DoneCallback callback = std::move(done);
    trade.reset();
    executor->free_tasks_.push_back(this);
    callback(final_outcome, retry_count);
  }

  OperationExecutor* executor = nullptr;
  Backend* backend = nullptr;
  PlannedOperation planned;
  DoneCallback done;
  Outcome outcome = Outcome::kCommitted;  // Of the latest transaction.
  uint32_t retry_count = 0;
  ResultHandler handler = nullptr;  // Of the latest transaction.
  size_t operation_count = 0;
  std::array<KeyState, kMaxTradeKeyCount> keys;
  std::unique_ptr<VersionedTrade> trade;
};

OperationExecutor::OperationExecutor(Runtime& runtime, ValueFormat& format,
                                     HistoryRecorder& recorder, bool has_ordered_versions,
                                     Duration timeout, Violations& violations)
    : runtime_(runtime),
      format_(format),
      recorder_(recorder),
      checker_(format, has_ordered_versions, violations),
      timeout_(timeout),
      next_write_id_(runtime.GenerateRandom() % (kMaxWriteId / 2)) {}

OperationExecutor::~OperationExecutor() = default;

void OperationExecutor::Execute(Backend& backend, PlannedOperation planned, DoneCallback done) {
  for (const Transfer& transfer : planned.transfers) checker_.PrefetchEntry(transfer.key);
  if (free_tasks_.empty())
    free_tasks_.push_back(tasks_.emplace_back(std::make_unique<Task>()).get());
  Task* task = free_tasks_.back();
  free_tasks_.pop_back();
  task->executor = this;
  task->outcome = Outcome::kCommitted;
  task->retry_count = 0;
  std::fill_n(task->keys.begin(), planned.transfers.size(), Task::KeyState{});
  task->backend = &backend;
  task->planned = std::move(planned);
  task->done = std::move(done);
  if (task->planned.kind == OperationKind::kRead) {
    SendRead(task);
  } else if (task->planned.kind == OperationKind::kWrite) {
    SendWrite(task);
  } else if (format_.trade_style() == TradeStyle::kGuarded) {
    SendGuardedTrade(task);
  } else if (format_.trade_style() == TradeStyle::kScripted) {
    SendScriptedTrade(task);
  } else {
    StartVersionedTrade(task);
  }
}

void OperationExecutor::SendRead(Task* task) {
  CallRequest request;
  request.operations.push_back(format_.BuildRead(task->GetKey(0)));
  task->keys[0].min_version = checker_.GetMinVersion(task->GetKey(0));
  recorder_.Execute(*task->backend, std::move(request), [this, task](const Result& result) {
    task->Finish(AcceptRead(*task, 0, result));
  });
}

void OperationExecutor::SendWrite(Task* task) {
  task->keys[0].written_holding.write_id = next_write_id_++;
  CallRequest request;
  request.operations.push_back(format_.BuildWrite(task->GetKey(0), task->keys[0].written_holding));
  SendTransaction(task, std::move(request), &OperationExecutor::HandleWriteResult);
}

void OperationExecutor::StartVersionedTrade(Task* task) {
  std::vector<std::string> keys(task->key_count());
  for (size_t index = 0; index < keys.size(); ++index) {
    keys[index] = format_.keys().FormatKey(task->GetKey(index));
  }
  task->trade = std::make_unique<Task::VersionedTrade>();
  StartUpdate(
      [this, task](CallRequest call, Backend::ResultCallback done) {
        SendUpdateCall(task, std::move(call), std::move(done));
      },
      runtime_, UpdateLoop(std::move(keys), "", runtime_.GetTime(), timeout_),
      [this, task](const std::vector<OperationResult>& /*values*/, Transaction& changes) {
        AddTradeWrites(*task, changes);
      },
      [task](const Result& result) { task->Finish(result.outcome); });
}

void OperationExecutor::SendUpdateCall(Task* task, CallRequest call, Backend::ResultCallback done) {
  Task::VersionedTrade& trade = *task->trade;
  // The update has timed out before its first read.
  if (call.operations.empty()) return done({});
  if (!call.options.is_checked_later) {
    trade.callbacks[0] = std::move(done);
    return SendTransaction(task, std::move(call), &OperationExecutor::HandleVersionedResult);
  }
  // A read is no promise by itself. The history has the commit's check of its version.
  size_t index = task->retry_count == 0 ? trade.read_count++ : 0;
  while (task->retry_count > 0 &&
         format_.keys().FormatKey(task->GetKey(index)) != call.operations[0].key) {
    ++index;
  }
  trade.callbacks[index] = std::move(done);
  task->backend->ExecuteWithOptions(std::move(call), [task, index](Result result) {
    task->executor->HandleTradeRead(task, index, std::move(result));
  });
}

void OperationExecutor::HandleTradeRead(Task* task, size_t index, Result result) {
  task->keys[index].min_version = 0;
  const uint64_t previous_version = task->keys[index].read_version;
  if (const Outcome outcome = AcceptRead(*task, index, result); outcome != Outcome::kCommitted) {
    result = {outcome};
  }
  if (task->keys[index].read_version != previous_version) task->trade->writes[index] = {};
  task->ResumeUpdate(std::move(result), index);
}

// The holdings were parsed when their values were checked.
void OperationExecutor::AddTradeWrites(Task& task, Transaction& changes) {
  for (size_t index = 0; index < task.key_count(); ++index) {
    Task::KeyState& state = task.keys[index];
    Operation& write = task.trade->writes[index];
    // As in an application, a retry writes the same value to a key that it has not read again.
    if (write.key.empty()) {
      state.written_holding = {state.read_holding.balance + task.planned.transfers[index].amount,
                               state.read_holding.trade_count + 1, next_write_id_++};
      write = format_.BuildWrite(task.GetKey(index), state.written_holding);
    }
    state.write_index = task.key_count() + index;
    changes.Set(write.key, write.value);
  }
}

void OperationExecutor::SendGuardedTrade(Task* task) {
  std::vector<Operation> operations;
  operations.reserve(2 * task->key_count());
  for (size_t index = 0; index < task->key_count(); ++index) {
    format_.AppendGuardedTransfer(task->planned.transfers[index], operations);
    task->keys[index].write_index = operations.size() - 1;
  }
  SendTransaction(task, {std::move(operations)}, &OperationExecutor::HandleGuardedResult);
}

void OperationExecutor::SendScriptedTrade(Task* task) {
  CallRequest request{BuildScriptedTrade(format_, task->planned, next_write_id_)};
  for (size_t index = 0; index < task->key_count(); ++index) {
    task->keys[index].written_holding.write_id = next_write_id_++;
  }
  SendTransaction(task, std::move(request), &OperationExecutor::HandleScriptedResult);
}

void OperationExecutor::SendTransaction(Task* task, CallRequest request, ResultHandler handler) {
  for (size_t index = 0; index < task->key_count(); ++index) {
    Task::KeyState& state = task->keys[index];
    const uint64_t committed_version =
        ProvisionalVersion::Decode(state.read_version) ? 0 : state.read_version;
    state.min_version = std::max(committed_version, checker_.GetMinVersion(task->GetKey(index)));
  }
  task->handler = handler;
  task->operation_count = request.operations.size();
  recorder_.Execute(*task->backend, std::move(request), [this, task](Result result) {
    for (const Transfer& transfer : task->planned.transfers) checker_.PrefetchEntry(transfer.key);
    task->outcome = ValidateResult(*task, result, task->operation_count);
    (this->*task->handler)(task, result);
  });
}

void OperationExecutor::CheckWrites(const Task& task, const Result& result) {
  for (size_t index = 0; task.outcome == Outcome::kCommitted && index < task.key_count(); ++index) {
    const Task::KeyState& state = task.keys[index];
    checker_.CheckWrite(task.GetKey(index), state.min_version,
                        result.results[state.write_index].version, state.written_holding);
  }
}

void OperationExecutor::HandleWriteResult(Task* task, Result& result) {
  CheckWrites(*task, result);
  task->Finish(task->outcome);
}

void OperationExecutor::HandleVersionedResult(Task* task, Result& result) {
  if (task->outcome == Outcome::kCheckFailed && result.failed_index < task->key_count()) {
    return RetryVersionedTrade(task, std::move(result));
  }
  if (task->outcome == Outcome::kCheckFailed) {
    checker_.ReportViolation(task->GetKey(0), "a write of a trade failed a check");
    return task->ResumeUpdate({Outcome::kInvalid});
  }
  if (task->outcome == Outcome::kCommitted) ledger_.committed_write_count += task->key_count();
  if (task->outcome == Outcome::kUnknown) ledger_.unknown_write_count += task->key_count();
  CheckWrites(*task, result);
  result.outcome = task->outcome;
  task->ResumeUpdate(std::move(result));
}

void OperationExecutor::HandleGuardedResult(Task* task, Result& result) {
  if (task->outcome == Outcome::kCheckFailed) {
    checker_.ReportViolation(task->GetKey(0), "a guard refused a trade that the balances cover");
  }
  for (size_t index = 0; task->outcome == Outcome::kCommitted && index < task->key_count();
       ++index) {
    Task::KeyState& state = task->keys[index];
    const int64_t sum = result.results[state.write_index].number;
    if (const auto holding = ValueFormat::ParseInteger(task->GetKey(index), sum)) {
      state.written_holding = *holding;
    } else {
      checker_.ReportViolation(task->GetKey(index), fmt::format("an increment returned {}", sum));
      task->outcome = Outcome::kInvalid;
    }
  }
  HandleWriteResult(task, result);
}

void OperationExecutor::HandleScriptedResult(Task* task, Result& result) {
  if (task->outcome == Outcome::kUnknown) ledger_.unknown_write_count += task->key_count();
  if (task->outcome != Outcome::kCommitted) return task->Finish(task->outcome);
  ledger_.committed_write_count += task->key_count();
  const auto holdings = ParseScriptedTrade(result, task->key_count());
  for (size_t index = 0; index < task->key_count(); ++index) {
    const Task::KeyState& state = task->keys[index];
    if (!holdings || (*holdings)[index].write_id != state.written_holding.write_id) {
      checker_.ReportViolation(task->GetKey(index), "a script returned no holding of its trade");
      return task->Finish(Outcome::kInvalid);
    }
    const Holding& holding = (*holdings)[index];
    checker_.CheckWrite(task->GetKey(index), state.min_version, holding.trade_count + 1, holding);
  }
  task->Finish(task->outcome);
}

void OperationExecutor::RetryVersionedTrade(Task* task, Result result) {
  const size_t index = result.failed_index;
  task->trade->writes[index].key.clear();
  if (result.current.version == task->keys[index].read_version &&
      result.error != ErrorCode::kVersionsOutdated) {
    checker_.ReportViolation(task->GetKey(0),
                             fmt::format("operation {} of a trade failed without cause", index));
    return task->ResumeUpdate({Outcome::kInvalid});
  }
  // UpdateLoop reads a key again if its value is empty.
  const bool lacks_value = result.current.found && result.current.value.empty();
  if (!lacks_value && !AcceptValue(*task, index, result.current)) {
    return task->ResumeUpdate({Outcome::kInvalid});
  }
  const bool is_immediate =
      ++task->retry_count <= kImmediateRetryCount || task->backend->HasReservations();
  if (is_immediate) return task->ResumeUpdate(std::move(result));
  result.current.value.clear();  // It would be stale after the delay.
  const uint32_t doubling_count =
      std::min(task->retry_count - kImmediateRetryCount - 1, kMaxBackoffDoublingCount);
  const uint64_t max_delay_us = static_cast<uint64_t>(kInitialBackoff.count()) << doubling_count;
  runtime_.Schedule(
      Duration(runtime_.GenerateRandom() % max_delay_us),
      [task, result = std::move(result)]() mutable { task->ResumeUpdate(std::move(result)); });
}

Outcome OperationExecutor::AcceptRead(Task& task, size_t index, const Result& result) {
  checker_.PrefetchEntry(task.GetKey(index));
  const Outcome outcome = ValidateResult(task, result, 1);
  // A read has no effect, so its outcome is never in doubt.
  if (outcome == Outcome::kUnknown) return Outcome::kUnavailable;
  if (outcome != Outcome::kCommitted) return outcome;
  return AcceptValue(task, index, result.results.front()) ? outcome : Outcome::kInvalid;
}

bool OperationExecutor::AcceptValue(Task& task, size_t index, const OperationResult& value) {
  Task::KeyState& state = task.keys[index];
  const auto holding = checker_.CheckRead(task.GetKey(index), state.min_version, value);
  if (!holding) return false;
  state.read_holding = *holding;
  state.read_version = value.version;
  return true;
}

Outcome OperationExecutor::ValidateResult(const Task& task, const Result& result,
                                          size_t operation_count) {
  if (result.outcome == Outcome::kInvalid) {
    checker_.ReportViolation(
        task.GetKey(0), fmt::format("a request was rejected as {}", GetErrorName(result.error)));
  } else if (result.outcome == Outcome::kCommitted && result.results.size() != operation_count) {
    checker_.ReportViolation(task.GetKey(0), fmt::format("got {} results for {} operations",
                                                         result.results.size(), operation_count));
    return Outcome::kInvalid;
  }
  return result.outcome;
}

}  // namespace pairkv::bench
