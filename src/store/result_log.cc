#include "store/result_log.h"

#include <algorithm>
#include <cstring>

namespace pairkv {
namespace {

using SizeField = uint32_t;
// Of the numbers in a StoredResult, and the size field.
constexpr size_t kMaxOverheadBytes = 5 * kMaxVarintBytes + sizeof(SizeField);

// Removes the first record of `records`. Returns nullopt if there is no valid one.
std::optional<StoredResult> PopFront(std::string_view& records) {
  Decoder decoder(records);
  StoredResult result;
  if (!decoder.Read(result) || decoder.remaining().size() < sizeof(SizeField)) return std::nullopt;
  records = decoder.remaining().substr(sizeof(SizeField));
  return result;
}

// Removes the last record of `records`, which are valid and not empty.
StoredResult PopBack(std::string_view& records) {
  SizeField record_bytes = 0;
  records.remove_suffix(sizeof(record_bytes));
  std::memcpy(&record_bytes, records.data() + records.size(), sizeof(record_bytes));
  StoredResult result;
  Decoder(records.substr(records.size() - record_bytes)).Read(result);
  records.remove_suffix(record_bytes);
  return result;
}

}  // namespace

void ResultLog::Append(const StoredResult& result) {
  const size_t offset = records_.size();
  // The logs of all buckets grow together, so doubling would leave much of a node's memory unused.
  const size_t max_bytes = kMaxOverheadBytes + result.results.size();
  if (records_.GetSpaceBytes() < max_bytes)
    records_.Reallocate(offset + offset / 4 + max_bytes, allocate_short_lived_bytes);
  Encoder(records_).Write(result);
  const auto record_bytes = static_cast<SizeField>(records_.size() - offset);
  records_.Append({reinterpret_cast<const char*>(&record_bytes), sizeof(record_bytes)});
  ++result_count_;
}

std::optional<std::string_view> ResultLog::Find(uint64_t client_id, uint64_t request_id,
                                                ResultStamp earliest) const {
  for (std::string_view records = records_.view(); !records.empty();) {
    const StoredResult result = PopBack(records);
    if (result.client_id == client_id && result.request_id == request_id) return result.results;
    if (result.stamp < earliest) break;
  }
  return std::nullopt;
}

ResultStamp ResultLog::GetNewestStamp() const {
  std::string_view records = records_.view();
  return records.empty() ? horizon_ : PopBack(records).stamp;
}

size_t ResultLog::CountDroppable(uint64_t node_time_ms, uint64_t retention_ms, size_t max_bytes,
                                 Epoch min_epoch) const {
  std::string_view records = records_.view();
  for (size_t result_count = 0;; ++result_count) {
    const bool is_too_large = records.size() > max_bytes;
    const std::optional<StoredResult> result = PopFront(records);
    if (!result) return result_count;
    // A stamp from an earlier primary's clock may lie in the future.
    const auto [earlier, later] = std::minmax(result->stamp.node_time_ms, node_time_ms);
    if (!is_too_large && later - earlier <= retention_ms && result->stamp.epoch >= min_epoch) {
      return result_count;
    }
  }
}

void ResultLog::DropOldest(size_t result_count) {
  std::string_view records = records_.view();
  for (; result_count > 0; --result_count, --result_count_) {
    const std::optional<StoredResult> result = PopFront(records);
    if (!result) break;
    horizon_ = std::max(horizon_, result->stamp);
  }
  records_.Consume(records_.size() - records.size());
  if (records_.size() < records_.capacity() / 4)
    records_.Reallocate(records_.size(), allocate_short_lived_bytes);
}

void ResultLog::DropNewest() {
  SizeField record_bytes = 0;
  std::memcpy(&record_bytes, records_.data() + records_.size() - sizeof(SizeField),
              sizeof(SizeField));
  records_.Truncate(records_.size() - sizeof(SizeField) - record_bytes);
  --result_count_;
}

std::string_view ResultLog::GetOldestBytes(size_t result_count) const {
  std::string_view remainder = records_.view();
  while (result_count > 0 && PopFront(remainder)) --result_count;
  return records_.view().substr(0, records_.size() - remainder.size());
}

bool ResultLog::PrependEncoded(std::string_view records) {
  ResultLog older;
  while (const size_t byte_count = older.AppendEncoded(records)) records.remove_prefix(byte_count);
  older.records_.Append(records_.view());
  records_ = std::move(older.records_);
  result_count_ += older.result_count_;
  return records.empty();
}

size_t ResultLog::AppendEncoded(std::string_view records) {
  const size_t input_bytes = records.size();
  if (const std::optional<StoredResult> result = PopFront(records)) Append(*result);
  return input_bytes - records.size();
}

}  // namespace pairkv
