// A CPU quota stops every thread of a cgroup for up to its period of 100 ms, which is long enough
// for a healthy node to fail over.
#ifndef PAIRKV_CLUSTER_CPU_LIMIT_H_
#define PAIRKV_CLUSTER_CPU_LIMIT_H_

#include <filesystem>
#include <optional>

namespace pairkv {

// A node increments this counter at its start if a quota can stop it. `pairkv status` reads it.
inline constexpr char kCpuLimitCounter[] = "cpu_limit_detected";

// Returns the least quota, in cores, of this process's cgroup and its ancestors. Reads /proc and
// /sys below `root`.
std::optional<double> ReadCpuLimit(const std::filesystem::path& root = "/");

// Returns ReadCpuLimit() if it is below the number of cores that this process may run on.
std::optional<double> FindThrottlingCpuLimit();

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_CPU_LIMIT_H_
