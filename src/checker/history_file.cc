// The history file: kMagic, then in the encoding of common/codec.h the format version, the faults
// and each transaction, then the XXH3-64 of all that as 16 hexadecimal digits.
#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "checker/history.h"

namespace pairkv::checker {
namespace {

constexpr std::string_view kMagic = "pairkv-history\n";
constexpr uint32_t kFormatVersion = 2;
constexpr size_t kChecksumBytes = 16;

std::string FormatChecksum(std::string_view bytes) {
  return fmt::format("{:016x}", ComputeDigest(bytes).hash);
}

bool HasValidCodes(const Transaction& transaction) {
  return transaction.outcome <= Outcome::kInvalid &&
         std::all_of(transaction.accesses.begin(), transaction.accesses.end(),
                     [](const Access& access) { return access.code <= OpCode::kStoreResults; });
}

}  // namespace

std::string EncodeHistory(const History& history) {
  ByteBuffer buffer;
  buffer.Append(kMagic);
  Encoder encoder(buffer);
  encoder.Write(kFormatVersion, history.faults);
  for (const Transaction& transaction : history.transactions) {
    encoder.Write(transaction, transaction.may_be_stale, transaction.accepts_provisional_version);
  }
  buffer.Append(FormatChecksum(buffer.view()));
  return std::string(buffer.view());
}

absl::StatusOr<History> DecodeHistory(std::string_view bytes) {
  if (!bytes.starts_with(kMagic) || bytes.size() < kMagic.size() + kChecksumBytes) {
    return absl::InvalidArgumentError("not a pairkv history file");
  }
  const std::string_view content = bytes.substr(0, bytes.size() - kChecksumBytes);
  Decoder decoder(content.substr(kMagic.size()));
  uint32_t version = 0;
  if (!decoder.Read(version) || version == 0 || version > kFormatVersion) {
    return absl::InvalidArgumentError(
        fmt::format("history format version is {}, expected 1 to {}", version, kFormatVersion));
  }
  if (!bytes.ends_with(FormatChecksum(content))) {
    return absl::DataLossError("history checksum mismatch: the file is truncated or corrupt");
  }
  History history;
  bool is_valid = decoder.Read(history.faults);
  while (is_valid && !decoder.empty()) {
    Transaction& transaction = history.transactions.emplace_back();
    is_valid = decoder.Read(transaction) && HasValidCodes(transaction) &&
               (version == 1 ||
                decoder.Read(transaction.may_be_stale, transaction.accepts_provisional_version));
  }
  if (!is_valid) {
    return absl::DataLossError(
        fmt::format("history record {} is malformed", history.transactions.size()));
  }
  return history;
}

absl::Status WriteHistoryFile(const History& history, const std::string& path) {
  std::ofstream file(path, std::ios::binary);
  file << EncodeHistory(history);
  file.close();
  return file ? absl::OkStatus() : absl::ErrnoToStatus(errno, "cannot write " + path);
}

absl::StatusOr<History> ReadHistoryFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return absl::ErrnoToStatus(errno, "cannot read " + path);
  std::ostringstream content;
  content << file.rdbuf();
  absl::StatusOr<History> history = DecodeHistory(content.view());
  if (history.ok()) return history;
  return absl::Status(history.status().code(),
                      fmt::format("{}: {}", path, std::string(history.status().message())));
}

}  // namespace pairkv::checker
