// An ImageSource over a copy of a string.
#ifndef PAIRKV_TESTS_UNIT_PERSISTENCE_STRING_IMAGE_H_
#define PAIRKV_TESTS_UNIT_PERSISTENCE_STRING_IMAGE_H_

#include <algorithm>
#include <string>
#include <utility>

#include "common/image_source.h"

namespace pairkv {

class StringImage final : public ImageSource {
 public:
  explicit StringImage(std::string image, size_t max_slice_bytes = std::string::npos)
      : image_(std::move(image)), max_slice_bytes_(max_slice_bytes) {}

  size_t image_bytes() const override { return image_.size(); }
  std::string_view EncodeSlice(size_t max_bytes) override {
    const std::string_view slice =
        std::string_view(image_).substr(offset_, std::min(max_bytes, max_slice_bytes_));
    offset_ += slice.size();
    return slice;
  }

 private:
  std::string image_;
  size_t max_slice_bytes_;
  size_t offset_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_UNIT_PERSISTENCE_STRING_IMAGE_H_
