#include "store/image_decoder.h"

namespace pairkv {

void ImageDecoder::DecodeSlice(std::string_view slice) {
  if (section_ == Section::kMalformed) return;
  if (remainder_.empty()) {
    remainder_.Append(slice.substr(DecodeItems(slice)));
  } else {
    remainder_.Append(slice);
    remainder_.Consume(DecodeItems(remainder_.view()));
  }
}

size_t ImageDecoder::DecodeItems(std::string_view input) {
  Decoder decoder(input);
  size_t byte_count = 0;
  while (DecodeItem(decoder)) byte_count = input.size() - decoder.remaining().size();
  return byte_count;
}

bool ImageDecoder::DecodeItem(Decoder& decoder) {
  size_t size = 0;
  switch (section_) {
    case Section::kPreparedHeader:
      return decoder.Read(state_->position_, size) && StartSection(size);
    case Section::kPrepared:
      return DecodePreparedWrite(decoder);
    case Section::kOutcomeHeader:
      return decoder.Read(size) && StartSection(size);
    case Section::kOutcomes:
      return DecodeOutcome(decoder);
    case Section::kResultHeader: {
      ResultStamp horizon;
      if (!decoder.Read(horizon, size)) return false;
      state_->results_.set_horizon(horizon);
      return StartSection(size);
    }
    case Section::kResults:
      return DecodeResult(decoder);
    case Section::kRecordHeader: {
      LogIndex last_delete_version = 0;
      if (!decoder.Read(last_delete_version, size)) return false;
      state_->table_.StartRestore(last_delete_version, size);
      state_->UpdateMinVersion();
      return StartSection(size);
    }
    case Section::kRecords:
      return hash_ != nullptr ? DecodeField(decoder) : DecodeRecord(decoder);
    case Section::kChanges:
      return DecodeChanges(decoder);
    case Section::kEnd:
    case Section::kMalformed:
      break;
  }
  return false;
}

bool ImageDecoder::DecodePreparedWrite(Decoder& decoder) {
  LogIndex index = 0;
  std::string_view fields;
  if (!decoder.Read(index)) return false;
  if (UploadEntry upload; index == BucketState::kImageUploadIndex) {
    return decoder.Read(upload) && (state_->uploads_.AddPart(upload) ? Advance(1) : Fail());
  }
  if (ChangeLog::Header header; index == BucketState::kImageChangeLogIndex) {
    if (!decoder.Read(header, change_bytes_)) return false;
    state_->change_log_ = std::make_unique<ChangeLog>(ChangeLog{header});
    return Advance(1);
  }
  if (!decoder.Read(fields)) return false;
  return state_->AddPreparedWrite(fields, index) != nullptr ? Advance(1) : Fail();
}

bool ImageDecoder::DecodeOutcome(Decoder& decoder) {
  CommitDecision decision;
  std::string_view results;
  if (!decoder.Read(decision, results)) return false;
  state_->AddOutcome(std::move(decision), results);
  return Advance(1);
}

bool ImageDecoder::DecodeResult(Decoder& decoder) {
  std::string_view records = decoder.remaining().substr(0, remaining_size_);
  const size_t byte_count = state_->results_.AppendEncoded(records);
  decoder = Decoder(decoder.remaining().substr(byte_count));
  return byte_count > 0 && Advance(byte_count);
}

bool ImageDecoder::DecodeRecord(Decoder& decoder) {
  std::string_view key;
  RecordView view;
  decoder.Read(key, view.type, view.version, view.expiry_ms);
  if (view.type != ValueType::kHash) return decoder.Read(view.value) && InsertRecord(key, view);
  if (!decoder.Read(remaining_field_count_)) return false;
  // A small hash that ends in the next slice takes the other form, which is equivalent.
  if (const auto packed = PackedHash::Parse(decoder.remaining(), remaining_field_count_)) {
    view.value = *packed;
    decoder = Decoder(decoder.remaining().substr(packed->size()));
    return InsertRecord(key, view);
  }
  hash_ = std::make_unique<HashValue>();
  hash_key_ = key;
  hash_view_ = view;
  return true;
}

bool ImageDecoder::DecodeChanges(Decoder& decoder) {
  const std::string_view bytes = decoder.remaining().substr(0, remaining_size_);
  state_->change_log_->bytes.Append(bytes);
  decoder = Decoder(decoder.remaining().substr(bytes.size()));
  return !bytes.empty() && Advance(bytes.size());
}

bool ImageDecoder::DecodeField(Decoder& decoder) {
  if (remaining_field_count_ == 0) {
    hash_view_.hash = hash_.release();
    return InsertRecord(hash_key_, hash_view_);
  }
  std::string_view field;
  std::string_view value;
  if (!decoder.Read(field, value)) return false;
  hash_->Put(field, value);
  --remaining_field_count_;
  return true;
}

bool ImageDecoder::InsertRecord(std::string_view key, const RecordView& view) {
  return state_->table_.RestoreRecord(key, view) ? Advance(1) : Fail();
}

bool ImageDecoder::StartSection(size_t size) {
  section_ = static_cast<Section>(static_cast<int>(section_) + 1);
  remaining_size_ = size;
  return Advance(0);
}

bool ImageDecoder::Advance(size_t size) {
  remaining_size_ -= size;
  if (remaining_size_ != 0) return true;
  if (section_ == Section::kRecords) return StartSection(change_bytes_);
  section_ = static_cast<Section>(static_cast<int>(section_) + 1);
  return true;
}

bool ImageDecoder::Fail() {
  section_ = Section::kMalformed;
  return false;
}

}  // namespace pairkv
