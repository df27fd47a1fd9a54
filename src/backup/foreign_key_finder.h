// Finds data that a bulk write did not put into the cluster, and so must not replace unasked.
#ifndef PAIRKV_BACKUP_FOREIGN_KEY_FINDER_H_
#define PAIRKV_BACKUP_FOREIGN_KEY_FINDER_H_

#include <functional>
#include <optional>
#include <string>

#include "client/client_core.h"
#include "cluster/cluster_probe.h"

namespace pairkv {

struct ForeignKeySearch {
  // `content` is the result of kGet, or of kHashGetAll, whose `items` are never empty.
  std::function<bool(const std::string& key, const OperationResult& content, bool has_ttl)> is_own;
  // The search ends without a result after about this many own keys.
  size_t max_key_count = SIZE_MAX;
  Duration timeout{};  // For each unavailable bucket.
};

// Returns a key for which `search.is_own` is false, or nullopt. It may miss a key that is written
// meanwhile. `client` has a map, and runs on the loop of `probe`.
absl::StatusOr<std::optional<std::string>> FindForeignKey(ClusterProbe& probe, ClientCore& client,
                                                          const ForeignKeySearch& search);

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_FOREIGN_KEY_FINDER_H_
