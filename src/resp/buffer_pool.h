// The bytes that all connections of one process hold, and which further replies fit beside them.
#ifndef PAIRKV_RESP_BUFFER_POOL_H_
#define PAIRKV_RESP_BUFFER_POOL_H_

#include <algorithm>
#include <atomic>
#include <utility>

#include "resp/resp_server.h"

namespace pairkv::resp {

// Messages up to these sizes always fit. The limits of each connection bound the sum of those.
inline constexpr size_t kMaxUncheckedReplyBytes = size_t{1} << 10U;
inline constexpr size_t kMaxUncheckedRequestBytes = size_t{4} << 10U;
// A reply up to this size may exceed BufferPool::limit_bytes by a quarter.
inline constexpr size_t kMaxSmallReplyBytes = size_t{64} << 10U;

// A reply that is partly sent can be freed only by a close, after which its client may resend
// applied writes. So the limit is enforced before a reply enters the output.
class BufferPool {
 public:
  // `group_bytes` is the sum over all servers of the process, which share the limit.
  BufferPool(Runtime& runtime, const RespOptions& options, std::atomic<size_t>& group_bytes)
      : options_(options), group_bytes_(group_bytes), account_(runtime.memory_pool()) {}

  // Also takes note of the changes in the other servers.
  void ChangeBytes(size_t old_byte_count, size_t new_byte_count);

  // RespOptions::max_buffer_bytes, or less if the MemoryPool has little free memory.
  size_t limit_bytes() const { return limit_bytes_; }
  bool IsUnderPressure() const { return account_.byte_count() > limit_bytes_ / 4; }
  bool IsOverLimit() const;

  // For a write that is about to start. Its call copies it, and nothing can free it until it ends.
  bool HasRequestSpace(size_t request_bytes) const {
    return request_bytes <= kMaxUncheckedRequestBytes || !IsOverLimit();
  }
  // For a reply that can be refused without a loss.
  bool HasReadReplySpace(size_t reply_bytes) const { return HasSpace(reply_bytes, limit_bytes_); }
  bool HasWriteReplySpace(size_t reply_bytes) const;
  // Keeps a margin for wrong predictions, and for the replies that arrive during the write.
  bool CanStartWrite(size_t predicted_reply_bytes) const;

  // For a reply that does not fit.
  void RecordShortage(size_t reply_bytes) {
    shortage_bytes_ = std::max(shortage_bytes_, reply_bytes);
  }
  bool has_shortage() const { return shortage_bytes_ > 0; }
  // Returns the largest `reply_bytes` of RecordShortage since the previous call.
  size_t TakeShortageBytes() { return std::exchange(shortage_bytes_, 0); }

 private:
  bool HasSpace(size_t reply_bytes, size_t limit_bytes) const;
  size_t GetWriteLimitBytes() const;
  size_t GetExtendedLimitBytes() const;

  const RespOptions& options_;
  std::atomic<size_t>& group_bytes_;
  size_t own_bytes_ = 0;
  size_t published_bytes_ = 0;  // This server's part of `group_bytes_`.
  MemoryAccount account_;       // Has the bytes of all servers.
  size_t limit_bytes_ = options_.max_buffer_bytes;
  size_t shortage_bytes_ = 0;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_BUFFER_POOL_H_
