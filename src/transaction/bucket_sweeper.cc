#include "transaction/bucket_sweeper.h"

#include "snapshot/restore_handler.h"

namespace pairkv {
namespace {
constexpr Duration kSweepPeriod = std::chrono::seconds(1);
// Each trim is an entry for both copies, however few results it drops.
constexpr uint64_t kSweepsPerTrim = 3;
constexpr size_t kMaxPrimariesPerSlice = 64;
constexpr size_t kMaxExpiredKeysPerSlice = 2000;

// The next epoch would restart their retention, so they do not wait for the periodic trim.
bool HasExpiredResultsOfEarlierEpochs(const Bucket& bucket, Time now) {
  return now - bucket.primary_start_time > kResultRetention &&
         bucket.state.results().CountDroppable(/*node_time_ms=*/0, /*retention_ms=*/UINT64_MAX,
                                               /*max_bytes=*/SIZE_MAX, bucket.primary_epoch) > 0;
}
}  // namespace

BucketSweeper::BucketSweeper(TransactionContext& context, OutcomeAnnouncer& announcer)
    : context_(context),
      announcer_(announcer),
      timer_(context.node.runtime, [this] { SweepSlice(); }) {
  timer_.Start(kSweepPeriod);
}

void BucketSweeper::SweepSlice() {
  const size_t bucket_count = context_.node.map.bucket_count();
  size_t visited_count = 0;
  size_t primary_count = 0;
  size_t expiry_budget = kMaxExpiredKeysPerSlice;
  for (; visited_count < bucket_count && primary_count < kMaxPrimariesPerSlice; ++visited_count) {
    if (Bucket* bucket = context_.node.buckets.FindPrimary(next_bucket_)) {
      ++primary_count;
      context_.evaluator.token_clock().SampleBucket(*bucket);
      // A bucket whose log-only backup has too many entries may stay so until it has shrunk.
      if (!context_.replicator.IsLinkOverloaded(*bucket)) {
        ReleaseRecoveredRestoreLock(context_.node, context_.replicator, *bucket);
        const bool is_trim_due =
            (sweep_count_ + bucket->id) % kSweepsPerTrim == 0 ||
            HasExpiredResultsOfEarlierEpochs(*bucket, context_.node.runtime.GetTime());
        is_trim_due ? context_.evaluator.TrimResults(*bucket)
                    : context_.evaluator.LimitResultBytes(*bucket);
        announcer_.RepeatOverdueDecisions(*bucket);
        expiry_budget -= context_.evaluator.DeleteExpiredKeys(*bucket, expiry_budget);
        expiry_budget -=
            context_.evaluator.token_clock().DeleteExpiredTokens(*bucket, expiry_budget);
        if (expiry_budget == 0) break;  // The next slice continues in this bucket.
      }
    }
    next_bucket_ = static_cast<BucketId>((next_bucket_ + 1) % bucket_count);
    if (next_bucket_ == 0) ++sweep_count_;
  }
  timer_.Start(Duration(kSweepPeriod.count() * visited_count / bucket_count) +
               std::chrono::milliseconds(1));
}

}  // namespace pairkv
