#include "cluster/layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <asio/ip/address_v4.hpp>
#include <nlohmann/json.hpp>
#include <random>
#include <set>

#include "absl/strings/numbers.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "cluster/files.h"
#include "cluster/status_macros.h"
#include "common/label.h"

namespace pairkv {
namespace {

constexpr uint32_t kMaxPort = 65'535;
constexpr size_t kRemoteSeedCount = 8;

bool IsValidName(const std::string& name) {
  return absl::ascii_isalnum(name.front()) && std::all_of(name.begin(), name.end(), [](char c) {
           return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_';
         });
}

std::string ChooseListenHost(const std::string& name) {
  if (name == "localhost") return "127.0.0.1";
  asio::error_code error;
  asio::ip::make_address_v4(name, error);
  return error ? "0.0.0.0" : name;
}

std::string MakeAbsolute(const std::string& path) {
  return path.empty() ? path : std::filesystem::absolute(path).string();
}

Settings BuildSecuritySettings(const SecurityOptions& security) {
  Settings settings = {
      {"application-password-file", MakeAbsolute(security.application_password_file)},
      {"admin-password-file", MakeAbsolute(security.admin_password_file)},
      {"cluster-password-file", MakeAbsolute(security.cluster_password_file)},
      {"metrics-password-file", MakeAbsolute(security.metrics_password_file)},
      {"tls-ca-file", MakeAbsolute(security.tls.ca_file)},
      {"tls-certificate-file", MakeAbsolute(security.tls.certificate_file)},
      {"tls-key-file", MakeAbsolute(security.tls.key_file)},
      {"allow-insecure", security.allow_insecure ? "true" : ""}};
  std::erase_if(settings, [](const auto& setting) { return setting.second.empty(); });
  return settings;
}

std::vector<std::string> ExpandArguments(std::vector<std::string> arguments, uint32_t id) {
  for (std::string& argument : arguments) {
    absl::StrReplaceAll({{"{id}", std::to_string(id)}}, &argument);
  }
  return arguments;
}

// Adds the addresses of `record` to `settings`, and writes them as its configuration file.
absl::Status WriteServerConfig(const std::filesystem::path& directory,
                               const ClusterManifest& manifest, const ProcessRecord& record,
                               Settings settings) {
  settings["listen-address"] = manifest.FormatListenAddress(record.port);
  settings["advertise-address"] = manifest.FormatAddress(record.port);
  settings["http-address"] = manifest.FormatListenAddress(record.http_port);
  std::string text;
  for (const auto& [name, value] : settings) text += fmt::format("{} = {}\n", name, value);
  return WriteTextFile(directory / (record.GetName() + ".conf"), text);
}

// What the three etcd members and the three controllers have in common.
struct ControlPlane {
  std::string scheme;
  std::string token;
  std::vector<std::string> etcd_peers;
  std::vector<std::string> etcd_addresses;
  std::vector<std::string> controller_addresses;
};

// etcd reads YAML, of which JSON is a subset. journal/operations.md explains the values.
absl::Status WriteEtcdConfig(const std::filesystem::path& directory,
                             const ClusterManifest& manifest, const ProcessRecord& record,
                             const ControlPlane& plane, const TlsOptions& tls) {
  const std::string prefix = plane.scheme + "://";
  nlohmann::ordered_json config = {
      {"name", record.GetName()},
      {"data-dir", record.GetName()},
      {"listen-client-urls", prefix + manifest.FormatListenAddress(record.port)},
      {"advertise-client-urls", prefix + manifest.FormatAddress(record.port)},
      {"listen-peer-urls", prefix + manifest.FormatListenAddress(record.peer_port)},
      {"initial-advertise-peer-urls", prefix + manifest.FormatAddress(record.peer_port)},
      {"initial-cluster", fmt::format("{}", fmt::join(plane.etcd_peers, ","))},
      {"initial-cluster-token", plane.token},
      {"initial-cluster-state", "new"},
      {"heartbeat-interval", 15},
      {"election-timeout", 150},
      {"pre-vote", true},
      {"auto-compaction-mode", "periodic"},
      {"auto-compaction-retention", "5m"},
      {"snapshot-count", 10'000},
      {"enable-grpc-gateway", true},
      {"enable-v2", false},
      {"logger", "zap"},
      {"log-level", "warn"}};
  if (!tls.ca_file.empty()) {
    config["peer-transport-security"] = {{"cert-file", MakeAbsolute(tls.certificate_file)},
                                         {"key-file", MakeAbsolute(tls.key_file)},
                                         {"trusted-ca-file", MakeAbsolute(tls.ca_file)},
                                         {"client-cert-auth", true}};
    config["client-transport-security"] = config["peer-transport-security"];
  }
  return WriteTextFile(directory / (record.GetName() + ".conf"), config.dump(2) + "\n");
}

absl::Status ValidateLayout(const std::vector<HostSpec>& hosts, const LayoutOptions& options) {
  std::set<std::string> labels;
  size_t unlabelled_count = 0;
  for (const HostSpec& host : hosts) {
    const uint64_t port_count = kControlPortCount + uint64_t{kPortsPerNode} * host.node_count;
    if (options.base_port == 0 || options.base_port + port_count - 1 > kMaxPort) {
      return absl::InvalidArgumentError(
          fmt::format("--base-port {} leaves no room for the {} ports of {} nodes",
                      options.base_port, port_count, host.node_count));
    }
    if (host.label.empty()) unlabelled_count += host.node_count;
    if (!host.label.empty() && host.node_count > 0) labels.insert(NormalizeLabel(host.label));
    if (std::filesystem::exists(host.directory / kManifestFileName)) {
      return absl::AlreadyExistsError(
          fmt::format("{} already holds a cluster", host.directory.string()));
    }
    const SecurityOptions& security = options.security;
    if (!IsLoopbackHost(host.name) && !security.allow_insecure &&
        (security.cluster_password_file.empty() || security.tls.ca_file.empty())) {
      return absl::FailedPreconditionError(fmt::format(
          "host {} is not on loopback, so the cluster needs the password files, and the TLS files "
          "that authenticate etcd's clients; or --allow-insecure on an isolated network",
          host.name));
    }
  }
  if (labels.size() + unlabelled_count < 2) {
    return absl::InvalidArgumentError("a cluster needs nodes with at least 2 host labels");
  }
  return absl::OkStatus();
}

ControlPlane AssignControlPlane(const LayoutOptions& options,
                                std::vector<ClusterManifest>& manifests) {
  ControlPlane plane{.scheme = options.security.tls.ca_file.empty() ? "http" : "https",
                     .token = fmt::format("pairkv-{:08x}", std::random_device()())};
  for (uint32_t id = 0; id < kControlReplicaCount; ++id) {
    ClusterManifest& manifest = manifests[id % manifests.size()];
    const auto get_port = [&](uint32_t offset) {
      return static_cast<uint16_t>(options.base_port + 4 * id + offset);
    };
    manifest.etcd_members.push_back(
        {.kind = ProcessKind::kEtcd, .id = id, .port = get_port(0), .peer_port = get_port(1)});
    manifest.controllers.push_back(
        {.kind = ProcessKind::kController,
         .id = id,
         .port = get_port(2),
         .http_port = get_port(3),
         .extra_arguments = ExpandArguments(options.controller_arguments, id)});
    plane.etcd_addresses.push_back(manifest.FormatAddress(get_port(0)));
    plane.etcd_peers.push_back(fmt::format("{}={}://{}", manifest.etcd_members.back().GetName(),
                                           plane.scheme, manifest.FormatAddress(get_port(1))));
    plane.controller_addresses.push_back(manifest.FormatAddress(get_port(2)));
  }
  return plane;
}

}  // namespace

absl::StatusOr<std::vector<HostSpec>> ReadHostsFile(const std::filesystem::path& path) {
  PAIRKV_TRY_VALUE(lines, ReadContentLines(path));
  std::vector<HostSpec> hosts;
  std::set<std::string> names;
  for (const ContentLine& line : lines) {
    const std::vector<std::string> fields = absl::StrSplit(line.text, ' ', absl::SkipEmpty());
    HostSpec host{.name = fields[0], .label = fields.size() > 2 ? fields[2] : fields[0]};
    if (fields.size() > 3) host.zone = fields[3];
    if (fields.size() > 4 || !IsValidName(host.name) || !IsValidName(host.label) ||
        (!host.zone.empty() && !IsValidName(host.zone)) ||
        (fields.size() > 1 && !absl::SimpleAtoi(fields[1], &host.node_count))) {
      return absl::InvalidArgumentError(
          fmt::format(R"({}: expected "HOST [NODE_COUNT [LABEL [ZONE]]]", found "{}")",
                      line.location, line.text));
    }
    if (!names.insert(NormalizeLabel(host.name)).second) {
      return absl::InvalidArgumentError(
          fmt::format("{}: host {} is listed twice", line.location, host.name));
    }
    hosts.push_back(std::move(host));
  }
  return hosts;
}

absl::StatusOr<std::vector<std::string>> FindNodeArguments(const ClusterManifest& manifest) {
  const auto matches_all_nodes = [&](const std::vector<std::string>& arguments) {
    return std::ranges::all_of(manifest.nodes, [&](const ProcessRecord& node) {
      return ExpandArguments(arguments, node.id) == node.extra_arguments;
    });
  };
  if (manifest.node_arguments || manifest.nodes.empty()) {
    return manifest.node_arguments.value_or(std::vector<std::string>());
  }
  for (const ProcessRecord& node : manifest.nodes) {
    std::vector<std::string> arguments = node.extra_arguments;
    for (std::string& argument : arguments) {
      const bool is_shared = std::ranges::all_of(manifest.nodes, [&](const ProcessRecord& other) {
        return std::ranges::count(other.extra_arguments, argument) > 0;
      });
      if (!is_shared) absl::StrReplaceAll({{std::to_string(node.id), "{id}"}}, &argument);
    }
    if (matches_all_nodes(arguments)) return arguments;
  }
  return absl::FailedPreconditionError(
      fmt::format("the nodes in {} have different \"extra_arguments\"; add a list "
                  "\"node_arguments\" with those of a new node",
                  kManifestFileName));
}

absl::Status AppendNode(const std::filesystem::path& directory, const std::string& label,
                        const std::vector<std::string>& arguments, ClusterManifest& manifest) {
  if (manifest.next_port + kPortsPerNode - 1 > kMaxPort || manifest.next_node_id > kMaxNodeId) {
    return absl::OutOfRangeError("no port or ID is left for another node");
  }
  const uint32_t id = manifest.next_node_id++;
  const ProcessRecord record{.id = id,
                             .port = static_cast<uint16_t>(manifest.next_port),
                             .resp_port = static_cast<uint16_t>(manifest.next_port + 1),
                             .http_port = static_cast<uint16_t>(manifest.next_port + 2),
                             .extra_arguments = ExpandArguments(arguments, id)};
  manifest.next_port += kPortsPerNode;
  manifest.nodes.push_back(record);
  Settings settings = manifest.node_settings;
  settings["id"] = std::to_string(id);
  settings["data-dir"] = record.GetName();
  settings["host-label"] = label.empty() ? fmt::format("host-{}", id) : label;
  if (manifest.zone_count > 0) settings["zone"] = fmt::format("zone-{}", id % manifest.zone_count);
  settings["resp-address"] = manifest.FormatListenAddress(record.resp_port);
  return WriteServerConfig(directory, manifest, record, std::move(settings));
}

absl::Status WriteLayout(const std::vector<HostSpec>& hosts, const LayoutOptions& options) {
  PAIRKV_TRY(ValidateLayout(hosts, options));
  std::vector<ClusterManifest> manifests;
  std::vector<std::string> seeds;
  uint32_t node_count = 0;
  for (const HostSpec& host : hosts) {
    manifests.push_back({.host = host.name,
                         .listen_host = ChooseListenHost(host.name),
                         .base_port = options.base_port,
                         .next_node_id = node_count,
                         .next_port = options.base_port + kControlPortCount});
    node_count += host.node_count;
    if (hosts.size() > 1 && host.node_count > 0 && seeds.size() < kRemoteSeedCount) {
      seeds.push_back(manifests.back().FormatAddress(manifests.back().next_port));
    }
  }
  const ControlPlane plane = AssignControlPlane(options, manifests);

  Settings node_settings = BuildSecuritySettings(options.security);
  Settings controller_settings = node_settings;
  node_settings["controllers"] = fmt::format("{}", fmt::join(plane.controller_addresses, ","));
  controller_settings["etcd"] = fmt::format("{}", fmt::join(plane.etcd_addresses, ","));
  controller_settings["initial-nodes"] = std::to_string(node_count);
  if (options.bucket_count != 0) {
    controller_settings["buckets"] = std::to_string(options.bucket_count);
  }
  if (options.partner_count != 0) {
    controller_settings["partners"] = std::to_string(options.partner_count);
  }

  for (size_t index = 0; index < hosts.size(); ++index) {
    const HostSpec& host = hosts[index];
    ClusterManifest& manifest = manifests[index];
    manifest.node_settings = node_settings;
    if (!host.zone.empty()) manifest.node_settings["zone"] = host.zone;
    manifest.zone_count = options.zone_count;
    manifest.node_arguments = options.node_arguments;
    manifest.remote_seeds = seeds;
    manifest.etcd_addresses = plane.etcd_addresses;
    std::error_code error;
    std::filesystem::create_directories(host.directory, error);
    PAIRKV_TRY(ConvertFileError(error, "create", host.directory));
    for (const ProcessRecord& record : manifest.etcd_members) {
      PAIRKV_TRY(WriteEtcdConfig(host.directory, manifest, record, plane, options.security.tls));
    }
    for (const ProcessRecord& record : manifest.controllers) {
      PAIRKV_TRY(WriteServerConfig(host.directory, manifest, record, controller_settings));
    }
    for (uint32_t count = 0; count < host.node_count; ++count) {
      PAIRKV_TRY(AppendNode(host.directory, host.label, options.node_arguments, manifest));
    }
    PAIRKV_TRY(SaveManifest(host.directory, manifest));
  }
  return absl::OkStatus();
}

}  // namespace pairkv
