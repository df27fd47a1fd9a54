// The absent keys of one bucket that a WATCH has recently read. Neither logged nor replicated.
#ifndef PAIRKV_STORE_WATCHED_KEYS_H_
#define PAIRKV_STORE_WATCHED_KEYS_H_

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "common/types.h"

namespace pairkv {

// The bucket's last deletion is an upper bound for that of any key. This keeps the bound of a
// watched key from rising with the deletions of other keys. Forgetting a key only raises its bound.
class WatchedKeys {
 public:
  LogIndex GetDeleteBound(uint64_t key_hash, LogIndex last_delete_version) const {
    for (const Bounds* bounds : {&new_bounds_, &old_bounds_}) {
      const auto entry = bounds->find(key_hash);
      if (entry != bounds->end()) return std::min(entry->second, last_delete_version);
    }
    return last_delete_version;
  }

  void AddKey(uint64_t key_hash, LogIndex last_delete_version) {
    const LogIndex bound = GetDeleteBound(key_hash, last_delete_version);
    new_bounds_[key_hash] = bound;
    if (new_bounds_.size() == kGenerationKeyCount) old_bounds_ = std::exchange(new_bounds_, {});
  }

  void RecordDeletion(uint64_t key_hash) {
    new_bounds_.erase(key_hash);
    old_bounds_.erase(key_hash);
  }

 private:
  using Bounds = absl::flat_hash_map<uint64_t, LogIndex>;

  // At least this many of the latest keys are kept, in at most 18 KiB.
  static constexpr size_t kGenerationKeyCount = 400;

  Bounds new_bounds_;
  Bounds old_bounds_;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_WATCHED_KEYS_H_
