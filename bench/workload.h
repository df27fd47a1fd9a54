// The seeded choice of operations and their keys.
#ifndef PAIRKV_BENCH_WORKLOAD_H_
#define PAIRKV_BENCH_WORKLOAD_H_

#include <cstdint>
#include <optional>
#include <random>

#include "absl/container/inlined_vector.h"
#include "absl/status/status.h"
#include "bench/key_space.h"

namespace pairkv::bench {

enum class TradeStyle : uint8_t {
  kVersioned,  // Reads its keys, then commits if their versions are unchanged.
  kGuarded,    // Server-side checks and increments, with no read phase.
  kScripted,   // A script reads and writes the records of kVersioned on the server.
};

struct WorkloadOptions {
  uint64_t account_count = 200'000;
  uint64_t bank_count = 100;
  // The exponent of the players' power law; 0 is uniform. With 0.6 and 40M accounts, the busiest
  // player is still less busy than a guild bank.
  double skew = 0.6;
  // The share of all operations that touch a guild bank. Plain writes never do, so trades take
  // over their share.
  double hot_fraction = 0.05;
  // Overrides the share of trades that touch a guild bank.
  std::optional<double> hot_trade_fraction;
  double read_weight = 60;
  double write_weight = 20;
  double trade_weight = 20;
  TradeStyle trade_style = TradeStyle::kVersioned;
  size_t value_bytes = 0;       // 0 for 64 B wallets and lognormal inventories.
  bool has_json_banks = false;  // Guild banks are JSON objects of about 600 B.
  size_t shard_count = 1;       // The keys of a trade are always in one shard.
};

// Returns the share of trades that touch a guild bank.
double ComputeHotTradeFraction(const WorkloadOptions& options);
absl::Status ValidateWorkload(const WorkloadOptions& options);

enum class OperationKind : uint8_t { kRead, kWrite, kOrdinaryTrade, kHotTrade };
inline constexpr size_t kOperationKindCount = 4;
constexpr bool IsTrade(OperationKind kind) { return kind >= OperationKind::kOrdinaryTrade; }

inline constexpr size_t kMaxTradeKeyCount = 4;

struct Transfer {
  KeyId key = 0;
  int64_t amount = 0;  // Added to the key's balance. A trade's amounts sum to 0 for each asset.
  bool operator==(const Transfer&) const = default;
};

struct PlannedOperation {
  OperationKind kind = OperationKind::kRead;
  // A read or a write has one element, whose amount is 0.
  absl::InlinedVector<Transfer, kMaxTradeKeyCount> transfers;
};

// Approximates a Zipf distribution by a continuous power law, in constant time and memory.
class PowerLaw {
 public:
  PowerLaw(uint64_t rank_count, double exponent);
  // Maps `uniform`, in [0, 1), to a rank; rank 0 is the most likely.
  uint64_t ComputeRank(double uniform) const;

 private:
  uint64_t rank_count_;
  double power_;
  double scale_;
};

class Workload {
 public:
  // `options` has passed ValidateWorkload.
  Workload(const WorkloadOptions& options, uint64_t seed);

  PlannedOperation PlanOperation();

 private:
  double DrawUniform();
  Asset DrawAsset() { return static_cast<Asset>(random_() % 2); }
  KeyId DrawBank() { return keys_.GetBankKey(random_() % keys_.bank_count()); }
  KeyId DrawTraderKey(Asset asset);
  // Returns a trader's key that is in the shard of `trade` and not yet part of it.
  KeyId DrawPartnerKey(const PlannedOperation& trade, Asset asset);
  int64_t DrawAmount();
  PlannedOperation PlanTrade();

  WorkloadOptions options_;
  KeySpace keys_;
  std::mt19937_64 random_;
  PowerLaw readers_;
  PowerLaw writers_;
  PowerLaw traders_;
  double hot_trade_fraction_;
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_WORKLOAD_H_
