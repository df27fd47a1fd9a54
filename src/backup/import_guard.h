// Keeps an import out of a cluster that holds other data.
#ifndef PAIRKV_BACKUP_IMPORT_GUARD_H_
#define PAIRKV_BACKUP_IMPORT_GUARD_H_

#include "backup/import_spool.h"
#include "client/client_core.h"
#include "cluster/cluster_probe.h"

namespace pairkv {

// Succeeds if each key of the cluster equals a record of `spool`, as after an interrupted import
// of the same source. Leaves `spool` at its first key. `timeout` is for an unavailable bucket.
absl::Status CheckClusterHasOnlySpooledKeys(ClusterProbe& probe, ClientCore& client,
                                            ImportSpool& spool, Duration timeout);

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_IMPORT_GUARD_H_
