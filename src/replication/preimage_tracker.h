// Makes the suffix of a log-only backup sufficient to rebuild every key that the suffix writes.
#ifndef PAIRKV_REPLICATION_PREIMAGE_TRACKER_H_
#define PAIRKV_REPLICATION_PREIMAGE_TRACKER_H_

#include <string_view>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_set.h"
#include "replication/log_suffix.h"
#include "store/bucket_state.h"

namespace pairkv {

// A key is *covered* if the suffix alone determines its value. A partial mutation of any other key
// needs the key's *preimage*: a mutation that writes its whole previous value.
class PreimageTracker {
 public:
  // As in PreimageEntry.
  struct Preimages {
    ByteBuffer mutations;
    std::vector<std::string_view> prepared_writes;
  };

  // The `max_bytes` of CoverSuffix. Its result is one entry, which delays its link's other buckets.
  static constexpr size_t kMaxInitialBytes = size_t{2} << 20U;

  // Returns true if CoverSuffix omits nothing within kMaxInitialBytes.
  static bool CanCoverSuffix(const BucketState& state, SuffixView suffix);

  // Must be called first, with the entries of earlier epochs that the backup has. They end at
  // `state`. Returns up to `max_bytes` of the prepared writes, and of the values that they lack.
  Preimages CoverSuffix(const BucketState& state, SuffixView suffix, size_t max_bytes);

  // These return the preimages for `entry`, which is about to be applied to `state`.
  ByteBuffer CoverEntry(const BucketState& state, const WriteEntry& entry);
  ByteBuffer CoverEntry(const BucketState& state, const PrepareEntry& entry);
  ByteBuffer CoverEntry(const BucketState& state, const ResolveEntry& entry);
  static ByteBuffer CoverEntry(const BucketState& /*state*/, const auto& /*entry*/) { return {}; }

  // Returns the size of the values in the preimages that `mutations` need.
  size_t CountPreimageBytes(const KeyTable& table, std::string_view mutations) const;

 private:
  using KeySet = absl::btree_set<std::string_view>;

  // Returns the keys whose preimages `mutations` need.
  KeySet FindUncoveredKeys(std::string_view mutations) const;
  ByteBuffer CoverKeys(const KeyTable& table, const KeySet& keys);
  void MarkReplacedKeys(std::string_view mutations);
  // Returns the keys that were not covered after one of their mutations in `suffix`.
  KeySet ScanSuffix(SuffixView suffix);

  LogIndex marker_index_ = 0;  // The suffix may lack the values of an earlier prepared write.
  absl::flat_hash_set<uint64_t> covered_key_hashes_;
  bool has_omissions_ = false;  // A value or a prepared write exceeded CoverSuffix's `max_bytes`.
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_PREIMAGE_TRACKER_H_
