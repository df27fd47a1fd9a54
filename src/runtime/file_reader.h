// The two ways in which a FileDisk reads a file at start-up. See journal/restart.md.
#ifndef PAIRKV_RUNTIME_FILE_READER_H_
#define PAIRKV_RUNTIME_FILE_READER_H_

#include <array>
#include <future>
#include <optional>
#include <string>
#include <vector>

#include "runtime/disk.h"
#include "runtime/thread_pool.h"

namespace pairkv {

// Syncs the file and maps up to `max_bytes` of it, which takes only memory that Linux can reclaim.
// With `awaits_writers` it first waits for the writes that have outlived their process.
absl::StatusOr<FileContent> MapFile(const std::string& path, size_t max_bytes, bool awaits_writers);

// Reads one file ahead of its caller, on a thread and past the page cache, into two buffers.
class FileReadAhead {
 public:
  FileReadAhead(std::vector<std::string> paths, size_t max_buffer_bytes);

  // `path` is the next of the paths. The result is valid until the next call. Returns nullopt if
  // the file exceeds a buffer or the read has failed; MapFile then reads it or reports the error.
  std::optional<FileContent> TakeNextFile(const std::string& path);

 private:
  void StartRead();

  const std::vector<std::string> paths_;
  size_t next_index_ = 0;
  size_t buffer_bytes_ = 0;
  std::array<std::shared_ptr<char>, 2> buffers_;  // Null if the mapping has failed.
  std::future<std::optional<FileContent>> next_content_;
  ThreadPool thread_{1};  // Destroyed first.
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_FILE_READER_H_
