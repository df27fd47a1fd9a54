// The options of `pairkv bench`. Rates and counts are totals over all load processes, except
// `thread_count`. See docs/benchmark.md.
#ifndef PAIRKV_BENCH_BENCH_OPTIONS_H_
#define PAIRKV_BENCH_BENCH_OPTIONS_H_

#include <optional>
#include <string>
#include <vector>

#include "bench/arrival_process.h"
#include "bench/fault_injector.h"
#include "bench/gateway_backend.h"
#include "bench/history_recorder.h"
#include "bench/results.h"
#include "bench/valkey_backend.h"
#include "bench/workload.h"
#include "client/client_core.h"
#include "cluster/connection_options.h"

namespace pairkv::bench {

struct BenchOptions {
  ConnectionOptions connection;
  // The connection options and `timeout_seconds` override the corresponding fields.
  ClientCoreOptions client{.connect_eagerly = true};
  bool uses_reservations = true;
  // If not empty, the run uses RESP. The clients are divided among these addresses.
  GatewayPoolOptions gateway_pool;
  std::vector<std::string> gateway_addresses;
  ValkeyOptions valkey;
  std::vector<int> server_pids;

  std::vector<std::string> phases = {"load", "run", "audit"};
  WorkloadOptions workload;
  uint64_t accounts_per_node = 0;  // If not 0, it determines workload.account_count.
  uint64_t seed = 1;
  bool overwrites = false;  // Accepts a cluster with other data.

  double rate = 10'000;
  double duration_seconds = 10;
  std::string rate_schedule;  // If not empty, it replaces the two above.
  ArrivalKind arrival_kind = ArrivalKind::kPoisson;
  uint64_t max_pending_count = 200'000;  // Of an open loop.
  uint64_t concurrency = 0;              // If not 0, the loop is closed.
  double warm_up_seconds = 2;
  double timeout_seconds = 2.5;
  size_t thread_count = 2;
  size_t client_count = 0;  // At least one for each thread.

  FaultOptions faults;
  HistoryOptions history;

  uint32_t process_index = 0;
  uint32_t process_count = 1;
  std::optional<double> start_unix_seconds;  // Of the warm-up.
  std::string result_file;
  std::string slow_log_file;
  double slow_log_threshold_ms = 1000 * ToSeconds(kLateThreshold);
  bool is_quiet = false;

  bool HasPhase(std::string_view name) const;
  // Returns the index of thread `thread_index` among the threads of all processes.
  uint64_t GetGlobalIndex(size_t thread_index) const {
    return process_index * thread_count + thread_index;
  }
  uint64_t GetGlobalThreadCount() const { return process_count * thread_count; }
  // Returns a different seed for each thread and each `purpose`.
  uint64_t DeriveSeed(size_t thread_index, std::string_view purpose) const;
  // Returns the steps of `rate_schedule`, or else one step.
  absl::StatusOr<std::vector<RateStep>> GetRateSteps() const;
};

// Checks the combinations of options; the command line checks each option's range.
absl::Status ValidateOptions(const BenchOptions& options);

// The options that determine the keys and values, and those that determine a run.
std::string DescribeDataSet(const BenchOptions& options);
std::string DescribeLoad(const BenchOptions& options);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_BENCH_OPTIONS_H_
