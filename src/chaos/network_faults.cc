#include "chaos/network_faults.h"

#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>

#include "absl/strings/str_replace.h"
#include "chaos/run_program.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

// The PATH of a user other than root often lacks /usr/sbin.
std::string FindSystemProgram(const std::string& name) {
  return std::filesystem::exists("/usr/sbin/" + name) ? "/usr/sbin/" + name : name;
}

absl::Status WriteProcFile(const std::string& path, const std::string& text) {
  std::ofstream file(path);
  file << text << std::flush;
  return file ? absl::OkStatus() : absl::ErrnoToStatus(errno, "cannot write " + path);
}

// Keeps the rules away from the machine's real firewall.
absl::Status CheckPrivateNamespace() {
  struct if_nameindex* interfaces = if_nameindex();
  if (interfaces == nullptr) return absl::ErrnoToStatus(errno, "cannot list network interfaces");
  bool has_other_interface = false;
  for (const struct if_nameindex* entry = interfaces; entry->if_index != 0; ++entry) {
    has_other_interface |= std::string_view(entry->if_name) != "lo";
  }
  if_freenameindex(interfaces);
  std::error_code unreadable;
  if (has_other_interface ||
      std::filesystem::equivalent("/proc/self/ns/net", "/proc/1/ns/net", unreadable)) {
    return absl::FailedPreconditionError(
        "partitions need a private network namespace with only a loopback interface: run the "
        "cluster and this command under `unshare -rn`, after `ip link set lo up`");
  }
  return absl::OkStatus();
}

std::string FormatSourceArgument(const ProcessRecord& process) {
  return absl::StrReplaceAll(
      process.kind == ProcessKind::kNode ? kNodeSourceArgument : kControllerSourceArgument,
      {{"{id}", std::to_string(process.id)}});
}

// Returns alternative nftables matches for the end of a packet, 's' or 'd', that is in `side`.
std::vector<std::string> FormatMatches(const Partition::Side& side, char end) {
  if (side.empty()) return {""};
  std::vector<std::string> matches;
  std::vector<std::string> hosts;
  std::vector<uint16_t> ports;
  for (const ProcessRecord& process : side) {
    ports.insert(ports.end(), {process.port, process.resp_port, process.peer_port});
    const std::string argument = FormatSourceArgument(process);
    if (process.kind != ProcessKind::kEtcd)
      hosts.push_back(argument.substr(argument.find('=') + 1));
  }
  std::erase(ports, 0);
  matches.push_back(
      fmt::format("meta l4proto {{ tcp, udp }} th {}port {{ {} }}", end, fmt::join(ports, ", ")));
  if (!hosts.empty())
    matches.push_back(fmt::format("ip {}addr {{ {} }}", end, fmt::join(hosts, ", ")));
  return matches;
}

std::string FormatRules(const Partition::Side& senders, const Partition::Side& receivers) {
  std::string rules;
  for (const std::string& source : FormatMatches(senders, 's')) {
    for (const std::string& destination : FormatMatches(receivers, 'd')) {
      rules += fmt::format("{} {} drop; ", source, destination);
    }
  }
  return rules;
}

}  // namespace

absl::Status EnterNetworkNamespace() {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  if (unshare(CLONE_NEWNET) != 0) {
    if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) {
      return absl::ErrnoToStatus(errno, "cannot create a network namespace");
    }
    PAIRKV_TRY(WriteProcFile("/proc/self/setgroups", "deny"));
    PAIRKV_TRY(WriteProcFile("/proc/self/uid_map", fmt::format("0 {} 1", user)));
    PAIRKV_TRY(WriteProcFile("/proc/self/gid_map", fmt::format("0 {} 1", group)));
  }
  return RunProgram({FindSystemProgram("ip"), "link", "set", "lo", "up"});
}

absl::Status CheckPartitionSupport(const ClusterManifest& manifest) {
  PAIRKV_TRY(CheckPrivateNamespace());
  for (const ProcessRecord& node : manifest.nodes) {
    const std::vector<std::string>& arguments = node.extra_arguments;
    if (std::count(arguments.begin(), arguments.end(), FormatSourceArgument(node)) == 0) {
      return absl::FailedPreconditionError(
          fmt::format("partitions need a cluster created with --node-flag={}, which {} lacks",
                      kNodeSourceArgument, node.GetName()));
    }
  }
  return RunProgram({FindSystemProgram("nft"), "--check", "add table ip pairkv"});
}

absl::StatusOr<Partition> Partition::Create(const Side& senders, const Side& receivers,
                                            bool is_one_way) {
  PAIRKV_TRY(CheckPrivateNamespace());
  static std::atomic<uint64_t> partition_count = 0;
  std::string table = fmt::format("pairkv_{}_{}", getpid(), ++partition_count);
  // On the input hook the sender gets no error, as on a real network.
  PAIRKV_TRY(RunProgram(
      {FindSystemProgram("nft"),
       fmt::format("table ip {} {{ chain input {{ type filter hook input priority 0; {}{}}}; }}",
                   table, FormatRules(senders, receivers),
                   is_one_way ? "" : FormatRules(receivers, senders))}));
  return Partition(std::move(table));
}

absl::Status Partition::Heal() {
  if (table_.empty()) return absl::OkStatus();
  return RunProgram({FindSystemProgram("nft"), "delete table ip " + std::exchange(table_, {})});
}

}  // namespace pairkv
