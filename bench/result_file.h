// The result files through which separate phases and load processes are combined.
#ifndef PAIRKV_BENCH_RESULT_FILE_H_
#define PAIRKV_BENCH_RESULT_FILE_H_

#include <string>
#include <vector>

#include "bench/results.h"

namespace pairkv::bench {

absl::Status WriteResultFile(const BenchResult& result, const std::string& path);

// Fails unless each phase that occurs in `paths` is there for every process.
absl::StatusOr<BenchResult> MergeResultFiles(const std::vector<std::string>& paths);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_RESULT_FILE_H_
