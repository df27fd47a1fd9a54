// The ConfigStore of a controller: etcd, with a second connection for late requests.
#ifndef PAIRKV_RUNTIME_HEDGED_ETCD_STORE_H_
#define PAIRKV_RUNTIME_HEDGED_ETCD_STORE_H_

#include <algorithm>

#include "runtime/etcd_store.h"
#include "runtime/hedged_store.h"

namespace pairkv {

// As CreateEtcdStore. etcd drops a request that a member has forwarded to a dead leader, so the
// second connection tries one member after another with a short timeout.
inline absl::StatusOr<std::unique_ptr<ConfigStore>> CreateHedgedEtcdStore(EventLoop& loop,
                                                                          EtcdOptions options) {
  auto primary = CreateEtcdStore(loop, options);
  if (!primary.ok() || options.endpoints.size() == 1) return primary;
  options.request_timeout /= 10;
  options.swaps_per_compaction = 0;
  std::rotate(options.endpoints.begin(), options.endpoints.begin() + 1, options.endpoints.end());
  auto hedge = CreateEtcdStore(loop, options);
  if (!hedge.ok()) return hedge;
  return CreateHedgedStore(loop, *std::move(primary), *std::move(hedge), options.request_timeout);
}

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_HEDGED_ETCD_STORE_H_
