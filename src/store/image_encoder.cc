#include "store/image_encoder.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace pairkv {
namespace {

bool DiscardsValue(MutationType type) {
  using enum MutationType;
  return type == kDelete || type == kPut || type == kPutAtVersion || type == kPutHash;
}

}  // namespace

ImageEncoder::ImageEncoder(const BucketState& state, size_t max_preserved_bytes)
    : state_(&state),
      result_end_(state.GetImageResults().byte_count()),
      max_preserved_bytes_(max_preserved_bytes) {
  Encoder encoder(head_);
  state.EncodeMetadata(encoder);
  const KeyTable& table = state.table();
  Encoder(table_).Write(table.last_delete_version(), table.records().size());
  image_bytes_ = head_.size() + result_end_ + table_.size() + table.encoded_byte_count();
  remaining_bytes_ = image_bytes_;
  state.encoders_.push_front(this);
}

std::string_view ImageEncoder::EncodeSlice(size_t max_bytes) {
  PAIRKV_CHECK(state_ != nullptr, "the encoder has ended with remaining_bytes={}",
               remaining_bytes_);
  if (head_.size() < max_bytes) CopyResults(max_bytes - head_.size());
  if (head_.size() < max_bytes) EncodeRecords(max_bytes - head_.size());
  if (!head_.empty() && head_.size() < max_bytes) {
    const std::string_view records = table_.view().substr(0, max_bytes - head_.size());
    head_.Append(records);
    table_.Consume(records.size());
  }
  ByteBuffer& source = head_.empty() ? table_ : head_;
  const std::string_view slice = source.view().substr(0, max_bytes);
  source.Consume(slice.size());
  PAIRKV_CHECK(!slice.empty() && slice.size() <= remaining_bytes_,
               "slice_bytes={} remaining_bytes={}", slice.size(), remaining_bytes_);
  remaining_bytes_ -= slice.size();
  if (is_done()) Detach();
  return slice;
}

void ImageEncoder::PreserveRecord(const Mutation& mutation) {
  const std::string_view key = mutation.key;
  const RecordSet& records = state_->table().records();
  const uint64_t hash = records.HashKey(key);
  if (cursor_.HasPassed(hash) || !changed_keys_.emplace(key).second) return;
  const Record* record = records.Find(key, hash);
  if (record == nullptr) return;
  const LogIndex index = state_->position().index;
  if (std::exchange(preserved_index_, index) != index) preserved_bytes_ = 0;
  const size_t record_bytes = ComputeEncodedBytes(key, record->GetView());
  if (DiscardsValue(mutation.type)) preserved_bytes_ += record_bytes;
  if (preserved_bytes_ > max_preserved_bytes_) {
    preserved_blocks_.clear();
    return Detach();
  }
  constexpr size_t kMinBlockBytes = 4096;
  const size_t space_bytes = record_bytes + 4 * kMaxVarintBytes;  // What an Encoder reserves.
  if (preserved_blocks_.empty() || preserved_blocks_.back().GetSpaceBytes() < space_bytes) {
    preserved_blocks_.emplace_back().Reallocate(std::max(space_bytes, kMinBlockBytes));
  }
  EncodeRecord(*record, preserved_blocks_.back());
}

void ImageEncoder::PreserveResults() { CopyResults(result_end_); }

void ImageEncoder::Detach() {
  if (state_ != nullptr) std::exchange(state_, nullptr)->encoders_.remove(this);
}

void ImageEncoder::CopyResults(size_t byte_count) {
  const size_t end = result_offset_ + std::min(byte_count, result_end_ - result_offset_);
  head_.Reserve(end - result_offset_);
  while (result_offset_ < end) {
    const std::string_view bytes =
        state_->results().GetBytes(result_offset_).substr(0, end - result_offset_);
    head_.Append(bytes);
    result_offset_ += bytes.size();
  }
}

void ImageEncoder::EncodeRecords(size_t max_bytes) {
  if (table_.size() < max_bytes) table_.Reserve(std::min(max_bytes, remaining_bytes_));
  for (; table_.size() < max_bytes && !preserved_blocks_.empty(); preserved_blocks_.pop_front()) {
    table_.Append(preserved_blocks_.front().view());
  }
  while (table_.size() < max_bytes && !cursor_.is_at_end) {
    state_->table().records().Scan(cursor_, [&](const Record& record) {
      if (changed_keys_.empty() || changed_keys_.erase(record.GetKey()) == 0) {
        EncodeRecord(record, table_);
      }
      return table_.size() < max_bytes;
    });
  }
}

}  // namespace pairkv
