#include "cluster/cpu_limit.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

#include "absl/algorithm/container.h"
#include "absl/strings/str_split.h"

namespace pairkv {
namespace {

// Without a quota, cgroup version 2 has "max" and version 1 has -1.
std::optional<double> ReadCgroupQuota(const std::filesystem::path& directory) {
  double quota_us = 0;
  double period_us = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  if (quota_us <= 0 || period_us <= 0) return std::nullopt;
  return quota_us / period_us;
}

}  // namespace

std::optional<double> ReadCpuLimit(const std::filesystem::path& root) {
  std::optional<double> limit;
  std::ifstream input(root / "proc/self/cgroup");
  for (std::string line; std::getline(input, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const bool is_unified = fields[1].empty();
    if (!is_unified && !absl::c_linear_search(absl::StrSplit(fields[1], ','), "cpu")) continue;
    const auto mount_directory = root / (is_unified ? "sys/fs/cgroup" : "sys/fs/cgroup/cpu");
    for (auto path = std::filesystem::path(fields[2]).relative_path();; path = path.parent_path()) {
      if (const std::optional<double> quota = ReadCgroupQuota(mount_directory / path)) {
        limit = std::min(*quota, limit.value_or(*quota));
      }
      if (path.empty()) break;
    }
  }
  return limit;
}

std::optional<double> FindThrottlingCpuLimit() {
  const std::optional<double> limit = ReadCpuLimit();
  cpu_set_t cores;
  const bool has_cores = sched_getaffinity(0, sizeof(cores), &cores) == 0;
  return limit && has_cores && *limit >= CPU_COUNT(&cores) ? std::nullopt : limit;
}

}  // namespace pairkv
