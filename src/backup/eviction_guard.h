// Keeps an import from making its Redis source evict keys, and notices a source that lacks some.
#ifndef PAIRKV_BACKUP_EVICTION_GUARD_H_
#define PAIRKV_BACKUP_EVICTION_GUARD_H_

#include <map>
#include <string>

#include "backup/redis_connection.h"

namespace pairkv {

struct RedisState {
  // The fields of INFO. If the user may not run it, only "role", from HELLO.
  std::map<std::string, std::string> info;
  int64_t key_count = 0;
};

// `connection` has no unread reply.
absl::StatusOr<RedisState> ReadRedisState(RedisConnection& connection);
// Redis counts unsent replies as used memory. Fails if `reply_bytes` of them may make it evict.
absl::Status CheckReplyFits(const RedisState& state, size_t reply_bytes);
// Fails unless the server has provably evicted no key between the two states.
absl::Status CheckNoEviction(const RedisState& before, const RedisState& after);
// Fails unless the server is a primary, or a replica that has a link to its primary in `after` and
// the same replication history as in `before`.
absl::Status CheckSourceIsCurrent(const RedisState& before, const RedisState& after);

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_EVICTION_GUARD_H_
