#include "bench/key_space.h"

#include <charconv>

namespace pairkv::bench {

std::string KeySpace::FormatKey(KeyId key) const {
  std::string name(IsBank(key)     ? "guildbank:0000000000"
                   : IsWallet(key) ? "wallet:0000000000000"
                                   : "inventory:0000000000",
                   kKeyBytes);
  size_t index = kKeyBytes;
  for (uint64_t number = GetNumber(key); number != 0; number /= 10) {
    name[--index] = static_cast<char>('0' + number % 10);
  }
  return name;
}

uint64_t KeySpace::ParseNumber(std::string_view name) {
  const std::string_view digits = name.substr(name.find(':') + 1);
  uint64_t number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number);
  return number;
}

}  // namespace pairkv::bench
