// Decides which consecutive commands of a pipeline may run as one transaction.
#ifndef PAIRKV_RESP_MERGE_H_
#define PAIRKV_RESP_MERGE_H_

#include <optional>
#include <vector>

#include "protocol/cluster_map.h"
#include "resp/task.h"

namespace pairkv::resp {

// A transaction applies its operations in order at one instant, so merging preserves order. The
// rules here keep it from changing anything else that clients can observe, or from being slower.
class MergeGroup {
 public:
  MergeGroup(const ClusterMap& map, bool merge_reads_with_writes)
      : map_(map), merge_reads_with_writes_(merge_reads_with_writes) {}

  // Adds `plan`, which outlives the group, unless it has to run separately.
  bool TryAdd(const Plan& plan);
  // False if running the plans one after another takes no more round trips.
  bool IsWorthwhile() const { return plans_.size() > (spans_buckets_ ? 2 : 1); }
  bool has_writes() const { return has_writes_; }
  std::vector<Operation> CopyOperations() const;

 private:
  bool AreKeysWritten(const Plan& plan) const;

  const ClusterMap& map_;
  bool merge_reads_with_writes_;
  std::vector<const Plan*> plans_;
  std::optional<BucketId> last_bucket_;
  size_t operation_count_ = 0;
  size_t byte_count_ = 0;
  bool spans_buckets_ = false;
  bool has_writes_ = false;
  bool reads_unwritten_keys_ = false;
  bool reads_versions_ = false;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_MERGE_H_
