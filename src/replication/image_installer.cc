#include "replication/image_installer.h"

#include <utility>

#include "replication/local_record.h"

namespace pairkv {

ImageInstaller::ImageInstaller(NodeContext& context, size_t image_bytes)
    : context_(context),
      announced_bytes_(image_bytes),
      is_staged_(image_bytes > context.log.GetMaxUnstagedImageBytes()) {
  bytes_.Reserve(kMaxVarintBytes + (is_staged_ ? 0 : image_bytes));
  Encoder(bytes_).Write(LocalRecordType::kBaseImage);
}

ImageInstaller::~ImageInstaller() {
  context_.log.CancelStagedImage(*this);
  encoder_.reset();
  if (auto state = decoder_.TakeState()) context_.buckets.FreeLater(std::move(*state));
}

void ImageInstaller::AddChunk(std::string_view bytes) {
  if (bytes.empty()) return;
  decoder_.DecodeSlice(bytes);
  byte_count_ += bytes.size();
  if (!is_staged_) bytes_.Append(bytes);
}

bool ImageInstaller::Prepare(BucketId bucket, bool is_base_image, Callback on_ready) {
  bucket_ = bucket;
  if (is_staged_) {
    encoder_ = std::make_unique<ImageEncoder>(decoder_.state());
    byte_count_ = encoder_->image_bytes();
  }
  if (is_base_image) {
    byte_count_ += sizeof(LocalRecordType);
  } else {
    bytes_.Consume(sizeof(LocalRecordType));
  }
  if (is_staged_ && is_base_image) {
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
    context_.log.AppendImage(bucket_, bytes_.view());
  }
  return bucket;
}

bool ImageInstaller::CompleteCopy(Bucket& bucket) {
  if (!context_.buckets.CompleteCopy(bucket, std::move(*decoder_.TakeState()))) return false;
  if (is_staged_) {
    context_.log.AppendStagedImage();
  } else {
    context_.log.AppendEntry(bucket_, bytes_.view());
  }
  return true;
}

std::string_view ImageInstaller::EncodeSlice(size_t max_bytes) {
  if (bytes_.empty()) return encoder_->EncodeSlice(max_bytes);
  const std::string_view slice = bytes_.view().substr(0, max_bytes);
  bytes_.Consume(slice.size());
  return slice;
}

}  // namespace pairkv
