#include "cluster/gateway_registry.h"

#include <fmt/format.h>

#include <sstream>

#include "cluster/files.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExtension = ".gateway";

fs::path GetOwnPath(const fs::path& directory) {
  return directory / fmt::format("{}{}", ReadOwnIdentity().pid, kExtension);
}

}  // namespace

absl::Status RegisterGateway(const fs::path& directory) {
  const ProcessIdentity identity = ReadOwnIdentity();
  return WriteTextFile(GetOwnPath(directory),
                       fmt::format("{} {}\n", identity.pid, identity.start_id));
}

void UnregisterGateway(const fs::path& directory) {
  std::error_code error;
  fs::remove(GetOwnPath(directory), error);
}

absl::StatusOr<std::vector<ProcessIdentity>> ListGateways(const fs::path& directory) {
  std::vector<ProcessIdentity> gateways;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().extension() != kExtension) continue;
    PAIRKV_TRY_VALUE(text, ReadTextFile(entry.path()));
    ProcessIdentity identity;
    std::istringstream(text) >> identity.pid >> identity.start_id;
    if (IsProcessRunning(identity)) {
      gateways.push_back(identity);
    } else {
      std::error_code ignored_error;
      fs::remove(entry.path(), ignored_error);
    }
  }
  PAIRKV_TRY(ConvertFileError(error, "list", directory));
  return gateways;
}

}  // namespace pairkv
