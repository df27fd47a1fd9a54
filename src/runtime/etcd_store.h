// The ConfigStore on etcd's JSON gateway (etcd 3.4 or later).
#ifndef PAIRKV_RUNTIME_ETCD_STORE_H_
#define PAIRKV_RUNTIME_ETCD_STORE_H_

#include <memory>
#include <string>
#include <vector>

#include "runtime/config_store.h"
#include "runtime/event_loop.h"

namespace pairkv {

struct EtcdOptions {
  // Each is "host:port", "http://host:port" or "https://host:port". The first form uses TLS if
  // `tls.ca_file` is set.
  std::vector<std::string> endpoints;
  std::string key_prefix = "/pairkv/";
  TlsOptions tls;  // `certificate_file` and `key_file` are the client certificate.
  // The least timeout. While etcd answers slowly, it grows to up to 8 times this.
  Duration request_timeout = std::chrono::seconds(1);
  // After this many swaps the store compacts etcd's history, of all keys, up to the revision of
  // its previous compaction. 0 leaves that to etcd's --auto-compaction-retention.
  uint32_t swaps_per_compaction = 1000;
};

// `loop` outlives the store. No endpoint needs to be reachable yet.
absl::StatusOr<std::unique_ptr<ConfigStore>> CreateEtcdStore(EventLoop& loop, EtcdOptions options);

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_ETCD_STORE_H_
