// The binary encoding of messages and log records. See docs/formats.md.
//
// Unsigned integers, booleans and enums are LEB128 varints, signed integers are zigzag varints,
// strings and sequences have a varint length prefix, and a struct is its PAIRKV_FIELDS in order.
// Decoding into a std::string_view borrows from the input.
#ifndef PAIRKV_COMMON_CODEC_H_
#define PAIRKV_COMMON_CODEC_H_

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>

#include "common/byte_buffer.h"

#define PAIRKV_FIELDS(...)                           \
  auto TieFields() { return std::tie(__VA_ARGS__); } \
  auto TieFields() const { return std::tie(__VA_ARGS__); }

// Fields that follow the others only if `condition`, which depends only on those, holds.
#define PAIRKV_FIELDS_IF(condition, ...)                        \
  bool HasConditionalFields() const { return condition; }       \
  auto TieConditionalFields() { return std::tie(__VA_ARGS__); } \
  auto TieConditionalFields() const { return std::tie(__VA_ARGS__); }

// Fields that a later format has added. They are omitted if all are empty, and each is read only if
// input remains, so the struct must end its input.
#define PAIRKV_TRAILING_FIELDS(...)                          \
  auto TieTrailingFields() { return std::tie(__VA_ARGS__); } \
  auto TieTrailingFields() const { return std::tie(__VA_ARGS__); }

// A std::string_view after all fields, without a length prefix. The struct must end its input.
#define PAIRKV_TRAILING_BYTES(field)                     \
  std::string_view& GetTrailingBytes() { return field; } \
  std::string_view GetTrailingBytes() const { return field; }

namespace pairkv {

inline constexpr size_t kMaxVarintBytes = 10;

inline char* WriteVarint(char* output, uint64_t value) {
  for (; value >= 0x80; value >>= 7U) *output++ = static_cast<char>(value | 0x80U);
  *output++ = static_cast<char>(value);
  return output;
}

inline char* WriteString(char* output, std::string_view bytes) {
  return std::copy(bytes.begin(), bytes.end(), WriteVarint(output, bytes.size()));
}

template <typename T>
concept HasFields = requires(T value) {
  value.TieFields();
};

template <typename T>
concept HasTrailingFields = requires(T value) {
  value.TieTrailingFields();
};

template <typename T>
concept HasTrailingBytes = requires(T value) {
  value.GetTrailingBytes();
};

// Calls `visit` with the fields of `value`, and again with its conditional ones if it has them. A
// struct whose layout needs more than one condition visits the rest in VisitMoreFields.
template <HasFields T>
void VisitFields(T& value, const auto& visit) {
  std::apply(visit, value.TieFields());
  if constexpr (requires { value.HasConditionalFields(); }) {
    if (value.HasConditionalFields()) std::apply(visit, value.TieConditionalFields());
  }
  if constexpr (requires { T::VisitMoreFields(value, visit); }) T::VisitMoreFields(value, visit);
}

// As VisitFields, followed by the trailing fields unless they are omitted.
template <HasFields T>
void VisitEncodedFields(const T& value, const auto& visit) {
  VisitFields(value, visit);
  if constexpr (HasTrailingFields<T>) {
    const auto are_empty = [](const auto&... fields) { return (fields.empty() && ...); };
    if (!std::apply(are_empty, value.TieTrailingFields()))
      std::apply(visit, value.TieTrailingFields());
  }
}

template <typename T>
inline constexpr bool kIsOptional = false;
template <typename T>
inline constexpr bool kIsOptional<std::optional<T>> = true;

class Encoder {
 public:
  explicit Encoder(ByteBuffer& output) : output_(output) {}

  // One reservation for all values, and inlining all of them, keep the write position in a
  // register. See journal/instruction-count.md.
  template <typename... Values>
  [[gnu::flatten]] void Write(const Values&... values) {
    char* const start = output_.Reserve(GetMaxBytes(values...));
    output_.Commit(static_cast<size_t>(WriteValues(start, values...) - start));
  }

 private:
  template <typename... Values>
  static size_t GetMaxBytes(const Values&... values) {
    return (GetMaxValueBytes(values) + ... + 0);
  }

  template <typename T>
  static size_t GetMaxValueBytes(const T& value) {
    if constexpr (std::is_enum_v<T> || std::integral<T>) {
      return (8 * sizeof(T) + 6) / 7;
    } else if constexpr (std::convertible_to<T, std::string_view>) {
      return kMaxVarintBytes + std::string_view(value).size();
    } else if constexpr (HasFields<T>) {
      size_t byte_count = 0;
      VisitEncodedFields(value,
                         [&](const auto&... fields) { byte_count += GetMaxBytes(fields...); });
      if constexpr (HasTrailingBytes<T>) byte_count += value.GetTrailingBytes().size();
      return byte_count;
    } else if constexpr (kIsOptional<T>) {
      return 1 + (value ? GetMaxValueBytes(*value) : 0);
    } else {
      size_t byte_count = kMaxVarintBytes;
      for (const auto& element : value) byte_count += GetMaxValueBytes(element);
      return byte_count;
    }
  }

  // These two return the end of what they wrote.
  template <typename... Values>
  static char* WriteValues(char* output, const Values&... values) {
    ((output = WriteValue(output, values)), ...);
    return output;
  }

