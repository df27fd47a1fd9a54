#include "common/byte_buffer.h"

#include <algorithm>

namespace pairkv {

void ByteBuffer::Grow(size_t byte_count) {
  // So that the short field after a large one does not copy the content again.
  constexpr size_t kSpareBytes = 64;
  const size_t content_bytes = size();
  // Compacting only when the content fills at most half keeps appends amortized O(1).
  if (content_bytes + byte_count <= capacity() && content_bytes <= capacity() / 2) {
    std::memmove(storage_.get(), begin_, content_bytes);
  } else {
    const size_t new_capacity =
        std::max(content_bytes + byte_count + kSpareBytes, 2 * content_bytes);
    auto storage = std::make_unique_for_overwrite<char[]>(new_capacity);
    if (content_bytes > 0) std::memcpy(storage.get(), begin_, content_bytes);
    storage_ = std::move(storage);
    limit_ = storage_.get() + new_capacity;
  }
  begin_ = storage_.get();
  end_ = begin_ + content_bytes;
}

}  // namespace pairkv
