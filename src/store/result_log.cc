#include "store/result_log.h"

#include <algorithm>
#include <cstring>
#include <iterator>

namespace pairkv {
namespace {

using SizeField = uint32_t;
// Of the numbers in a StoredResult, and the size field.
constexpr size_t kMaxOverheadBytes = 5 * kMaxVarintBytes + sizeof(SizeField);
constexpr size_t kBlockBytes = size_t{256} << 10U;  // A larger record has its own block.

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
  const size_t max_bytes = kMaxOverheadBytes + result.results.size();
  if (blocks_.empty() || blocks_.back().size() + max_bytes > kBlockBytes) blocks_.emplace_back();
  ByteBuffer& block = blocks_.back();
  const size_t offset = block.size();
  // The logs of all buckets grow together, so doubling would leave much of a node's memory unused.
  if (block.GetSpaceBytes() < max_bytes)
    block.Reallocate(offset + offset / 4 + max_bytes, allocate_short_lived_bytes);
  Encoder(block).Write(result);
  block.AppendObject(static_cast<SizeField>(block.size() - offset));
  byte_count_ += block.size() - offset;
  ++result_count_;
}

std::optional<std::string_view> ResultLog::Find(uint64_t client_id, uint64_t request_id,
                                                ResultStamp earliest) const {
  for (size_t index = blocks_.size(); index-- > 0;) {
    for (std::string_view records = blocks_[index].view(); !records.empty();) {
      const StoredResult result = PopBack(records);
      if (result.client_id == client_id && result.request_id == request_id) return result.results;
      if (result.stamp < earliest) return std::nullopt;
    }
  }
  return std::nullopt;
}

ResultStamp ResultLog::GetNewestStamp() const {
  if (blocks_.empty()) return horizon_;
  std::string_view records = blocks_.back().view();
  return PopBack(records).stamp;
}

size_t ResultLog::CountDroppable(uint64_t node_time_ms, uint64_t retention_ms, size_t max_bytes,
                                 Epoch min_epoch) const {
  size_t result_count = 0;
  size_t later_block_bytes = byte_count_;
  for (const ByteBuffer& block : blocks_) {
    later_block_bytes -= block.size();
    for (std::string_view records = block.view();; ++result_count) {
      const bool is_too_large = records.size() + later_block_bytes > max_bytes;
      const std::optional<StoredResult> result = PopFront(records);
      if (!result) break;
      // A stamp from an earlier primary's clock may lie in the future.
      const auto [earlier, later] = std::minmax(result->stamp.node_time_ms, node_time_ms);
      if (!is_too_large && later - earlier <= retention_ms && result->stamp.epoch >= min_epoch) {
        return result_count;
      }
    }
  }
  return result_count;
}

void ResultLog::DropOldest(size_t result_count) {
  while (result_count > 0 && !blocks_.empty()) {
    ByteBuffer& block = blocks_.front();
    std::string_view records = block.view();
    for (; result_count > 0; --result_count, --result_count_) {
      const std::optional<StoredResult> result = PopFront(records);
      if (!result) break;
      horizon_ = std::max(horizon_, result->stamp);
    }
    byte_count_ -= block.size() - records.size();
    block.Consume(block.size() - records.size());
    if (block.empty()) {
      blocks_.erase(blocks_.begin());
    } else if (block.size() < block.capacity() / 4) {
      block.Reallocate(block.size(), allocate_short_lived_bytes);
    }
  }
}

void ResultLog::DropNewest() {
  std::string_view records = blocks_.back().view();
  PopBack(records);
  byte_count_ -= blocks_.back().size() - records.size();
  blocks_.back().Truncate(records.size());
  if (records.empty()) blocks_.pop_back();
  --result_count_;
}

std::vector<std::string_view> ResultLog::GetOldestBytes(size_t result_count) const {
  std::vector<std::string_view> runs;
  for (const ByteBuffer& block : blocks_) {
    if (result_count == 0) break;
    std::string_view remainder = block.view();
    while (result_count > 0 && PopFront(remainder)) --result_count;
    runs.push_back(block.view().substr(0, block.size() - remainder.size()));
  }
  return runs;
}

bool ResultLog::PrependEncoded(std::string_view records) {
  ResultLog older;
  while (const size_t byte_count = older.AppendEncoded(records)) records.remove_prefix(byte_count);
  blocks_.insert(blocks_.begin(), std::make_move_iterator(older.blocks_.begin()),
                 std::make_move_iterator(older.blocks_.end()));
  byte_count_ += older.byte_count_;
  result_count_ += older.result_count_;
  return records.empty();
}

std::string_view ResultLog::GetBytes(size_t offset) const {
  size_t index = 0;
  while (offset >= blocks_.at(index).size()) offset -= blocks_[index++].size();
  return blocks_[index].view().substr(offset);
}

size_t ResultLog::AppendEncoded(std::string_view records) {
  const size_t input_bytes = records.size();
  if (const std::optional<StoredResult> result = PopFront(records)) Append(*result);
  return input_bytes - records.size();
}

}  // namespace pairkv
