// Executes RequestKind::kRestore on a primary.
#ifndef PAIRKV_SNAPSHOT_RESTORE_HANDLER_H_
#define PAIRKV_SNAPSHOT_RESTORE_HANDLER_H_

#include <optional>
#include <string_view>

#include "replication/replicator.h"
#include "snapshot/restore_messages.h"

namespace pairkv {

// As TokenClock::StartRetention, for the bucket of a request.
using RetentionStarter = absl::FunctionRef<uint64_t(uint64_t ttl_ms)>;

// Returns the reply, which may be sent once `bucket` is committed. Returns nullopt if `body` is
// malformed.
std::optional<RestoreReply> ExecuteRestoreRequest(NodeContext& context, Replicator& replicator,
                                                  Bucket& bucket, std::string_view body,
                                                  RetentionStarter start_retention);

// Returns true from the first write of a restore to `table` until its last. Clients may not write
// meanwhile, because either their values or the backup's would be lost.
bool IsLockedByRestore(const KeyTable& table);

// Appends RestoreStage::kRecovered to the primary `bucket` if its lock precedes a forced recovery.
void ReleaseRecoveredRestoreLock(const NodeContext& context, Replicator& replicator,
                                 Bucket& bucket);

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_RESTORE_HANDLER_H_
