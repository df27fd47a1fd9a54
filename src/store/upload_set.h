// The large values of one bucket that its log has received in parts, ahead of their writes.
#ifndef PAIRKV_STORE_UPLOAD_SET_H_
#define PAIRKV_STORE_UPLOAD_SET_H_

#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "store/log_entry.h"

namespace pairkv {

// Each UploadEntry that it returns has all received bytes of its upload, and is valid until that
// upload is erased.
class UploadSet {
 public:
  bool empty() const { return uploads_ == nullptr; }

  // Returns false, and changes nothing, if `part` is empty or does not fit its value.
  bool AddPart(const UploadEntry& part);
  // Keeps at most the first `byte_count` bytes of an upload, and erases it if that is 0.
  void Truncate(UploadId id, size_t byte_count);

  std::optional<UploadEntry> Find(UploadId id) const;
  // Returns the first complete upload after `previous_id` whose bytes equal `value`.
  std::optional<UploadId> FindValue(std::string_view value, UploadId previous_id) const;
  std::vector<UploadEntry> ListUploads() const;

 private:
  struct Upload {
    size_t value_bytes = 0;
    ByteBuffer bytes;
  };

  // Null while empty, which keeps a BucketState small.
  std::unique_ptr<std::map<UploadId, Upload>> uploads_;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_UPLOAD_SET_H_
