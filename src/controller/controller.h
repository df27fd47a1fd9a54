// A controller process: one of a few, of which one is active.
#ifndef PAIRKV_CONTROLLER_CONTROLLER_H_
#define PAIRKV_CONTROLLER_CONTROLLER_H_

#include <memory>
#include <string>

#include "common/format_version.h"
#include "controller/admin.h"
#include "policy/tuning.h"
#include "protocol/cluster_map.h"
#include "protocol/credentials.h"
#include "runtime/config_store.h"
#include "runtime/runtime.h"

namespace pairkv {

struct ControllerOptions {
  std::string listen_address;
  std::string advertise_address;
  Credentials credentials;
  // These two only apply when the cluster is created.
  uint32_t bucket_count = 16'384;
  // Buckets are first placed once this many nodes are up, or 10 s after the last of a majority.
  uint32_t initial_node_count = 2;
  uint32_t partner_count = 0;  // 0 for kDefaultPartnerCount.
  // If false, a slow node keeps its buckets, and only the status names it.
  bool drains_slow_nodes = true;
  // The cluster's format is not raised above this, so that an upgrade can still be rolled back.
  uint32_t max_format_version = kMaxFormatVersion;
  Tuning tuning;
};

class Controller {
 public:
  static absl::StatusOr<std::unique_ptr<Controller>> Start(Runtime& runtime,
                                                           std::unique_ptr<ConfigStore> store,
                                                           ControllerOptions options);
  virtual ~Controller() = default;

  virtual bool IsActive() const = 0;
  virtual const ClusterMap& GetMap() const = 0;
  // A standby reports the stored state only: no refusals and no recent failovers.
  virtual ClusterStatus GetStatus() const = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_CONTROLLER_H_
