#include "store/undo_record.h"

#include <algorithm>

namespace pairkv {
namespace {

// Stands for one ApplyMutation of type kHashPut for each field of a hash, whose key would otherwise
// be repeated. The key, the version and the number of fields follow, and then each field and value.
constexpr size_t kPutFieldsIndex = 64;
static_assert(kPutFieldsIndex >= std::variant_size_v<UndoStep>);

bool VisitFieldSteps(Decoder& decoder, UndoStepVisitor visit) {
  undo::ApplyMutation step{{MutationType::kHashPut}};
  size_t field_count = 0;
  if (!decoder.Read(step.mutation.key, step.version, field_count)) return false;
  for (; field_count > 0; --field_count) {
    if (!decoder.Read(step.mutation.field, step.mutation.value) || !visit(step)) return false;
  }
  return true;
}

template <size_t kIndex = 0>
std::optional<UndoStep> ReadStep(Decoder& decoder, size_t step_index) {
  if constexpr (kIndex == std::variant_size_v<UndoStep>) {
    return std::nullopt;
  } else {
    if (step_index != kIndex) return ReadStep<kIndex + 1>(decoder, step_index);
    std::variant_alternative_t<kIndex, UndoStep> step;
    return decoder.Read(step) ? std::optional<UndoStep>(std::move(step)) : std::nullopt;
  }
}

// Reads one encoded step. The fields of a hash are distinct, so their order does not matter.
bool VisitStep(Decoder& decoder, UndoStepVisitor visit) {
  size_t step_index = 0;
  if (!decoder.Read(step_index)) return false;
  if (step_index == kPutFieldsIndex) return VisitFieldSteps(decoder, visit);
  const std::optional<UndoStep> step = ReadStep(decoder, step_index);
  return step && visit(*step);
}

// Returns the offset of each complete step at the start of `bytes`, and then the end of the last.
// The steps stay encoded, because an UndoStep can be 20 times as large as a field of a hash.
std::vector<size_t> ListStepOffsets(std::string_view bytes) {
  std::vector<size_t> offsets = {0};
  Decoder decoder(bytes);
  while (!decoder.empty() && VisitStep(decoder, [](const UndoStep& /*step*/) { return true; })) {
    offsets.push_back(bytes.size() - decoder.remaining().size());
  }
  return offsets;
}

}  // namespace

void UndoWriter::AddInverse(const KeyTable& table, const Mutation& mutation) const {
  using enum MutationType;
  if (output_ == nullptr) return;
  const std::string_view key = mutation.key;
  const Record* record = table.records().Find(key, table.records().HashKey(key));
  const RecordView old = record != nullptr ? record->GetView() : RecordView{};
  const auto add_mutation = [&](MutationType type, std::string_view field, std::string_view value) {
    AddStep(undo::ApplyMutation{{type, key, field, value, old.expiry_ms}, old.version});
  };
  if (old.type == ValueType::kNone) return add_mutation(kDelete, {}, {});
  if (mutation.type == kSetExpiry) return add_mutation(kSetExpiry, {}, {});
  if (old.type == ValueType::kString) {
    if (mutation.type != kAppend) return add_mutation(kPut, {}, old.value);
    return AddStep(undo::TruncateValue{key, old.value.size(), old.version});
  }
  // The mutation may delete the hash, and with it the expiry time.
  if (old.expiry_ms != 0) add_mutation(kSetExpiry, {}, {});
  if (mutation.type == kHashPut || mutation.type == kHashDelete) {
    const std::optional<std::string_view> value = old.FindField(mutation.field);
    return add_mutation(value ? kHashPut : kHashDelete, mutation.field, value.value_or(""));
  }
  WriteValues(kPutFieldsIndex, key, old.version, old.GetFieldCount());
  old.ForEachField(
      [&](std::string_view field, std::string_view value) { WriteValues(field, value); });
  add_mutation(kDelete, {}, {});
}

void UndoWriter::MoveOutputToPrefix() const {
  const absl::string_view bytes(output_->data(), output_->size());
  prefix_->Append(absl::MakeCordFromExternal(bytes, [storage = std::exchange(*output_, {})] {}));
}

bool IsValidUndoRecord(std::string_view record) {
  return DecodeUndoPosition(record) && ListStepOffsets(record).back() == record.size();
}

bool VisitUndoSteps(std::string_view record, UndoStepVisitor visit) {
  const std::vector<size_t> offsets = ListStepOffsets(record);
  return offsets.back() == record.size() &&
         std::all_of(offsets.rbegin() + 1, offsets.rend(), [&](size_t offset) {
           Decoder decoder(record.substr(offset));
           return VisitStep(decoder, visit);
         });
}

bool ConsumeUndoSteps(absl::Cord record, UndoStepVisitor visit) {
  std::vector<absl::Cord> slices;
  std::string bytes;
  for (size_t window_bytes = size_t{1} << 20U; !record.empty();) {
    absl::CopyCordToString(record.Subcord(0, window_bytes), &bytes);
    if (const size_t slice_bytes = ListStepOffsets(bytes).back(); slice_bytes > 0) {
      slices.push_back(record.Subcord(0, slice_bytes));
      record.RemovePrefix(slice_bytes);
    } else if (window_bytes >= record.size()) {
      return false;
    } else {
      window_bytes *= 2;
    }
  }
  while (!slices.empty()) {
    absl::CopyCordToString(slices.back(), &bytes);
    slices.pop_back();
    if (!VisitUndoSteps(bytes, visit)) return false;
  }
  return true;
}

std::optional<CopyPosition> DecodeUndoPosition(std::string_view record) {
  Decoder decoder(record);
  size_t step_index = 0;
  const std::optional<UndoStep> step =
      decoder.Read(step_index) ? ReadStep(decoder, step_index) : std::nullopt;
  const auto* counters = step ? std::get_if<undo::RestoreCounters>(&*step) : nullptr;
  return counters != nullptr ? std::optional(counters->position) : std::nullopt;
}

std::optional<CopyPosition> DecodeUndoPosition(const absl::Cord& record) {
  constexpr size_t kMaxFirstStepBytes = 5 * kMaxVarintBytes;
  return DecodeUndoPosition(std::string(record.Subcord(0, kMaxFirstStepBytes)));
}

}  // namespace pairkv
