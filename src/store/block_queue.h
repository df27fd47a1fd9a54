// A queue of bytes whose copies share their memory. See journal/feed-cost.md.
#ifndef PAIRKV_STORE_BLOCK_QUEUE_H_
#define PAIRKV_STORE_BLOCK_QUEUE_H_

#include <cstring>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/byte_buffer.h"

namespace pairkv {

// A node has thousands of them, so each use misses the cache. Unlike with absl::Cord, size() and
// most appends read only the first three members.
class BlockQueue {
 public:
  BlockQueue() = default;
  BlockQueue(const BlockQueue& other) { *this = other; }
  BlockQueue& operator=(const BlockQueue& other);
  ~BlockQueue() = default;

  size_t size() const { return byte_count_; }
  bool empty() const { return byte_count_ == 0; }

  // Returns one or more bytes from `offset` on, which is below size().
  std::string_view GetBytes(size_t offset) const;
  // The range of these three lies within the queue. `visit` gets consecutive parts of it.
  void VisitRange(size_t offset, size_t byte_count, const auto& visit) const {
    for (const size_t end = offset + byte_count; offset < end;) {
      const std::string_view bytes = GetBytes(offset).substr(0, end - offset);
      visit(bytes);
      offset += bytes.size();
    }
  }
  void CopyRange(size_t offset, size_t byte_count, ByteBuffer& output) const;
  // The result may refer to `buffer`, whose content it replaces.
  std::string_view GetRange(size_t offset, size_t byte_count, ByteBuffer& buffer) const;
  explicit operator std::string() const;

  void PrefetchSpace() const { PrefetchBytes(end_, kPrefetchedSpaceBytes); }
  void PrefetchSuffix(size_t byte_count) const;

  void Append(std::string_view bytes) {
    if (bytes.empty()) return;
    if (bytes.size() > static_cast<size_t>(limit_ - end_)) return AppendToNewBlocks(bytes);
    std::memcpy(end_, bytes.data(), bytes.size());
    end_ += bytes.size();
    byte_count_ += bytes.size();
  }
  void Prepend(std::string_view bytes);
  // `byte_count` is at most size().
  void RemovePrefix(size_t byte_count);
  void RemoveSuffix(size_t byte_count);
  void Clear();

 private:
  static constexpr size_t kPrefetchedSpaceBytes = 6 * kCacheLineBytes;

  // It ends where the next one starts, and the last one at `end_`. None is empty.
  struct Block {
    std::shared_ptr<char[]> storage;
    char* begin = nullptr;
    int64_t position = 0;  // Of `begin`. That of the first block is offset 0.
  };

  // Returns the index of the block with the byte at `offset`.
  size_t FindBlock(size_t offset) const;
  void AppendToNewBlocks(std::string_view bytes);

  size_t byte_count_ = 0;
  // The free space of the last block. No copy has seen it, and no copy may write to it.
  char* end_ = nullptr;
  char* limit_ = nullptr;
  std::vector<Block> blocks_;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_BLOCK_QUEUE_H_
