// Builds the state of a bucket from an image that arrives in slices.
#ifndef PAIRKV_STORE_IMAGE_DECODER_H_
#define PAIRKV_STORE_IMAGE_DECODER_H_

#include <memory>
#include <string>
#include <string_view>

#include "store/bucket_state.h"

namespace pairkv {

class ImageDecoder {
 public:
  // Takes the next bytes of the image, which may be divided anywhere.
  void DecodeSlice(std::string_view slice);
  // Returns true if the slices so far are exactly one valid image.
  const CopyPosition& position() const { return state_->position(); }
  bool is_complete() const { return section_ == Section::kEnd && remainder_.empty(); }
  const BucketState& state() const { return *state_; }
  // Ends the use of the decoder. Unless is_complete(), the result may only be freed.
  std::unique_ptr<BucketState> TakeState() { return std::move(state_); }

 private:
  // In the order of the image. A header holds the size of the section after it.
  enum class Section {
    kPreparedHeader,
    kPrepared,
    kOutcomeHeader,
    kOutcomes,
    kResultHeader,
    kResults,
    kRecordHeader,
    kRecords,
    kChanges,  // Its size is among the prepared writes.
    kEnd,
    kMalformed,
  };

  // Returns the number of bytes of the whole items at the start of `input`.
  size_t DecodeItems(std::string_view input);
  // These return false if the input ends within the item, or the image is malformed.
  bool DecodeItem(Decoder& decoder);
  bool DecodePreparedWrite(Decoder& decoder);
  bool DecodeOutcome(Decoder& decoder);
  bool DecodeResult(Decoder& decoder);
  bool DecodeRecord(Decoder& decoder);
  bool DecodeChanges(Decoder& decoder);
  bool DecodeField(Decoder& decoder);
  bool InsertRecord(std::string_view key, const RecordView& view);
  // Subtracts `size` from `remaining_size_`, and leaves the section once that is 0.
  bool Advance(size_t size);
  bool StartSection(size_t size);
  bool Fail();

  std::unique_ptr<BucketState> state_ = std::make_unique<BucketState>();
  Section section_ = Section::kPreparedHeader;
  size_t remaining_size_ = 0;  // Of the section: bytes of results or changes, otherwise items.
  size_t change_bytes_ = 0;
  ByteBuffer remainder_;  // The start of an item whose end has not arrived.

  // The hash whose fields are being decoded.
  std::unique_ptr<HashValue> hash_;
  std::string hash_key_;
  RecordView hash_view_;
  size_t remaining_field_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_IMAGE_DECODER_H_
