#include "store/key_table.h"

#include <algorithm>
#include <functional>

#include "common/size_class.h"
#include "protocol/client_messages.h"
#include "protocol/keys.h"
#include "protocol/standby_marker.h"
#include "store/encoded_hash.h"

namespace pairkv {
namespace {

constexpr size_t kRecordOverheadBytes = 8;

// The figures are in journal/memory-limit.md.
size_t EstimateMemoryBytes(std::string_view key, const RecordView& view) {
  constexpr size_t kSlotBytes = 12;
  constexpr size_t kExpiryEntryBytes = 56;
  size_t byte_count =
      kSlotBytes + GetSizeClass(kRecordOverheadBytes + key.size() + view.value.size()).block_bytes;
  if (view.expiry_ms != 0)
    byte_count += kExpiryEntryBytes + GetSizeClass(key.size() + 1).block_bytes;
  if (view.hash != nullptr) {
    byte_count +=
        HashSize{view.hash->fields().size(), view.hash->byte_count()}.EstimateMemoryBytes();
  }
  return byte_count;
}

std::string SelectResults(std::string_view results, std::string_view bitmap) {
  std::string selected;
  Decoder decoder(results);
  ResultView result;
  for (size_t index = 0; index < 8 * bitmap.size() && decoder.Read(result); ++index) {
    if (((static_cast<uint8_t>(bitmap[index / 8]) >> (index % 8)) & 1U) != 0) {
      selected += EncodeToString(result);
    }
  }
  return selected;
}

void ResetUnlessType(RecordView& view, ValueType type) {
  if (view.type != type) view = {type, view.version, view.expiry_ms};
}

// Sets `field` of the hash in `view`, or erases it without a `value`. Returns the suffix for
// Record::Assign, which takes ownership of a new `view.hash`.
std::string_view ChangeField(RecordView& view, std::string_view field,
                             std::optional<std::string_view> value, PackedHash::Buffer& buffer) {
  if (view.is_packed_hash()) {
    const PackedHash packed(view.value);
    if (const std::optional<PackedHash::Edit> edit = packed.Change(field, value, buffer)) {
      view.value = edit->prefix;
      return edit->suffix;
    }
    view.hash = new HashValue();
    packed.ForEach(std::bind_front(&HashValue::Put, view.hash));
    view.value = {};
  }
  value ? view.hash->Put(field, *value) : view.hash->Erase(field);
  return {};
}

}  // namespace

void KeyTable::Apply(const Mutation& mutation, LogIndex version, std::string_view results) {
  if (mutation.type == MutationType::kPutWithResults && !mutation.field.empty()) [[unlikely]] {
    Mutation put = mutation;
    put.field = {};
    return Apply(put, version, SelectResults(results, mutation.field));
  }
  if (mutation.type == MutationType::kPutAtVersion) version = mutation.version;
  const uint64_t hash = records_.HashKey(mutation.key);
  const Record* record = records_.Find(mutation.key, hash);
  if (record == nullptr) {
    const bool creates_key = mutation.type != MutationType::kDelete &&
                             mutation.type != MutationType::kSetExpiry &&
                             mutation.type != MutationType::kSetRelativeExpiry &&
                             mutation.type != MutationType::kHashDelete;
    if (!creates_key) return;
    if (mutation.type == MutationType::kPut) {
      Insert(mutation.key, hash, {ValueType::kString, version, mutation.expiry_ms, mutation.value});
      return;
    }
    Insert(mutation.key, hash, {ValueType::kString, version});
    record = records_.Find(mutation.key, hash);
  }

  const RecordView previous = record->GetView();
  RecordView view = previous;
  view.version = version;
  std::string_view suffix;
  PackedHash::Buffer buffer;
  SubtractValue(mutation.key, previous);
  switch (mutation.type) {
    case MutationType::kPutWithResults:
      suffix = results;
      [[fallthrough]];
    case MutationType::kPut:
    case MutationType::kPutAtVersion:
      view = {ValueType::kString, version, mutation.expiry_ms, mutation.value};
      break;
    case MutationType::kPutHash:
      if (PackedHash::CanHold(mutation.value)) {
        view = {ValueType::kHash, version, mutation.expiry_ms, mutation.value};
        break;
      }
      record->Assign({ValueType::kString});  // Frees the old hash before the new one is built.
      view = {
          ValueType::kHash, version, mutation.expiry_ms, {}, DecodeHash(mutation.value).release()};
      break;
    case MutationType::kAppend:
      ResetUnlessType(view, ValueType::kString);
      suffix = mutation.value;
      break;
    case MutationType::kSetExpiry:
    case MutationType::kSetRelativeExpiry:
      view.expiry_ms = mutation.expiry_ms;
      break;
    case MutationType::kHashPut:
      ResetUnlessType(view, ValueType::kHash);
      suffix = ChangeField(view, mutation.field, mutation.value, buffer);
      break;
    case MutationType::kHashDelete:
      if (view.type != ValueType::kHash) break;
      suffix = ChangeField(view, mutation.field, std::nullopt, buffer);
      if (view.GetFieldCount() > 0 || !suffix.empty()) break;
      [[fallthrough]];
    case MutationType::kDelete:
      Erase(*record, hash, version);
      return;
    case MutationType::kUseUpload:  // BucketState handles these two.
    case MutationType::kLock:
      break;
  }
  UpdateExpiry(mutation.key, previous.expiry_ms, view.expiry_ms);
  record->Assign(view, suffix);
  AddValue(mutation.key, record->GetView());
}

void KeyTable::AddValue(std::string_view key, const RecordView& view) {
  const size_t value_bytes = view.GetValueBytes();
  if (value_bytes >= kMinLargeValueBytes && value_bytes > largest_key_.byte_count &&
      !IsTokenKey(key)) {
    largest_key_.key = key;
    largest_key_.byte_count = value_bytes;
  }
  byte_count_ += value_bytes;
  encoded_byte_count_ += ComputeEncodedBytes(key, view);
  memory_byte_count_ += EstimateMemoryBytes(key, view);
  field_count_ += view.GetFieldCount();
}

void KeyTable::SubtractValue(std::string_view key, const RecordView& view) {
  const size_t value_bytes = view.GetValueBytes();
  if (value_bytes >= kMinLargeValueBytes && key == largest_key_.key) largest_key_.byte_count = 0;
  byte_count_ -= value_bytes;
  encoded_byte_count_ -= ComputeEncodedBytes(key, view);
  memory_byte_count_ -= EstimateMemoryBytes(key, view);
  field_count_ -= view.GetFieldCount();
}

void KeyTable::Insert(std::string_view key, uint64_t hash, const RecordView& view) {
  byte_count_ += kRecordOverheadBytes + key.size();
  AddValue(key, view);
  records_.Insert(Record(key, view), hash);
  if (IsTokenKey(key)) ++token_count_;
  if (key == kStandbyKey) is_standby_ = true;
  if (key == kRestoreStateKey) Decoder(view.value).Read(version_offset_);
  UpdateExpiry(key, 0, view.expiry_ms);
}

// The caller has called SubtractValue.
void KeyTable::Erase(const Record& record, uint64_t hash, LogIndex version) {
  const std::string_view key = record.GetKey();
  byte_count_ -= kRecordOverheadBytes + key.size();
  if (IsTokenKey(key)) --token_count_;
  if (key == kStandbyKey) is_standby_ = false;
  if (key == kRestoreStateKey) version_offset_ = 0;  // Its entry is rolled back.
  UpdateExpiry(key, record.GetView().expiry_ms, 0);
  last_delete_version_ = std::max(last_delete_version_, version);
  watched_keys_.RecordDeletion(hash);
  records_.Erase(record, hash);
}

LogIndex KeyTable::WatchAbsentKey(std::string_view key) const {
  watched_keys_.AddKey(records_.HashKey(key), last_delete_version_);
  return last_delete_version_;
}

bool KeyTable::MayHaveDeletedKey(std::string_view key, std::string_view encoded_stamp) const {
  if (encoded_stamp.empty()) return false;
  LogIndex stamp = 0;
  return !Decode(encoded_stamp, stamp) ||
         watched_keys_.GetDeleteBound(records_.HashKey(key), last_delete_version_) > stamp;
}

void KeyTable::UpdateExpiry(std::string_view key, uint64_t previous_ms, uint64_t expiry_ms) {
  if (previous_ms == expiry_ms) return;
  Expiries& expiries = IsTokenKey(key) ? token_expiries_ : expiries_;
  if (previous_ms != 0) expiries.erase({previous_ms, std::string(key)});
  if (expiry_ms != 0) expiries.emplace(expiry_ms, key);
}

void KeyTable::StartRestore(LogIndex last_delete_version, size_t record_count) {
  last_delete_version_ = last_delete_version;
  records_.Reserve(record_count);
}

bool KeyTable::RestoreRecord(std::string_view key, const RecordView& view) {
  const uint64_t hash = records_.HashKey(key);
  if (records_.Find(key, hash) != nullptr) {
    delete view.hash;
    return false;
  }
  Insert(key, hash, view);
  return true;
}

bool KeyTable::FreeSlice(size_t element_count) {
  Expiries& expiries = expiries_.empty() ? token_expiries_ : expiries_;
  if (expiries.empty()) return records_.FreeSlice(element_count);
  for (; element_count > 0 && !expiries.empty(); --element_count) {
    expiries.erase(std::prev(expiries.end()));
  }
  return false;
}

}  // namespace pairkv
