// Numbers of a few bits each, packed from the least significant bit of each byte.
#ifndef PAIRKV_AGENT_BIT_STREAM_H_
#define PAIRKV_AGENT_BIT_STREAM_H_

#include <algorithm>
#include <bit>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace pairkv {

inline int GetBitWidth(uint64_t value) { return 64 - std::countl_zero(value); }

class BitWriter {
 public:
  // Writes the low `width` bits of `value`. `width` is at most 64.
  void WriteBits(uint64_t value, int width) {
    for (; width > 0; width -= 32, value >>= 32U) {
      const int part_width = std::min(width, 32);
      pending_bits_ |= (value & ((uint64_t{1} << part_width) - 1)) << pending_width_;
      for (pending_width_ += part_width; pending_width_ >= 8; pending_width_ -= 8) {
        bytes_.push_back(static_cast<char>(pending_bits_));
        pending_bits_ >>= 8U;
      }
    }
  }

  // A value below 2^`base_width` takes `base_width` + 1 bits, and each further bit two more: its
  // excess width in unary, and then its bits without the leading 1. `base_width` is below 64.
  void WriteNumber(uint64_t value, int base_width) {
    const int excess_width = GetBitWidth(value >> base_width);
    WriteBits(0, excess_width);
    WriteBits(1, 1);
    WriteBits(value, base_width + std::max(excess_width - 1, 0));
  }

  // Pads the last byte with zeros.
  std::string TakeBytes() && {
    WriteBits(0, 7);
    return std::move(bytes_);
  }

 private:
  std::string bytes_;
  uint64_t pending_bits_ = 0;
  int pending_width_ = 0;  // Below 8 between calls.
};

// Each method matches one of BitWriter. After malformed input, the results are arbitrary.
class BitReader {
 public:
  explicit BitReader(std::string_view bytes) : bytes_(bytes) {}

  bool is_valid() const { return is_valid_; }
  void Invalidate() { is_valid_ = false; }
  // Returns true if the input was valid, and only its padding is unread.
  bool IsComplete() const { return is_valid_ && bytes_.empty() && pending_bits_ == 0; }

  uint64_t ReadBits(int width) {
    uint64_t value = 0;
    for (int offset = 0; offset < width; offset += 32) {
      const int part_width = std::min(width - offset, 32);
      for (; pending_width_ < part_width; pending_width_ += 8) {
        if (bytes_.empty()) {
          Invalidate();
          return 0;
        }
        pending_bits_ |= uint64_t{static_cast<uint8_t>(bytes_.front())} << pending_width_;
        bytes_.remove_prefix(1);
      }
      value |= (pending_bits_ & ((uint64_t{1} << part_width) - 1)) << offset;
      pending_bits_ >>= part_width;
      pending_width_ -= part_width;
    }
    return value;
  }

  uint64_t ReadNumber(int base_width) {
    int excess_width = 0;
    while (ReadBits(1) == 0) {
      if (!is_valid_ || base_width + ++excess_width > 64) {
        Invalidate();
        return 0;
      }
    }
    if (excess_width == 0) return ReadBits(base_width);
    const int width = base_width + excess_width - 1;
    return ReadBits(width) | uint64_t{1} << width;
  }

 private:
  std::string_view bytes_;
  uint64_t pending_bits_ = 0;
  int pending_width_ = 0;  // Below 8 between calls, while the input is valid.
  bool is_valid_ = true;
};

}  // namespace pairkv

#endif  // PAIRKV_AGENT_BIT_STREAM_H_
