#include "cluster/manifest.h"

#include <fmt/core.h>

#include <array>
#include <nlohmann/json.hpp>

#include "cluster/files.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kManifestVersion = 1;

Json EncodeRecords(const std::filesystem::path& directory,
                   const std::vector<ProcessRecord>& records) {
  Json items = Json::array();
  for (const ProcessRecord& record : records) {
    Json item = {{"id", record.id}, {"pid", nullptr}, {"port", record.port}};
    if (record.identity.pid != 0) item["pid"] = record.identity.pid;
    if (record.resp_port != 0) item["resp_port"] = record.resp_port;
    if (record.http_port != 0) item["http_port"] = record.http_port;
    if (record.peer_port != 0) item["peer_port"] = record.peer_port;
    if (record.kind != ProcessKind::kController) item["data_dir"] = directory / record.GetName();
    item["log_file"] = directory / (record.GetName() + ".log");
    item["start_id"] = record.identity.start_id;
    item["extra_arguments"] = record.extra_arguments;
    if (record.has_had_data) item["has_had_data"] = true;
    items.push_back(std::move(item));
  }
  return items;
}

std::vector<ProcessRecord> DecodeRecords(const std::filesystem::path& directory, ProcessKind kind,
                                         const Json& items) {
  std::vector<ProcessRecord> records;
  for (const Json& item : items) {
    records.push_back({.kind = kind,
                       .id = item.at("id"),
                       .identity = {.pid = item.at("pid").is_null() ? 0 : item["pid"].get<int>(),
                                    .start_id = item.at("start_id")},
                       .port = item.at("port"),
                       .resp_port = item.value("resp_port", uint16_t{0}),
                       .http_port = item.value("http_port", uint16_t{0}),
                       .peer_port = item.value("peer_port", uint16_t{0}),
                       .extra_arguments = item.at("extra_arguments"),
                       .has_had_data = item.value("has_had_data", false)});
    if (IsRunningInOtherDirectory(records.back().identity, directory)) records.back().identity = {};
  }
  return records;
}

}  // namespace

std::string ProcessRecord::GetName() const {
  constexpr std::array kKindNames = {"etcd", "controller", "node"};
  return fmt::format("{}-{}", kKindNames.at(static_cast<size_t>(kind)), id);
}

std::vector<ProcessRecord>& ClusterManifest::GetRecords(ProcessKind kind) {
  if (kind == ProcessKind::kEtcd) return etcd_members;
  return kind == ProcessKind::kController ? controllers : nodes;
}

std::vector<ProcessRecord> ClusterManifest::ListAllRecords() const {
  std::vector<ProcessRecord> records = etcd_members;
  records.insert(records.end(), controllers.begin(), controllers.end());
  records.insert(records.end(), nodes.begin(), nodes.end());
  return records;
}

absl::StatusOr<const ProcessRecord*> ClusterManifest::FindRecord(ProcessKind kind,
                                                                 uint32_t id) const {
  for (const auto* records : {&etcd_members, &controllers, &nodes}) {
    for (const ProcessRecord& record : *records) {
      if (record.kind == kind && record.id == id) return &record;
    }
  }
  return absl::NotFoundError(fmt::format("{} lists no {}", kManifestFileName,
                                         ProcessRecord{.kind = kind, .id = id}.GetName()));
}

std::string ClusterManifest::FormatAddress(uint16_t port) const {
  return fmt::format("{}:{}", host, port);
}

std::string ClusterManifest::FormatListenAddress(uint16_t port) const {
  return fmt::format("{}:{}", listen_host, port);
}

std::string ClusterManifest::GetNodeSetting(const std::string& name) const {
  const auto iterator = node_settings.find(name);
  return iterator == node_settings.end() ? "" : iterator->second;
}

absl::StatusOr<ClusterManifest> LoadManifest(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kManifestFileName;
  PAIRKV_TRY_VALUE(text, ReadTextFile(path));
  try {
    const Json json = Json::parse(text);
    if (json.at("version") != kManifestVersion) {
      return absl::InvalidArgumentError(fmt::format("{} has version {}; expected {}", path.string(),
                                                    json["version"].dump(), kManifestVersion));
    }
    ClusterManifest manifest{
        .host = json.at("host"),
        .listen_host = json.at("listen_host"),
        .base_port = json.at("base_port"),
        .remote_seeds = json.at("remote_seeds"),
        .etcd_addresses = json.at("etcd_addresses"),
        .node_settings = json.at("node_settings"),
        .zone_count = json.value("zone_count", 0U),
        .next_node_id = json.at("next_node_id"),
        .next_port = json.at("next_port"),
        .etcd_members = DecodeRecords(directory, ProcessKind::kEtcd, json.at("etcd")),
        .controllers = DecodeRecords(directory, ProcessKind::kController, json.at("controllers")),
        .nodes = DecodeRecords(directory, ProcessKind::kNode, json.at("nodes"))};
    if (json.contains("node_arguments")) {
      manifest.node_arguments = json["node_arguments"].get<std::vector<std::string>>();
    }
    return manifest;
  } catch (const Json::exception& error) {
    return absl::InvalidArgumentError(
        fmt::format("{} is malformed: {}", path.string(), error.what()));
  }
}

absl::Status SaveManifest(const std::filesystem::path& directory, const ClusterManifest& manifest) {
  Json json = {{"version", kManifestVersion},
               {"host", manifest.host},
               {"listen_host", manifest.listen_host},
               {"base_port", manifest.base_port},
               {"remote_seeds", manifest.remote_seeds},
               {"etcd_addresses", manifest.etcd_addresses},
               {"node_settings", manifest.node_settings},
               {"next_node_id", manifest.next_node_id},
               {"next_port", manifest.next_port},
               {"etcd", EncodeRecords(directory, manifest.etcd_members)},
               {"controllers", EncodeRecords(directory, manifest.controllers)},
               {"nodes", EncodeRecords(directory, manifest.nodes)}};
  if (manifest.zone_count > 0) json["zone_count"] = manifest.zone_count;
  if (manifest.node_arguments) json["node_arguments"] = *manifest.node_arguments;
  return WriteTextFile(directory / kManifestFileName,
                       json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n");
}

}  // namespace pairkv
