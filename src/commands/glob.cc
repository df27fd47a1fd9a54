#include "commands/glob.h"

#include <algorithm>
#include <bitset>
#include <utility>

#include "absl/container/inlined_vector.h"

namespace pairkv::commands {
namespace {

constexpr size_t kWordBits = 64;
constexpr size_t kByteValueCount = 256;
using ByteSet = std::bitset<kByteValueCount>;

// Consumes one possibly escaped byte of `pattern`, which is not empty.
uint8_t TakeLiteral(std::string_view& pattern) {
  if (pattern[0] == '\\' && pattern.size() > 1) pattern.remove_prefix(1);
  const auto literal = static_cast<uint8_t>(pattern[0]);
  pattern.remove_prefix(1);
  return literal;
}

bool TakeIfNext(std::string_view& pattern, char expected) {
  if (!pattern.starts_with(expected)) return false;
  pattern.remove_prefix(1);
  return true;
}

// Consumes the first element of `pattern`, which is not '*', and returns the bytes that match it.
ByteSet TakeElement(std::string_view& pattern) {
  ByteSet members;
  if (TakeIfNext(pattern, '?')) return members.set();
  if (!TakeIfNext(pattern, '[')) return members.set(TakeLiteral(pattern));
  const bool is_negated = TakeIfNext(pattern, '^');
  while (!pattern.empty() && !TakeIfNext(pattern, ']')) {
    const uint8_t first = TakeLiteral(pattern);
    const bool is_range = pattern.size() > 1 && TakeIfNext(pattern, '-');
    const uint8_t last = is_range ? TakeLiteral(pattern) : first;
    for (size_t byte = std::min(first, last); byte <= std::max(first, last); ++byte) {
      members.set(byte);
    }
  }
  return is_negated ? ~members : members;
}

uint64_t GetStateBit(size_t state) { return uint64_t{1} << (state % kWordBits); }

}  // namespace

GlobPattern::GlobPattern(std::string_view pattern)
    : word_count_(pattern.size() / kWordBits + 1),
      star_states_(word_count_),
      entered_states_(kByteValueCount * word_count_) {
  while (!pattern.empty()) {
    if (TakeIfNext(pattern, '*')) {
      star_states_[final_state_ / kWordBits] |= GetStateBit(final_state_);
      continue;
    }
    const ByteSet members = TakeElement(pattern);
    ++final_state_;
    for (size_t byte = 0; byte < kByteValueCount; ++byte) {
      if (!members[byte]) continue;
      entered_states_[byte * word_count_ + final_state_ / kWordBits] |= GetStateBit(final_state_);
    }
  }
}

bool GlobPattern::Matches(std::string_view text) const {
  absl::InlinedVector<uint64_t, 2> states(final_state_ / kWordBits + 1);
  states[0] = GetStateBit(0);
  for (const char byte : text) {
    const uint64_t* entered = &entered_states_[static_cast<uint8_t>(byte) * word_count_];
    uint64_t carry = 0;
    uint64_t any_state = 0;
    for (size_t index = 0; uint64_t & word : states) {
      const uint64_t advanced = (word << 1U) | std::exchange(carry, word >> (kWordBits - 1));
      word = (advanced & entered[index]) | (word & star_states_[index]);
      any_state |= word;
      ++index;
    }
    if (any_state == 0) return false;
  }
  return (states.back() & GetStateBit(final_state_)) != 0;
}

}  // namespace pairkv::commands
