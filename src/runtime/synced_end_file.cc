#include "runtime/synced_end_file.h"

#include <sys/mman.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <filesystem>
#include <tuple>

#include "runtime/file_operations.h"

namespace pairkv {
namespace {

using Content = std::array<uint64_t, 2>;  // The incarnation and the position.

// Directories that are created in one clock tick have the same `files_id`.
std::string GetFileName(const std::string& directory, uint64_t files_id) {
  std::error_code error;
  const std::string path = std::filesystem::canonical(directory, error);
  return fmt::format("/pairkv-{:016x}", XXH3_64bits_withSeed(path.data(), path.size(), files_id));
}

}  // namespace

LogEnd SyncedEndFile::ReadEnd(const std::string& directory, uint64_t files_id) {
  const FileDescriptor file(shm_open(GetFileName(directory, files_id).c_str(), O_RDONLY, 0));
  Content content{};
  if (!file.is_open() || read(file.get(), content.data(), sizeof(content)) != sizeof(content)) {
    return {};
  }
  return {static_cast<Incarnation>(content[0]), content[1]};
}

absl::Status SyncedEndFile::Open(const std::string& directory, uint64_t files_id) {
  const std::string name = GetFileName(directory, files_id);
  file_ = FileDescriptor(shm_open(name.c_str(), O_RDWR | O_CREAT, 0600));
  return CheckResult(file_.get(), "open the shared memory object", name);
}

void SyncedEndFile::WriteEnd(const LogEnd& end) const {
  const Content content{end.incarnation, end.position};
  // After a failure the file has an earlier end, which is still a lower bound.
  if (file_.is_open()) std::ignore = pwrite(file_.get(), content.data(), sizeof(content), 0);
}

}  // namespace pairkv
