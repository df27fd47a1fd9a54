// Assigns processes and ports to hosts, and writes each host's cluster directory.
#ifndef PAIRKV_CLUSTER_LAYOUT_H_
#define PAIRKV_CLUSTER_LAYOUT_H_

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/manifest.h"
#include "cluster/security_options.h"

namespace pairkv {

inline constexpr uint32_t kControlReplicaCount = 3;  // Of etcd, and of the controller.
// A host uses base_port and the kControlPortCount + kPortsPerNode * node_count - 1 ports after it.
inline constexpr uint32_t kControlPortCount = 4 * kControlReplicaCount;
inline constexpr uint32_t kPortsPerNode = 3;

struct LayoutOptions {
  uint16_t base_port = 7400;
  uint32_t bucket_count = 0;   // 0 for the controller's default.
  uint32_t partner_count = 0;  // 0 for the controller's default.
  uint32_t zone_count = 0;     // See ClusterManifest.
  SecurityOptions security;
  // Extra flags for every node and controller. "{id}" stands for the ID of the process.
  std::vector<std::string> node_arguments;
  std::vector<std::string> controller_arguments;
};

struct HostSpec {
  std::string name;  // A host name or an IPv4 address.
  uint32_t node_count = 1;
  std::string label;  // Of all its nodes. If empty, each node gets a label of its own.
  std::filesystem::path directory;
  std::string zone;  // Of all its nodes. Optional.
};

// Parses lines of the form "HOST [NODE_COUNT [LABEL [ZONE]]]". The label defaults to HOST.
absl::StatusOr<std::vector<HostSpec>> ReadHostsFile(const std::filesystem::path& path);

// Writes cluster.json and one configuration file per process into each host's directory, which
// can then be copied anywhere. The first three hosts also run etcd and the controllers.
absl::Status WriteLayout(const std::vector<HostSpec>& hosts, const LayoutOptions& options);

// Appends a node with the next ID and ports to `manifest`, and writes its configuration file.
absl::Status AppendNode(const std::filesystem::path& directory, const std::string& label,
                        const std::vector<std::string>& arguments, ClusterManifest& manifest);

// Returns the node_arguments of `manifest`, or else derives them from its nodes.
absl::StatusOr<std::vector<std::string>> FindNodeArguments(const ClusterManifest& manifest);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_LAYOUT_H_
