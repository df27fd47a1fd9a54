// One thread's part of loading the accounts and of auditing them.
#ifndef PAIRKV_BENCH_DATA_SET_H_
#define PAIRKV_BENCH_DATA_SET_H_

#include <functional>
#include <vector>

#include "absl/types/span.h"
#include "bench/backend.h"
#include "bench/results.h"
#include "bench/value_format.h"
#include "runtime/runtime.h"

namespace pairkv::bench {

// Covers part `part_index` of the keys and of the partitions. Must outlive its unfinished calls.
class DataSetPart {
 public:
  DataSetPart(Runtime& runtime, Backend& backend, const WorkloadOptions& workload, uint64_t seed,
              uint64_t part_index, uint64_t part_count);

  void LoadKeys(Backend::StatusCallback done);
  // Reads every key, so no trade may be running.
  void AuditKeys(Backend::StatusCallback done);
  void CompareCopies(Backend::StatusCallback done);

  uint64_t key_count() const { return key_range_.size(); }
  const AuditResult& audit() const { return audit_; }
  const Violations& violations() const { return violations_; }

 private:
  using Batch = absl::Span<const KeyId>;
  using BuildFunction = std::function<void(KeyId, std::vector<Operation>&)>;
  using ResultFunction = std::function<void(Batch, const Result&)>;

  // Executes one transaction for each batch of keys, retrying it until it commits.
  void ExecuteBatches(BuildFunction append_operations, ResultFunction handle_result,
                      Backend::StatusCallback done);
  // Fills batches_ with batches that each lie within one partition.
  void GroupKeys();
  void AuditKey(KeyId key, const OperationResult& result);

  Runtime& runtime_;
  Backend& backend_;
  ValueFormat format_;
  IndexRange key_range_;
  IndexRange partition_range_;
  size_t max_batch_key_count_;
  size_t concurrency_;
  std::vector<std::vector<KeyId>> batches_;
  AuditResult audit_;
  Violations violations_;
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_DATA_SET_H_
