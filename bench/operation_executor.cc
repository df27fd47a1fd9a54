#include "bench/operation_executor.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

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
    Operation write;         // Of a versioned trade.
    size_t write_index = 0;  // Of the operation that writes the key.
  };

  KeyId GetKey(size_t index) const { return planned.transfers[index].key; }
  size_t key_count() const { return planned.transfers.size(); }
  void Finish(Outcome final_outcome) { done(final_outcome, retry_count); }

  Backend* backend = nullptr;
  PlannedOperation planned;
  DoneCallback done;
  Time deadline{};
  std::array<KeyState, kMaxTradeKeyCount> keys;
  size_t pending_read_count = 0;
  Outcome outcome = Outcome::kCommitted;  // Of the reads, and then of the latest transaction.
  uint32_t retry_count = 0;
};

OperationExecutor::OperationExecutor(Runtime& runtime, ValueFormat& format,
                                     HistoryRecorder& recorder, bool has_ordered_versions,
                                     Duration timeout, Violations& violations)
    : runtime_(runtime),
      format_(format),
      recorder_(recorder),
      checker_(format, has_ordered_versions, violations),
      timeout_(timeout),
      next_write_id_(runtime.GenerateRandom()) {}

void OperationExecutor::Execute(Backend& backend, PlannedOperation planned, DoneCallback done) {
  const auto task = std::make_shared<Task>();
  task->backend = &backend;
  task->planned = std::move(planned);
  task->done = std::move(done);
  task->deadline = runtime_.GetTime() + timeout_;
  if (task->planned.kind == OperationKind::kWrite) {
    SendWrite(task);
  } else if (IsTrade(task->planned.kind) && format_.trade_style() == TradeStyle::kGuarded) {
    SendGuardedTrade(task);
  } else {
    for (size_t index = 0; index < task->key_count(); ++index) SendRead(task, index);
  }
}

void OperationExecutor::SendRead(const TaskPointer& task, size_t index) {
  ++task->pending_read_count;
  std::vector<Operation> operations;
  operations.push_back(format_.BuildRead(task->GetKey(index)));
  auto done = [this, task, index](const Result& result) {
    if (const Outcome outcome = ValidateResult(*task, result, 1); outcome != Outcome::kCommitted) {
      // A read has no effect, so its outcome is never in doubt.
      task->outcome = outcome == Outcome::kUnknown ? Outcome::kUnavailable : outcome;
    } else if (!AcceptRead(*task, index, result.results.front())) {
      task->outcome = Outcome::kInvalid;
    }
    if (--task->pending_read_count > 0) return;
    if (task->outcome == Outcome::kCommitted && IsTrade(task->planned.kind)) {
      SendVersionedTrade(task);
    } else {
      task->Finish(task->outcome);
    }
  };
  if (IsTrade(task->planned.kind)) {
    // The read is no promise by itself. The history has the commit's check of its version.
    task->keys[index].min_version = 0;
    task->backend->ExecuteTradeRead(std::move(operations), std::move(done));
  } else {
    task->keys[index].min_version = checker_.GetMinVersion(task->GetKey(index));
    recorder_.Execute(*task->backend, std::move(operations), std::move(done));
  }
}

void OperationExecutor::SendWrite(const TaskPointer& task) {
  task->keys[0].written_holding.write_id = next_write_id_++;
  std::vector<Operation> operations;
  operations.push_back(format_.BuildWrite(task->GetKey(0), task->keys[0].written_holding));
  SendTransaction(task, std::move(operations), &OperationExecutor::HandleWriteResult);
}

// The checks come first, so the index of a failed check is the index of its transfer.
void OperationExecutor::SendVersionedTrade(const TaskPointer& task) {
  const size_t key_count = task->key_count();
  std::vector<Operation> operations(2 * key_count);
  for (size_t index = 0; index < key_count; ++index) {
    Task::KeyState& state = task->keys[index];
    // As in an application, a retry writes the same value to a key that it has not read again.
    if (state.write.key.empty()) {
      state.written_holding = {state.read_holding.balance + task->planned.transfers[index].amount,
                               state.read_holding.trade_count + 1, next_write_id_++};
      state.write = format_.BuildWrite(task->GetKey(index), state.written_holding);
    }
    state.write_index = key_count + index;
    operations[state.write_index] = state.write;
    operations[index] = {.code = OpCode::kCheckVersion,
                         .key = operations[state.write_index].key,
                         .number = static_cast<int64_t>(state.read_version)};
  }
  SendTransaction(task, std::move(operations), &OperationExecutor::HandleVersionedResult);
}

