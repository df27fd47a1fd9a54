// Executes reads, writes and trades as a game server would, and checks every answer.
#ifndef PAIRKV_BENCH_OPERATION_EXECUTOR_H_
#define PAIRKV_BENCH_OPERATION_EXECUTOR_H_

#include <memory>
#include <vector>

#include "bench/answer_checker.h"
#include "bench/backend.h"
#include "bench/history_recorder.h"
#include "bench/results.h"
#include "bench/value_format.h"
#include "bench/workload.h"
#include "runtime/runtime.h"

namespace pairkv::bench {

// Must outlive its unfinished operations.
class OperationExecutor {
 public:
  // Receives the final outcome, and how often a trade was resent after a failed version check.
  using DoneCallback = absl::AnyInvocable<void(Outcome outcome, uint32_t retry_count)>;

  // A versioned trade is not retried once it has run for `timeout`.
  OperationExecutor(Runtime& runtime, ValueFormat& format, HistoryRecorder& recorder,
                    bool has_ordered_versions, Duration timeout, Violations& violations);
  ~OperationExecutor();

  void Execute(Backend& backend, PlannedOperation planned, DoneCallback done);

  const TradeLedger& ledger() const { return ledger_; }

 private:
  struct Task;
  using ResultHandler = void (OperationExecutor::*)(Task*, Result&);

  void SendRead(Task* task);
  void SendWrite(Task* task);
  void SendGuardedTrade(Task* task);
  void SendScriptedTrade(Task* task);
  void StartVersionedTrade(Task* task);
  // Sends a read or a commit of the task's update. `done` gets the result once it has been checked.
  void SendUpdateCall(Task* task, CallRequest call, Backend::ResultCallback done);
  void AddTradeWrites(Task& task, Transaction& changes);
  void SendTransaction(Task* task, CallRequest request, ResultHandler handler);

  void HandleTradeRead(Task* task, size_t index, Result result);
  void CheckWrites(const Task& task, const Result& result);
  void HandleWriteResult(Task* task, Result& result);
  void HandleVersionedResult(Task* task, Result& result);
  void HandleGuardedResult(Task* task, Result& result);
  void HandleScriptedResult(Task* task, Result& result);
  // `result` is a failed version check.
  void RetryVersionedTrade(Task* task, Result result);
  // Checks the `result` of a read and stores its holding in `task`. Returns the read's outcome.
  Outcome AcceptRead(Task& task, size_t index, const Result& result);
  // The same for one value. Returns false if it is invalid.
  bool AcceptValue(Task& task, size_t index, const OperationResult& value);
  // Returns the outcome of `result`, or kInvalid if it is not a legal reply to `operation_count`
  // operations of `task`.
  Outcome ValidateResult(const Task& task, const Result& result, size_t operation_count);

  Runtime& runtime_;
  ValueFormat& format_;
  HistoryRecorder& recorder_;
  AnswerChecker checker_;
  Duration timeout_;
  uint64_t next_write_id_;
  TradeLedger ledger_;
  // A callback captures at most two words, so that it needs no allocation.
  std::vector<std::unique_ptr<Task>> tasks_;
  std::vector<Task*> free_tasks_;
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_OPERATION_EXECUTOR_H_
