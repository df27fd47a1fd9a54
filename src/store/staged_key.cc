#include "store/staged_key.h"

#include "store/encoded_hash.h"

namespace pairkv {

StagedKey::StagedKey(std::string_view key, const RecordView& stored) : key_(key) {
  Replace(stored);
}

std::string_view StagedKey::GetString() {
  if (view_.type != ValueType::kString) return {};
  if (changes_ != nullptr && !changes_->suffix.empty()) {
    if (view_.value.data() != changes_->joined_value.data()) changes_->joined_value = view_.value;
    view_.value = changes_->joined_value.append(changes_->suffix);
    changes_->suffix.clear();
  }
  return view_.value;
}

std::optional<std::string_view> StagedKey::FindField(std::string_view field) const {
  if (changes_ != nullptr) {
    const auto iterator = changes_->fields.find(field);
    if (iterator != changes_->fields.end()) return iterator->second;
  }
  return view_.FindField(field);
}

void StagedKey::DropDeletedFields() {
  view_.ForEachField([&](std::string_view field, std::string_view value) {
    changes_->fields.try_emplace(field, value);
  });
  std::erase_if(changes_->fields, [](const auto& field) { return !field.second; });
  view_ = {view_.type, view_.version, view_.expiry_ms};
}

void StagedKey::EncodeFields(Encoder& encoder) {
  // The limit on results bounds only the time for the fields that exist.
  if (changes_ != nullptr && changes_->fields.size() > 2 * field_count_) DropDeletedFields();
  static const Changes kNoChanges;
  const auto& changed_fields = (changes_ != nullptr ? *changes_ : kNoChanges).fields;
  auto changed = changed_fields.begin();
  const auto encode_changed = [&] {
    if (changed->second) encoder.Write(changed->first, *changed->second);
    ++changed;
  };
  view_.ForEachField([&](std::string_view field, std::string_view value) {
    while (changed != changed_fields.end() && changed->first < field) encode_changed();
    if (changed == changed_fields.end() || changed->first != field) encoder.Write(field, value);
  });
  while (changed != changed_fields.end()) encode_changed();
}

void StagedKey::Stage(const Mutation& mutation, LogIndex version) {
  view_.version = version;
  switch (mutation.type) {
    case MutationType::kPut:
    case MutationType::kPutAtVersion:
    case MutationType::kPutWithResults:
      Replace({ValueType::kString, version, mutation.expiry_ms, mutation.value});
      break;
    case MutationType::kDelete:
      Replace({});
      break;
    case MutationType::kAppend:
      view_.type = ValueType::kString;
      GetChanges().suffix.append(mutation.value);
      value_bytes_ += mutation.value.size();
      break;
    case MutationType::kSetExpiry:
    case MutationType::kSetRelativeExpiry:
      view_.expiry_ms = mutation.expiry_ms;
      break;
    case MutationType::kHashPut:
      view_.type = ValueType::kHash;
      StageField(mutation.field, mutation.value);
      break;
    case MutationType::kHashDelete:
      StageField(mutation.field, std::nullopt);
      if (field_count_ == 0) Replace({});
      break;
    case MutationType::kPutHash: {
      Replace({ValueType::kHash, version, mutation.expiry_ms});
      const HashSize size = MeasureEncodedHash(mutation.value).value_or(HashSize());
      field_count_ = size.field_count;  // No later operation reads the fields.
      value_bytes_ = size.value_bytes;
      break;
    }
    case MutationType::kUseUpload:
    case MutationType::kLock:
      break;
  }
}

StagedKey::Changes& StagedKey::GetChanges() {
  if (changes_ == nullptr) changes_ = std::make_unique<Changes>();
  return *changes_;
}

void StagedKey::Replace(const RecordView& view) {
  view_ = view;
  value_bytes_ = view.GetValueBytes();
  field_count_ = view.GetFieldCount();
  changes_.reset();
}

void StagedKey::StageField(std::string_view field, std::optional<std::string_view> value) {
  if (const std::optional<std::string_view> previous = FindField(field)) {
    value_bytes_ -= HashValue::ComputeFieldBytes(field, *previous);
    --field_count_;
  }
  if (value) {
    value_bytes_ += HashValue::ComputeFieldBytes(field, *value);
    ++field_count_;
  }
  GetChanges().fields[field] = value;
}

}  // namespace pairkv
