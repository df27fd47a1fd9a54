// A key, its metadata and its value in one allocation.
#ifndef PAIRKV_STORE_RECORD_H_
#define PAIRKV_STORE_RECORD_H_

#include <array>
#include <cstring>
#include <string_view>
#include <utility>

#include "common/codec.h"
#include "common/prefetch.h"
#include "common/types.h"
#include "pairkv/operation.h"
#include "store/hash_value.h"
#include "store/packed_hash.h"

namespace pairkv {

struct RecordView {
  ValueType type = ValueType::kNone;
  LogIndex version = 0;
  uint64_t expiry_ms = 0;     // Unix time; 0 for none.
  std::string_view value;     // Of a string, or the bytes of a PackedHash.
  HashValue* hash = nullptr;  // Of a hash that is not packed.

  bool is_packed_hash() const { return type == ValueType::kHash && hash == nullptr; }
  // What the value counts against kMaxValueBytes.
  size_t GetValueBytes() const { return type == ValueType::kHash ? GetHashBytes() : value.size(); }
  // A string has no fields.
  size_t GetFieldCount() const {
    if (hash != nullptr) return hash->fields().size();
    return type == ValueType::kHash ? PackedHash(value).CountFields() : 0;
  }
  size_t GetHashBytes() const;  // As GetValueBytes, for a hash.
  std::optional<std::string_view> FindField(std::string_view field) const;
  // Calls `visit` with each field and its value, in the order of the fields.
  void ForEachField(const auto& visit) const {
    if (is_packed_hash()) return PackedHash(value).ForEach(visit);
    if (hash == nullptr) return;
    for (const auto& [field, field_value] : hash->fields()) visit(field, field_value);
  }
};

// Layout: key size, key, flags, version, expiry time if any, payload size, payload. Numbers are
// varints, so a 20-byte key with a 100-byte value fits the allocator's 128-byte class. The payload
// of a large hash is a pointer to its HashValue, which the record owns.
//
// The object is one word, a slot of RecordSet: the address, and a tag in the bits that it leaves.
class Record {
 public:
  static constexpr unsigned kTagBitCount = 19;

  Record() = default;
  Record(std::string_view key, const RecordView& view) { SetBytes(Build(key, view, {})); }
  Record(Record&& other) noexcept : word_(std::exchange(other.word_, 0)) {}
  Record& operator=(Record&& other) noexcept {
    std::swap(word_, other.word_);
    return *this;
  }
  ~Record() {
    if (!empty()) Free();
  }

  bool empty() const { return word_ == 0; }
  uint32_t GetTag() const { return static_cast<uint32_t>(word_ >> kTagShift); }
  void SetTag(uint32_t tag) { word_ = (word_ & kAddressMask) | uint64_t{tag} << kTagShift; }
  // Both are false for an empty record.
  bool HasTag(uint32_t tag) const { return GetTag() == tag && !empty(); }
  bool HasTagBelow(uint32_t tag) const { return word_ - 1 < uint64_t{tag} << kTagShift; }

  std::string_view GetKey() const {
    const char* next = GetBytes();
    const size_t key_bytes = ReadVarint(next);
    return {next, key_bytes};
  }
  RecordView GetView() const {
    size_t byte_count = 0;
    return ReadView(byte_count);
  }
  // These two start to load the record into the cache. The second reads what the first has loaded.
  void Prefetch() const { PrefetchObject(reinterpret_cast<const StartBytes*>(GetBytes())); }
  void PrefetchRemainder() const {
    size_t byte_count = 0;
    ReadView(byte_count);
    byte_count = std::min(byte_count, kMaxPrefetchBytes);
    if (byte_count > sizeof(StartBytes)) {
      PrefetchBytes(GetBytes() + sizeof(StartBytes), byte_count - sizeof(StartBytes));
    }
  }

  // Replaces everything but the key with `view`, and appends `suffix` to its `value`. `view` may
  // refer to the current value or hash. The key's address changes, its content does not, so this
  // is allowed on an element of a set.
  void Assign(const RecordView& view, std::string_view suffix = {}) const;

 private:
  class Header;

  using StartBytes = std::array<char, 2 * kCacheLineBytes>;

  static constexpr unsigned kIsHash = 1;
  static constexpr unsigned kHasExpiry = 2;
  static constexpr unsigned kIsPointer = 4;
  // An address has 48 bits, of which the low 3 are zero.
  static constexpr unsigned kAlignmentBitCount = 3;
  static constexpr unsigned kTagShift = 64 - kTagBitCount;
  static constexpr uint64_t kAddressMask = (uint64_t{1} << kTagShift) - 1;

  char* GetBytes() const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return reinterpret_cast<char*>((word_ & kAddressMask) << kAlignmentBitCount);
  }
  void SetBytes(char* bytes) const;
  void Free();
  // Sets `byte_count` to the size of the whole record, whose allocation is the next size class.
  // Inlined, so that each caller computes only the fields that it uses.
  [[gnu::always_inline]] RecordView ReadView(size_t& byte_count) const {
    const std::string_view key = GetKey();
    const char* next = key.data() + key.size();
    const auto flags = static_cast<uint8_t>(*next++);
    const LogIndex version = ReadVarint(next);
    const uint64_t expiry_ms = (flags & kHasExpiry) != 0 ? ReadVarint(next) : 0;
    const size_t payload_bytes = ReadVarint(next);
    byte_count = static_cast<size_t>(next - GetBytes()) + payload_bytes;
    const ValueType type = (flags & kIsHash) != 0 ? ValueType::kHash : ValueType::kString;
    if ((flags & kIsPointer) == 0) return {type, version, expiry_ms, {next, payload_bytes}};
    HashValue* hash = nullptr;
    std::memcpy(&hash, next, sizeof(void*));
    return {type, version, expiry_ms, {}, hash};
  }
  static uint64_t ReadVarint(const char*& next) {
    uint64_t value = static_cast<uint8_t>(*next++);
    if (value < 0x80) return value;
    value &= 0x7FU;
    for (unsigned shift = 7;; shift += 7) {
      const auto byte = static_cast<uint8_t>(*next++);
      value |= uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return value;
    }
  }
  static char* Build(std::string_view key, const RecordView& view, std::string_view suffix);

  mutable uint64_t word_ = 0;
};

// Appends `record` in the form that it has in an image.
void EncodeRecord(const Record& record, ByteBuffer& output);
// Returns the size of that form.
inline size_t ComputeEncodedBytes(std::string_view key, const RecordView& view) {
  const size_t value_bytes =
      view.type != ValueType::kHash
          ? GetStringBytes(view.value.size())
          : GetVarintBytes(view.GetFieldCount()) +
                (view.is_packed_hash() ? view.value.size() : view.hash->encoded_byte_count());
  return GetStringBytes(key.size()) + sizeof(view.type) + GetVarintBytes(view.version) +
         GetVarintBytes(view.expiry_ms) + value_bytes;
}

}  // namespace pairkv

#endif  // PAIRKV_STORE_RECORD_H_
