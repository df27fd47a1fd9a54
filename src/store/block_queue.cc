#include "store/block_queue.h"

#include <algorithm>
#include <bit>

namespace pairkv {
namespace {

// These include the reference counts, so that an allocation fills its size class.
constexpr size_t kMinQueueBlockBytes = 256;
constexpr size_t kMaxQueueBlockBytes = size_t{32} << 10U;
constexpr size_t kReferenceCountBytes = 32;

}  // namespace

BlockQueue& BlockQueue::operator=(const BlockQueue& other) {
  if (this == &other) return *this;
  byte_count_ = other.byte_count_;
  end_ = limit_ = other.end_;
  blocks_ = other.blocks_;
  return *this;
}

size_t BlockQueue::FindBlock(size_t offset) const {
  const int64_t position = blocks_.front().position + static_cast<int64_t>(offset);
  const auto next = std::ranges::upper_bound(blocks_, position, {}, &Block::position);
  return static_cast<size_t>(next - blocks_.begin()) - 1;
}

std::string_view BlockQueue::GetBytes(size_t offset) const {
  const size_t index = FindBlock(offset);
  const Block& block = blocks_[index];
  const char* begin =
      block.begin + (blocks_.front().position + static_cast<int64_t>(offset) - block.position);
  const char* end = index + 1 == blocks_.size()
                        ? end_
                        : block.begin + (blocks_[index + 1].position - block.position);
  return {begin, static_cast<size_t>(end - begin)};
}

void BlockQueue::CopyRange(size_t offset, size_t byte_count, ByteBuffer& output) const {
  output.Reserve(byte_count);
  VisitRange(offset, byte_count, [&](std::string_view bytes) { output.Append(bytes); });
}

std::string_view BlockQueue::GetRange(size_t offset, size_t byte_count, ByteBuffer& buffer) const {
  if (byte_count == 0) return {};
  if (const std::string_view bytes = GetBytes(offset); bytes.size() >= byte_count) {
    return bytes.substr(0, byte_count);
  }
  buffer.Clear();
  CopyRange(offset, byte_count, buffer);
  return buffer.view();
}

BlockQueue::operator std::string() const {
  std::string text;
  text.reserve(byte_count_);
  VisitRange(0, byte_count_, [&](std::string_view bytes) { text += bytes; });
  return text;
}

// The suffix may begin in an earlier block, whose address only a cache miss would tell.
void BlockQueue::PrefetchSuffix(size_t byte_count) const {
  if (blocks_.empty()) return;
  PrefetchObject(&blocks_.front());
  PrefetchObject(&blocks_.back());
  const auto end = reinterpret_cast<uintptr_t>(end_);
  for (size_t distance = std::min(byte_count, kMaxPrefetchBytes); distance > 0;
       distance -= std::min(distance, kCacheLineBytes)) {
    PrefetchLine(end - distance);
  }
}

void BlockQueue::AppendToNewBlocks(std::string_view bytes) {
  while (!bytes.empty()) {
    if (end_ == limit_) {
      // The free space is at most the size of the content, or that of the smallest block.
      const size_t capacity = std::bit_floor(std::clamp(byte_count_ + 2 * bytes.size(),
                                                        kMinQueueBlockBytes, kMaxQueueBlockBytes)) -
                              kReferenceCountBytes;
      const int64_t start = blocks_.empty() ? 0 : blocks_.front().position;
      auto storage = std::make_shared_for_overwrite<char[]>(capacity);
      end_ = storage.get();
      limit_ = end_ + capacity;
      blocks_.push_back({std::move(storage), end_, start + static_cast<int64_t>(byte_count_)});
    }
    const size_t byte_count = bytes.copy(end_, static_cast<size_t>(limit_ - end_));
    end_ += byte_count;
    byte_count_ += byte_count;
    bytes.remove_prefix(byte_count);
  }
}

void BlockQueue::Prepend(std::string_view bytes) {
  if (blocks_.empty() || bytes.empty()) return Append(bytes);
  auto storage = std::make_shared_for_overwrite<char[]>(bytes.size());
  char* const begin = storage.get();
  byte_count_ += bytes.copy(begin, bytes.size());
  const int64_t position = blocks_.front().position - static_cast<int64_t>(bytes.size());
  blocks_.insert(blocks_.begin(), {std::move(storage), begin, position});
}

void BlockQueue::RemovePrefix(size_t byte_count) {
  if (byte_count == byte_count_) return Clear();
  const int64_t position = blocks_.front().position + static_cast<int64_t>(byte_count);
  blocks_.erase(blocks_.begin(), blocks_.begin() + static_cast<ptrdiff_t>(FindBlock(byte_count)));
  Block& first = blocks_.front();
  first.begin += position - first.position;
  first.position = position;
  byte_count_ -= byte_count;
}

// A copy may still have the removed bytes, so their space is not used again.
void BlockQueue::RemoveSuffix(size_t byte_count) {
  if (byte_count == byte_count_) return Clear();
  byte_count_ -= byte_count;
  blocks_.resize(FindBlock(byte_count_ - 1) + 1);
  const int64_t end_position = blocks_.front().position + static_cast<int64_t>(byte_count_);
  end_ = limit_ = blocks_.back().begin + (end_position - blocks_.back().position);
}

void BlockQueue::Clear() {
  byte_count_ = 0;
  end_ = limit_ = nullptr;
  blocks_ = std::vector<Block>();
}

}  // namespace pairkv
