// The keys of a merged group, and whether they collide with those of a server's running groups.
#ifndef PAIRKV_RESP_GROUP_KEYS_H_
#define PAIRKV_RESP_GROUP_KEYS_H_

#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "client/client_core.h"
#include "resp/merge.h"

namespace pairkv::resp {

inline constexpr BucketId kNoHome = kMaxBucketCount;

struct GroupKey {
  // The home of a transaction is never locked.
  bool IsLocked(BucketId home) const { return home == kNoHome || bucket != home; }

  uint64_t hash = 0;
  BucketId bucket = kNoHome;  // Only of a hot key.
};

// What the running groups do with one key.
struct KeyClaim {
  uint32_t operation_count = 0;
  uint32_t locked_count = 0;  // The operations outside their home.
  bool has_waiters = false;
};
using KeyClaims = absl::flat_hash_map<uint64_t, KeyClaim>;  // By key hash.

// A key that the group only reads is claimed if it is locked. If it is validated, the claims of
// other groups block it, and the group has no home among its keys.
class GroupKeys {
 public:
  using KeyHashes = absl::InlinedVector<uint64_t, 4>;

  GroupKeys(const ClientCore& client, const KeyClaims& claims, MergeGroup::ReadMode read_mode)
      : client_(client), claims_(claims), read_mode_(read_mode) {}

  void AddPlan(const Plan& plan);

  // Returns true if the group cannot run beside the running ones.
  bool IsBlocked() const;
  // Returns the bucket that the client will choose as the home if that is certain, else kNoHome.
  BucketId GetHome() const { return max_rate_ > second_rate_ ? hottest_bucket_ : kNoHome; }
  const std::optional<GroupKey>& first_claimed_key() const { return first_claimed_key_; }
  // The number of plans before the first one with a claimed key.
  size_t unclaimed_plan_count() const { return unclaimed_plan_count_; }

  bool validates_reads() const { return read_mode_ == MergeGroup::ReadMode::kValidate; }
  bool reads_versions() const { return reads_versions_; }
  const std::vector<GroupKey>& keys_to_claim() const { return keys_to_claim_; }
  const std::vector<GroupKey>& validated_keys() const { return validated_keys_; }
  // Of the first plan, for which all later ones wait.
  const KeyHashes& first_key_hashes() const { return first_key_hashes_; }
  size_t operation_count() const { return operation_count_; }
  size_t byte_count() const { return byte_count_; }

 private:
  void AddKey(std::string_view name, bool needs_claim);
  void RecordWriteRate(BucketId bucket, uint8_t log2_write_rate);

  const ClientCore& client_;
  const KeyClaims& claims_;
  const MergeGroup::ReadMode read_mode_;
  std::vector<GroupKey> keys_to_claim_;
  std::vector<GroupKey> validated_keys_;
  KeyHashes first_key_hashes_;
  std::optional<GroupKey> first_claimed_key_;
  bool needs_locked_key_ = false;
  bool reads_versions_ = false;
  BucketId hottest_bucket_ = kNoHome;
  uint8_t max_rate_ = 0;     // Of any key, as log2 of its writes per second.
  uint8_t second_rate_ = 0;  // The same outside `hottest_bucket_`.
  size_t unclaimed_plan_count_ = 0;
  size_t operation_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_GROUP_KEYS_H_
