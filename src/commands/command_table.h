// Finds commands by name.
#ifndef PAIRKV_COMMANDS_COMMAND_TABLE_H_
#define PAIRKV_COMMANDS_COMMAND_TABLE_H_

#include <algorithm>
#include <array>
#include <functional>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/ascii.h"
#include "common/check.h"

namespace pairkv::commands {

inline constexpr size_t kMaxCommandNameBytes = 16;

// `Spec` has a `name` in lower case.
template <typename Spec>
class CommandTable {
 public:
  explicit CommandTable(std::vector<Spec> commands) : commands_(std::move(commands)) {
    for (const Spec& spec : commands_) {
      const bool is_new = commands_by_name_.emplace(spec.name, &spec).second;
      PAIRKV_CHECK(is_new && spec.name.size() <= kMaxCommandNameBytes,
                   "the command name {} is repeated or too long", spec.name);
    }
  }
  CommandTable(const CommandTable&) = delete;
  CommandTable& operator=(const CommandTable&) = delete;

  // Ignores case. Returns null for an unknown name.
  const Spec* FindCommand(std::string_view name) const {
    std::array<char, kMaxCommandNameBytes> lower_name{};
    if (name.size() > lower_name.size()) return nullptr;
    std::ranges::transform(name, lower_name.begin(), absl::ascii_tolower);
    const auto entry = commands_by_name_.find(std::string_view(lower_name.data(), name.size()));
    return entry == commands_by_name_.end() ? nullptr : entry->second;
  }
  const std::vector<Spec>& commands() const { return commands_; }

 private:
  const std::vector<Spec> commands_;
  absl::flat_hash_map<std::string_view, const Spec*, std::hash<std::string_view>, std::equal_to<>>
      commands_by_name_;
};

}  // namespace pairkv::commands

#endif  // PAIRKV_COMMANDS_COMMAND_TABLE_H_
