// The keys that a command reads or rolls back.
#ifndef PAIRKV_ARCHIVE_KEY_SELECTION_H_
#define PAIRKV_ARCHIVE_KEY_SELECTION_H_

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "protocol/keys.h"

namespace pairkv {

// An empty selection contains every key and token. Any other contains only user keys.
struct KeySelection {
  std::vector<std::string> prefixes;
  std::set<std::string, std::less<>> keys;

  bool empty() const { return prefixes.empty() && keys.empty(); }
  bool Contains(std::string_view stored_key) const {
    const std::string_view key = UnescapeKey(stored_key);
    const auto has_prefix = [&](const std::string& prefix) { return key.starts_with(prefix); };
    return empty() || (!IsTokenKey(stored_key) &&
                       (keys.contains(key) || std::ranges::any_of(prefixes, has_prefix)));
  }
};

}  // namespace pairkv

#endif  // PAIRKV_ARCHIVE_KEY_SELECTION_H_
