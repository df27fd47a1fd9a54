#include "store/undo_record.h"

namespace pairkv {
namespace {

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

std::optional<UndoStep> ReadNextStep(Decoder& decoder) {
  size_t step_index = 0;
  return decoder.Read(step_index) ? ReadStep(decoder, step_index) : std::nullopt;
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
  old.ForEachField([&](std::string_view field, std::string_view value) {
    add_mutation(kHashPut, field, value);
  });
  add_mutation(kDelete, {}, {});
}

std::optional<std::vector<UndoStep>> DecodeUndoSteps(std::string_view record) {
  if (!DecodeUndoPosition(record)) return std::nullopt;
  std::vector<UndoStep> steps;
  for (Decoder decoder(record); !decoder.empty();) {
    std::optional<UndoStep> step = ReadNextStep(decoder);
    if (!step) return std::nullopt;
    steps.push_back(*std::move(step));
  }
  return steps;
}

std::optional<CopyPosition> DecodeUndoPosition(std::string_view record) {
  Decoder decoder(record);
  const std::optional<UndoStep> step = ReadNextStep(decoder);
  const auto* counters = step ? std::get_if<undo::RestoreCounters>(&*step) : nullptr;
  return counters != nullptr ? std::optional(counters->position) : std::nullopt;
}

}  // namespace pairkv
