// The ConfigStore on etcd's JSON gateway (etcd 3.4 or later, except 3.5.0 to 3.5.2).
#ifndef PAIRKV_RUNTIME_ETCD_STORE_H_
#define PAIRKV_RUNTIME_ETCD_STORE_H_

#include <functional>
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
  // For etcd's own authentication. They are unused while that is disabled.
  std::string user;
  std::string password;
  // Runs on the loop if every endpoint has an unsafe version before any request has succeeded.
  std::function<void(const absl::Status&)> on_unsafe_version;
};

// `loop` outlives the store. No endpoint needs to be reachable yet.
absl::StatusOr<std::unique_ptr<ConfigStore>> CreateEtcdStore(EventLoop& loop,
                                                             const EtcdOptions& options);

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_ETCD_STORE_H_
