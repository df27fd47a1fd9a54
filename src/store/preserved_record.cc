#include "store/preserved_record.h"

namespace pairkv {
namespace {

constexpr size_t kMaxCopiedValueBytes = 512;
constexpr size_t kFieldEntryBytes = 112;

// Returns true if `mutation` keeps the key, and all of its value apart from one field.
bool IsPartialChange(const RecordView& view, const Mutation& mutation) {
  switch (mutation.type) {
    case MutationType::kSetExpiry:
      return true;
    case MutationType::kAppend:
      return view.type == ValueType::kString;
    case MutationType::kHashPut:
      return view.type == ValueType::kHash;
    case MutationType::kHashDelete:
      return view.GetFieldCount() > 1;
    default:
      return false;
  }
}

}  // namespace

PreservedRecord::PreservedRecord(const Record* current) {
  if (current == nullptr) return;
  const RecordView view = current->GetView();
  difference_ = std::make_unique<Difference>(
      Difference{view.version, view.expiry_ms,
                 view.type == ValueType::kHash ? view.GetFieldCount() : view.value.size()});
}

void PreservedRecord::PrepareMutation(const Record* current, const Mutation& mutation) {
  if (difference_ == nullptr || TryRecordDifference(*current, mutation)) return;
  ByteBuffer encoded;
  AppendRecord(current, encoded);
  encoded_ = encoded.view();
  difference_.reset();
}

bool PreservedRecord::TryRecordDifference(const Record& current, const Mutation& mutation) {
  const RecordView view = current.GetView();
  if (!IsPartialChange(view, mutation) ||
      view.GetValueBytes() <= kMaxCopiedValueBytes + difference_->byte_count) {
    return false;
  }
  if (view.type == ValueType::kHash && mutation.type != MutationType::kSetExpiry &&
      !difference_->fields.contains(mutation.field)) {
    const std::optional<std::string_view> value = view.FindField(mutation.field);
    difference_->fields.emplace(mutation.field, value);
    difference_->byte_count += kFieldEntryBytes + mutation.field.size() + value.value_or("").size();
  }
  return true;
}

bool PreservedRecord::AppendRecord(const Record* current, ByteBuffer& output) const {
  if (difference_ == nullptr) {
    output.Append(encoded_);
    return !encoded_.empty();
  }
  const RecordView view = current->GetView();
  Encoder encoder(output);
  encoder.Write(current->GetKey(), view.type, difference_->version, difference_->expiry_ms,
                difference_->length);
  if (view.type == ValueType::kString) output.Append(view.value.substr(0, difference_->length));
  const auto end = difference_->fields.end();
  auto changed = difference_->fields.begin();
  const auto write_changed_field = [&] {
    if (changed->second) encoder.Write(changed->first, *changed->second);
    ++changed;
  };
  view.ForEachField([&](std::string_view field, std::string_view value) {
    while (changed != end && changed->first < field) write_changed_field();
    changed != end && changed->first == field ? write_changed_field() : encoder.Write(field, value);
  });
  while (changed != end) write_changed_field();
  return true;
}

}  // namespace pairkv
