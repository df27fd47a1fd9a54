#include "cluster/system_memory.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <string>
#include <vector>

#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "cluster/security_options.h"

namespace pairkv {
namespace {

namespace fs = std::filesystem;

struct MemoryCgroup {
  fs::path mount_directory;
  fs::path relative_path;
  std::vector<const char*> limit_file_names;
};

// A controller of cgroup version 1 takes precedence over the unified hierarchy.
std::optional<MemoryCgroup> FindMemoryCgroup(const fs::path& root) {
  std::optional<MemoryCgroup> cgroup;
  std::ifstream input(root / "proc/self/cgroup");
  for (std::string line; std::getline(input, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const fs::path path = fs::path(fields[2]).relative_path();
    if (absl::StrContains(fields[1], "memory")) {
      return MemoryCgroup{root / "sys/fs/cgroup/memory", path, {"memory.limit_in_bytes"}};
    }
    // Above memory.high the kernel stalls the process, which its partners take for a failure.
    if (fields[1].empty()) cgroup = {root / "sys/fs/cgroup", path, {"memory.max", "memory.high"}};
  }
  return cgroup;
}

// Returns true if a process of the cgroup at `directory`, apart from this one, is `pairkv node`.
bool HasOtherNode(const fs::path& root, const fs::path& directory) {
  std::ifstream pids(directory / "cgroup.procs");
  for (int pid = 0; pids >> pid;) {
    const fs::path process_directory = root / "proc" / std::to_string(pid);
    std::string name;
    std::ifstream(process_directory / "comm") >> name;
    if (name == kMemoryHolderName) continue;
    std::ifstream command_line(process_directory / "cmdline");
    std::string program;
    std::string command;
    std::getline(std::getline(command_line, program, '\0'), command, '\0');
    if (pid != getpid() && command == "node" && absl::StrContains(program, "pairkv")) return true;
  }
  return false;
}

// Returns this node's part of the tightest limit of its cgroups, if one is below `machine_bytes`.
std::optional<size_t> ReadCgroupLimit(const fs::path& root, size_t machine_bytes,
                                      size_t machine_node_count) {
  const std::optional<MemoryCgroup> cgroup = FindMemoryCgroup(root);
  if (!cgroup) return std::nullopt;
  size_t tightest_bytes = machine_bytes;
  std::optional<size_t> share_bytes;
  bool is_leaf = true;
  for (fs::path path = cgroup->relative_path;; path = path.parent_path()) {
    // A container may see its own cgroup at the mount point, without the path that leads to it.
    const fs::path directory = cgroup->mount_directory / path;
    for (const char* file_name : cgroup->limit_file_names) {
      size_t limit_bytes = 0;
      if (!(std::ifstream(directory / file_name) >> limit_bytes) || limit_bytes >= tightest_bytes) {
        continue;
      }
      tightest_bytes = limit_bytes;
      const bool is_shared = machine_node_count > 1 && (!is_leaf || HasOtherNode(root, directory));
      share_bytes = std::min(share_bytes.value_or(machine_bytes),
                             is_shared ? limit_bytes / machine_node_count : limit_bytes);
    }
    is_leaf &= !std::ifstream(directory / cgroup->limit_file_names.front()).is_open();
    if (path.empty()) return share_bytes;
  }
}

}  // namespace

size_t ReadDefaultMemoryLimit(size_t machine_node_count, const fs::path& root) {
  const auto machine_bytes = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  // A node with a cgroup of its own has been given its share.
  size_t limit_bytes = ReadCgroupLimit(root, machine_bytes, machine_node_count)
                           .value_or(machine_bytes / machine_node_count);
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0) {
      // These limits also count untouched stacks, and the unused part of the allocator's segments.
      constexpr size_t kUntouchedBytes = size_t{64} << 20U;
      limit_bytes = std::min<size_t>(
          limit_bytes, limit.rlim_cur - std::min<size_t>(kUntouchedBytes, limit.rlim_cur / 2));
    }
  }
  return limit_bytes;
}

size_t CountMachineNodes(const ClusterMap& map, NodeId node, bool is_label_per_machine) {
  const NodeInfo* self = map.FindNode(node);
  if (self == nullptr) return 1;
  const std::string address_host = GetAddressHost(self->address);
  return std::max<size_t>(1, std::ranges::count_if(map.nodes(), [&](const NodeInfo& other) {
                            // A removed node has no host label.
                            return !other.host.empty() &&
                                   (GetAddressHost(other.address) == address_host ||
                                    (is_label_per_machine && other.host == self->host));
                          }));
}

}  // namespace pairkv
