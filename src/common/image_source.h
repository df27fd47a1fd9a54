// The bytes of a bucket's image, produced in slices so that no loop iteration handles them all.
#ifndef PAIRKV_COMMON_IMAGE_SOURCE_H_
#define PAIRKV_COMMON_IMAGE_SOURCE_H_

#include <cstddef>
#include <string_view>

namespace pairkv {

class ImageSource {
 public:
  virtual ~ImageSource() = default;

  virtual size_t image_bytes() const = 0;
  // A change of the bucket has ended the image, and EncodeSlice must not be called again.
  virtual bool is_cancelled() const { return false; }
  // Returns the next 1 to `max_bytes` bytes, which the caller copies at once. Requires that some
  // of image_bytes() remain.
  virtual std::string_view EncodeSlice(size_t max_bytes) = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_COMMON_IMAGE_SOURCE_H_
