#include "store/record.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "common/check.h"
#include "common/record_memory.h"
#include "common/size_class.h"

namespace pairkv {
namespace {

// A larger payload keeps its position when its version or its expiry time changes.
constexpr size_t kMaxMovedPayloadBytes = 4096;

char* WritePaddedVarint(char* output, uint64_t value) {
  for (size_t index = 1; index < kMaxVarintBytes; ++index, value >>= 7U) {
    *output++ = static_cast<char>(value | 0x80U);
  }
  return WriteVarint(output, value);
}

char* CopyBytes(std::string_view bytes, char* output) {
  return std::copy(bytes.begin(), bytes.end(), output);
}

size_t GetBlockBytes(size_t byte_count) { return GetSizeClass(byte_count).block_bytes; }

}  // namespace

// The bytes between the key and the payload.
class Record::Header {
 public:
  Header(const RecordView& view, size_t payload_bytes) {
    const bool is_padded = payload_bytes > kMaxMovedPayloadBytes;
    const bool has_expiry = view.expiry_ms != 0 || is_padded;
    char* next = WriteVarint(bytes_.data(), (view.type == ValueType::kHash ? kIsHash : 0) |
                                                (view.hash != nullptr ? kIsPointer : 0) |
                                                (has_expiry ? kHasExpiry : 0));
    if (is_padded) [[unlikely]] {
      next = WritePaddedVarint(WritePaddedVarint(next, view.version), view.expiry_ms);
    } else {
      next = WriteVarint(next, view.version);
      if (has_expiry) next = WriteVarint(next, view.expiry_ms);
    }
    size_ = static_cast<size_t>(WriteVarint(next, payload_bytes) - bytes_.data());
  }
  std::string_view view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, 4 * kMaxVarintBytes> bytes_;
  size_t size_;
};

size_t RecordView::GetHashBytes() const {
  if (hash != nullptr) return hash->byte_count();
  size_t byte_count = 0;
  ForEachField([&](std::string_view field, std::string_view field_value) {
    byte_count += HashValue::ComputeFieldBytes(field, field_value);
  });
  return byte_count;
}

std::optional<std::string_view> RecordView::FindField(std::string_view field) const {
  if (is_packed_hash()) return PackedHash(value).Find(field);
  return hash != nullptr ? hash->Find(field) : std::nullopt;
}

void Record::SetBytes(char* bytes) const {
  const uint64_t field = std::rotr(reinterpret_cast<uintptr_t>(bytes), kAlignmentBitCount);
  PAIRKV_CHECK(field <= kAddressMask, "address={} does not fit a slot", static_cast<void*>(bytes));
  word_ = (word_ & ~kAddressMask) | field;
}

void Record::Free() {
  size_t byte_count = 0;
  delete ReadView(byte_count).hash;
  record_memory.free(GetBytes(), GetBlockBytes(byte_count));
}

char* Record::Build(std::string_view key, const RecordView& view, std::string_view suffix) {
  const std::string_view payload =
      view.hash != nullptr
          ? std::string_view(reinterpret_cast<const char*>(&view.hash), sizeof(void*))
          : view.value;
  const Header header(view, payload.size() + suffix.size());
  const size_t byte_count =
      GetStringBytes(key.size()) + header.view().size() + payload.size() + suffix.size();
  char* bytes = record_memory.allocate(GetBlockBytes(byte_count));
  CopyBytes(suffix, CopyBytes(payload, CopyBytes(header.view(), WriteString(bytes, key))));
  return bytes;
}

void Record::Assign(const RecordView& view, std::string_view suffix) const {
  const std::string_view key = GetKey();
  size_t previous_bytes = 0;
  const HashValue* const previous_hash = ReadView(previous_bytes).hash;
  char* bytes = GetBytes();
  const size_t block_bytes = GetBlockBytes(previous_bytes);
  if (view.hash == nullptr && previous_hash == nullptr) {
    const Header header(view, view.value.size() + suffix.size());
    const auto header_offset = static_cast<size_t>(key.data() + key.size() - bytes);
    const size_t value_offset = header_offset + header.view().size();
    // Within one size class the record is updated in place, which makes a series of appends linear
    // and saves the allocation of most overwrites.
    if (GetBlockBytes(value_offset + view.value.size() + suffix.size()) == block_bytes) {
      char* value = bytes + value_offset;
      if (value != view.value.data()) {
        std::char_traits<char>::move(value, view.value.data(), view.value.size());
      }
      CopyBytes(suffix, value + view.value.size());
      CopyBytes(header.view(), bytes + header_offset);
      return;
    }
  }
  SetBytes(Build(key, view, suffix));
  if (previous_hash != view.hash) delete previous_hash;
  record_memory.free(bytes, block_bytes);
}

void EncodeRecord(const Record& record, ByteBuffer& output) {
  const RecordView view = record.GetView();
  Encoder encoder(output);
  encoder.Write(record.GetKey(), view.type, view.version, view.expiry_ms);
  if (view.type != ValueType::kHash) return encoder.Write(view.value);
  encoder.Write(view.GetFieldCount());
  if (view.is_packed_hash()) return output.Append(view.value);
  view.ForEachField(
      [&](std::string_view field, std::string_view value) { encoder.Write(field, value); });
}

}  // namespace pairkv
