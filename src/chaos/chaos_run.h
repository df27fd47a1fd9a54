// `pairkv chaos`: rounds of load and faults on a new local cluster, each of them checked.
#ifndef PAIRKV_CHAOS_CHAOS_RUN_H_
#define PAIRKV_CHAOS_CHAOS_RUN_H_

#include <string>
#include <vector>

#include "chaos/fault_injector.h"
#include "chaos/workload.h"
#include "checker/checker.h"

namespace pairkv {

struct ChaosOptions {
  std::string directory;  // Must not exist. If empty, a temporary one that success deletes.
  uint32_t node_count = 5;
  // A small log makes nodes write snapshots and truncate it during the run.
  LayoutOptions layout{
      .base_port = 7600,
      .bucket_count = 128,
      .node_arguments = {"--min-log-bytes=4194304", "--max-segment-bytes=1048576"}};
  WorkloadOptions workload;
  std::vector<std::string> fault_names = FaultInjector::GetFaultNames();
  double duration_seconds = 60;
  double round_seconds = 60;  // Bounds the history in memory.
  double max_fault_seconds = 6;
  double max_outage_seconds = 2;
};

struct ChaosReport {
  size_t round_count = 0;
  size_t fault_count = 0;
  checker::CheckReport check;  // The sum over the rounds.
};

inline Duration ConvertSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// Stops after the first round that fails, and keeps its history in the cluster directory. Must be
// called while the process has one thread.
absl::Status RunChaos(const ChaosOptions& options, ChaosReport& report);

}  // namespace pairkv

#endif  // PAIRKV_CHAOS_CHAOS_RUN_H_
