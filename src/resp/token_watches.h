// The WATCH of each block of one connection whose token has an unknown outcome.
#ifndef PAIRKV_RESP_TOKEN_WATCHES_H_
#define PAIRKV_RESP_TOKEN_WATCHES_H_

#include <memory>
#include <string>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "resp/task.h"

namespace pairkv::resp {

class TokenWatches {
 public:
  // `plan` has ended with an unknown outcome.
  void SaveWatch(const Plan& plan) {
    if (plan.token.empty() || !plan.watch_list) return;
    if (watch_lists_.emplace(plan.token, plan.watch_list).second) {
      byte_count_ += CountBytes(plan.token, *plan.watch_list);
    }
  }

  // Guards `plan` as before, if it resends such a block without a WATCH of its own.
  void RestoreWatch(Plan& plan) {
    if (watch_lists_.empty()) return;
    const auto entry = watch_lists_.extract(plan.token);
    if (entry.empty()) return;
    byte_count_ -= CountBytes(plan.token, *entry.mapped());
    if (plan.watch_list) return;
    plan.watch_list = std::move(entry.mapped());
    PrependWatchChecks(plan);
  }

  size_t byte_count() const { return byte_count_; }

 private:
  static size_t CountBytes(const std::string& token, const WatchList& watch_list) {
    constexpr size_t kKeyOverheadBytes = 2 * sizeof(std::string) + sizeof(uint64_t);
    return token.size() + sizeof(WatchList) + watch_list.key_bytes +
           watch_list.keys.size() * kKeyOverheadBytes;
  }

  absl::flat_hash_map<std::string, std::shared_ptr<WatchList>> watch_lists_;
  size_t byte_count_ = 0;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_TOKEN_WATCHES_H_
