// Connects to the system under test and executes the selected phases.
#ifndef PAIRKV_BENCH_BENCHMARK_H_
#define PAIRKV_BENCH_BENCHMARK_H_

#include "bench/bench_options.h"
#include "bench/results.h"
#include "bench/worker_pool.h"

namespace pairkv::bench {

// An error means that nothing was measured. An audit that cannot finish is a violation instead.
absl::StatusOr<BenchResult> RunBenchmark(BenchOptions options);

// The part of RunBenchmark after connecting. `pool` has options.thread_count threads.
absl::StatusOr<BenchResult> ExecutePhases(const BenchOptions& options, WorkerPool& pool);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_BENCHMARK_H_
