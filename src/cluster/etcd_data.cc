#include "cluster/etcd_data.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>
#include <string>

#include "absl/strings/match.h"
#include "cluster/files.h"
#include "common/format_version.h"

namespace pairkv {
namespace {

// Returns true if an operator has configured `member` to join with a new ID since the last command.
bool IsJoining(const std::filesystem::path& directory, const ProcessRecord& member) {
  const std::filesystem::path config_file = directory / (member.GetName() + ".conf");
  std::error_code error;
  return absl::StrContains(ReadTextFile(config_file).value_or(""), R"("existing")") &&
         last_write_time(config_file, error) >
             last_write_time(directory / kManifestFileName, error);
}

}  // namespace

absl::Status CheckEtcdPeerAddress(const std::filesystem::path& data_directory,
                                  std::string_view peer_address) {
  // The database, the snapshots and the log hold each member as JSON; snapshots escape its quotes.
  const std::string url_end = fmt::format("://{}\"", peer_address);
  const std::string escaped_url_end = fmt::format("://{}\\\"", peer_address);
  bool has_member_list = false;
  for (const char* subdirectory : {"member/snap", "member/wal"}) {
    std::error_code error;
    for (const auto& file :
         std::filesystem::directory_iterator(data_directory / subdirectory, error)) {
      std::ostringstream stream;
      stream << std::ifstream(file.path(), std::ios::binary).rdbuf();
      const std::string content = std::move(stream).str();
      if (absl::StrContains(content, url_end) || absl::StrContains(content, escaped_url_end)) {
        return absl::OkStatus();
      }
      has_member_list |= absl::StrContains(content, "peerURLs");
    }
  }
  if (!has_member_list) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{} belongs to an etcd member at another address than {}, and would connect to that "
      "member's cluster; see \"Start a copy of a cluster\" in docs/operations.md",
      data_directory.string(), peer_address));
}

bool HasEtcdData(const std::filesystem::path& data_directory) {
  std::error_code error;
  return !std::filesystem::is_empty(data_directory / "member/wal", error) && !error;
}

bool HasLostEtcdData(const std::filesystem::path& directory, const ClusterManifest& manifest,
                     const ProcessRecord& member) {
  if (HasEtcdData(directory / member.GetName()) || IsJoining(directory, member)) return false;
  for (const ProcessRecord& node : manifest.nodes) {
    // A node creates the marker of its format version when it registers.
    for (uint32_t version = 2; version <= kMaxFormatVersion; ++version) {
      std::error_code error;
      if (exists(directory / node.GetName() / fmt::format("v{}.wal", version), error)) return true;
    }
  }
  return member.has_had_data;
}

}  // namespace pairkv
