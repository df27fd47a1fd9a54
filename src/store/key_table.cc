#include "store/key_table.h"

#include <algorithm>

#include "protocol/keys.h"

namespace pairkv {
namespace {

constexpr size_t kRecordOverheadBytes = 8;

}  // namespace

void KeyTable::Apply(const Mutation& mutation, LogIndex version, std::string_view results) {
  const uint64_t hash = records_.HashKey(mutation.key);
  const Record* record = records_.Find(mutation.key, hash);
  if (record == nullptr) {
    const bool creates_key = mutation.type != MutationType::kDelete &&
                             mutation.type != MutationType::kSetExpiry &&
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
  byte_count_ -= previous.GetValueBytes();
  encoded_byte_count_ -= ComputeEncodedBytes(mutation.key, previous);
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
      Erase(*record, hash, version);
      return;
  }
  byte_count_ += view.GetValueBytes() + suffix.size();
  encoded_byte_count_ += ComputeEncodedBytes(mutation.key, view, suffix.size());
  field_count_ += view.GetFieldCount();
  UpdateExpiry(mutation.key, previous.expiry_ms, view.expiry_ms);
  record->Assign(view, suffix);
}

void KeyTable::Insert(std::string_view key, uint64_t hash, const RecordView& view) {
  byte_count_ += kRecordOverheadBytes + key.size() + view.GetValueBytes();
  encoded_byte_count_ += ComputeEncodedBytes(key, view);
  field_count_ += view.GetFieldCount();
  records_.Insert(Record(key, view), hash);
  if (IsTokenKey(key)) ++token_count_;
  UpdateExpiry(key, 0, view.expiry_ms);
}

// The caller has subtracted the value's bytes and the encoded bytes.
void KeyTable::Erase(const Record& record, uint64_t hash, LogIndex version) {
  const std::string_view key = record.GetKey();
  byte_count_ -= kRecordOverheadBytes + key.size();
  if (IsTokenKey(key)) --token_count_;
  UpdateExpiry(key, record.GetView().expiry_ms, 0);
  last_delete_version_ = std::max(last_delete_version_, version);
  records_.Erase(record, hash);
}

void KeyTable::UpdateExpiry(std::string_view key, uint64_t previous_ms, uint64_t expiry_ms) {
  if (previous_ms == expiry_ms) return;
  if (previous_ms != 0) expiries_.erase({previous_ms, std::string(key)});
  if (expiry_ms != 0) expiries_.emplace(expiry_ms, key);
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
  if (expiries_.empty()) return records_.FreeSlice(element_count);
  for (; element_count > 0 && !expiries_.empty(); --element_count) {
    expiries_.erase(std::prev(expiries_.end()));
  }
  return false;
}

}  // namespace pairkv
