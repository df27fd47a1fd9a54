// Turns the chunks of one received image into a bucket, without a long loop iteration.
#ifndef PAIRKV_REPLICATION_IMAGE_INSTALLER_H_
#define PAIRKV_REPLICATION_IMAGE_INSTALLER_H_

#include <deque>
#include <string_view>

#include "replication/node_context.h"
#include "store/image_decoder.h"

namespace pairkv {

class ImageInstaller final : private ImageSource {
 public:
  explicit ImageInstaller(NodeContext& context) : context_(context) {}
  ImageInstaller(const ImageInstaller&) = delete;
  ImageInstaller& operator=(const ImageInstaller&) = delete;
  ~ImageInstaller() override;

  bool empty() const { return byte_count_ == 0; }
  size_t byte_count() const { return byte_count_; }
  // Returns true if the chunks so far are exactly one valid image.
  bool IsComplete() const { return decoder_.is_complete(); }

  void AddChunk(std::string_view bytes);
  // Requires IsComplete(). Returns true if Install may be called now. Otherwise the log first
  // writes the image and then calls `on_ready`, which either calls Install or gives up. It may
  // destroy this object.
  bool Prepare(BucketId bucket, Callback on_ready);
  // Replaces the bucket's state, and appends the image to the log.
  Bucket& Install();

 private:
  size_t image_bytes() const override { return byte_count_; }
  std::string_view EncodeSlice(size_t max_bytes) override;

  bool IsStaged() const { return byte_count_ > context_.log.GetMaxUnstagedImageBytes(); }

  NodeContext& context_;
  ImageDecoder decoder_;
  std::deque<ByteBuffer> blocks_;  // The image; only one unless IsStaged().
  size_t byte_count_ = 0;
  BucketId bucket_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_IMAGE_INSTALLER_H_