  template <typename T>
  static char* WriteValue(char* output, const T& value) {
    if constexpr (std::is_enum_v<T>) {
      return WriteValue(output, static_cast<std::make_unsigned_t<T>>(value));
    } else if constexpr (std::unsigned_integral<T>) {
      return WriteVarint(output, value);
    } else if constexpr (std::signed_integral<T>) {
      return WriteVarint(output,
                         (static_cast<uint64_t>(value) << 1U) ^ (value < 0 ? ~uint64_t{0} : 0));
    } else if constexpr (std::convertible_to<T, std::string_view>) {
      return WriteString(output, value);
    } else if constexpr (HasFields<T>) {
      VisitEncodedFields(value,
                         [&](const auto&... fields) { output = WriteValues(output, fields...); });
      if constexpr (HasTrailingBytes<T>) {
        // Not std::ranges::copy, which GCC 12 compiles to a loop over single bytes.
        const std::string_view bytes = value.GetTrailingBytes();
        output = std::copy(bytes.begin(), bytes.end(), output);
      }
      return output;
    } else if constexpr (kIsOptional<T>) {
      output = WriteVarint(output, value.has_value() ? 1 : 0);
      return value ? WriteValue(output, *value) : output;
    } else {
      output = WriteVarint(output, value.size());
      for (const auto& element : value) output = WriteValue(output, element);
      return output;
    }
  }

  ByteBuffer& output_;
};

// Reads untrusted input. After the first error every Read returns false. An enum is only checked
// against its underlying type, so its user handles unknown values.
class Decoder {
 public:
  // The longest sequence accepted; it bounds the memory that a short input can claim.
  static constexpr size_t kMaxElementCount = size_t{1} << 20U;

  explicit Decoder(std::string_view input)
      : next_(input.data()), end_(input.data() + input.size()) {}

  // A local copy that no call sees stays in registers. See journal/instruction-count.md.
  template <typename... Values>
  [[gnu::flatten]] bool Read(Values&... values) {
    Decoder local = *this;
    (local.ReadValue(values), ...);
    *this = local;
    return ok_;
  }

  bool ok() const { return ok_; }
  bool empty() const { return next_ == end_; }
  std::string_view remaining() const { return {next_, static_cast<size_t>(end_ - next_)}; }

 private:
  struct Varint {
    uint64_t value = 0;
    const char* end = nullptr;  // Null if the varint is malformed.
  };

  // The input is empty, or its first byte is not the varint's last.
  [[gnu::pure]] static Varint ParseLongVarint(const char* next, const char* end);
  [[gnu::noinline]] static void AssignString(auto& string, std::string_view bytes) {
    string = bytes;
  }

  uint64_t Fail() {
    ok_ = false;
    next_ = end_;
    return 0;
  }

  uint64_t ReadVarint(uint64_t max_value) {
    // Most numbers have one byte, and few need their range checked.
    if (next_ != end_ && static_cast<uint8_t>(*next_) < 0x80) [[likely]] {
      const uint64_t value = static_cast<uint8_t>(*next_++);
      return max_value >= 0x7F || value <= max_value ? value : Fail();
    }
    const Varint varint = ParseLongVarint(next_, end_);
    next_ = varint.end;
    return varint.end != nullptr && varint.value <= max_value ? varint.value : Fail();
  }

  size_t ReadLength(size_t max_length) {
    const uint64_t length = ReadVarint(max_length);
    return length <= remaining().size() ? length : Fail();
  }

  template <typename T>
  void ReadValue(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(ReadVarint(std::numeric_limits<std::underlying_type_t<T>>::max()));
    } else if constexpr (std::unsigned_integral<T>) {
      value = static_cast<T>(ReadVarint(std::numeric_limits<T>::max()));
    } else if constexpr (std::signed_integral<T>) {
      const uint64_t zigzag = ReadVarint(std::numeric_limits<std::make_unsigned_t<T>>::max());
      value = static_cast<T>((zigzag >> 1U) ^ (0 - (zigzag & 1U)));
    } else if constexpr (std::convertible_to<T, std::string_view>) {
      const size_t length = ReadLength(std::numeric_limits<size_t>::max());
      if constexpr (std::same_as<T, std::string_view>) {
        value = {next_, length};
      } else {
        AssignString(value, {next_, length});
      }
      next_ += length;
    } else if constexpr (HasFields<T>) {
      VisitFields(value, [this](auto&... fields) { (this->ReadValue(fields), ...); });
      if constexpr (HasTrailingFields<T>) {
        std::apply(
            [this](auto&... fields) {
              ((empty() ? void(fields = {}) : this->ReadValue(fields)), ...);
            },
            value.TieTrailingFields());
      }
      if constexpr (HasTrailingBytes<T>) {
        value.GetTrailingBytes() = remaining();
        next_ = end_;
      }
    } else if constexpr (kIsOptional<T>) {
      value.reset();
      if (ReadVarint(1) == 1) ReadValue(value.emplace());
    } else {
      const size_t element_count = ReadLength(kMaxElementCount);
      if (element_count == 0 && value.empty()) return;
      const char* const elements_end = ParseElements(remaining(), element_count, value);
      elements_end != nullptr ? void(next_ = elements_end) : void(Fail());
    }
  }

  // Returns the end of the elements, or null if they are malformed.
  [[gnu::noinline]] static const char* ParseElements(std::string_view input, size_t element_count,
                                                     auto& elements) {
    Decoder decoder(input);
    elements.clear();
    elements.reserve(element_count);
    for (; element_count > 0; --element_count) decoder.Read(elements.emplace_back());
    return decoder.ok_ ? decoder.next_ : nullptr;
  }

  const char* next_;
  const char* end_;
  bool ok_ = true;
};

template <typename... Values>
std::string EncodeToString(const Values&... values) {
  ByteBuffer buffer;
  Encoder(buffer).Write(values...);
  return std::string(buffer.view());
}

// Returns false unless `input` is exactly the encoding of `values`.
template <typename... Values>
[[nodiscard]] bool Decode(std::string_view input, Values&... values) {
  Decoder decoder(input);
  return decoder.Read(values...) && decoder.empty();
}

}  // namespace pairkv

#endif  // PAIRKV_COMMON_CODEC_H_
