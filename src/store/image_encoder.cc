#include "store/image_encoder.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "store/mutation_list.h"

namespace pairkv {
namespace {

// Preserving up to this much for a partial change never cancels an encoder. Such changes can repeat
// without a write of the values, so no image would ever finish.
constexpr size_t kMaxUncountedBytes = 1024;

}  // namespace

ImageEncoder::ImageEncoder(const BucketState& state, MemoryPool& pool, size_t max_preserved_bytes)
    : ImageEncoder(state) {
  account_.emplace(pool);
  max_preserved_bytes_ = max_preserved_bytes;
}

ImageEncoder::ImageEncoder(const BucketState& state)
    : state_(&state), result_end_(state.GetImageResults().byte_count()) {
  Encoder encoder(head_);
  state.EncodeMetadata(encoder);
  const KeyTable& table = state.table();
  Encoder(table_).Write(table.last_delete_version(), table.records().size());
  if (state.change_log() != nullptr) changes_ = state.change_log()->bytes;
  image_bytes_ =
      head_.size() + result_end_ + table_.size() + table.encoded_byte_count() + changes_.size();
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
  if (cursor_.HasPassed(hash)) return;
  const Record* record = records.Find(key, hash);
  const auto [entry, is_new] = changed_keys_.try_emplace(std::string(key));
  std::optional<PreservedRecord>& preserved = entry->second;
  if (is_new && record != nullptr) preserved.emplace(record);
  if (!preserved) return;
  const size_t old_bytes = is_new ? 0 : preserved->byte_count();
  size_t new_bytes = 0;
  if (preserved->TryRecordDifference(*record, mutation)) {
    new_bytes = preserved->byte_count();
  } else {
    new_bytes = EncodeEarly(*record, *preserved);
    preserved.reset();
  }
  ChangeCharge(old_bytes, new_bytes);
  const LogIndex index = state_->position().index;
  if (std::exchange(preserved_index_, index) != index) preserved_bytes_ = 0;
  const size_t added_bytes = SubtractSaturating(new_bytes, old_bytes);
  if (ReplacesKey(mutation.type) || added_bytes > kMaxUncountedBytes) {
    preserved_bytes_ += added_bytes;
  }
  if (preserved_bytes_ <= max_preserved_bytes_) return;
  preserved_blocks_.clear();
  changed_keys_.clear();
  account_.reset();
  Detach();
}

size_t ImageEncoder::EncodeEarly(const Record& current, const PreservedRecord& preserved) {
  constexpr size_t kMinBlockBytes = 4096;
  // The difference is larger than its encoded fields, and than what an Encoder reserves.
  const size_t space_bytes =
      ComputeEncodedBytes(current.GetKey(), current.GetView()) + preserved.byte_count();
  if (preserved_blocks_.empty() || preserved_blocks_.back().GetSpaceBytes() < space_bytes) {
    preserved_blocks_.emplace_back().Reallocate(std::max(space_bytes, kMinBlockBytes));
  }
  ByteBuffer& block = preserved_blocks_.back();
  const size_t offset = block.size();
  preserved.AppendRecord(&current, block);
  return block.size() - offset;
}

void ImageEncoder::ChangeCharge(size_t old_bytes, size_t new_bytes) {
  if (account_) account_->SetBytes(account_->byte_count() - old_bytes + new_bytes);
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
    ChangeCharge(preserved_blocks_.front().size(), 0);
  }
  while (table_.size() < max_bytes && !cursor_.is_at_end) {
    state_->table().records().Scan(cursor_, [&](const Record& record) {
      const auto changed = changed_keys_.find(record.GetKey());
      if (changed == changed_keys_.end()) {
        EncodeRecord(record, table_);
      } else {
        if (const std::optional<PreservedRecord>& preserved = changed->second) {
          preserved->AppendRecord(&record, table_);
          ChangeCharge(preserved->byte_count(), 0);
        }
        changed_keys_.erase(changed);
      }
      return table_.size() < max_bytes;
    });
  }
  if (table_.size() < max_bytes) CopyChanges(max_bytes);
}

void ImageEncoder::CopyChanges(size_t max_bytes) {
  const size_t byte_count = std::min(changes_.size(), max_bytes - table_.size());
  changes_.CopyRange(0, byte_count, table_);
  changes_.RemovePrefix(byte_count);
}

}  // namespace pairkv
