// A key, its metadata and its value in one allocation.
#ifndef PAIRKV_STORE_RECORD_H_
#define PAIRKV_STORE_RECORD_H_

#include <string_view>
#include <utility>

#include "common/codec.h"
#include "common/prefetch.h"
#include "common/types.h"
#include "pairkv/operation.h"
#include "store/hash_value.h"

namespace pairkv {

struct RecordView {
  ValueType type = ValueType::kNone;
  LogIndex version = 0;
  uint64_t expiry_ms = 0;     // Unix time; 0 for none.
  std::string_view value;     // Of a string.
  HashValue* hash = nullptr;  // Of a hash.

  size_t GetValueBytes() const { return hash != nullptr ? hash->byte_count() : value.size(); }
  size_t GetFieldCount() const { return hash != nullptr ? hash->fields().size() : 0; }
};

// Layout: key size, key, flags, version, expiry time if any, payload size, payload. Numbers are
// varints, so a 20-byte key with a 100-byte value fits the allocator's 128-byte class. The payload
// of a hash is a pointer to its HashValue, which the record owns.
class Record {
 public:
  Record(std::string_view key, const RecordView& view) : bytes_(Build(key, view, {})) {}
  Record(Record&& other) noexcept : bytes_(std::exchange(other.bytes_, nullptr)) {}
  Record& operator=(Record&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Record();

  std::string_view GetKey() const {
    const char* next = bytes_;
    const size_t key_bytes = ReadVarint(next);
    return {next, key_bytes};
  }
  RecordView GetView() const;
  // Loads the start of the record; the hardware follows on in a long value.
  void Prefetch() const { PrefetchBytes(bytes_, 2 * kCacheLineBytes); }

  // Replaces everything but the key with `view`, and appends `suffix` to a string. `view` may
  // refer to the current value or hash. The key's address changes, its content does not, so this
  // is allowed on an element of a set.
  void Assign(const RecordView& view, std::string_view suffix = {}) const;

 private:
  static uint64_t ReadVarint(const char*& next) {
    uint64_t value = 0;
    for (unsigned shift = 0;; shift += 7) {
      const auto byte = static_cast<uint8_t>(*next++);
      value |= uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return value;
    }
  }
  static char* Build(std::string_view key, const RecordView& view, std::string_view suffix);

  mutable char* bytes_;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_RECORD_H_
