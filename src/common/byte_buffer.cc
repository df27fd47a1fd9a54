#include "common/byte_buffer.h"

#include <algorithm>

#include "common/size_class.h"

namespace pairkv {

void ByteBuffer::Grow(size_t byte_count) {
  // So that the short field after a large one does not copy the content again.
  constexpr size_t kSpareBytes = 64;
  const size_t content_bytes = size();
  // Compacting only when the content fills at most half keeps appends amortized O(1).
  if (content_bytes + byte_count <= capacity() && content_bytes <= capacity() / 2) {
    std::memmove(storage_.get(), begin_, content_bytes);
    begin_ = storage_.get();
    end_ = begin_ + content_bytes;
  } else {
    Reallocate(std::max(content_bytes + byte_count + kSpareBytes, 2 * content_bytes));
  }
}

ByteBuffer ByteBuffer::SplitOff(size_t offset) {
  ByteBuffer suffix;
  if (offset < size() / 2) {
    suffix = std::move(*this);
    *this = ByteBuffer();
    Append(suffix.view().substr(0, offset));
    suffix.Consume(offset);
  } else {
    suffix.Append(view().substr(offset));
    end_ = begin_ + offset;
  }
  return suffix;
}

void ByteBuffer::Reallocate(size_t min_capacity, ByteAllocator allocate) {
  ByteBuffer moved;
  if (min_capacity > 0) {
    const size_t new_capacity = GetSizeClass(min_capacity).block_bytes;
    moved.storage_.reset(allocate(new_capacity));
    moved.begin_ = moved.storage_.get();
    moved.end_ = std::copy(begin_, end_, moved.begin_);
    moved.limit_ = moved.begin_ + new_capacity;
  }
  *this = std::move(moved);
}

}  // namespace pairkv
