#include "bench/run_registry.h"

#include <fmt/core.h>

#include "bench/task_queue.h"
#include "cluster/status_macros.h"
#include "pairkv/client.h"

namespace pairkv::bench {
namespace {

constexpr Duration kExpiryMargin = std::chrono::minutes(1);
constexpr Duration kRegistryRetryPeriod = std::chrono::seconds(30);

// Repeats the idempotent `operations` until they commit.
absl::StatusOr<Result> ExecuteWithRetries(WorkerPool& pool,
                                          const std::vector<Operation>& operations) {
  Result result;
  const auto start_attempt = [&](Backend& backend, Backend::StatusCallback done) {
    backend.Execute(operations, [&result, done = std::move(done)](Result reply) mutable {
      result = std::move(reply);
      done(result.is_committed()
               ? absl::OkStatus()
               : absl::UnavailableError(fmt::format("a call on the key {} ended as {}",
                                                    kRegistryKey, GetOutcomeName(result.outcome))));
    });
  };
  PAIRKV_TRY(pool.RunOnEach([&](Worker& worker, Backend::StatusCallback done) {
    RunTasks(
        *worker.loop,
        {.task_count = worker.index == 0 ? 1U : 0U, .retry_period = kRegistryRetryPeriod},
        [&](size_t /*index*/, Backend::StatusCallback attempt_done) {
          start_attempt(*worker.backends.front(), std::move(attempt_done));
        },
        std::move(done));
  }));
  return result;
}

bool ShouldRegister(const BenchOptions& options) {
  return options.process_count > 1 && options.valkey.addresses.empty();
}

Operation BuildFieldOperation(OpCode code, const BenchOptions& options) {
  return {.code = code, .key = kRegistryKey, .field = std::to_string(options.process_index)};
}

}  // namespace

absl::Status RegisterRun(const BenchOptions& options, WorkerPool& pool, Duration max_duration) {
  if (!ShouldRegister(options)) return absl::OkStatus();
  return ExecuteWithRetries(pool, {BuildFieldOperation(OpCode::kHashSet, options),
                                   {.code = OpCode::kExpire,
                                    .key = kRegistryKey,
                                    .number = ToMilliseconds(max_duration + kExpiryMargin)}})
      .status();
}

absl::Status UnregisterRun(const BenchOptions& options, WorkerPool& pool) {
  if (!ShouldRegister(options)) return absl::OkStatus();
  return ExecuteWithRetries(pool, {BuildFieldOperation(OpCode::kHashDelete, options)}).status();
}

absl::Status CheckNoRunIsActive(const BenchOptions& options, WorkerPool& pool) {
  if (!options.valkey.addresses.empty()) return absl::OkStatus();
  PAIRKV_TRY_VALUE(result,
                   ExecuteWithRetries(pool, {{.code = OpCode::kHashGetAll, .key = kRegistryKey}}));
  const size_t process_count = result.results.at(0).items.size() / 2;
  if (process_count == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "the audit needs an idle cluster, but the key {} lists {} load processes that have not "
      "finished their run; if they were killed, delete it or wait until it expires",
      kRegistryKey, process_count));
}

}  // namespace pairkv::bench
