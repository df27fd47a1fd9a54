// The CPU time of this process and of the servers on this machine, from construction on.
#ifndef PAIRKV_BENCH_USAGE_MONITOR_H_
#define PAIRKV_BENCH_USAGE_MONITOR_H_

#include <map>
#include <optional>
#include <vector>

#include "bench/results.h"
#include "cluster/local_cluster.h"

namespace pairkv::bench {

class UsageMonitor {
 public:
  // The servers are the nodes, controllers and etcd members of `cluster`, and `server_pids`.
  // Only the former count towards the resident set size.
  UsageMonitor(std::optional<LocalCluster> cluster, std::vector<int> server_pids);

  // Updates the CPU times and the peak resident set size in `result`. A server that exits loses
  // the CPU time since the previous call.
  void Sample(RunResult& result);

 private:
  // Updates server_cpu_ and returns the resident set size.
  uint64_t SampleServers();
  Duration SumServerCpu() const;

  std::optional<LocalCluster> cluster_;
  std::vector<int> server_pids_;
  std::map<int, Duration> server_cpu_;  // By PID; includes processes that have exited.
  Duration initial_server_cpu_;
  Duration initial_client_cpu_;
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_USAGE_MONITOR_H_
