#include "snapshot/encoded_record.h"

namespace pairkv {
namespace {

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
