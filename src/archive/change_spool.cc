#include "archive/change_spool.h"

#include <unistd.h>

#include <algorithm>

#include "cluster/status_macros.h"
#include "runtime/file_operations.h"

namespace pairkv {

ChangeSpool::ChangeSpool(size_t bucket_count, size_t max_buffered_bytes)
    : buckets_(bucket_count), chunk_bytes_(max_buffered_bytes / bucket_count) {}

absl::Status ChangeSpool::AddBytes(BucketId bucket, std::string_view bytes) {
  std::string& buffer = buckets_[bucket].buffer;
  if (buffer.size() + bytes.size() > chunk_bytes_) PAIRKV_TRY(FlushBuffer(buckets_[bucket]));
  buffer += bytes;
  if (buffer.size() <= chunk_bytes_) return absl::OkStatus();
  PAIRKV_TRY(FlushBuffer(buckets_[bucket]));
  buffer.shrink_to_fit();
  return absl::OkStatus();
}

absl::Status ChangeSpool::FlushBuffer(BucketBytes& bucket) {
  if (bucket.buffer.empty()) return absl::OkStatus();
  if (file_ == nullptr) {
    PAIRKV_TRY_VALUE(file, CreateTemporaryFile());
    file_ = std::move(file);
  }
  for (std::string_view bytes = bucket.buffer; !bytes.empty();) {
    const ssize_t result = write(fileno(file_.get()), bytes.data(), bytes.size());
    PAIRKV_TRY(CheckResult(result, "write a temporary file in", "TMPDIR"));
    bytes.remove_prefix(static_cast<size_t>(result));
  }
  bucket.chunks.push_back({file_bytes_, bucket.buffer.size()});
  file_bytes_ += bucket.buffer.size();
  bucket.buffer.clear();
  return absl::OkStatus();
}

absl::Status ChangeSpool::VisitChunks(BucketId bucket,
                                      absl::FunctionRef<void(std::string_view)> visit) const {
  std::string bytes;
  for (const Chunk& chunk : buckets_[bucket].chunks) {
    bytes.resize(chunk.byte_count);
    if (pread(fileno(file_.get()), bytes.data(), bytes.size(), static_cast<off_t>(chunk.offset)) !=
        static_cast<ssize_t>(bytes.size())) {
      return MakeFileError("read a temporary file in", "TMPDIR");
    }
    visit(bytes);
  }
  visit(buckets_[bucket].buffer);
  return absl::OkStatus();
}

}  // namespace pairkv
