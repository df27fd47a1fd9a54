// The files of one data directory. It has a real and a simulated implementation.
#ifndef PAIRKV_RUNTIME_DISK_H_
#define PAIRKV_RUNTIME_DISK_H_

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"

namespace pairkv {

// The offset, the size and the memory address of every Disk::Write are multiples of this.
inline constexpr size_t kDiskBlockBytes = 4096;
// Small enough that a commit queued behind one such write on the device is not delayed much.
inline constexpr size_t kBackgroundWriteBytes = size_t{256} << 10U;
// Up to this size, a write that extends a file is much slower than one that overwrites.
inline constexpr size_t kSmallWriteBytes = size_t{32} << 10U;

// The bytes of a file. They are valid while this object exists and nothing changes the file.
class FileContent {
 public:
  FileContent(std::shared_ptr<const char> data, size_t byte_count)
      : data_(std::move(data)), byte_count_(byte_count) {}
  FileContent(std::string bytes) : byte_count_(bytes.size()) {  // NOLINT(*-explicit-*)
    const auto owner = std::make_shared<std::string>(std::move(bytes));
    data_ = {owner, owner->data()};
  }

  size_t size() const { return byte_count_; }
  operator std::string_view() const { return {data_.get(), byte_count_}; }  // NOLINT(*-explicit-*)
  bool operator==(std::string_view bytes) const { return bytes.compare(*this) == 0; }

 private:
  std::shared_ptr<const char> data_;
  size_t byte_count_;
};

// An asynchronous operation is durable when its callback runs on the event loop with an OK
// status. After a crash, an unfinished one may have taken effect wholly, not at all or, for
// CreateFile and Write, in any subset of its sectors. Operations may complete in any order.
// The destructor waits for operations in progress and drops their callbacks.
class Disk {
 public:
  using StatusCallback = absl::AnyInvocable<void(absl::Status)>;

  virtual ~Disk() = default;

  // These three block, and are only for start-up. They return only durable content.
  virtual absl::StatusOr<std::vector<std::string>> ListFiles() = 0;
  virtual absl::StatusOr<FileContent> ReadFile(const std::string& name) = 0;
  // As ReadFile, but may end after kDiskBlockBytes.
  virtual absl::StatusOr<FileContent> ReadFirstBlock(const std::string& name) {
    return ReadFile(name);
  }
  // Announces that the next calls of ReadFile are for `names`, in this order, each after the
  // content of the previous one was destroyed. The disk may read ahead into `max_buffer_bytes` of
  // memory.
  virtual void StartReadAhead(const std::vector<std::string>& /*names*/,
                              size_t /*max_buffer_bytes*/) {}
  // Ends that, and frees the memory. No content of those calls may remain.
  virtual void StopReadAhead() {}

  // Creates or replaces `name` with `byte_count` zero bytes.
  virtual void CreateFile(const std::string& name, size_t byte_count, StatusCallback done) = 0;
  // CreateFile may write its zeros slowly, so as not to delay other writes. The next three methods
  // apply to the latest one. This lets it write `byte_count` more bytes without a pause.
  virtual void AdvanceNewFile(size_t /*byte_count*/) {}
  // Only large writes will go to the first `byte_count` bytes, so those need no written zeros.
  virtual void SkipNewFilePrefix(size_t /*byte_count*/) {}
  // Lets it end early, and returns the size that its file will then have.
  virtual std::optional<size_t> ShortenNewFile() { return std::nullopt; }
  // Writes into an existing file, extending it if needed. `bytes` stays valid until `done`.
  virtual void Write(const std::string& name, size_t offset, std::string_view bytes,
                     StatusCallback done) = 0;
  // May run the callbacks of completed writes now, instead of in the next loop iteration.
  virtual void PollWrites() {}
  virtual void RenameFile(const std::string& from, const std::string& to, StatusCallback done) = 0;
  virtual void RemoveFile(const std::string& name, StatusCallback done) = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_DISK_H_
