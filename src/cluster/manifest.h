// The content of cluster.json: the processes of one cluster directory. See docs/cli.md.
#ifndef PAIRKV_CLUSTER_MANIFEST_H_
#define PAIRKV_CLUSTER_MANIFEST_H_

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/process.h"

namespace pairkv {

inline constexpr const char* kManifestFileName = "cluster.json";

// In start order.
enum class ProcessKind : uint8_t { kEtcd, kController, kNode };

struct ProcessRecord {
  ProcessKind kind = ProcessKind::kNode;
  uint32_t id = 0;  // Unique for the kind, from 0. For a node, its NodeId.
  ProcessIdentity identity;
  uint16_t port = 0;       // The native port, or etcd's client port.
  uint16_t resp_port = 0;  // Nodes only.
  uint16_t http_port = 0;  // Nodes and controllers.
  uint16_t peer_port = 0;  // etcd only.
  // Appended to the command line, where they override the configuration file.
  std::vector<std::string> extra_arguments;
  bool has_had_data = false;  // etcd only.

  // Such as "node-3". The cluster directory holds NAME.conf, NAME.log and the data in NAME/.
  std::string GetName() const;
};

// The lines of a configuration file: flag names without dashes, and their values.
using Settings = std::map<std::string, std::string>;

struct ClusterManifest {
  std::string host = "127.0.0.1";         // The name by which others reach these processes.
  std::string listen_host = "127.0.0.1";  // The address that they bind to.
  uint16_t base_port = 0;
  // Native addresses of nodes on other hosts; empty if the whole cluster is on this one.
  std::vector<std::string> remote_seeds;
  std::vector<std::string> etcd_addresses;  // The client ports of all members, on any host.
  Settings node_settings;                   // What every node's configuration file starts from.
  // Every node's extra_arguments, before "{id}" is expanded. Release 0.2.0 did not store them.
  std::optional<std::vector<std::string>> node_arguments;
  uint32_t zone_count = 0;  // Unless 0, node N is in "zone-" + N % zone_count.
  uint32_t next_node_id = 0;
  uint32_t next_port = 0;
  std::vector<ProcessRecord> etcd_members;
  std::vector<ProcessRecord> controllers;
  std::vector<ProcessRecord> nodes;

  std::vector<ProcessRecord>& GetRecords(ProcessKind kind);
  std::vector<ProcessRecord> ListAllRecords() const;  // In start order.
  absl::StatusOr<const ProcessRecord*> FindRecord(ProcessKind kind, uint32_t id) const;
  std::string FormatAddress(uint16_t port) const;
  std::string FormatListenAddress(uint16_t port) const;
  // Returns "" if `name` is not in node_settings.
  std::string GetNodeSetting(const std::string& name) const;
};

// The cluster.json of a copied directory lists the processes of the original. Their records are
// returned as stopped.
absl::StatusOr<ClusterManifest> LoadManifest(const std::filesystem::path& directory);
absl::Status SaveManifest(const std::filesystem::path& directory, const ClusterManifest& manifest);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_MANIFEST_H_
