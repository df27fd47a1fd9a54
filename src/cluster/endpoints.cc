#include "cluster/endpoints.h"

#include <fmt/core.h>

#include "absl/strings/str_split.h"
#include "cluster/readiness.h"
#include "cluster/security_options.h"

namespace pairkv {
namespace {

// Returns the addresses of the running `records`, then the `cluster_addresses` on other hosts.
std::vector<std::string> ListAddresses(const ClusterManifest& manifest,
                                       const std::vector<ProcessRecord>& records,
                                       const std::vector<std::string>& cluster_addresses) {
  std::vector<std::string> addresses;
  for (const ProcessRecord& record : records) {
    if (IsProcessRunning(record.identity)) addresses.push_back(manifest.FormatAddress(record.port));
  }
  if (manifest.remote_seeds.empty()) return addresses;
  for (const std::string& address : cluster_addresses) {
    if (GetAddressHost(address) != manifest.host) addresses.push_back(address);
  }
  return addresses;
}

}  // namespace

absl::StatusOr<ClusterEndpoints> ListEndpoints(const std::filesystem::path& directory,
                                               const ClusterManifest& manifest) {
  bool is_running = false;
  bool has_data = false;
  for (const ProcessRecord& record : manifest.ListAllRecords()) {
    std::error_code error;
    is_running |= IsProcessRunning(record.identity);
    has_data |= std::filesystem::exists(directory / record.GetName(), error);
  }
  if (!is_running && (has_data || manifest.remote_seeds.empty())) {
    return absl::FailedPreconditionError(
        fmt::format("no process runs from {}. Start them with `pairkv cluster up`, or name a "
                    "running cluster with --seeds",
                    directory.string()));
  }
  return ClusterEndpoints{
      ListAddresses(manifest, manifest.nodes, manifest.remote_seeds),
      ListAddresses(manifest, manifest.controllers,
                    absl::StrSplit(manifest.GetNodeSetting("controllers"), ',', absl::SkipEmpty())),
      ListAddresses(manifest, manifest.etcd_members, manifest.etcd_addresses)};
}

absl::Status CheckStoppedPortsFree(const ClusterManifest& manifest) {
  for (const ProcessRecord& record : manifest.ListAllRecords()) {
    if (IsProcessRunning(record.identity)) continue;
    const absl::Status status = CheckPortsFree(manifest.listen_host, {record.port});
    if (status.ok()) continue;
    return absl::FailedPreconditionError(
        fmt::format("{} does not run from this directory, and {}. If the directory is a copy, stop "
                    "the original first",
                    record.GetName(), std::string(status.message())));
  }
  return absl::OkStatus();
}

}  // namespace pairkv
