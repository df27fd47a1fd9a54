// Encodes the image of a bucket in slices, while the bucket keeps changing.
#ifndef PAIRKV_STORE_IMAGE_ENCODER_H_
#define PAIRKV_STORE_IMAGE_ENCODER_H_

#include <algorithm>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "absl/container/btree_map.h"
#include "common/image_source.h"
#include "common/memory_pool.h"
#include "store/bucket_state.h"
#include "store/preserved_record.h"

namespace pairkv {

// The image is that of the state at construction. The order of its records has no meaning, so a
// record that is about to change before the scan reaches it is encoded early, and then skipped.
// Of a large record that changes only in part, the encoder keeps the difference instead.
class ImageEncoder final : public ImageSource {
 public:
  explicit ImageEncoder(const BucketState& state);
  // Charges the preserved bytes to `pool`. An entry that deletes or replaces more than
  // `max_preserved_bytes` of unencoded values cancels the encoder, because its undo record holds
  // another copy of them.
  ImageEncoder(const BucketState& state, MemoryPool& pool, size_t max_preserved_bytes);
  ImageEncoder(const ImageEncoder&) = delete;
  ImageEncoder& operator=(const ImageEncoder&) = delete;
  ~ImageEncoder() override { Detach(); }

  // Returns true if an encoder of `state` holds more than its share of its pool, so that writes
  // should wait for it.
  static bool IsAnyAboveShare(const BucketState& state) {
    return std::ranges::any_of(state.encoders_, [](const ImageEncoder* encoder) {
      return encoder->account_ && encoder->account_->ExceedsShare();
    });
  }

  size_t image_bytes() const override { return image_bytes_; }
  bool is_done() const { return remaining_bytes_ == 0; }
  // Also if the state was destroyed or replaced before the encoder was done.
  bool is_cancelled() const override { return state_ == nullptr && !is_done(); }

  // Requires that the encoder is not cancelled. A change of the state invalidates the result.
  std::string_view EncodeSlice(size_t max_bytes) override;

 private:
  friend class BucketState;

  // The state calls these before it changes. PreserveRecord may call Detach.
  void PreserveRecord(const Mutation& mutation);
  void PreserveResults();
  void Detach();

  // Appends the record that `preserved` stands for to `preserved_blocks_`, and returns its size.
  size_t EncodeEarly(const Record& current, const PreservedRecord& preserved);
  void ChangeCharge(size_t old_bytes, size_t new_bytes);
  void CopyResults(size_t byte_count);
  void EncodeRecords(size_t max_bytes);
  void CopyChanges(size_t max_bytes);

  const BucketState* state_;
  size_t image_bytes_ = 0;
  size_t remaining_bytes_ = 0;
  // The image is `head_`, the stored results from `result_offset_` to `result_end_`, `table_`, and
  // `changes_`.
  ByteBuffer head_;
  size_t result_offset_ = 0;
  size_t result_end_;
  ByteBuffer table_;
  BlockQueue changes_;
  // The records that were encoded early, which follow `table_`. Small blocks can reuse the memory
  // of the values that they replace.
  std::deque<ByteBuffer> preserved_blocks_;
  std::optional<MemoryAccount> account_;  // Of `preserved_blocks_` and the differences.
  size_t max_preserved_bytes_ = SIZE_MAX;
  LogIndex preserved_index_ = 0;
  size_t preserved_bytes_ = 0;  // Since the state reached `preserved_index_`.
  ScanCursor cursor_;
  // The changed keys that `cursor_` has not passed. One that was absent or is encoded already has
  // no value, and any other has its difference.
  absl::btree_map<std::string, std::optional<PreservedRecord>, std::less<>> changed_keys_;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_IMAGE_ENCODER_H_
