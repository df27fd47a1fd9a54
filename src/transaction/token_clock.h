// Keeps a token's retention from running while nobody can learn the token's outcome.
#ifndef PAIRKV_TRANSACTION_TOKEN_CLOCK_H_
#define PAIRKV_TRANSACTION_TOKEN_CLOCK_H_

#include "absl/container/flat_hash_map.h"
#include "replication/replicator.h"

namespace pairkv {

// The expiry time of a token is in its bucket's token time, which advances with the primary's
// monotonic clock while the bucket serves. A new primary continues from the stored TokenTime.
// Formats 1 to 3 stored none, so their tokens start a whole retention again. A standby only
// copies the tokens and the token time of its source.
class TokenClock {
 public:
  TokenClock(NodeContext& node, Replicator& replicator) : node_(node), replicator_(replicator) {}

  void OnPrimaryStarted(const Bucket& bucket);
  // Advances the token time of `bucket`. Call it about once a second.
  void SampleBucket(Bucket& bucket);
  // Returns the time to which a new token adds `ttl_ms`. It may append an entry.
  uint64_t StartRetention(Bucket& bucket, uint64_t ttl_ms);
  // As StartRetention, but the clock stands still, so all tokens of a restore start at one time.
  uint64_t StartRestoredRetention(Bucket& bucket, uint64_t ttl_ms);
  // Returns the mutations that must follow the commit of `prepared`, to extend its tokens by the
  // time for which they were locked.
  ByteBuffer BuildExtensions(const Bucket& bucket, const PreparedWrite& prepared);
  // Deletes up to `max_count` tokens, and returns their number. Nothing else deletes a token.
  size_t DeleteExpiredTokens(Bucket& bucket, size_t max_count);

 private:
  struct BucketClock {
    uint64_t time_ms = 0;             // The token time at the last sample.
    Duration running_duration{};      // MeasureRunningDuration() at that sample.
    bool is_awaiting_commit = false;  // Of the entries at an earlier sample.
    bool has_new_token = false;       // Since the last sample.
    bool was_restoring = false;       // At any time since the last sample.
    // By PreparedWrite::index, for the tokens that were prepared at the last sample.
    absl::flat_hash_map<LogIndex, uint64_t> prepare_times_ms;

    void RecordPrepares(const BucketState& state, uint64_t new_prepare_time_ms);
  };

  // Returns the total time for which the process has run, without its pauses.
  Duration MeasureRunningDuration();
  // Returns what the token time would be after a sample now, at most.
  uint64_t MeasureTimeMs(const BucketClock& clock);
  void StoreTime(Bucket& bucket, const BucketClock& clock);

  NodeContext& node_;
  Replicator& replicator_;
  Time measurement_time_ = node_.runtime.GetTime();
  Duration running_duration_{};
  absl::flat_hash_map<BucketId, BucketClock> clocks_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_TOKEN_CLOCK_H_
