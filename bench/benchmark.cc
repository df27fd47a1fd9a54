#include "bench/benchmark.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>

#include "absl/strings/str_cat.h"
#include "bench/data_guard.h"
#include "bench/data_set.h"
#include "bench/gateway_backend.h"
#include "bench/pairkv_backend.h"
#include "bench/run_phase.h"
#include "bench/run_registry.h"
#include "cluster/status_macros.h"

namespace pairkv::bench {
namespace {

using DataSetParts = std::vector<std::unique_ptr<DataSetPart>>;

uint64_t GetDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

absl::StatusOr<std::unique_ptr<WorkerPool>> ConnectWorkers(const BenchOptions& options,
                                                           size_t client_count) {
  if (!options.valkey.addresses.empty()) {
    return WorkerPool::Create(options.thread_count, client_count, {}, [&options](Worker& worker) {
      return CreateValkeyBackend(*worker.loop, options.valkey);
    });
  }
  PAIRKV_TRY_VALUE(settings, ResolveConnection(options.connection));
  ClientCoreOptions client_options = options.client;
  client_options.seed_addresses = settings.seed_addresses;
  client_options.password = settings.password;
  client_options.timeout = FromSeconds(options.timeout_seconds);
  // A closed loop is never refused. Each operation has at most one call for each key.
  client_options.max_pending_calls =
      std::max<size_t>(client_options.max_pending_calls,
                       kMaxTradeKeyCount * (options.concurrency / options.thread_count + 1));
  // The clients of a thread share a map, or 1,000 of them would take gigabytes.
  std::vector<ClientCoreOptions> thread_options(options.thread_count, client_options);
  for (ClientCoreOptions& item : thread_options) item.shared_map = CreateSharedMap();
  // Only the back ends own these, because a client must be destroyed on its own thread.
  std::vector<std::weak_ptr<Backend>> shared_clients(options.thread_count);
  std::atomic<size_t> gateway_index = options.process_index;
  const auto create_backend = [&](Worker& worker) {
    const auto create_client = [&] {
      return CreatePairkvBackend(*worker.loop, thread_options[worker.index],
                                 options.uses_reservations);
    };
    const std::vector<std::string>& addresses = options.gateway_addresses;
    if (addresses.empty()) return create_client();
    std::shared_ptr<Backend> native = shared_clients[worker.index].lock();
    if (native == nullptr) shared_clients[worker.index] = native = create_client();
    return CreateGatewayBackend(*worker.loop, addresses[gateway_index++ % addresses.size()],
                                settings.password, options.gateway_pool, std::move(native));
  };
  return WorkerPool::Create(options.thread_count, client_count, {.tls = settings.tls},
                            create_backend);
}

DataSetParts DivideDataSet(const BenchOptions& options, WorkerPool& pool) {
  DataSetParts parts(pool.size());
  pool.CallOnEach([&](Worker& worker) {
    parts[worker.index] = std::make_unique<DataSetPart>(
        *worker.loop, *worker.backends.front(), options.workload,
        options.DeriveSeed(worker.index, "values"), options.GetGlobalIndex(worker.index),
        options.GetGlobalThreadCount());
  });
  return parts;
}

absl::Status RunOnParts(WorkerPool& pool, const DataSetParts& parts,
                        void (DataSetPart::*method)(Backend::StatusCallback)) {
  return pool.RunOnEach([&](Worker& worker, Backend::StatusCallback done) {
    (*parts[worker.index].*method)(std::move(done));
  });
}

absl::Status ExecuteLoadPhase(const BenchOptions& options, WorkerPool& pool, BenchResult& result) {
  if (!options.is_quiet) fmt::print(stderr, "loading {}\n", result.data_set);
  const Clock::time_point start = Clock::now();
  const DataSetParts parts = DivideDataSet(options, pool);
  PAIRKV_TRY(RunOnParts(pool, parts, &DataSetPart::LoadKeys));
  result.load.process_indexes = {options.process_index};
  result.load.value.elapsed_us = static_cast<uint64_t>(GetTimeSince(start).count());
  for (const auto& part : parts) result.load.value.key_count += part->key_count();
  return absl::OkStatus();
}

absl::Status ExecuteAuditPhase(const BenchOptions& options, WorkerPool& pool, BenchResult& result) {
  absl::Status status = CheckNoRunIsActive(options, pool);
  if (absl::IsFailedPrecondition(status)) return status;
  if (!options.is_quiet) fmt::print(stderr, "auditing\n");
  const DataSetParts parts = DivideDataSet(options, pool);
  if (status.ok()) status = RunOnParts(pool, parts, &DataSetPart::AuditKeys);
  if (status.ok()) status = CheckNoRunIsActive(options, pool);
  if (absl::IsFailedPrecondition(status)) return status;
  if (status.ok()) status = RunOnParts(pool, parts, &DataSetPart::CompareCopies);
  if (status.ok()) {
    result.audit.process_indexes = {options.process_index};
  } else {
    result.violations.Add(absl::StrCat("the audit did not finish: ", status.message()));
  }
  for (const auto& part : parts) {
    result.audit.value.Merge(part->audit());
    result.violations.Merge(part->violations());
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<BenchResult> RunBenchmark(BenchOptions options) {
  options.workload.shard_count = std::max<size_t>(1, options.valkey.addresses.size());
  PAIRKV_TRY(ValidateOptions(options));
  PAIRKV_TRY(ValidateWorkload(options.workload));
  const size_t client_count = std::max<size_t>(
      options.thread_count,
      options.HasPhase("run")
          ? DivideRange(options.client_count, options.process_index, options.process_count).size()
          : 0);
  PAIRKV_TRY_VALUE(pool, ConnectWorkers(options, client_count));
  size_t server_count = 0;
  pool->CallOnEach([&server_count](Worker& worker) {
    if (worker.index == 0) server_count = worker.backends.front()->GetServerCount();
  });
  if (client_count * (server_count + 1) > GetDescriptorLimit()) {
    return absl::ResourceExhaustedError(
        fmt::format("{} clients of {} servers exceed the limit of {} file descriptors; lower "
                    "--clients or use more load processes",
                    client_count, server_count, GetDescriptorLimit()));
  }
  if (options.accounts_per_node != 0) {
    options.workload.account_count = options.accounts_per_node * server_count;
    PAIRKV_TRY(ValidateWorkload(options.workload));
  }
  PAIRKV_TRY(CheckClusterHasNoOtherData(options));
  return ExecutePhases(options, *pool);
}

absl::StatusOr<BenchResult> ExecutePhases(const BenchOptions& options, WorkerPool& pool) {
  BenchResult result{.data_set = DescribeDataSet(options), .process_count = options.process_count};
  if (options.HasPhase("load")) PAIRKV_TRY(ExecuteLoadPhase(options, pool, result));
  if (options.HasPhase("run")) PAIRKV_TRY(ExecuteRunPhase(options, pool, result));
  if (options.HasPhase("audit")) PAIRKV_TRY(ExecuteAuditPhase(options, pool, result));
  return result;
}

}  // namespace pairkv::bench
