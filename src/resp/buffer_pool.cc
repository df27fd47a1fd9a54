#include "resp/buffer_pool.h"

#include "policy/memory_budget.h"

namespace pairkv::resp {
namespace {

// Spare capacity and the calls in flight take about as much as the counted bytes. The other half
// of the MemoryPool stays free for the replies of those calls, and for the rest of a node.
constexpr size_t kFreeMemoryDivisor = 4;
constexpr size_t kMinLimitBytes = size_t{16} << 20U;
// A write to the shared sum for each request would move its cache line between the cores.
constexpr size_t kMaxUnpublishedBytes = size_t{128} << 10U;

}  // namespace

void BufferPool::ChangeBytes(size_t old_byte_count, size_t new_byte_count) {
  own_bytes_ += new_byte_count - old_byte_count;
  if (own_bytes_ > published_bytes_ + kMaxUnpublishedBytes ||
      own_bytes_ + kMaxUnpublishedBytes < published_bytes_) {
    group_bytes_ += own_bytes_ - std::exchange(published_bytes_, own_bytes_);
  }
  account_.SetBytes(group_bytes_.load(std::memory_order_relaxed) - published_bytes_ + own_bytes_);
  const size_t share_bytes =
      (account_.pool().GetFreeBytes() + account_.byte_count()) / kFreeMemoryDivisor;
  limit_bytes_ = std::min(std::max(share_bytes, kMinLimitBytes), options_.max_buffer_bytes);
}

// It has room for the largest command, and for the largest reply that fits into the process.
size_t BufferPool::GetWriteLimitBytes() const {
  return std::max({limit_bytes_, kMaxTransactionBytes, GetMaxResultBytes(account_.pool())});
}

size_t BufferPool::GetExtendedLimitBytes() const {
  const size_t byte_count = std::min(GetWriteLimitBytes(), SIZE_MAX / 2);
  return byte_count + byte_count / 4;
}

bool BufferPool::IsOverLimit() const {
  return account_.byte_count() > std::min(options_.max_buffer_bytes, GetExtendedLimitBytes());
}

bool BufferPool::HasWriteReplySpace(size_t reply_bytes) const {
  return HasSpace(reply_bytes, GetWriteLimitBytes());
}

bool BufferPool::CanStartWrite(size_t predicted_reply_bytes) const {
  if (predicted_reply_bytes <= kMaxUncheckedReplyBytes) return true;
  if (predicted_reply_bytes <= kMaxSmallReplyBytes) {
    return account_.byte_count() <= GetExtendedLimitBytes() / 10 * 9;
  }
  return HasReadReplySpace(predicted_reply_bytes + limit_bytes_ / 8);
}

// A reply leaves as much space as it takes, so unread replies never exclude those of half their
// size.
bool BufferPool::HasSpace(size_t reply_bytes, size_t limit_bytes) const {
  return reply_bytes <= kMaxUncheckedReplyBytes || !IsUnderPressure() ||
         (reply_bytes <= kMaxSmallReplyBytes && account_.byte_count() <= GetExtendedLimitBytes()) ||
         account_.byte_count() + reply_bytes + std::min(reply_bytes, limit_bytes / 4) <=
             limit_bytes;
}

}  // namespace pairkv::resp
