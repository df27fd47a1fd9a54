// Decides which consecutive commands of a pipeline may run as one transaction.
#ifndef PAIRKV_RESP_MERGE_H_
#define PAIRKV_RESP_MERGE_H_

#include <optional>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "client/client_core.h"
#include "resp/task.h"

namespace pairkv::resp {

inline constexpr size_t kMaxMergedOperationCount = 1024;
inline constexpr size_t kMaxMergedBytes = size_t{1} << 20U;

// A transaction applies its operations in order at one instant, so merging preserves order. The
// rules here keep it from changing anything else that clients can observe, or from being slower.
class MergeGroup {
 public:
  // How a group with writes in several buckets treats a read of a key that it does not write.
  enum class ReadMode : uint8_t { kExclude, kValidate, kLock };
  // Validation takes two synced round trips and a read; each run of writes takes at least one.
  static constexpr size_t kMinValidatedWriteRunCount = 3;

  // The group reads at most `max_value_count` values, unless its first plan has more.
  MergeGroup(const ClusterMap& map, ReadMode read_mode, size_t max_value_count)
      : map_(map), read_mode_(read_mode), max_value_count_(max_value_count) {}

  // Adds `plan`, which outlives the group, unless it has to run separately. After that no other
  // plan may be added.
  bool TryAddPlan(const Plan& plan);
  // False if running the plans one after another, or in smaller groups, is as fast.
  bool ShouldMerge() const;
  // True if the group's call needs CallOptions::validates_reads.
  bool validates_reads() const { return read_mode_ == ReadMode::kValidate && HasUnrelatedReads(); }
  bool has_writes() const { return has_writes_; }
  bool takes_locks() const { return has_writes_ && spans_buckets_; }
  std::vector<Operation> CopyOperations() const;
  std::vector<TokenBlock> ListTokenBlocks() const;

 private:
  bool HasUnrelatedReads() const { return takes_locks() && reads_unwritten_keys_; }
  // Counts the operations of `plan` whose key is in an earlier plan that writes.
  size_t CountWrittenKeys(const Plan& plan);

  const ClusterMap& map_;
  ReadMode read_mode_;
  size_t max_value_count_;
  size_t value_count_ = 0;
  std::vector<const Plan*> plans_;
  absl::flat_hash_set<absl::string_view> written_keys_;  // Of the first `indexed_plan_count_`.
  size_t indexed_plan_count_ = 0;
  size_t write_run_count_ = 0;
  std::optional<BucketId> last_bucket_;
  size_t operation_count_ = 0;
  size_t byte_count_ = 0;
  bool spans_buckets_ = false;
  bool has_writes_ = false;
  bool reads_unwritten_keys_ = false;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_MERGE_H_