void OperationExecutor::SendGuardedTrade(const TaskPointer& task) {
  std::vector<Operation> operations;
  operations.reserve(2 * task->key_count());
  for (size_t index = 0; index < task->key_count(); ++index) {
    format_.AppendGuardedTransfer(task->planned.transfers[index], operations);
    task->keys[index].write_index = operations.size() - 1;
  }
  SendTransaction(task, std::move(operations), &OperationExecutor::HandleGuardedResult);
}

void OperationExecutor::SendTransaction(const TaskPointer& task, std::vector<Operation> operations,
                                        ResultHandler handler) {
  for (size_t index = 0; index < task->key_count(); ++index) {
    Task::KeyState& state = task->keys[index];
    const uint64_t committed_version =
        ProvisionalVersion::Decode(state.read_version) ? 0 : state.read_version;
    state.min_version = std::max(committed_version, checker_.GetMinVersion(task->GetKey(index)));
  }
  const size_t operation_count = operations.size();
  recorder_.Execute(*task->backend, std::move(operations),
                    [this, task, handler, operation_count](const Result& result) {
                      task->outcome = ValidateResult(*task, result, operation_count);
                      (this->*handler)(task, result);
                    });
}

void OperationExecutor::HandleWriteResult(const TaskPointer& task, const Result& result) {
  for (size_t index = 0; task->outcome == Outcome::kCommitted && index < task->key_count();
       ++index) {
    const Task::KeyState& state = task->keys[index];
    checker_.CheckWrite(task->GetKey(index), state.min_version,
                        result.results[state.write_index].version, state.written_holding);
  }
  task->Finish(task->outcome);
}

void OperationExecutor::HandleVersionedResult(const TaskPointer& task, const Result& result) {
  if (task->outcome == Outcome::kCheckFailed) {
    RetryVersionedTrade(task, result);
    return;
  }
  if (task->outcome == Outcome::kCommitted) ledger_.committed_write_count += task->key_count();
  if (task->outcome == Outcome::kUnknown) ledger_.unknown_write_count += task->key_count();
  HandleWriteResult(task, result);
}

void OperationExecutor::HandleGuardedResult(const TaskPointer& task, const Result& result) {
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

void OperationExecutor::RetryVersionedTrade(const TaskPointer& task, const Result& result) {
  const size_t index = result.failed_index;
  if (index >= task->key_count() || result.current.version == task->keys[index].read_version) {
    checker_.ReportViolation(task->GetKey(0),
                             fmt::format("operation {} of a trade failed without cause", index));
    task->Finish(Outcome::kInvalid);
  } else if (!AcceptRead(*task, index, result.current)) {
    task->Finish(Outcome::kInvalid);
  } else if (runtime_.GetTime() >= task->deadline) {
    task->Finish(Outcome::kCheckFailed);
  } else if (++task->retry_count <= kImmediateRetryCount || task->backend->HasReservations()) {
    SendVersionedTrade(task);
  } else {
    const uint32_t doubling_count =
        std::min(task->retry_count - kImmediateRetryCount - 1, kMaxBackoffDoublingCount);
    const uint64_t max_delay_us = static_cast<uint64_t>(kInitialBackoff.count()) << doubling_count;
    task->outcome = Outcome::kCommitted;
    // The value from the failed check is stale after the delay.
    runtime_.Schedule(Duration(runtime_.GenerateRandom() % max_delay_us),
                      [this, task, index] { SendRead(task, index); });
  }
}

bool OperationExecutor::AcceptRead(Task& task, size_t index, const OperationResult& result) {
  Task::KeyState& state = task.keys[index];
  const auto holding = checker_.CheckRead(task.GetKey(index), state.min_version, result);
  if (!holding) return false;
  state.read_holding = *holding;
  state.read_version = result.version;
  state.write = {};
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
