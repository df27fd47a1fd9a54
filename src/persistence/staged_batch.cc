#include "persistence/staged_batch.h"

#include <array>
#include <utility>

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
  if (source_ != nullptr && record.bucket == source_bucket_ &&
      (record.type != RecordType::kEntry || source_->is_cancelled())) {
    return Abandon();  // The state that `source_` reads is gone.
  }
  account_.AddBytes(record.bytes.size());
  deferred_records_.push_back(
      {{record.type, record.bucket},
       absl::Cord(absl::string_view(record.bytes.data(), record.bytes.size()))});
  // After the image the queue must shrink, however fast records arrive.
  if (source_ == nullptr) AppendDeferredRecords(kMaxRecordHeaderBytes + record.bytes.size());
}

void StagedBatch::AddTrailer(absl::Cord entry) {
  deferred_records_.push_back(
      {{RecordType::kEntry, source_bucket_}, std::move(entry), /*is_trailer=*/true});
}

void StagedBatch::Abandon() {
  is_abandoned_ = true;
  source_ = nullptr;
  is_mirrored_.clear();
  deferred_records_.clear();
  account_.SetBytes(0);
}

size_t StagedBatch::AppendDeferredRecords(size_t min_bytes) {
  const size_t start_bytes = stream_.payload_bytes();
  while (stream_.payload_bytes() - start_bytes < min_bytes && !deferred_records_.empty()) {
    auto& [header, bytes, is_trailer, is_started] = deferred_records_.front();
    if (!std::exchange(is_started, true)) AppendRecordHeader(header, bytes.size());
    if (!bytes.empty()) {
      const absl::string_view chunk = bytes.chunk_begin()->substr(0, kBackgroundWriteBytes);
      stream_.Append({chunk.data(), chunk.size()});
      if (!is_trailer) account_.RemoveBytes(chunk.size());
      bytes.RemovePrefix(chunk.size());
    }
    if (bytes.empty()) deferred_records_.pop_front();
  }
  return stream_.payload_bytes() - start_bytes;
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
