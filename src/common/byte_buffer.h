// A byte queue that is filled in place, without the zero-initialization of std::string.
#ifndef PAIRKV_COMMON_BYTE_BUFFER_H_
#define PAIRKV_COMMON_BYTE_BUFFER_H_

#include <algorithm>
#include <array>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <string_view>
#include <type_traits>
#include <utility>

#include "common/prefetch.h"

namespace pairkv {

// The capacity that a reused buffer normally keeps between two uses; see ByteBuffer::Reset.
inline constexpr size_t kMaxIdleBufferBytes = size_t{1} << 20U;

// Returns storage that delete[] frees.
using ByteAllocator = char* (*)(size_t byte_count);
inline char* AllocateBytes(size_t byte_count) { return new char[byte_count]; }
// For bytes that a burst of writes leaves for some seconds. A program may replace it, so that their
// memory returns to the system afterwards.
constinit inline thread_local ByteAllocator allocate_short_lived_bytes = AllocateBytes;

class ByteBuffer {
 public:
  ByteBuffer() = default;
  ByteBuffer(ByteBuffer&& other) noexcept { *this = std::move(other); }
  ByteBuffer& operator=(ByteBuffer&& other) noexcept {
    storage_ = std::move(other.storage_);
    begin_ = std::exchange(other.begin_, nullptr);
    end_ = std::exchange(other.end_, nullptr);
    limit_ = std::exchange(other.limit_, nullptr);
    return *this;
  }

  char* data() { return begin_; }
  size_t size() const { return static_cast<size_t>(end_ - begin_); }
  bool empty() const { return begin_ == end_; }
  size_t capacity() const { return static_cast<size_t>(limit_ - storage_.get()); }
  size_t GetSpaceBytes() const { return static_cast<size_t>(limit_ - end_); }  // After the content.
  std::string_view view() const { return {begin_, size()}; }

  // Returns room for `byte_count` bytes after the content; Commit adds them to it.
  // Invalidates earlier pointers and views.
  char* Reserve(size_t byte_count) {
    if (GetSpaceBytes() < byte_count) [[unlikely]] {
      Grow(byte_count);
    }
    return end_;
  }
  void Commit(size_t byte_count) { end_ += byte_count; }
  // Starts to load the memory that the next `byte_count` appended bytes will occupy.
  void PrefetchSpace(size_t byte_count) const {
    PrefetchString({end_, std::min(byte_count, GetSpaceBytes())});
  }

  // For a buffer whose storage has left the cache since its last use. A store that misses holds up
  // all later ones.
  void PrefetchNextAppend() const { PrefetchObject(reinterpret_cast<const NextBytes*>(end_)); }

  void Append(std::string_view bytes) {
    if (bytes.empty()) return;
    std::memcpy(Reserve(bytes.size()), bytes.data(), bytes.size());
    Commit(bytes.size());
  }

  // Appends the object representation of `object`.
  template <typename T>
  void AppendObject(const T& object) {
    static_assert(std::is_trivially_copyable_v<T>);
    Append({reinterpret_cast<const char*>(&object), sizeof(T)});
  }

  // As AppendObject for each. A copy of their struct would read narrower stores that were just
  // made, and so wait for every earlier store that has missed the cache.
  void AppendWords(std::same_as<uint64_t> auto... words) {
    char* next = Reserve(sizeof...(words) * sizeof(uint64_t));
    ((std::memcpy(next, &words, sizeof(words)), next += sizeof(words)), ...);
    end_ = next;
  }

  // Removes `byte_count` bytes from the front.
  void Consume(size_t byte_count) {
    begin_ += byte_count;
    if (begin_ == end_) Clear();
  }
  // Keeps the first `byte_count` bytes, which is at most size().
  void Truncate(size_t byte_count) { end_ = begin_ + byte_count; }
  void Clear() { begin_ = end_ = storage_.get(); }

  // Removes and returns the bytes from `offset` on. Copies the shorter of the two parts.
  ByteBuffer SplitOff(size_t offset);

  // Moves the content to new storage of at least `min_capacity` bytes, which must hold it.
  void Reallocate(size_t min_capacity, ByteAllocator allocate = AllocateBytes);

  // Clears the buffer, and frees its storage if that is larger than `max_capacity`.
  void Reset(size_t max_capacity) {
    if (capacity() > max_capacity) *this = ByteBuffer();
    Clear();
  }

 private:
  using NextBytes = std::array<char, 6 * kCacheLineBytes>;

  void Grow(size_t byte_count);

  std::unique_ptr<char[]> storage_;
  char* begin_ = nullptr;
  char* end_ = nullptr;
  char* limit_ = nullptr;
};

}  // namespace pairkv

#endif  // PAIRKV_COMMON_BYTE_BUFFER_H_
