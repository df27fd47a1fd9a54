// The measured phase of a benchmark: load generators, faults, progress lines and the history.
#ifndef PAIRKV_BENCH_RUN_PHASE_H_
#define PAIRKV_BENCH_RUN_PHASE_H_

#include "bench/bench_options.h"
#include "bench/results.h"
#include "bench/worker_pool.h"

namespace pairkv::bench {

// Fills result.run. SIGINT and SIGTERM end the current fault before they end the process.
absl::Status ExecuteRunPhase(const BenchOptions& options, WorkerPool& pool, BenchResult& result);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_RUN_PHASE_H_
