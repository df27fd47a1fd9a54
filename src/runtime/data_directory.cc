#include "runtime/data_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "runtime/file_operations.h"

namespace pairkv {
namespace {

constexpr std::string_view kOriginFileName = "origin";
constexpr std::string_view kCleanStopFileName = "clean-stop";

int64_t ToNanoseconds(const statx_timestamp& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

absl::Status SyncFileAndDirectory(const FileDescriptor& file, const std::filesystem::path& path) {
  return fsync(file.get()) == 0 ? SyncDirectory(path.parent_path()) : MakeFileError("sync", path);
}

// Returns the latest birth time of a file that was last modified before its birth, or 0. Such a
// file is a copy with a preserved modification time.
int64_t FindLatestCopyTime(const std::filesystem::path& directory) {
  int64_t latest_ns = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    struct statx file {};
    if (statx(AT_FDCWD, entry->path().c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &file) == 0 &&
        S_ISREG(file.stx_mode) && (file.stx_mask & STATX_BTIME) != 0 &&
        ToNanoseconds(file.stx_mtime) < ToNanoseconds(file.stx_btime)) {
      latest_ns = std::max(latest_ns, ToNanoseconds(file.stx_btime));
    }
  }
  return latest_ns;
}

// The ID is the change time (ctime) of an empty file: no copy can preserve that.
absl::StatusOr<uint64_t> LoadFilesId(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kOriginFileName;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  struct statx origin {};
  const auto read_times = [&] {
    return statx(file.get(), "", AT_EMPTY_PATH, STATX_CTIME, &origin) == 0;
  };
  if (!file.is_open() || !read_times()) return MakeFileError("open", path);
  // A tool such as rsync replaces only the files that differ, which this one never does.
  if (FindLatestCopyTime(directory) > ToNanoseconds(origin.stx_ctime) &&
      (futimens(file.get(), nullptr) != 0 || !read_times())) {
    return MakeFileError("update the times of", path);
  }
  if (absl::Status status = SyncFileAndDirectory(file, path); !status.ok()) return status;
  return static_cast<uint64_t>(ToNanoseconds(origin.stx_ctime));
}

// A missing or torn file is no evidence. The final newline proves that the numbers are complete.
LogEnd ReadCleanStop(const std::filesystem::path& directory) {
  std::ifstream file(directory / kCleanStopFileName);
  LogEnd end;
  return file >> end.incarnation >> end.position && file.get() == '\n' ? end : LogEnd{};
}

}  // namespace

absl::StatusOr<DiskOrigin> LoadDiskOrigin(const std::string& directory) {
  const absl::StatusOr<uint64_t> files_id = LoadFilesId(directory);
  if (!files_id.ok()) return files_id.status();
  return DiskOrigin{*files_id, ReadCleanStop(directory)};
}

absl::Status RecordCleanStop(const std::string& directory, const LogEnd& end) {
  const std::filesystem::path path = std::filesystem::path(directory) / kCleanStopFileName;
  const std::string text = fmt::format("{} {}\n", end.incarnation, end.position);
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file.is_open() || write(file.get(), text.data(), text.size()) != std::ssize(text)) {
    return MakeFileError("write", path);
  }
  return SyncFileAndDirectory(file, path);
}

}  // namespace pairkv
