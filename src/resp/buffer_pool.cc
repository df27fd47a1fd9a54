#include "resp/buffer_pool.h"

namespace pairkv::resp {

void BufferPool::ChangeBytes(size_t old_byte_count, size_t new_byte_count) {
  byte_count_ += new_byte_count - old_byte_count;
  if (!options_.get_memory_limit) return;
  limit_bytes_ = allowance_.ComputeLimitBytes(byte_count_, options_.max_buffer_bytes,
                                              options_.get_memory_limit());
}

// It has room for the largest command or reply, however little memory is free.
size_t BufferPool::GetExtendedLimitBytes() const {
  const size_t byte_count = std::clamp(limit_bytes_, kMaxResultBytes, SIZE_MAX / 2);
  return byte_count + byte_count / 4;
}

bool BufferPool::IsOverLimit() const {
  return byte_count_ > std::min(options_.max_buffer_bytes, GetExtendedLimitBytes());
}

bool BufferPool::HasWriteReplySpace(size_t reply_bytes) const {
  return HasSpace(reply_bytes, std::max(limit_bytes_, kMaxResultBytes));
}

bool BufferPool::CanStartWrite(size_t predicted_reply_bytes) const {
  if (predicted_reply_bytes <= kMaxUncheckedReplyBytes) return true;
  if (predicted_reply_bytes <= kMaxSmallReplyBytes) {
    return byte_count_ <= GetExtendedLimitBytes() / 10 * 9;
  }
  return HasReadReplySpace(predicted_reply_bytes + limit_bytes_ / 8);
}

// A reply leaves as much space as it takes, so unread replies never exclude those of half their
// size.
bool BufferPool::HasSpace(size_t reply_bytes, size_t limit_bytes) const {
  return reply_bytes <= kMaxUncheckedReplyBytes || !IsUnderPressure() ||
         (reply_bytes <= kMaxSmallReplyBytes && byte_count_ <= GetExtendedLimitBytes()) ||
         byte_count_ + reply_bytes + std::min(reply_bytes, limit_bytes / 4) <= limit_bytes;
}

}  // namespace pairkv::resp
