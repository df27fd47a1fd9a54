#include "cli/shard_layout.h"

#include <fmt/core.h>
#include <sched.h>

#include <filesystem>
#include <set>

#include "absl/strings/numbers.h"
#include "absl/strings/strip.h"
#include "cluster/layout.h"
#include "cluster/status_macros.h"
#include "runtime/data_directory.h"

namespace pairkv {
namespace {

constexpr char kShardDirectoryPrefix[] = "node-";

uint32_t GetShardPort(const std::string& address, uint32_t index) {
  return std::stoul(address.substr(address.rfind(':') + 1)) + index * kPortsPerNode;
}

void ShiftPort(std::string& address, uint32_t index) {
  if (address.empty()) return;
  address =
      fmt::format("{}:{}", address.substr(0, address.rfind(':')), GetShardPort(address, index));
}

absl::Status CheckShardPorts(const NodeFlags& flags) {
  const std::string& advertise_address = flags.node.advertise_address;
  std::set<uint32_t> ports;
  if (!flags.server.http_address.empty()) ports.insert(GetShardPort(flags.server.http_address, 0));
  for (uint32_t index = 0; index < flags.shard_count; ++index) {
    for (const auto* address :
         {&flags.node.listen_address, &flags.front_end.resp.listen_address, &advertise_address}) {
      if (address->empty()) continue;
      const uint32_t port = GetShardPort(*address, index);
      if (port <= UINT16_MAX && (address == &advertise_address || ports.insert(port).second))
        continue;
      return absl::InvalidArgumentError(
          fmt::format("each shard adds {} to the port of {}, so shard {} would use {}, which is {}",
                      kPortsPerNode, *address, index, port,
                      port > UINT16_MAX ? "no valid port" : "the port of another address"));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckShardDirectories(const NodeFlags& flags) {
  const std::filesystem::path directory = flags.data_directory;
  const NodeId first_node = flags.node.node;
  if (ReadLogModificationTimeMs(directory) != 0) {
    if (flags.shard_count == 0) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("{} holds a node without shards; stop it, and move its files to {}{} below it",
                    directory.string(), kShardDirectoryPrefix, first_node));
  }
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    absl::string_view number = name;
    uint32_t node = 0;
    if (!absl::ConsumePrefix(&number, kShardDirectoryPrefix) || !absl::SimpleAtoi(number, &node) ||
        (node >= first_node && node - first_node < flags.shard_count) ||
        ReadLogModificationTimeMs(entry->path()) == 0) {
      continue;
    }
    return absl::FailedPreconditionError(fmt::format(
        "{} holds a shard that these values of --id and --shards do not start; correct them, or "
        "delete that directory after `pairkv admin remove {}`",
        entry->path().string(), node));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckShardLayout(const NodeFlags& flags) {
  if (flags.shard_index && *flags.shard_index >= flags.shard_count) {
    return absl::InvalidArgumentError(fmt::format("--shards is now {}, which excludes shard {}",
                                                  flags.shard_count, *flags.shard_index));
  }
  if (flags.node.node + flags.shard_count > uint32_t{kMaxNodeId} + 1) {
    return absl::InvalidArgumentError(
        fmt::format("--id {} with --shards {} exceeds the largest ID, {}", flags.node.node,
                    flags.shard_count, kMaxNodeId));
  }
  PAIRKV_TRY(CheckShardPorts(flags));
  return CheckShardDirectories(flags);
}

NodeFlags DeriveShardFlags(const NodeFlags& flags, uint32_t index) {
  NodeFlags shard = flags;
  shard.node.node = static_cast<NodeId>(flags.node.node + index);
  shard.data_directory = std::filesystem::path(flags.data_directory) /
                         fmt::format("{}{}", kShardDirectoryPrefix, shard.node.node);
  RespOptions& resp = shard.front_end.resp;
  for (std::string* address :
       {&shard.node.listen_address, &shard.node.advertise_address, &resp.listen_address}) {
    ShiftPort(*address, index);
  }
  if (index > 0 && !resp.socket_path.empty()) resp.socket_path += fmt::format(".{}", index);
  shard.max_memory_bytes /= flags.shard_count;
  shard.server.http_address.clear();
  return shard;
}

void PinShard(uint32_t index, uint32_t shard_count) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0 ||
      CPU_COUNT(&cores) != static_cast<int>(shard_count)) {
    return;
  }
  for (uint32_t core = 0, position = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && position++ != index) CPU_CLR(core, &cores);
  }
  sched_setaffinity(0, sizeof(cores), &cores);
}

}  // namespace pairkv
