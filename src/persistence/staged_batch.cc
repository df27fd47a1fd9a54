#include "persistence/staged_batch.h"

#include <array>

namespace pairkv {

void StagedBatch::StartImage(BucketId bucket, ImageSource& source) {
  source_ = &source;
  source_bucket_ = bucket;
  remaining_bytes_ = source.image_bytes();
  AppendRecordHeader({RecordType::kImage, bucket}, remaining_bytes_);
}

size_t StagedBatch::CopySlice(size_t max_bytes) {
  const std::string_view slice = remaining_bytes_ > 0 ? source_->EncodeSlice(max_bytes) : "";
  stream_.Append(slice);
  remaining_bytes_ -= slice.size();
  if (remaining_bytes_ == 0) {
    source_ = nullptr;
    Decoder decoder(deferred_records_.view());
    for (LogRecord record; !decoder.empty() && decoder.Read(record);) AppendRecord(record);
    deferred_records_.Reset(kMaxIdleBufferBytes);
  }
  return slice.size();
}

void StagedBatch::StartMirroring(BucketId bucket) {
  if (bucket >= is_mirrored_.size()) is_mirrored_.resize(bucket + 1);
  is_mirrored_[bucket] = true;
}

void StagedBatch::MirrorRecord(const LogRecord& record) {
  if (!is_copying()) return AppendRecord(record);
  // The state that `source_` reads is gone.
  if (record.bucket == source_bucket_ && record.type != RecordType::kEntry) return Abandon();
  Encoder(deferred_records_).Write(record);
}

void StagedBatch::Abandon() {
  is_abandoned_ = true;
  source_ = nullptr;
  is_mirrored_.clear();
}

void StagedBatch::AppendRecordHeader(const LogRecord& record, size_t byte_count) {
  pins_.AddRecord(record, stream_.payload_bytes());
  std::array<char, kMaxRecordHeaderBytes> header;
  stream_.Append({header.data(), WriteRecordHeader(record, byte_count, header.data())});
}

void StagedBatch::AppendRecord(const LogRecord& record) {
  AppendRecordHeader(record, record.bytes.size());
  stream_.Append(record.bytes);
}

}  // namespace pairkv
