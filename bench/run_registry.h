// The load processes whose trades may still be running, as a hash in the cluster under test. An
// audit that overlaps a trade can read one of its keys before and another after it, and would then
// report totals that never existed.
#ifndef PAIRKV_BENCH_RUN_REGISTRY_H_
#define PAIRKV_BENCH_RUN_REGISTRY_H_

#include "bench/bench_options.h"
#include "bench/worker_pool.h"

namespace pairkv::bench {

inline constexpr const char* kRegistryKey = "benchmark:runs";

// Each function does nothing for Valkey. Only a run of several processes is registered.

// The record expires some time after `max_duration`, in case this process is killed.
absl::Status RegisterRun(const BenchOptions& options, WorkerPool& pool, Duration max_duration);
absl::Status UnregisterRun(const BenchOptions& options, WorkerPool& pool);
// Fails with absl::StatusCode::kFailedPrecondition if a run is registered.
absl::Status CheckNoRunIsActive(const BenchOptions& options, WorkerPool& pool);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_RUN_REGISTRY_H_
