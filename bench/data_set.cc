#include "bench/data_set.h"

#include <fmt/core.h>

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "bench/answer_checker.h"
#include "bench/task_queue.h"
#include "pairkv/client.h"

namespace pairkv::bench {
namespace {

constexpr size_t kMaxBatchKeyCount = 128;
constexpr size_t kMaxBatchBytes = size_t{256} << 10U;
// Batches in flight from all threads of all processes together, for each server.
constexpr size_t kBatchesPerServer = 32;
constexpr size_t kMinConcurrency = 4;
// Long enough for the repair that follows the last fault of a run.
constexpr Duration kRetryPeriod = std::chrono::seconds(60);

}  // namespace

DataSetPart::DataSetPart(Runtime& runtime, Backend& backend, const WorkloadOptions& workload,
                         uint64_t seed, uint64_t part_index, uint64_t part_count)
    : runtime_(runtime),
      backend_(backend),
      format_(workload, seed),
      key_range_(DivideRange(format_.keys().key_count(), part_index, part_count)),
      partition_range_(DivideRange(backend.GetPartitionCount(), part_index, part_count)),
      max_batch_key_count_(
          std::clamp<size_t>(kMaxBatchBytes / (workload.value_bytes + 1), 1, kMaxBatchKeyCount)),
      concurrency_(
          std::max(kMinConcurrency, kBatchesPerServer * backend.GetServerCount() / part_count)) {}

void DataSetPart::LoadKeys(Backend::StatusCallback done) {
  ExecuteBatches(
      [this](KeyId key, std::vector<Operation>& operations) {
        format_.AppendLoad(key, operations);
      },
      [](Batch, const Result&) {}, std::move(done));
}

void DataSetPart::AuditKeys(Backend::StatusCallback done) {
  ExecuteBatches(
      [this](KeyId key, std::vector<Operation>& operations) {
        operations.push_back(format_.BuildRead(key));
      },
      [this](Batch batch, const Result& result) {
        for (size_t index = 0; index < batch.size(); ++index) {
          AuditKey(batch[index], result.results.at(index));
        }
      },
      std::move(done));
}

void DataSetPart::CompareCopies(Backend::StatusCallback done) {
  RunTasks(
      runtime_, {partition_range_.size(), kMinConcurrency, kRetryPeriod},
      [this](size_t index, Backend::StatusCallback task_done) {
        const size_t partition = partition_range_.begin + index;
        backend_.CompareCopies(partition, [this, partition, task_done = std::move(task_done)](
                                              const absl::Status& status) mutable {
          if (status.ok()) {
            ++audit_.equal_partition_count;
          } else if (absl::IsDataLoss(status)) {
            violations_.Add(absl::StrCat(status.message()));
          } else if (!absl::IsUnimplemented(status)) {
            task_done(absl::Status(
                absl::IsPermissionDenied(status) ? status.code() : absl::StatusCode::kUnavailable,
                absl::StrCat("cannot compare the copies of bucket ", partition, ": ",
                             status.message())));
            return;
          }
          task_done(absl::OkStatus());
        });
      },
      std::move(done));
}

void DataSetPart::ExecuteBatches(BuildFunction append_operations, ResultFunction handle_result,
                                 Backend::StatusCallback done) {
  GroupKeys();
  RunTasks(
      runtime_, {batches_.size(), concurrency_, kRetryPeriod},
      [this, append_operations = std::move(append_operations),
       handle_result = std::move(handle_result)](size_t index, Backend::StatusCallback task_done) {
        const Batch batch = batches_[index];
        std::vector<Operation> operations;
        operations.reserve(batch.size());
        for (const KeyId key : batch) append_operations(key, operations);
        backend_.Execute(
            std::move(operations), [this, batch, &handle_result, task_done = std::move(task_done)](
                                       const Result& result) mutable {
              if (result.outcome == Outcome::kCommitted) {
                handle_result(batch, result);
                task_done(absl::OkStatus());
              } else if (result.outcome == Outcome::kInvalid) {
                task_done(absl::FailedPreconditionError(
                    fmt::format("the batch with key {} was rejected as {}",
                                format_.keys().FormatKey(batch[0]), GetErrorName(result.error))));
              } else {
                task_done(absl::UnavailableError(fmt::format("the batch with key {} did not commit",
                                                             format_.keys().FormatKey(batch[0]))));
              }
            });
      },
      std::move(done));
}

void DataSetPart::GroupKeys() {
  batches_.clear();
  std::vector<std::vector<KeyId>> open_batches(backend_.GetPartitionCount());
  for (KeyId key = key_range_.begin; key < key_range_.end; ++key) {
    std::vector<KeyId>& batch = open_batches[backend_.GetPartition(format_.keys().FormatKey(key))];
    batch.push_back(key);
    if (batch.size() == max_batch_key_count_) batches_.push_back(std::exchange(batch, {}));
  }
  for (std::vector<KeyId>& batch : open_batches) {
    if (!batch.empty()) batches_.push_back(std::move(batch));
  }
  // Consecutive buckets may share a primary; a random order keeps every server busy.
  std::shuffle(batches_.begin(), batches_.end(), std::mt19937_64(key_range_.begin));
}

void DataSetPart::AuditKey(KeyId key, const OperationResult& result) {
  ++audit_.key_count;
  const std::optional<Holding> holding = ParseOrReport(format_, key, result, violations_);
  if (!holding) return;
  (GetAsset(key) == Asset::kCoins ? audit_.coin_surplus : audit_.item_surplus) +=
      holding->balance - kInitialBalance;
  audit_.trade_write_count += holding->trade_count;
}

}  // namespace pairkv::bench
