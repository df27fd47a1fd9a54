// Groups byte strings by bucket in bounded memory, with a temporary file for the rest.
#ifndef PAIRKV_ARCHIVE_CHANGE_SPOOL_H_
#define PAIRKV_ARCHIVE_CHANGE_SPOOL_H_

#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"
#include "backup/temporary_file.h"
#include "common/types.h"

namespace pairkv {

class ChangeSpool {
 public:
  ChangeSpool(size_t bucket_count, size_t max_buffered_bytes);

  absl::Status AddBytes(BucketId bucket, std::string_view bytes);
  // Visits concatenations of whole arguments of AddBytes, in their order. Several threads may call
  // it at once.
  absl::Status VisitChunks(BucketId bucket, absl::FunctionRef<void(std::string_view)> visit) const;

 private:
  struct Chunk {
    uint64_t offset = 0;
    uint64_t byte_count = 0;
  };
  struct BucketBytes {
    std::vector<Chunk> chunks;
    std::string buffer;  // Follows `chunks`.
  };

  absl::Status FlushBuffer(BucketBytes& bucket);

  std::vector<BucketBytes> buckets_;
  size_t chunk_bytes_;  // The capacity of each buffer.
  TemporaryFile file_{nullptr, std::fclose};
  uint64_t file_bytes_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_ARCHIVE_CHANGE_SPOOL_H_
