// Blocking file operations that the disk and the data directory share.
#ifndef PAIRKV_RUNTIME_FILE_OPERATIONS_H_
#define PAIRKV_RUNTIME_FILE_OPERATIONS_H_

#include <fcntl.h>

#include <string>
#include <string_view>

#include "runtime/file_descriptor.h"

namespace pairkv {

// Returns the status for errno, after `operation` on `path` has failed.
inline absl::Status MakeFileError(std::string_view operation, const std::string& path) {
  const int error = errno;
  return MakeSystemError(error, fmt::format("{} {}", operation, path));
}

// Returns OK unless `result`, which a system call returned, is negative.
inline absl::Status CheckResult(ssize_t result, std::string_view operation,
                                const std::string& path) {
  return result >= 0 ? absl::OkStatus() : MakeFileError(operation, path);
}

inline absl::Status SyncDirectory(const std::string& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return CheckResult(directory.is_open() ? fsync(directory.get()) : -1, "sync", path);
}

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_FILE_OPERATIONS_H_
