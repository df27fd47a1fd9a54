// Self-validating values, and the operations that read and write them.
//
// A record is a string: a checksum of the remainder, the key ID, the three fields of Holding, and
// padding. With guarded trades the server does the arithmetic, so a traded key is different: coins
// are a decimal integer, and items are a hash with such an integer and a record. The integer's low
// 16 bits are a tag derived from the key, which increments leave unchanged. With scripted trades
// the checksum omits the Holding, which the script rewrites. A JSON bank has no checksum.
#ifndef PAIRKV_BENCH_VALUE_FORMAT_H_
#define PAIRKV_BENCH_VALUE_FORMAT_H_

#include <cstdint>
#include <optional>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "bench/key_space.h"
#include "bench/workload.h"
#include "pairkv/operation.h"

namespace pairkv::bench {

inline constexpr size_t kMinRecordBytes = 40;
// A random walk with steps of at most 1,000 needs about 10^12 trades on one key to spend this.
inline constexpr int64_t kInitialBalance = 1'000'000'000;

// A script keeps the write IDs below this exact, also in JSON.
inline constexpr uint64_t kMaxWriteId = 100'000'000'000'000;

// The content of one key.
struct Holding {
  int64_t balance = kInitialBalance;
  uint64_t trade_count = 0;  // Trades, except guarded ones, applied to the key since it was loaded.
  uint64_t write_id = 0;     // Makes every written record unique; 0 for a loaded one.
  bool operator==(const Holding&) const = default;
};

// True if `result`, of a read of the key `name`, is a value that some data set has written.
bool IsBenchmarkValue(std::string_view name, const OperationResult& result);

class ValueFormat {
 public:
  ValueFormat(const WorkloadOptions& options, uint64_t seed);

  const KeySpace& keys() const { return keys_; }
  TradeStyle trade_style() const { return trade_style_; }

  bool IsJson(KeyId key) const { return has_json_banks_ && keys_.IsBank(key); }
  // A script's writes report no version, so the trade count plus one takes its place.
  bool UsesTradeCountAsVersion(KeyId key) const {
    return trade_style_ == TradeStyle::kScripted && keys_.IsTraded(key);
  }

  Operation BuildRead(KeyId key) const;
  // Returns nullopt unless `result`, of BuildRead(key), is an intact value that belongs to `key`.
  std::optional<Holding> ParseRead(KeyId key, const OperationResult& result) const;

  // Appends operations that give `key` its initial value, whatever it held before.
  void AppendLoad(KeyId key, std::vector<Operation>& operations);
  // For a key that holds a record.
  Operation BuildWrite(KeyId key, const Holding& holding);

  // For a traded key of the guarded style. The increment is the last operation appended.
  void AppendGuardedTransfer(const Transfer& transfer, std::vector<Operation>& operations) const;
  // Returns nullopt if the stored integer `number` does not have the tag of `key`.
  static std::optional<Holding> ParseInteger(KeyId key, int64_t number);

 private:
  enum class Encoding : uint8_t { kRecord, kInteger, kHash };

  Encoding GetEncoding(KeyId key) const;
  size_t DrawRecordBytes(KeyId key);
  std::string EncodeRecord(KeyId key, const Holding& holding);

  KeySpace keys_;
  TradeStyle trade_style_;
  bool has_json_banks_;
  size_t value_bytes_;
  std::mt19937_64 random_;
  std::lognormal_distribution<double> inventory_bytes_;
  std::string padding_;  // Random, so that values are incompressible.
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_VALUE_FORMAT_H_
