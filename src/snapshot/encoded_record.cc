#include "snapshot/encoded_record.h"

namespace pairkv {
namespace {

size_t EstimatePutBytes(std::string_view key, std::string_view field, std::string_view value) {
  constexpr size_t kOverheadBytes = 16;
  return kOverheadBytes + key.size() + field.size() + value.size();
}

bool ReadRecord(Decoder& decoder, EncodedRecord& record) {
  const std::string_view input = decoder.remaining();
  decoder.Read(record.key, record.type, record.version, record.expiry_ms);
  if (record.type == ValueType::kHash) {
    size_t field_count = 0;
    if (!decoder.Read(field_count) || field_count == 0) return false;
    const std::string_view fields = decoder.remaining();
    for (std::string_view field, value; field_count > 0 && decoder.Read(field, value);) {
      --field_count;
    }
    record.value = fields.substr(0, fields.size() - decoder.remaining().size());
  } else {
    decoder.Read(record.value);
  }
  record.bytes = input.substr(0, input.size() - decoder.remaining().size());
  return decoder.ok() && record.type <= ValueType::kHash;
}

}  // namespace

void EncodedRecord::VisitFields(
    absl::FunctionRef<void(std::string_view, std::string_view)> visit) const {
  Decoder decoder(value);
  for (std::string_view field, field_value; !decoder.empty() && decoder.Read(field, field_value);) {
    visit(field, field_value);
  }
}

void EncodedRecord::VisitMutations(absl::FunctionRef<void(const Mutation&)> visit) const {
  if (type == ValueType::kString) return visit({MutationType::kPut, key, {}, value, expiry_ms});
  visit({MutationType::kDelete, key});
  VisitFields([&](std::string_view field, std::string_view field_value) {
    visit({MutationType::kHashPut, key, field, field_value});
  });
  if (expiry_ms != 0) visit({MutationType::kSetExpiry, key, {}, {}, expiry_ms});
}

size_t EncodedRecord::EstimateMutationBytes() const {
  if (type != ValueType::kHash) return EstimatePutBytes(key, {}, value);
  size_t byte_count = 0;
  VisitFields([&](std::string_view field, std::string_view field_value) {
    byte_count += EstimatePutBytes(key, field, field_value);
  });
  return byte_count;
}

void EncodedRecord::VisitParts(size_t max_bytes,
                               absl::FunctionRef<void(std::string_view, size_t)> visit) const {
  const size_t total_bytes = EstimateMutationBytes();
  if (type != ValueType::kHash || total_bytes <= max_bytes) return visit(bytes, total_bytes);
  for (Decoder decoder(value); !decoder.empty();) {
    const std::string_view fields = decoder.remaining();
    size_t field_count = 0;
    size_t mutation_bytes = 0;
    for (std::string_view field, field_value;
         mutation_bytes < max_bytes && !decoder.empty() && decoder.Read(field, field_value);) {
      ++field_count;
      mutation_bytes += EstimatePutBytes(key, field, field_value);
    }
    std::string part = EncodeToString(key, type, version, expiry_ms, field_count);
    visit(part.append(fields, 0, fields.size() - decoder.remaining().size()), mutation_bytes);
  }
}

std::optional<std::vector<EncodedRecord>> ParseRecords(std::string_view records) {
  std::vector<EncodedRecord> parsed;
  for (Decoder decoder(records); !decoder.empty();) {
    if (!ReadRecord(decoder, parsed.emplace_back())) return std::nullopt;
  }
  return parsed;
}

void AppendTombstone(std::string_view key, ByteBuffer& output) {
  Encoder(output).Write(key, ValueType::kNone, LogIndex{0}, uint64_t{0}, std::string_view());
}

void AppendRecordOrTombstone(const KeyTable& table, std::string_view key, ByteBuffer& output) {
  const Record* record = table.records().Find(key, table.records().HashKey(key));
  record != nullptr ? EncodeRecord(*record, output) : AppendTombstone(key, output);
}

}  // namespace pairkv
