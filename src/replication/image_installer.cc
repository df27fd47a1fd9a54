#include "replication/image_installer.h"

#include <utility>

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
  if (blocks_.empty() || (IsStaged() && blocks_.back().size() >= kBackgroundWriteBytes)) {
    blocks_.emplace_back();
  }
  blocks_.back().Append(bytes);
}

bool ImageInstaller::Prepare(BucketId bucket, Callback on_ready) {
  bucket_ = bucket;
  if (IsStaged()) context_.log.StageImage(bucket, *this, std::move(on_ready));
  return !IsStaged();
}

Bucket& ImageInstaller::Install() {
  Bucket& bucket = context_.buckets.Replace(bucket_, std::move(*decoder_.TakeState()));
  if (IsStaged()) {
    context_.log.AppendStagedImage();
  } else {
    context_.log.AppendImage(bucket_, blocks_.front().view());
  }
  return bucket;
}

std::string_view ImageInstaller::EncodeSlice(size_t max_bytes) {
  if (blocks_.front().empty()) blocks_.pop_front();
  const std::string_view slice = blocks_.front().view().substr(0, max_bytes);
  blocks_.front().Consume(slice.size());
  return slice;
}

}  // namespace pairkv
