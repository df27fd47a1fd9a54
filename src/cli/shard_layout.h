// What each process of `pairkv node --shards` gets of the flags. See journal/shards.md.
#ifndef PAIRKV_CLI_SHARD_LAYOUT_H_
#define PAIRKV_CLI_SHARD_LAYOUT_H_

#include "cli/servers.h"

namespace pairkv {

// Fails if the IDs or ports of the shards are invalid, or if the data directory holds a node that
// `flags` would not start. Also applies to a node without shards.
absl::Status CheckShardLayout(const NodeFlags& flags);

// Returns the flags of shard `index`. `flags` must have passed CheckShardLayout.
NodeFlags DeriveShardFlags(const NodeFlags& flags, uint32_t index);

// Pins this thread, and those that it starts, if the process may use exactly `shard_count` cores.
// With more cores, other processes may have been given the same ones.
void PinShard(uint32_t index, uint32_t shard_count);

}  // namespace pairkv

#endif  // PAIRKV_CLI_SHARD_LAYOUT_H_
