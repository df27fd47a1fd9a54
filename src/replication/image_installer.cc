#include "replication/image_installer.h"

#include <utility>

#include "replication/local_record.h"

namespace pairkv {

ImageInstaller::~ImageInstaller() {
  context_.log.CancelStagedImage(*this);
  if (auto state = decoder_.TakeState()) context_.buckets.FreeLater(std::move(*state));
}

void ImageInstaller::AddChunk(std::string_view bytes) {
  if (bytes.empty()) return;
  decoder_.DecodeSlice(bytes);
  byte_count_ += bytes.size();
  // Growing one large buffer would copy it in one step.
  if (blocks_.empty() || (NeedsStaging() && blocks_.back().size() >= kBackgroundWriteBytes)) {
    blocks_.emplace_back();
  }
  blocks_.back().Append(bytes);
}

bool ImageInstaller::Prepare(BucketId bucket, bool is_base_image, Callback on_ready) {
  bucket_ = bucket;
  is_staged_ = NeedsStaging();
  if (is_staged_ && is_base_image) {
    Encoder(blocks_.emplace_front()).Write(LocalRecordType::kBaseImage);
    byte_count_ += blocks_.front().size();
    context_.log.StageEntry(bucket, *this, std::move(on_ready));
  } else if (is_staged_) {
    context_.log.StageImage(bucket, *this, std::move(on_ready));
  }
  return !is_staged_;
}

Bucket& ImageInstaller::ReplaceCopy() {
  Bucket& bucket = context_.buckets.Replace(bucket_, std::move(*decoder_.TakeState()));
  if (is_staged_) {
    context_.log.AppendStagedImage();
  } else {
    context_.log.AppendImage(bucket_, blocks_.front().view());
  }
  return bucket;
}

bool ImageInstaller::CompleteCopy(Bucket& bucket) {
  if (!context_.buckets.CompleteCopy(bucket, std::move(*decoder_.TakeState()))) return false;
  if (is_staged_) {
    context_.log.AppendStagedImage();
  } else {
    context_.log.AppendEntry(
        bucket_, EncodeToString(LocalRecordType::kBaseImage).append(blocks_.front().view()));
  }
  return true;
}

std::string_view ImageInstaller::EncodeSlice(size_t max_bytes) {
  if (blocks_.front().empty()) blocks_.pop_front();
  const std::string_view slice = blocks_.front().view().substr(0, max_bytes);
  blocks_.front().Consume(slice.size());
  return slice;
}

}  // namespace pairkv
