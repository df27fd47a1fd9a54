// Keeps a token's retention from running while nobody can learn the token's outcome.
#ifndef PAIRKV_TRANSACTION_TOKEN_CLOCK_H_
#define PAIRKV_TRANSACTION_TOKEN_CLOCK_H_

#include <vector>

#include "absl/container/flat_hash_map.h"
#include "replication/replicator.h"

namespace pairkv {

// Measures the outages of each bucket of which this node is the primary. A token that reaches its
// expiry time is extended by those since its last write. An overestimate costs only memory.
class TokenClock {
 public:
  TokenClock(NodeContext& node, Replicator& replicator) : node_(node), replicator_(replicator) {}

  void OnPrimaryStarted(const Bucket& bucket);
  // Call it about once a second.
  void SampleBucket(Bucket& bucket);
  // `key` has expired. Returns its deletion, or the extension of a token.
  Mutation BuildExpiryMutation(const Bucket& bucket, std::string_view key);

 private:
  struct Outage {
    LogIndex last_index = 0;  // It affects the tokens that were written up to here.
    uint64_t duration_ms = 0;
  };
  struct BucketHistory {
    uint64_t sample_time_ms = 0;  // Unix time.
    LogIndex sample_index = 0;
    uint64_t outage_time_ms = sample_time_ms;  // The end of the last outage.
    bool is_awaiting_commit = false;           // Of the entries at an earlier sample.
    std::vector<Outage> outages;
    std::vector<LogIndex> inherited_indexes;  // Of the writes that were prepared at the start.

    void AddOutage(const Outage& outage);
  };

  NodeContext& node_;
  Replicator& replicator_;
  absl::flat_hash_map<BucketId, BucketHistory> histories_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_TOKEN_CLOCK_H_
