#include "persistence/staged_batch.h"

#include <array>

namespace pairkv {

void StagedBatch::StartRecord(const LogRecord& header, ImageSource& source) {
  source_ = &source;
  source_bucket_ = header.bucket;
  remaining_bytes_ = source.image_bytes();
  AppendRecordHeader(header, remaining_bytes_);
}

size_t StagedBatch::CopySlice(size_t max_bytes) {
  if (source_ == nullptr) return AppendDeferredRecords(max_bytes);
  const std::string_view slice = remaining_bytes_ > 0 ? source_->EncodeSlice(max_bytes) : "";
  stream_.Append(slice);
  remaining_bytes_ -= slice.size();
  if (remaining_bytes_ == 0) source_ = nullptr;
  return slice.size();
}

void StagedBatch::StartMirroring(BucketId bucket) {
  if (bucket >= is_mirrored_.size()) is_mirrored_.resize(bucket + 1);
  is_mirrored_[bucket] = true;
}

void StagedBatch::MirrorRecord(const LogRecord& record) {
  if (!is_copying()) return AppendRecord(record);
  if (source_ != nullptr && record.bucket == source_bucket_ && record.type != RecordType::kEntry) {
    return Abandon();  // The state that `source_` reads is gone.
  }
  deferred_records_.push_back(EncodeToString(record));
  // After the image the queue must shrink, however fast records arrive.
  if (source_ == nullptr) AppendDeferredRecords(deferred_records_.back().size());
}

void StagedBatch::Abandon() {
  is_abandoned_ = true;
  source_ = nullptr;
  is_mirrored_.clear();
}

size_t StagedBatch::AppendDeferredRecords(size_t min_bytes) {
  size_t byte_count = 0;
  for (; byte_count < min_bytes && !deferred_records_.empty(); deferred_records_.pop_front()) {
    LogRecord record;
    Decoder(deferred_records_.front()).Read(record);
    AppendRecord(record);
    byte_count += deferred_records_.front().size();
  }
  return byte_count;
}

void StagedBatch::AppendRecordHeader(const LogRecord& record, size_t byte_count) {
  // The bucket of an entry has an earlier image, in this batch or in the log.
  if (record.type != RecordType::kEntry) pins_.AddRecord(record, stream_.payload_bytes());
  std::array<char, kMaxRecordHeaderBytes> header;
  stream_.Append({header.data(), WriteRecordHeader(record, byte_count, header.data())});
}

void StagedBatch::AppendRecord(const LogRecord& record) {
  AppendRecordHeader(record, record.bytes.size());
  stream_.Append(record.bytes);
}

}  // namespace pairkv
