#include "backup/directory_storage.h"

#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstdio>
#include <utility>

#include "cluster/files.h"
#include "cluster/readiness.h"
#include "cluster/status_macros.h"
#include "runtime/file_operations.h"

namespace pairkv {
namespace {

constexpr size_t kFlushBytes = size_t{1} << 20U;

class DirectoryStorage final : public BackupStorage {
 public:
  DirectoryStorage(std::filesystem::path directory, FileDescriptor lock)
      : directory_(std::move(directory)), lock_(std::move(lock)) {}

  std::string GetPath() const override { return directory_; }

  absl::StatusOr<FileSizes> ListFiles() override {
    std::error_code error;
    FileSizes files;
    for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
      std::error_code size_error;  // For a subdirectory, or a file that was just renamed.
      const uint64_t byte_count = entry.file_size(size_error);
      if (!size_error) files[entry.path().filename()] = byte_count;
    }
    PAIRKV_TRY(ConvertFileError(error, "list", directory_));
    return files;
  }

  absl::StatusOr<std::string> ReadBytes(const std::string& name, uint64_t offset,
                                        uint64_t byte_count) override {
    const std::string path = directory_ / name;
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_open() && errno == ENOENT) return absl::DataLossError(name + " is missing");
    struct stat metadata {};
    PAIRKV_TRY(CheckResult(file.is_open() ? fstat(file.get(), &metadata) : -1, "open", path));
    const auto file_bytes = static_cast<uint64_t>(metadata.st_size);
    const bool is_in_range = offset <= file_bytes && byte_count <= file_bytes - offset;
    std::string bytes(is_in_range ? byte_count : 0, '\0');
    size_t read_bytes = 0;
    for (ssize_t result = 1; read_bytes < bytes.size() && result > 0; read_bytes += result) {
      result = pread(file.get(), bytes.data() + read_bytes, bytes.size() - read_bytes,
                     static_cast<off_t>(offset + read_bytes));
      PAIRKV_TRY(CheckResult(result, "read", path));
    }
    if (read_bytes == byte_count) return bytes;
    return absl::DataLossError(fmt::format("{} ends before offset {}", name, offset + byte_count));
  }

  absl::Status AppendBytes(const std::string& name, std::string_view bytes) override {
    const std::string path = directory_ / name;
    PAIRKV_TRY(OpenOutput(path));
    // One large sync at the end would stall the log of a node on the same disk.
    if ((unflushed_bytes_ += bytes.size()) >= kFlushBytes) {
      sync_file_range(output_.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
      unflushed_bytes_ = 0;
    }
    while (!bytes.empty()) {
      const ssize_t result = write(output_.get(), bytes.data(), bytes.size());
      PAIRKV_TRY(CheckResult(result, "write", path));
      bytes.remove_prefix(static_cast<size_t>(result));
    }
    return absl::OkStatus();
  }

  absl::Status SyncFile(const std::string& name) override {
    const std::string path = directory_ / name;
    PAIRKV_TRY(OpenOutput(path));
    PAIRKV_TRY(CheckResult(fsync(output_.get()), "sync", path));
    return SyncDirectory(directory_);
  }

  absl::Status RenameFile(const std::string& from, const std::string& to) override {
    output_path_.clear();
    const std::string path = directory_ / from;
    PAIRKV_TRY(CheckResult(std::rename(path.c_str(), (directory_ / to).c_str()), "rename", path));
    return SyncDirectory(directory_);
  }

  absl::Status RemoveFile(const std::string& name) override {
    output_path_.clear();
    const std::string path = directory_ / name;
    if (unlink(path.c_str()) == 0 || errno == ENOENT) return absl::OkStatus();
    return MakeFileError("remove", path);
  }

 private:
  // The file stays open from its writes to its sync, which then reports their errors.
  absl::Status OpenOutput(const std::string& path) {
    if (path == output_path_) return absl::OkStatus();
    FileDescriptor file(
        open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR));
    PAIRKV_TRY(CheckResult(file.get(), "open", path));
    output_ = std::move(file);
    output_path_ = path;
    return absl::OkStatus();
  }

  std::filesystem::path directory_;
  FileDescriptor lock_;
  FileDescriptor output_;
  std::string output_path_;
  size_t unflushed_bytes_ = 0;
};

absl::StatusOr<FileDescriptor> OpenDirectory(const std::filesystem::path& directory) {
  FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  PAIRKV_TRY(CheckResult(file.get(), "open the backup directory", directory));
  return file;
}

}  // namespace

absl::StatusOr<std::unique_ptr<BackupStorage>> OpenStorageForReading(
    const std::filesystem::path& directory) {
  PAIRKV_TRY_VALUE(file, OpenDirectory(directory));
  return std::make_unique<DirectoryStorage>(directory, std::move(file));
}

absl::StatusOr<std::unique_ptr<BackupStorage>> OpenStorageForWriting(
    const std::filesystem::path& directory, Duration lock_timeout) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  PAIRKV_TRY(ConvertFileError(error, "create the backup directory", directory));
  PAIRKV_TRY(SyncDirectory(directory / ".."));
  PAIRKV_TRY_VALUE(file, OpenDirectory(directory));
  const auto try_lock = [&] {
    if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) return absl::OkStatus();
    if (errno != EWOULDBLOCK) return MakeFileError("lock", directory);
    return absl::UnavailableError(
        fmt::format("another process is writing a backup or a feed to {}", directory.string()));
  };
  PAIRKV_TRY(lock_timeout > Duration::zero() ? RetryUntilReady(lock_timeout, try_lock)
                                             : try_lock());
  return std::make_unique<DirectoryStorage>(directory, std::move(file));
}

}  // namespace pairkv
