#include "cluster/etcd_data.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>
#include <string>

#include "absl/strings/match.h"

namespace pairkv {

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

}  // namespace pairkv
