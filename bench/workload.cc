#include "bench/workload.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "bench/value_format.h"
#include "pairkv/operation.h"

namespace pairkv::bench {
namespace {

constexpr int64_t kMaxAmount = 1000;

}  // namespace

double ComputeHotTradeFraction(const WorkloadOptions& options) {
  if (options.trade_weight == 0) return 0;
  return options.hot_trade_fraction.value_or(
      options.hot_fraction * (options.write_weight + options.trade_weight) / options.trade_weight);
}

absl::Status ValidateWorkload(const WorkloadOptions& options) {
  const uint64_t min_account_count = 4 * kAccountsPerGroup * options.shard_count;
  if (options.account_count < min_account_count ||
      options.account_count > KeySpace::kMaxAccountCount) {
    return absl::InvalidArgumentError(fmt::format("the account count {} is not between {} and {}",
                                                  options.account_count, min_account_count,
                                                  KeySpace::kMaxAccountCount));
  }
  if (options.value_bytes != 0 &&
      (options.value_bytes < kMinRecordBytes || options.value_bytes > kMaxValueBytes / 2)) {
    return absl::InvalidArgumentError(fmt::format("the value size {} is not between {} and {}",
                                                  options.value_bytes, kMinRecordBytes,
                                                  kMaxValueBytes / 2));
  }
  if (options.has_json_banks && options.trade_style == TradeStyle::kGuarded) {
    return absl::InvalidArgumentError("--json-banks needs versioned or scripted trades");
  }
  if (options.trade_style == TradeStyle::kScripted &&
      options.value_bytes > kMaxScriptBytes / (2 * kMaxTradeKeyCount)) {
    return absl::InvalidArgumentError(
        fmt::format("the value size {} is above {}, the limit of scripted trades",
                    options.value_bytes, kMaxScriptBytes / (2 * kMaxTradeKeyCount)));
  }
  if (options.read_weight + options.write_weight + options.trade_weight <= 0) {
    return absl::InvalidArgumentError("the read, write and trade weights are all 0");
  }
  return absl::OkStatus();
}

PowerLaw::PowerLaw(uint64_t rank_count, double exponent)
    // The formula has a removable singularity at an exponent of 1.
    : rank_count_(rank_count), power_(std::abs(1 - exponent) < 1e-6 ? 1e-6 : 1 - exponent) {
  scale_ = std::pow(static_cast<double>(rank_count + 1), power_) - 1;
}

uint64_t PowerLaw::ComputeRank(double uniform) const {
  const double position = std::pow(scale_ * uniform + 1, 1 / power_);
  return std::clamp<uint64_t>(static_cast<uint64_t>(position), 1, rank_count_) - 1;
}

Workload::Workload(const WorkloadOptions& options, uint64_t seed)
    : options_(options),
      keys_(options.account_count, options.bank_count),
      random_(seed),
      readers_(options.account_count, options.skew),
      writers_(options.account_count / kAccountsPerGroup, options.skew),
      traders_(options.account_count / kAccountsPerGroup * kTradersPerGroup, options.skew),
      hot_trade_fraction_(ComputeHotTradeFraction(options)) {}

PlannedOperation Workload::PlanOperation() {
  const double choice =
      DrawUniform() * (options_.read_weight + options_.write_weight + options_.trade_weight);
  if (choice < options_.read_weight) {
    if (DrawUniform() < options_.hot_fraction) return {OperationKind::kRead, {{DrawBank()}}};
    const uint64_t account = readers_.ComputeRank(DrawUniform());
    return {OperationKind::kRead, {{KeySpace::GetAccountKey(account, DrawAsset())}}};
  }
  if (choice < options_.read_weight + options_.write_weight) {
    const uint64_t account =
        writers_.ComputeRank(DrawUniform()) * kAccountsPerGroup + kTradersPerGroup;
    return {OperationKind::kWrite, {{KeySpace::GetAccountKey(account, DrawAsset())}}};
  }
  return PlanTrade();
}

double Workload::DrawUniform() { return static_cast<double>(random_() >> 11U) * 0x1p-53; }

KeyId Workload::DrawTraderKey(Asset asset) {
  const uint64_t rank = traders_.ComputeRank(DrawUniform());
  return KeySpace::GetAccountKey(
      rank / kTradersPerGroup * kAccountsPerGroup + rank % kTradersPerGroup, asset);
}

KeyId Workload::DrawPartnerKey(const PlannedOperation& trade, Asset asset) {
  const size_t shard = keys_.GetShard(trade.transfers.front().key, options_.shard_count);
  while (true) {
    const KeyId key = DrawTraderKey(asset);
    if (keys_.GetShard(key, options_.shard_count) == shard &&
        std::none_of(trade.transfers.begin(), trade.transfers.end(),
                     [key](const Transfer& transfer) { return transfer.key == key; })) {
      return key;
    }
  }
}

// Both signs are equally likely, so no balance drifts towards its guard.
int64_t Workload::DrawAmount() {
  const auto magnitude = static_cast<int64_t>(random_() % kMaxAmount) + 1;
  return random_() % 2 == 0 ? magnitude : -magnitude;
}

// Two or three keys exchange one asset; four keys are two pairs that exchange both assets.
PlannedOperation Workload::PlanTrade() {
  const bool is_hot = DrawUniform() < hot_trade_fraction_;
  const size_t key_count = 2 + random_() % 3;
  PlannedOperation trade{is_hot ? OperationKind::kHotTrade : OperationKind::kOrdinaryTrade};
  const auto add_counterparty = [&](size_t index) {
    const int64_t amount = DrawAmount();
    trade.transfers[index].amount -= amount;
    trade.transfers.push_back(
        {DrawPartnerKey(trade, GetAsset(trade.transfers[index].key)), amount});
  };
  const KeyId first_key = is_hot ? DrawBank() : DrawTraderKey(DrawAsset());
  trade.transfers.push_back({first_key});
  add_counterparty(0);
  if (key_count == 3) add_counterparty(0);
  if (key_count == 4) {
    const Asset other_asset = GetAsset(first_key) == Asset::kCoins ? Asset::kItems : Asset::kCoins;
    trade.transfers.push_back({DrawPartnerKey(trade, other_asset)});
    add_counterparty(2);
  }
  // A client cannot rely on the hot key coming first.
  std::swap(trade.transfers.front(), trade.transfers[random_() % key_count]);
  return trade;
}

}  // namespace pairkv::bench
