#include "store/key_table.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "protocol/keys.h"

namespace pairkv {
namespace {

constexpr size_t kRecordOverheadBytes = 8;

void EncodeRecord(const Record& record, Encoder& encoder) {
  const RecordView view = record.GetView();
  encoder.Write(record.GetKey(), view.type, view.version, view.expiry_ms);
  if (view.hash == nullptr) {
    encoder.Write(view.value);
    return;
  }
  encoder.Write(view.hash->fields().size());
  for (const auto& [field, value] : view.hash->fields()) encoder.Write(field, value);
}

std::unique_ptr<HashValue> DecodeHash(Decoder& decoder) {
  auto hash = std::make_unique<HashValue>();
  size_t field_count = 0;
  decoder.Read(field_count);
  std::string_view field;
  std::string_view value;
  for (; field_count > 0 && decoder.Read(field, value); --field_count) hash->Put(field, value);
  return hash;
}

}  // namespace

void KeyTable::Apply(const Mutation& mutation, LogIndex version, std::string_view results) {
  auto iterator = records_.find(mutation.key);
  if (iterator == records_.end()) {
    const bool creates_key = mutation.type != MutationType::kDelete &&
                             mutation.type != MutationType::kSetExpiry &&
                             mutation.type != MutationType::kHashDelete;
    if (!creates_key) return;
    if (mutation.type == MutationType::kPut) {
      Insert(mutation.key, {ValueType::kString, version, mutation.expiry_ms, mutation.value});
      return;
    }
    Insert(mutation.key, {ValueType::kString, version});
    iterator = records_.find(mutation.key);
  }

  const RecordView previous = iterator->GetView();
  RecordView view = previous;
  view.version = version;
  std::string_view suffix;
  byte_count_ -= previous.GetValueBytes();
  field_count_ -= previous.GetFieldCount();
  switch (mutation.type) {
    case MutationType::kPutWithResults:
      suffix = results;
      [[fallthrough]];
    case MutationType::kPut:
      view = {ValueType::kString, version, mutation.expiry_ms, mutation.value};
      break;
    case MutationType::kAppend:
      view.hash = nullptr;
      suffix = mutation.value;
      break;
    case MutationType::kSetExpiry:
      view.expiry_ms = mutation.expiry_ms;
      break;
    case MutationType::kHashPut:
      if (view.hash == nullptr) view.hash = new HashValue();  // Assign takes ownership.
      view.hash->Put(mutation.field, mutation.value);
      break;
    case MutationType::kHashDelete:
      if (view.hash == nullptr) break;
      view.hash->Erase(mutation.field);
      if (!view.hash->fields().empty()) break;
      [[fallthrough]];
    case MutationType::kDelete:
      Erase(iterator, version);
      return;
  }
  byte_count_ += view.GetValueBytes() + suffix.size();
  field_count_ += view.GetFieldCount();
  UpdateExpiry(mutation.key, previous.expiry_ms, view.expiry_ms);
  iterator->Assign(view, suffix);
}

void KeyTable::PrefetchRecord(std::string_view key) const {
  // The compiler may drop a search whose result is not used.
  [[maybe_unused]] const volatile bool is_found = records_.contains(PrefetchKey{key});
}

void KeyTable::Insert(std::string_view key, const RecordView& view) {
  // A malformed image may repeat a key, and inserting that record frees its hash.
  byte_count_ += kRecordOverheadBytes + key.size() + view.GetValueBytes();
  field_count_ += view.GetFieldCount();
  records_.insert(Record(key, view));
  if (IsTokenKey(key)) ++token_count_;
  UpdateExpiry(key, 0, view.expiry_ms);
}

// The caller has subtracted the value's bytes.
void KeyTable::Erase(Records::iterator iterator, LogIndex version) {
  const std::string_view key = iterator->GetKey();
  byte_count_ -= kRecordOverheadBytes + key.size();
  if (IsTokenKey(key)) --token_count_;
  UpdateExpiry(key, iterator->GetView().expiry_ms, 0);
  last_delete_version_ = std::max(last_delete_version_, version);
  records_.erase(iterator);
}

void KeyTable::UpdateExpiry(std::string_view key, uint64_t previous_ms, uint64_t expiry_ms) {
  if (previous_ms == expiry_ms) return;
  if (previous_ms != 0) expiries_.erase({previous_ms, std::string(key)});
  if (expiry_ms != 0) expiries_.emplace(expiry_ms, key);
}

void KeyTable::EncodeImage(Encoder& encoder) const {
  // Records are scattered over the heap, so a second iterator loads them ahead of the first.
  constexpr int kPrefetchDistance = 8;
  encoder.Write(last_delete_version_, records_.size());
  if (sorts_images) {
    std::vector<std::pair<std::string_view, const Record*>> sorted;
    sorted.reserve(records_.size());
    for (const Record& record : records_) sorted.emplace_back(record.GetKey(), &record);
    std::sort(sorted.begin(), sorted.end());
    for (const auto& [key, record] : sorted) EncodeRecord(*record, encoder);
    return;
  }
  auto ahead = records_.begin();
  for (int step = 0; step < kPrefetchDistance && ahead != records_.end(); ++step) ++ahead;
  for (const Record& record : records_) {
    if (ahead != records_.end()) (ahead++)->Prefetch();
    EncodeRecord(record, encoder);
  }
}

bool KeyTable::DecodeImage(Decoder& decoder) {
  constexpr size_t kMinRecordBytes = 5;
  size_t record_count = 0;
  if (!decoder.Read(last_delete_version_, record_count) ||
      record_count > decoder.remaining().size() / kMinRecordBytes) {
    return false;
  }
  records_.reserve(record_count);
  for (size_t index = 0; index < record_count; ++index) {
    std::string_view key;
    RecordView view;
    decoder.Read(key, view.type, view.version, view.expiry_ms);
    if (view.type == ValueType::kHash) {
      view.hash = DecodeHash(decoder).release();
    } else {
      decoder.Read(view.value);
    }
    Insert(key, view);
    if (!decoder.ok() || records_.size() != index + 1) return false;
  }
  return true;
}

uint64_t KeyTable::ComputeDigest() const {
  uint64_t digest = last_delete_version_;
  ByteBuffer buffer;
  Encoder encoder(buffer);
  for (const Record& record : records_) {
    buffer.Clear();
    EncodeRecord(record, encoder);
    digest += HashBytes(buffer.view());
  }
  return digest;
}

}  // namespace pairkv
