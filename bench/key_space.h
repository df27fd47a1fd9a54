// The keys of the main job: two for each account, then the guild banks.
#ifndef PAIRKV_BENCH_KEY_SPACE_H_
#define PAIRKV_BENCH_KEY_SPACE_H_

#include <cstdint>
#include <string>
#include <string_view>

namespace pairkv::bench {

using KeyId = uint64_t;  // Dense, from 0 to KeySpace::key_count() - 1.

// Each key holds one asset: wallets and even banks coins, inventories and odd banks items.
enum class Asset : uint8_t { kCoins, kItems };
constexpr Asset GetAsset(KeyId key) { return static_cast<Asset>(key % 2); }

// A plain write is a blind overwrite, which would destroy traded assets. So in each group of four
// accounts, three trade and the fourth receives plain writes. A trade writes three keys on
// average, so at the default mix both kinds of account are written equally often.
inline constexpr uint64_t kAccountsPerGroup = 4;
inline constexpr uint64_t kTradersPerGroup = 3;

class KeySpace {
 public:
  static constexpr size_t kKeyBytes = 20;
  static constexpr uint64_t kMaxAccountCount = 1'000'000'000;

  KeySpace(uint64_t account_count, uint64_t bank_count)
      : account_count_(account_count), bank_count_(bank_count) {}

  uint64_t account_count() const { return account_count_; }
  uint64_t bank_count() const { return bank_count_; }
  uint64_t key_count() const { return 2 * account_count_ + bank_count_; }

  static KeyId GetAccountKey(uint64_t account, Asset asset) {
    return 2 * account + static_cast<uint64_t>(asset);
  }
  KeyId GetBankKey(uint64_t bank) const { return 2 * account_count_ + bank; }
  bool IsBank(KeyId key) const { return key >= 2 * account_count_; }
  bool IsWallet(KeyId key) const { return !IsBank(key) && GetAsset(key) == Asset::kCoins; }
  bool IsTraded(KeyId key) const {
    return IsBank(key) || GetNumber(key) % kAccountsPerGroup < kTradersPerGroup;
  }

  // Returns a name of kKeyBytes, such as "wallet:0000000000042".
  std::string FormatKey(KeyId key) const;

  // `name` is a result of FormatKey. The number is that of the account or the bank.
  static bool IsBankName(std::string_view name) { return name.starts_with("guildbank:"); }
  static uint64_t ParseNumber(std::string_view name);

  // Client-side sharding, for a back end without cross-shard transactions.
  size_t GetShard(KeyId key, size_t shard_count) const {
    return GetNumber(key) / kAccountsPerGroup % shard_count;
  }
  static size_t GetShardOfName(std::string_view name, size_t shard_count) {
    return ParseNumber(name) / kAccountsPerGroup % shard_count;
  }

 private:
  // Returns the account number or the bank number.
  uint64_t GetNumber(KeyId key) const { return IsBank(key) ? key - 2 * account_count_ : key / 2; }

  uint64_t account_count_;
  uint64_t bank_count_;
};

// The indexes from `begin` up to, but not including, `end`.
struct IndexRange {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t size() const { return end - begin; }
};

// Returns part `part_index` of `total` indexes that are divided evenly into `part_count` parts.
constexpr IndexRange DivideRange(uint64_t total, uint64_t part_index, uint64_t part_count) {
  return {total * part_index / part_count, total * (part_index + 1) / part_count};
}

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_KEY_SPACE_H_
