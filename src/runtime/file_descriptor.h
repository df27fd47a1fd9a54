// Ownership of a file descriptor, and the status of a failed system call.
#ifndef PAIRKV_RUNTIME_FILE_DESCRIPTOR_H_
#define PAIRKV_RUNTIME_FILE_DESCRIPTOR_H_

#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <string_view>
#include <system_error>
#include <utility>

#include "absl/status/status.h"
#include "common/check.h"

namespace pairkv {

// Of a system call that failed for lack of descriptors, memory or disk space.
inline constexpr std::chrono::milliseconds kResourceRetryInterval{100};

class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) close(value_);
  }

  int get() const { return value_; }
  bool is_open() const { return value_ >= 0; }

 private:
  int value_ = -1;
};

inline void SetSocketOption(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof(value));
}

inline absl::Status MakeSystemError(int error_number, std::string_view operation) {
  return absl::UnavailableError(
      fmt::format("{}: {}", operation, std::generic_category().message(error_number)));
}

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_FILE_DESCRIPTOR_H_
