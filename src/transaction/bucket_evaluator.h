// Evaluates operations on the buckets of which this node is the primary, and appends their writes.
#ifndef PAIRKV_TRANSACTION_BUCKET_EVALUATOR_H_
#define PAIRKV_TRANSACTION_BUCKET_EVALUATOR_H_

#include <optional>

#include "replication/replicator.h"
#include "store/evaluator.h"
#include "transaction/key_count_monitor.h"
#include "transaction/reserved_versions.h"
#include "transaction/responder.h"
#include "transaction/token_clock.h"

namespace pairkv {

using OperationList = absl::InlinedVector<OperationView, 8>;

// The first operation that names a locked key.
struct LockConflict {
  const PreparedWrite* owner = nullptr;
  uint32_t operation_index = 0;
  std::optional<std::string_view> shared_key;  // Its key, if the lock is shared.
};

bool HasWrites(OperationSpan operations);
// Returns the version that `check` expects. A provisional one of another epoch matches no key.
LogIndex ResolveCheckedVersion(const OperationView& check, const Bucket& bucket);

class BucketEvaluator {
 public:
  BucketEvaluator(NodeContext& node, const PeerNetwork& peers, Replicator& replicator,
                  Responder& responder)
      : node_(node), peers_(peers), replicator_(replicator), responder_(responder) {}

  // In these two, `time_ms` replaces the present Unix time.
  std::optional<LockConflict> FindLockConflict(const Bucket& bucket, OperationSpan operations,
                                               std::optional<uint64_t> time_ms = {}) const;
  // Deletes those keys of `operations` that have expired, then evaluates. No lock conflicts.
  Evaluation Evaluate(Bucket& bucket, OperationSpan operations,
                      std::optional<uint64_t> time_ms = {});
  // Returns the reply to a write if `bucket` cannot take `mutations` now. `added_bytes` are what
  // its entry, or that of its outcome, holds beside them.
  std::optional<Evaluation> FindRefusal(Bucket& bucket, std::string_view mutations,
                                        size_t added_bytes);
  // Deletes up to `max_count` expired keys that are not locked, and returns their number.
  size_t DeleteExpiredKeys(Bucket& bucket, size_t max_count);

  // Appends `mutations`, and `results` for a later RequestKind::kResolve from `caller`.
  void AppendWrite(Bucket& bucket, const Caller& caller, std::string_view mutations,
                   std::string_view results, std::optional<CommitDecision> decision = {});
  StoredResult MakeResult(const Bucket& bucket, const Caller& caller,
                          std::string_view results) const;
  // Follows an entry with a result. It cannot precede it, because the results already name the
  // next index as their version.
  void LimitResultBytes(Bucket& bucket);
  // Drops stored results that are past their retention or their size limit.
  void TrimResults(Bucket& bucket);

  // Returns ResultView::log2_write_rate for `key`, after counting a write if `is_write`.
  uint8_t GetWriteRate(std::string_view key, bool is_write = false) {
    return write_rate_tracker().Observe(key, is_write, node_.GetUnixTimeMs());
  }
  WriteRateTracker& write_rate_tracker() { return evaluator_.write_rate_tracker(); }
  const WriteRateTracker& write_rate_tracker() const { return evaluator_.write_rate_tracker(); }
  KeySampler& key_sampler() { return evaluator_.key_sampler(); }
  ReservedVersions& reserved_versions() { return reserved_versions_; }
  KeyCountMonitor& key_count_monitor() { return key_count_monitor_; }
  TokenClock& token_clock() { return token_clock_; }

 private:
  Evaluation EvaluateStandbyWrite(Bucket& bucket, const OperationView& replay);
  // Returns the size of the results that the MemoryPool admits for `bucket` now.
  size_t GetAdmissibleResultBytes(const Bucket& bucket) const;
  // Returns the verdict for an evaluation that has failed with `verdict` at `max_result_bytes`.
  Verdict RefuseLargeResults(Bucket& bucket, const Verdict& verdict, size_t max_result_bytes);
  void AppendDeletions(Bucket& bucket, const ByteBuffer& deletions);

  NodeContext& node_;
  const PeerNetwork& peers_;
  Replicator& replicator_;
  Responder& responder_;
  Evaluator evaluator_;
  ReservedVersions reserved_versions_{replicator_};
  KeyCountMonitor key_count_monitor_{node_};
  TokenClock token_clock_{node_, replicator_};
  std::string replay_results_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_BUCKET_EVALUATOR_H_
