#include "runtime/data_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <vector>

#include "common/format_version.h"
#include "runtime/file_operations.h"
#include "runtime/synced_end_file.h"

namespace pairkv {
namespace {

constexpr std::string_view kOriginFileName = "origin";
constexpr std::string_view kCleanStopFileName = "clean-stop";
constexpr std::string_view kLastSwapFileName = "last-swap";
constexpr std::string_view kLogFileExtension = ".wal";

int64_t ToNanoseconds(const statx_timestamp& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

absl::Status SyncFileAndDirectory(const FileDescriptor& file, const std::filesystem::path& path) {
  return fsync(file.get()) == 0 ? SyncDirectory(path.parent_path()) : MakeFileError("sync", path);
}

struct CopiedFile {
  std::filesystem::path path;
  uint64_t birth_ns = 0;
};

std::vector<std::filesystem::path> ListLogFiles(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == kLogFileExtension) paths.push_back(entry->path());
  }
  return paths;
}

std::vector<CopiedFile> ListCopiedLogFiles(const std::filesystem::path& directory) {
  std::vector<CopiedFile> files;
  for (const std::filesystem::path& path : ListLogFiles(directory)) {
    struct statx file {};
    if (statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &file) == 0 &&
        (file.stx_mask & STATX_BTIME) != 0 &&
        IsCopiedFile({ToNanoseconds(file.stx_btime), ToNanoseconds(file.stx_mtime),
                      ToNanoseconds(file.stx_ctime)})) {
      files.push_back({path, static_cast<uint64_t>(ToNanoseconds(file.stx_btime))});
    }
  }
  return files;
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

// Returns true if log files were copied into `directory` since its last start.
bool HasNewCopies(const std::filesystem::path& directory, const std::vector<CopiedFile>& copies) {
  // A program that does not read this version renews only the origin file, not the copies.
  constexpr uint32_t kFirstRenewingVersion = 3;
  uint64_t last_renewal_ns = ReadFilesId(directory).value_or(0);
  for (uint32_t version = kFirstRenewingVersion; version <= kMaxFormatVersion; ++version) {
    std::error_code error;
    if (exists(directory / GetVersionMarkerName(version), error)) last_renewal_ns = 0;
  }
  return std::ranges::any_of(
      copies, [&](const CopiedFile& copy) { return copy.birth_ns > last_renewal_ns; });
}

absl::StatusOr<uint64_t> LoadFilesId(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kOriginFileName;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) return MakeFileError("open", path);
  // A tool such as rsync replaces only the files that differ, which the origin file never does.
  // The ID changes first. Renewing the copies then keeps them from counting at the next start.
  std::vector<CopiedFile> outdated_files = ListCopiedLogFiles(directory);
  if (HasNewCopies(directory, outdated_files))
    outdated_files.insert(outdated_files.begin(), {path});
  for (const CopiedFile& outdated_file : outdated_files) {
    if (absl::Status status = RenewFileTimes(outdated_file.path); !status.ok()) return status;
  }
  if (absl::Status status = SyncFileAndDirectory(file, path); !status.ok()) return status;
  return ReadFilesId(directory);
}

StoreSwap ReadLastSwap(const std::filesystem::path& directory) {
  std::ifstream file(directory / kLastSwapFileName);
  StoreSwap swap;
  file >> swap.cluster_id >> swap.term_id >> swap.sequence;
  return file.get() == '\n' ? swap : StoreSwap();
}

// A missing or torn file is no evidence. The first newline proves that the numbers are complete.
DiskOrigin ReadDiskOrigin(const std::filesystem::path& directory, uint64_t files_id) {
  DiskOrigin origin{.files_id = files_id,
                    .synced_end = SyncedEndFile::ReadEnd(directory, files_id),
                    .last_swap = ReadLastSwap(directory)};
  std::ifstream file(directory / kCleanStopFileName);
  LogEnd end;
  if (!(file >> end.incarnation >> end.position)) return origin;
  if (file.peek() == '\n') {
    origin.clean_stop = end;
    file >> origin.clean_stop_unix_time_ms;
  } else if (uint64_t stopped_files_id = 0; file >> stopped_files_id && file.get() == '\n') {
    origin.stopped_files_id = stopped_files_id;
    origin.unregistered_stop = end;
  }
  return origin;
}

// Overwrites the start of the file, which needs no free block once the file has one.
absl::Status OverwriteLine(const std::filesystem::path& directory, std::string_view file_name,
                           std::string_view line) {
  constexpr size_t kFileBytes = 64;
  const std::filesystem::path path = directory / file_name;
  const std::string text = fmt::format("{:\n<{}}", line, kFileBytes);
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open() || write(file.get(), text.data(), text.size()) != std::ssize(text)) {
    return MakeFileError("write", path);
  }
  return SyncFileAndDirectory(file, path);
}

}  // namespace

bool IsCopiedFile(const FileTimes& times) {
  return times.modification_ns < times.birth_ns && times.birth_ns <= times.change_ns;
}

absl::StatusOr<DiskOrigin> LoadDiskOrigin(const std::string& directory) {
  const absl::StatusOr<uint64_t> files_id = LoadFilesId(directory);
  if (!files_id.ok()) return files_id.status();
  std::error_code error;
  if (file_size(std::filesystem::path(directory) / kCleanStopFileName, error) == 0 || error) {
    // A node also starts on a full disk. Its stop then reports the error.
    OverwriteLine(directory, kCleanStopFileName, "").IgnoreError();
  }
  return ReadDiskOrigin(directory, *files_id);
}

DiskOrigin InspectDiskOrigin(const std::string& directory) {
  const bool has_new_copies = HasNewCopies(directory, ListCopiedLogFiles(directory));
  return ReadDiskOrigin(directory, has_new_copies ? 0 : ReadFilesId(directory).value_or(0));
}

int64_t ReadLogModificationTimeMs(const std::string& directory) {
  int64_t time_ns = 0;
  for (const std::filesystem::path& path : ListLogFiles(directory)) {
    struct statx file {};
    if (statx(AT_FDCWD, path.c_str(), 0, STATX_MTIME, &file) != 0) continue;
    time_ns = std::max(time_ns, ToNanoseconds(file.stx_mtime));
  }
  return time_ns / 1'000'000;
}

absl::Status RecordCleanStop(const std::string& directory, const LogEnd& end,
                             int64_t unix_time_ms) {
  return OverwriteLine(directory, kCleanStopFileName,
                       fmt::format("{} {}\n{}", end.incarnation, end.position, unix_time_ms));
}

absl::Status RecordLastSwap(const std::string& directory, const StoreSwap& swap) {
  return OverwriteLine(directory, kLastSwapFileName,
                       fmt::format("{} {} {}", swap.cluster_id, swap.term_id, swap.sequence));
}

absl::Status RecordUnregisteredStop(const std::string& directory, DiskOrigin origin,
                                    const LogEnd& end) {
  origin.CompareWithLog(end);
  if (origin.clean_stop.incarnation >= end.incarnation) {
    return RecordCleanStop(directory, origin.clean_stop, origin.clean_stop_unix_time_ms);
  }
  const uint64_t files_id =
      origin.stopped_files_id != 0 ? origin.stopped_files_id : origin.files_id;
  return OverwriteLine(directory, kCleanStopFileName,
                       fmt::format("{} {} {}", end.incarnation, end.position, files_id));
}

}  // namespace pairkv
