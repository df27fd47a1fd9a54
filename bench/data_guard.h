// Keeps the benchmark's writes and faults out of a cluster that holds other data.
#ifndef PAIRKV_BENCH_DATA_GUARD_H_
#define PAIRKV_BENCH_DATA_GUARD_H_

#include "bench/bench_options.h"

namespace pairkv::bench {

// Fails if the phases of `options` write, and the cluster has a key that no benchmark has written.
// Of a large data set it reads a sample. A run without a load also accepts any loaded cluster.
absl::Status CheckClusterHasNoOtherData(const BenchOptions& options);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_DATA_GUARD_H_
