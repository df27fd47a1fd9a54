#include "runtime/data_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <vector>

#include "runtime/file_operations.h"

namespace pairkv {
namespace {

constexpr std::string_view kOriginFileName = "origin";
constexpr std::string_view kCleanStopFileName = "clean-stop";
constexpr std::string_view kLogFileExtension = ".wal";

int64_t ToNanoseconds(const statx_timestamp& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

absl::Status SyncFileAndDirectory(const FileDescriptor& file, const std::filesystem::path& path) {
  return fsync(file.get()) == 0 ? SyncDirectory(path.parent_path()) : MakeFileError("sync", path);
}

std::vector<std::filesystem::path> ListCopiedLogFiles(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    struct statx file {};
    if (entry->path().extension() == kLogFileExtension &&
        statx(AT_FDCWD, entry->path().c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &file) == 0 &&
        (file.stx_mask & STATX_BTIME) != 0 &&
        IsCopiedFile({ToNanoseconds(file.stx_btime), ToNanoseconds(file.stx_mtime),
                      ToNanoseconds(file.stx_ctime)})) {
      paths.push_back(entry->path());
    }
  }
  return paths;
}

// Durably sets the modification time and the change time of `path` to the current time.
absl::Status RenewFileTimes(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const bool is_renewed =
      file.is_open() && futimens(file.get(), nullptr) == 0 && fsync(file.get()) == 0;
  return is_renewed ? absl::OkStatus() : MakeFileError("update the times of", path);
}

// The ID is the change time (ctime) of an empty file: no copy can preserve that.
absl::StatusOr<uint64_t> ReadFilesId(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kOriginFileName;
  struct statx origin {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_CTIME, &origin) != 0) {
    return MakeFileError("read the times of", path);
  }
  return static_cast<uint64_t>(ToNanoseconds(origin.stx_ctime));
}

absl::StatusOr<uint64_t> LoadFilesId(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kOriginFileName;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) return MakeFileError("open", path);
  // A tool such as rsync replaces only the files that differ, which the origin file never does.
  // The ID changes first. Renewing the copies then keeps them from counting at the next start.
  std::vector<std::filesystem::path> outdated_paths = ListCopiedLogFiles(directory);
  if (!outdated_paths.empty()) outdated_paths.insert(outdated_paths.begin(), path);
  for (const std::filesystem::path& outdated_path : outdated_paths) {
    if (absl::Status status = RenewFileTimes(outdated_path); !status.ok()) return status;
  }
  if (absl::Status status = SyncFileAndDirectory(file, path); !status.ok()) return status;
  return ReadFilesId(directory);
}

// A missing or torn file is no evidence. The final newline proves that the numbers are complete.
LogEnd ReadCleanStop(const std::filesystem::path& directory) {
  std::ifstream file(directory / kCleanStopFileName);
  LogEnd end;
  return file >> end.incarnation >> end.position && file.get() == '\n' ? end : LogEnd{};
}

}  // namespace

bool IsCopiedFile(const FileTimes& times) {
  return times.modification_ns < times.birth_ns && times.birth_ns <= times.change_ns;
}

absl::StatusOr<DiskOrigin> LoadDiskOrigin(const std::string& directory) {
  const absl::StatusOr<uint64_t> files_id = LoadFilesId(directory);
  if (!files_id.ok()) return files_id.status();
  return DiskOrigin{*files_id, ReadCleanStop(directory)};
}

DiskOrigin InspectDiskOrigin(const std::string& directory) {
  return {ListCopiedLogFiles(directory).empty() ? ReadFilesId(directory).value_or(0) : 0,
          ReadCleanStop(directory)};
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
