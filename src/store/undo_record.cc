#include "store/undo_record.h"

#include <algorithm>

namespace pairkv {
namespace {

// Stands for one ApplyMutation of type kHashPut for each field of a hash, whose key would otherwise
// be repeated. The key, the version and the number of fields follow, and then each field and value.
constexpr size_t kPutFieldsIndex = 64;
static_assert(kPutFieldsIndex >= std::variant_size_v<UndoStep>);

bool ReadFieldSteps(Decoder& decoder, std::vector<UndoStep>& steps) {
  undo::ApplyMutation step{{MutationType::kHashPut}};
  size_t field_count = 0;
  if (!decoder.Read(step.mutation.key, step.version, field_count)) return false;
  for (; field_count > 0; --field_count) {
    if (!decoder.Read(step.mutation.field, step.mutation.value)) return false;
    steps.emplace_back(step);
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

// Appends the complete steps at the start of `bytes` to `steps`, and returns their size.
size_t ReadWholeSteps(std::string_view bytes, std::vector<UndoStep>& steps) {
  for (Decoder decoder(bytes); !decoder.empty();) {
    const size_t offset = bytes.size() - decoder.remaining().size();
    const size_t step_count = steps.size();
    size_t step_index = 0;
    if (!decoder.Read(step_index)) return offset;
    if (std::optional<UndoStep> step = ReadStep(decoder, step_index)) {
      steps.push_back(*std::move(step));
    } else if (step_index != kPutFieldsIndex || !ReadFieldSteps(decoder, steps)) {
      steps.resize(step_count);
      return offset;
    }
  }
  return bytes.size();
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

std::optional<std::vector<UndoStep>> DecodeUndoSteps(std::string_view record) {
  if (!DecodeUndoPosition(record)) return std::nullopt;
  std::vector<UndoStep> steps;
  if (ReadWholeSteps(record, steps) != record.size()) return std::nullopt;
  return steps;
}

bool ConsumeUndoSteps(absl::Cord record, absl::FunctionRef<bool(const UndoStep&)> run) {
  std::vector<absl::Cord> slices;
  std::vector<UndoStep> steps;
  std::string bytes;
  for (size_t window_bytes = size_t{1} << 20U; !record.empty(); steps.clear()) {
    absl::CopyCordToString(record.Subcord(0, window_bytes), &bytes);
    if (const size_t slice_bytes = ReadWholeSteps(bytes, steps); slice_bytes > 0) {
      slices.push_back(record.Subcord(0, slice_bytes));
      record.RemovePrefix(slice_bytes);
    } else if (window_bytes >= record.size()) {
      return false;
    } else {
      window_bytes *= 2;
    }
  }
  for (; !slices.empty(); steps.clear()) {
    absl::CopyCordToString(slices.back(), &bytes);
    slices.pop_back();
    ReadWholeSteps(bytes, steps);
    if (!std::all_of(steps.rbegin(), steps.rend(), run)) return false;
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
