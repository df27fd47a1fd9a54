#include "bench/value_format.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>

#include "absl/strings/numbers.h"
#include "protocol/keys.h"

namespace pairkv::bench {
namespace {

constexpr size_t kWalletBytes = 64;
constexpr double kMedianInventoryBytes = 600;
constexpr double kInventorySigma = 0.7;
constexpr size_t kMaxInventoryBytes = size_t{64} << 10U;
constexpr size_t kPaddingOffsetCount = size_t{16} << 10U;

constexpr size_t kJsonItemCount = 34;

constexpr int64_t kTagCount = 1 << 16;
constexpr std::string_view kBalanceField = "items";
constexpr std::string_view kRecordField = "data";

struct RecordHeader {
  uint64_t checksum = 0;
  KeyId key = 0;
  Holding holding;
};
static_assert(sizeof(RecordHeader) == kMinRecordBytes);

int64_t GetTag(KeyId key) { return static_cast<int64_t>(key % kTagCount); }

uint64_t ComputeChecksum(std::string_view record, bool is_scripted) {
  if (is_scripted) {
    return HashBytes(record.substr(offsetof(RecordHeader, key), sizeof(KeyId))) ^
           HashBytes(record.substr(sizeof(RecordHeader)));
  }
  return HashBytes(record.substr(sizeof(RecordHeader::checksum)));
}

std::optional<RecordHeader> ParseRecordHeader(std::string_view record, bool is_scripted) {
  RecordHeader header;
  if (record.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, record.data(), sizeof(header));
  if (header.checksum != ComputeChecksum(record, is_scripted)) return std::nullopt;
  return header;
}

std::optional<Holding> ParseRecord(KeyId key, std::string_view record, bool is_scripted = false) {
  const std::optional<RecordHeader> header = ParseRecordHeader(record, is_scripted);
  if (!header || header->key != key) return std::nullopt;
  return header->holding;
}

std::string EncodeJsonBank(KeyId key, const Holding& holding) {
  std::string text =
      fmt::format(R"({{"key":{},"balance":{},"trade_count":{},"write_id":{},"items":)", key,
                  holding.balance, holding.trade_count, holding.write_id);
  for (size_t index = 0; index < kJsonItemCount; ++index) {
    text += fmt::format(R"({}"item{}":{})", index == 0 ? '{' : ',', 100 + index, 1000 + index);
  }
  return text + "}}";
}

std::optional<RecordHeader> ParseJsonBank(std::string_view text) {
  const auto bank = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  for (const char* name : {"key", "balance", "trade_count", "write_id"}) {
    if (!bank.contains(name) || !bank[name].is_number_unsigned()) return std::nullopt;
  }
  static const auto kItems = nlohmann::json::parse(EncodeJsonBank(0, {}))["items"];
  if (!bank.contains("items") || bank["items"] != kItems) return std::nullopt;
  return RecordHeader{0, bank["key"], {bank["balance"], bank["trade_count"], bank["write_id"]}};
}

std::optional<Holding> ParseDecimal(KeyId key, const std::string& text) {
  int64_t number = 0;
  if (!absl::SimpleAtoi(text, &number)) return std::nullopt;
  return ValueFormat::ParseInteger(key, number);
}

std::optional<Holding> ParseHash(KeyId key, const std::vector<std::string>& items) {
  if (items.size() != 4) return std::nullopt;
  const size_t balance_index = items[0] == kBalanceField ? 0 : 2;
  const size_t record_index = 2 - balance_index;
  if (items[balance_index] != kBalanceField || items[record_index] != kRecordField ||
      !ParseRecord(key, items[record_index + 1])) {
    return std::nullopt;
  }
  return ParseDecimal(key, items[balance_index + 1]);
}

}  // namespace

bool IsBenchmarkValue(std::string_view name, const OperationResult& result) {
  if (name.size() != KeySpace::kKeyBytes) return false;
  if (int64_t number = 0; absl::SimpleAtoi(result.value, &number)) {
    return (name.starts_with("wallet:") || KeySpace::IsBankName(name)) &&
           std::abs(number / kTagCount - kInitialBalance) < kInitialBalance / 2;
  }
  const auto is_record = [](std::string_view text) {
    return ParseRecordHeader(text, false) || ParseRecordHeader(text, true) || ParseJsonBank(text);
  };
  return is_record(result.value) || std::ranges::any_of(result.items, is_record);
}

ValueFormat::ValueFormat(const WorkloadOptions& options, uint64_t seed)
    : keys_(options.account_count, options.bank_count),
      trade_style_(options.trade_style),
      has_json_banks_(options.has_json_banks),
      value_bytes_(options.value_bytes),
      random_(seed),
      inventory_bytes_(std::log(kMedianInventoryBytes), kInventorySigma),
      padding_(std::max(kMaxInventoryBytes, value_bytes_) + kPaddingOffsetCount, '\0') {
  std::generate(padding_.begin(), padding_.end(), [this] { return static_cast<char>(random_()); });
}

Operation ValueFormat::BuildRead(KeyId key) const {
  return {.code = GetEncoding(key) == Encoding::kHash ? OpCode::kHashGetAll : OpCode::kGet,
          .key = keys_.FormatKey(key)};
}

std::optional<Holding> ValueFormat::ParseRead(KeyId key, const OperationResult& result) const {
  if (!result.found) return std::nullopt;
  const Encoding encoding = GetEncoding(key);
  if (IsJson(key)) {
    const std::optional<RecordHeader> header = ParseJsonBank(result.value);
    return header && header->key == key ? std::optional(header->holding) : std::nullopt;
  }
  if (encoding == Encoding::kRecord) {
    return ParseRecord(key, result.value, UsesTradeCountAsVersion(key));
  }
  if (encoding == Encoding::kInteger) return ParseDecimal(key, result.value);
  return ParseHash(key, result.items);
}

void ValueFormat::AppendLoad(KeyId key, std::vector<Operation>& operations) {
  const Encoding encoding = GetEncoding(key);
  if (encoding == Encoding::kRecord) {
    operations.push_back(BuildWrite(key, {}));
    return;
  }
  const std::string name = keys_.FormatKey(key);
  const std::string balance = std::to_string(kInitialBalance * kTagCount + GetTag(key));
  if (encoding == Encoding::kInteger) {
    operations.push_back({.code = OpCode::kSet, .key = name, .value = balance});
    return;
  }
  operations.push_back({.code = OpCode::kDelete, .key = name});
  operations.push_back({OpCode::kHashSet, 0, name, std::string(kBalanceField), balance});
  operations.push_back(
      {OpCode::kHashSet, 0, name, std::string(kRecordField), EncodeRecord(key, {})});
}

Operation ValueFormat::BuildWrite(KeyId key, const Holding& holding) {
  return {.code = OpCode::kSet, .key = keys_.FormatKey(key), .value = EncodeRecord(key, holding)};
}

void ValueFormat::AppendGuardedTransfer(const Transfer& transfer,
                                        std::vector<Operation>& operations) const {
  const bool is_hash = GetEncoding(transfer.key) == Encoding::kHash;
  Operation increment{.code = is_hash ? OpCode::kHashIncrement : OpCode::kIncrement,
                      .key = keys_.FormatKey(transfer.key),
                      .field = std::string(is_hash ? kBalanceField : ""),
                      .number = transfer.amount * kTagCount};
  if (transfer.amount < 0) {
    operations.push_back({.code = OpCode::kCheckMin,
                          .flags = is_hash ? uint8_t{kOnField} : uint8_t{0},
                          .key = increment.key,
                          .field = increment.field,
                          .number = -increment.number});
  }
  operations.push_back(std::move(increment));
}

std::optional<Holding> ValueFormat::ParseInteger(KeyId key, int64_t number) {
  if (number < 0 || number % kTagCount != GetTag(key)) return std::nullopt;
  return Holding{.balance = number / kTagCount};
}

ValueFormat::Encoding ValueFormat::GetEncoding(KeyId key) const {
  if (trade_style_ != TradeStyle::kGuarded || !keys_.IsTraded(key)) return Encoding::kRecord;
  return GetAsset(key) == Asset::kCoins ? Encoding::kInteger : Encoding::kHash;
}

size_t ValueFormat::DrawRecordBytes(KeyId key) {
  if (value_bytes_ != 0) return value_bytes_;
  if (keys_.IsWallet(key)) return kWalletBytes;
  return std::clamp(static_cast<size_t>(inventory_bytes_(random_)), kMinRecordBytes,
                    kMaxInventoryBytes);
}

std::string ValueFormat::EncodeRecord(KeyId key, const Holding& holding) {
  if (IsJson(key)) return EncodeJsonBank(key, holding);
  const size_t byte_count = DrawRecordBytes(key);
  std::string record = padding_.substr(random_() % kPaddingOffsetCount, byte_count);
  const RecordHeader header{.key = key, .holding = holding};
  std::memcpy(record.data(), &header, sizeof(header));
  const uint64_t checksum = ComputeChecksum(record, UsesTradeCountAsVersion(key));
  std::memcpy(record.data(), &checksum, sizeof(checksum));
  return record;
}

}  // namespace pairkv::bench
