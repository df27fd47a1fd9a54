// Turns the chunks of one received image into a bucket, without a long loop iteration.
#ifndef PAIRKV_REPLICATION_IMAGE_INSTALLER_H_
#define PAIRKV_REPLICATION_IMAGE_INSTALLER_H_

#include <memory>
#include <string_view>

#include "replication/node_context.h"
#include "store/image_decoder.h"
#include "store/image_encoder.h"

namespace pairkv {

class ImageInstaller final : private ImageSource {
 public:
  // The chunks must not exceed `image_bytes` in total.
  ImageInstaller(NodeContext& context, size_t image_bytes);
  ImageInstaller(const ImageInstaller&) = delete;
  ImageInstaller& operator=(const ImageInstaller&) = delete;
  ~ImageInstaller() override;

  size_t byte_count() const { return byte_count_; }
  size_t announced_bytes() const { return announced_bytes_; }
  // Returns true if the chunks so far are exactly one valid image.
  bool IsComplete() const { return decoder_.is_complete(); }

  // Requires IsComplete().
  const CopyPosition& position() const { return decoder_.position(); }

  void AddChunk(std::string_view bytes);
  // Requires IsComplete(). Returns true if the image may be installed now. Otherwise the log first
  // writes it and then calls `on_ready`, which either installs it or gives up, and may destroy this
  // object. The image is installed by CompleteCopy if `is_base_image`, and else by ReplaceCopy.
  bool Prepare(BucketId bucket, bool is_base_image, Callback on_ready);
  // Both also append the image to the log. See BucketTable::Replace and BucketTable::CompleteCopy.
  Bucket& ReplaceCopy();
  [[nodiscard]] bool CompleteCopy(Bucket& bucket);

 private:
  size_t image_bytes() const override { return byte_count_; }
  std::string_view EncodeSlice(size_t max_bytes) override;

  NodeContext& context_;
  ImageDecoder decoder_;
  // LocalRecordType::kBaseImage, which Prepare may remove, and unless `is_staged_` the image.
  ByteBuffer bytes_;
  // Encodes a staged image again, which is therefore in memory only once.
  std::unique_ptr<ImageEncoder> encoder_;
  size_t byte_count_ = 0;
  BucketId bucket_ = 0;
  const size_t announced_bytes_;
  const bool is_staged_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_IMAGE_INSTALLER_H_
