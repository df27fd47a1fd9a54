#include "backup/import_writer.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "backup/json_lines.h"
#include "pairkv/client.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

constexpr size_t kBatchBytes = size_t{64} << 10U;
constexpr size_t kBatchOperationCount = 500;
constexpr size_t kRunningCountPerNode = 16;
constexpr Duration kImportRetryDelay = std::chrono::milliseconds(50);

absl::Status DescribeFailure(const std::vector<Operation>& operations, const Result& result) {
  const Operation& operation = operations[std::min(result.failed_index, operations.size() - 1)];
  if (result.outcome == Outcome::kInvalid && result.error == ErrorCode::kBucketFull) {
    return absl::ResourceExhaustedError(fmt::format(
        "key {} does not fit: its bucket is full, or a node has reached its memory limit",
        FormatJsonBytes(operation.key)));
  }
  return absl::UnavailableError(
      fmt::format("the write of key {} ended as {}", FormatJsonBytes(operation.key),
                  result.outcome == Outcome::kInvalid ? GetErrorName(result.error)
                                                      : GetOutcomeName(result.outcome)));
}

// A hash takes a deletion, one operation for each field, and perhaps one for its expiry time.
bool FitsTransaction(const ImportedKey& key) {
  const size_t operation_count = key.fields.size() + (key.expiry_ms != 0 ? 2 : 1);
  size_t byte_count = operation_count * key.key.size();
  for (const auto& [name, value] : key.fields) byte_count += name.size() + value.size();
  return operation_count <= kMaxOperationCount && byte_count <= kMaxTransactionBytes;
}

std::string EncodeHash(const ImportedKey& key) {
  std::map<std::string_view, std::string_view> fields;
  for (const auto& [name, value] : key.fields) fields[name] = value;
  ByteBuffer encoded;
  for (const auto& [name, value] : fields) Encoder(encoded).Write(name, value);
  return std::string(encoded.view());
}

}  // namespace

void ImportWriter::WriteKeys(std::vector<ImportedKey> keys, DoneCallback done) {
  done_ = std::move(done);
  buckets_.clear();
  next_bucket_index_ = 0;
  absl::flat_hash_map<BucketId, size_t> bucket_indexes;
  for (ImportedKey& key : keys) {
    std::string stored_key = key.key;
    EscapeKey(stored_key);
    const auto [index, is_new] = bucket_indexes.try_emplace(
        ComputeBucket(stored_key, client_.GetMap().bucket_count()), buckets_.size());
    if (is_new) buckets_.emplace_back();
    AddKey(std::move(key), buckets_[index->second]);
  }
  if (buckets_.empty()) return std::exchange(done_, nullptr)(absl::OkStatus());
  running_count_ =
      std::min(buckets_.size(), kRunningCountPerNode * client_.GetMap().nodes().size());
  for (size_t count = running_count_; count > 0; --count) WriteNextBatch(nullptr);
}

// A key starts a new batch if it would make the last one large.
void ImportWriter::AddKey(ImportedKey key, BucketBatches& batches) const {
  static_assert(kBatchBytes + (kBatchOperationCount + 2) * kMaxKeyBytes + kMaxValueBytes <=
                kMaxTransactionBytes);
  const bool is_replaced = !key.fields.empty() && (replaces_hashes_ || !FitsTransaction(key));
  if (is_replaced || batches.empty() || batches.back().byte_count >= kBatchBytes ||
      batches.back().operations.size() + key.fields.size() >= kBatchOperationCount) {
    batches.emplace_back();
  }
  const auto add_operation = [&](Operation operation) {
    operation.key = key.key;
    batches.back().byte_count += key.key.size() + operation.field.size() + operation.value.size();
    batches.back().operations.push_back(std::move(operation));
  };
  if (key.is_absent) return add_operation({OpCode::kDelete});
  const auto expiry_ms = static_cast<int64_t>(key.expiry_ms);
  if (key.fields.empty()) {
    return add_operation({OpCode::kSet, kAbsoluteTime, {}, {}, std::move(key.value), expiry_ms});
  }
  if (is_replaced) {
    batches.back().byte_count = kBatchBytes;  // No other key may join this batch.
    return add_operation({OpCode::kHashReplace, kAbsoluteTime, {}, {}, EncodeHash(key), expiry_ms});
  }
  add_operation({OpCode::kDelete});
  for (auto& [name, value] : key.fields) {
    add_operation({OpCode::kHashSet, 0, {}, std::move(name), std::move(value)});
  }
  if (expiry_ms != 0) add_operation({OpCode::kExpire, kAbsoluteTime, {}, {}, {}, expiry_ms});
}

void ImportWriter::WriteNextBatch(BucketBatches* batches) {
  if (batches == nullptr || batches->empty()) {
    batches = next_bucket_index_ < buckets_.size() ? &buckets_[next_bucket_index_++] : nullptr;
  }
  if (batches != nullptr && status_.ok())
    return WriteBatch(*batches, runtime_.GetTime() + timeout_);
  if (--running_count_ == 0) std::exchange(done_, nullptr)(status_);
}

void ImportWriter::WriteBatch(BucketBatches& batches, Time deadline) {
  client_.Execute(batches.front().operations, {.timeout = timeout_},
                  [this, &batches, deadline](const Result& result) {
                    if (result.outcome == Outcome::kUnavailable && runtime_.GetTime() < deadline) {
                      runtime_.Schedule(kImportRetryDelay, [this, &batches, deadline] {
                        WriteBatch(batches, deadline);
                      });
                      return;
                    }
                    const std::vector<Operation>& operations = batches.front().operations;
                    if (!result.is_committed()) status_.Update(DescribeFailure(operations, result));
                    for (size_t index = 0; index < result.results.size(); ++index) {
                      const OpCode code = operations[index].code;
                      if (code == OpCode::kHashSet || code == OpCode::kExpire) continue;
                      replaced_key_count_ += result.results[index].found ? 1 : 0;
                    }
                    batches.pop_front();
                    WriteNextBatch(&batches);
                  });
}

}  // namespace pairkv
