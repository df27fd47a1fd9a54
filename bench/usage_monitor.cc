#include "bench/usage_monitor.h"

#include <unistd.h>

#include <algorithm>
#include <ctime>

#include "bench/clock.h"

namespace pairkv::bench {
namespace {

// Returns 0 if the process does not exist.
Duration ReadCpuTime(int pid) {
  clockid_t clock_id = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock_id) != 0 || clock_gettime(clock_id, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

}  // namespace

UsageMonitor::UsageMonitor(std::optional<LocalCluster> cluster, std::vector<int> server_pids)
    : cluster_(std::move(cluster)),
      server_pids_(std::move(server_pids)),
      initial_client_cpu_(ReadCpuTime(getpid())) {
  // With nodes on other hosts, the local processes are only a part of the servers.
  if (cluster_ && !cluster_->manifest().remote_seeds.empty()) cluster_.reset();
  SampleServers();
  initial_server_cpu_ = SumServerCpu();
}

void UsageMonitor::Sample(RunResult& result) {
  result.server_rss_bytes = std::max(result.server_rss_bytes, SampleServers());
  result.server_cpu_us = static_cast<uint64_t>((SumServerCpu() - initial_server_cpu_).count());
  result.client_cpu_us =
      static_cast<uint64_t>((ReadCpuTime(getpid()) - initial_client_cpu_).count());
}

uint64_t UsageMonitor::SampleServers() {
  for (const int pid : server_pids_)
    server_cpu_[pid] = std::max(server_cpu_[pid], ReadCpuTime(pid));
  if (!cluster_) return 0;
  cluster_->Reload().IgnoreError();  // The previous manifest remains usable.
  const ClusterManifest& manifest = cluster_->manifest();
  uint64_t rss_bytes = 0;
  for (const auto* records : {&manifest.nodes, &manifest.controllers, &manifest.etcd_members}) {
    for (const ProcessRecord& record : *records) {
      if (const std::optional<ProcessUsage> usage = ReadProcessUsage(record.identity)) {
        server_cpu_[record.identity.pid] = FromSeconds(usage->cpu_seconds);
        rss_bytes += usage->rss_bytes;
      }
    }
  }
  return rss_bytes;
}

Duration UsageMonitor::SumServerCpu() const {
  Duration sum{};
  for (const auto& [pid, cpu_time] : server_cpu_) sum += cpu_time;
  return sum;
}

}  // namespace pairkv::bench
