// Keeps an import from making its Redis source evict keys, and notices any that it evicts.
#ifndef PAIRKV_BACKUP_EVICTION_GUARD_H_
#define PAIRKV_BACKUP_EVICTION_GUARD_H_

#include <map>
#include <string>

#include "backup/redis_connection.h"

namespace pairkv {

struct RedisState {
  std::map<std::string, std::string> info;  // The fields of INFO; none if the user may not run it.
  int64_t key_count = 0;
};

// `connection` has no unread reply.
absl::StatusOr<RedisState> ReadRedisState(RedisConnection& connection);
// Redis counts unsent replies as used memory. Fails if `reply_bytes` of them may make it evict.
absl::Status CheckReplyFits(const RedisState& state, size_t reply_bytes);
// Fails unless the server has provably evicted no key between the two states.
absl::Status CheckNoEviction(const RedisState& before, const RedisState& after);

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_EVICTION_GUARD_H_
