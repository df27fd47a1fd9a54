#include "runtime/synced_end_file.h"

#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <tuple>
#include <utility>
#include <vector>

#include "runtime/file_operations.h"

namespace pairkv {
namespace {

using Content = std::array<uint64_t, 2>;  // The incarnation and the position.
constexpr size_t kMaxFileCount = 4096;
constexpr Duration kRemovalCheckInterval = std::chrono::milliseconds(100);
constexpr std::string_view kFileNamePrefix = "pairkv-";
constexpr size_t kHashDigitCount = 16;

// Directories that are created in one clock tick have the same `files_id`.
std::string GetFileName(const std::string& directory, uint64_t files_id) {
  std::error_code error;
  const std::string path = std::filesystem::canonical(directory, error);
  return fmt::format("/{}{:0{}x}", kFileNamePrefix,
                     XXH3_64bits_withSeed(path.data(), path.size(), files_id), kHashDigitCount);
}

bool IsFileName(std::string_view name) {
  return name.starts_with(kFileNamePrefix) &&
         name.size() == kFileNamePrefix.size() + kHashDigitCount &&
         name.find_first_not_of("0123456789abcdef", kFileNamePrefix.size()) ==
             std::string_view::npos;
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

void SyncedEndFile::RemoveOldestFiles(const std::string& directory, size_t max_count) {
  std::vector<std::pair<std::filesystem::file_time_type, std::string>> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (!IsFileName(entry->path().filename().native())) continue;
    files.emplace_back(entry->last_write_time(error), entry->path());
  }
  std::ranges::sort(files);
  for (size_t index = 0; index + max_count < files.size(); ++index) {
    const char* path = files[index].second.c_str();
    const FileDescriptor file(open(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (file.is_open() && flock(file.get(), LOCK_EX | LOCK_NB) == 0) unlink(path);
  }
}

absl::Status SyncedEndFile::Open(const std::string& directory, uint64_t files_id) {
  name_ = GetFileName(directory, files_id);
  check_timer_.Start(kRemovalCheckInterval);
  absl::Status status = CreateFile();
  if (status.ok()) RemoveOldestFiles("/dev/shm", kMaxFileCount);
  return status;
}

absl::Status SyncedEndFile::CreateFile() {
  FileDescriptor file(shm_open(name_.c_str(), O_RDWR | O_CREAT, 0600));
  if (!file.is_open()) return MakeFileError("open the shared memory object", name_);
  Content content{};
  if (file_.is_open() &&
      pread(file_.get(), content.data(), sizeof(content), 0) == sizeof(content)) {
    std::ignore = pwrite(file.get(), content.data(), sizeof(content), 0);
  }
  file_ = std::move(file);
  return flock(file_.get(), LOCK_SH | LOCK_NB) == 0
             ? absl::OkStatus()
             : MakeFileError("lock the shared memory object", name_);
}

// A crash before the next check leaves no file, so the log then counts as unproven.
void SyncedEndFile::CheckFile() {
  check_timer_.Start(kRemovalCheckInterval);
  struct stat status {};
  if (fstat(file_.get(), &status) != 0 || status.st_nlink == 0) CreateFile().IgnoreError();
}

void SyncedEndFile::WriteEnd(const LogEnd& end) const {
  const Content content{end.incarnation, end.position};
  // After a failure the file has an earlier end, which is still a lower bound.
  if (file_.is_open()) std::ignore = pwrite(file_.get(), content.data(), sizeof(content), 0);
}

}  // namespace pairkv
