#include "runtime/file_reader.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <filesystem>

#include "runtime/file_operations.h"

namespace pairkv {
namespace {

struct DurableFile {
  FileDescriptor descriptor;
  size_t byte_count = 0;
};

absl::StatusOr<DurableFile> OpenDurableFile(const std::string& path, int flags,
                                            bool awaits_writers) {
  FileDescriptor file(open(path.c_str(), flags | O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return MakeFileError("open", path);
  while (awaits_writers && flock(file.get(), LOCK_EX) != 0 && errno == EINTR) {
  }
  struct stat attributes {};
  if (fdatasync(file.get()) != 0 || fstat(file.get(), &attributes) != 0) {
    return MakeFileError("sync", path);
  }
  return DurableFile{std::move(file), static_cast<size_t>(attributes.st_size)};
}

std::shared_ptr<char> MapReadBuffer(size_t byte_count) {
  void* address =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return nullptr;
  madvise(address, byte_count, MADV_HUGEPAGE);
  return {static_cast<char*>(address), [byte_count](char* bytes) { munmap(bytes, byte_count); }};
}

std::optional<FileContent> ReadFileDirectly(const std::string& path, std::shared_ptr<char> buffer,
                                            size_t buffer_bytes) {
  const absl::StatusOr<DurableFile> file = OpenDurableFile(path, O_DIRECT, /*awaits_writers=*/true);
  if (buffer == nullptr || !file.ok() || file->byte_count > buffer_bytes) return std::nullopt;
  for (size_t offset = 0; offset < file->byte_count;) {
    const ssize_t result = pread(file->descriptor.get(), buffer.get() + offset,
                                 file->byte_count - offset, static_cast<off_t>(offset));
    if (result <= 0) return std::nullopt;
    offset += static_cast<size_t>(result);
  }
  return FileContent(std::move(buffer), file->byte_count);
}

}  // namespace

absl::StatusOr<FileContent> MapFile(const std::string& path, size_t max_bytes,
                                    bool awaits_writers) {
  absl::StatusOr<DurableFile> file = OpenDurableFile(path, 0, awaits_writers);
  if (!file.ok()) return file.status();
  const size_t byte_count = std::min(file->byte_count, max_bytes);
  if (byte_count == 0) return FileContent(std::string());
  void* address = mmap(nullptr, byte_count, PROT_READ, MAP_SHARED, file->descriptor.get(), 0);
  if (address == MAP_FAILED) return MakeFileError("map", path);
  const auto unmap = [address, byte_count,
                      descriptor = std::make_shared<FileDescriptor>(std::move(file->descriptor))](
                         const char* /*bytes*/) {
    munmap(address, byte_count);
    // Nothing reads the file after recovery. Cached, it would be freed in bulk when it is reused,
    // which froze virtual machines that return free memory to their host. See
    // journal/tail-latency.md.
    posix_fadvise(descriptor->get(), 0, 0, POSIX_FADV_DONTNEED);
  };
  FileContent content({static_cast<const char*>(address), unmap}, byte_count);
  madvise(address, byte_count, byte_count == file->byte_count ? MADV_SEQUENTIAL : MADV_RANDOM);
  // EFAULT stands for the SIGBUS that an access to an unreadable page would raise.
  if (madvise(address, byte_count, MADV_POPULATE_READ) != 0 && errno == EFAULT) {
    return MakeSystemError(EIO, "read " + path);
  }
  return content;
}

FileReadAhead::FileReadAhead(std::vector<std::string> paths, size_t max_buffer_bytes)
    : paths_(std::move(paths)) {
  for (const std::string& path : paths_) {
    std::error_code error;
    const size_t file_bytes = std::filesystem::file_size(path, error);
    if (!error && file_bytes <= max_buffer_bytes / buffers_.size()) {
      buffer_bytes_ = std::max(buffer_bytes_, file_bytes);
    }
  }
  for (std::shared_ptr<char>& buffer : buffers_) buffer = MapReadBuffer(buffer_bytes_);
  StartRead();
}

std::optional<FileContent> FileReadAhead::TakeNextFile(const std::string& path) {
  PAIRKV_CHECK(next_index_ < paths_.size() && paths_[next_index_] == path,
               "path={} was not announced for next_index={}", path, next_index_);
  std::optional<FileContent> content = next_content_.get();
  ++next_index_;
  StartRead();
  return content;
}

void FileReadAhead::StartRead() {
  if (next_index_ == paths_.size()) return;
  std::packaged_task<std::optional<FileContent>()> read([this, index = next_index_] {
    return ReadFileDirectly(paths_[index], buffers_[index % buffers_.size()], buffer_bytes_);
  });
  next_content_ = read.get_future();
  thread_.Submit(std::move(read));
}

}  // namespace pairkv
