// The keys of one bucket.
#ifndef PAIRKV_STORE_KEY_TABLE_H_
#define PAIRKV_STORE_KEY_TABLE_H_

#include <string>
#include <string_view>
#include <utility>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_set.h"
#include "store/log_entry.h"
#include "store/record.h"

namespace pairkv {

class KeyTable {
 private:
  static std::string_view ToKey(std::string_view key) { return key; }
  static std::string_view ToKey(const Record& record) { return record.GetKey(); }
  // A key that matches the first candidate of a search without reading it.
  struct PrefetchKey {
    std::string_view key;
  };
  static std::string_view ToKey(const PrefetchKey& prefetch) { return prefetch.key; }
  struct KeyHash {
    using is_transparent = void;
    size_t operator()(const auto& key) const { return absl::Hash<std::string_view>()(ToKey(key)); }
  };
  struct KeyEqual {
    using is_transparent = void;
    bool operator()(const Record& candidate, const PrefetchKey& /*key*/) const {
      candidate.Prefetch();
      return true;
    }
    bool operator()(const auto& left, const auto& right) const {
      return ToKey(left) == ToKey(right);
    }
  };

 public:
  using Records = absl::flat_hash_set<Record, KeyHash, KeyEqual>;
  using Expiries = absl::btree_set<std::pair<uint64_t, std::string>>;

  // Makes images list their keys in order on this thread, so that equal tables give equal bytes.
  // Off by default, because the order has no meaning and sorting slows every snapshot and copy.
  // The simulator turns it on to replay exactly; see journal/simulator.md.
  static inline thread_local bool sorts_images = false;

  // The order of iteration differs between processes.
  const Records& records() const { return records_; }
  const Expiries& expiries() const { return expiries_; }
  size_t user_key_count() const { return records_.size() - token_count_; }
  // Keys, tokens and hash fields.
  size_t element_count() const { return records_.size() + field_count_; }
  // Estimates the size of the table's part of an image.
  size_t byte_count() const { return byte_count_; }
  // The highest version at which a key was deleted.
  LogIndex last_delete_version() const { return last_delete_version_; }

  // Returns a view of type ValueType::kNone if `key` is absent.
  RecordView Find(std::string_view key) const {
    const auto iterator = records_.find(key);
    return iterator == records_.end() ? RecordView{} : iterator->GetView();
  }
  // These two start to load the memory of a Find into the cache. The second reads the slot.
  void PrefetchSlot(std::string_view key) const { records_.prefetch(key); }
  void PrefetchRecord(std::string_view key) const;
  bool HasExpiredKeys(uint64_t now_ms) const {
    return !expiries_.empty() && expiries_.begin()->first <= now_ms;
  }

  void Apply(const Mutation& mutation, LogIndex version, std::string_view results);

  void EncodeImage(Encoder& encoder) const;
  // Fills an empty table. Returns false if the input is malformed.
  bool DecodeImage(Decoder& decoder);
  // Does not depend on the order of the records.
  uint64_t ComputeDigest() const;

 private:
  void Insert(std::string_view key, const RecordView& view);
  void Erase(Records::iterator iterator, LogIndex version);
  void UpdateExpiry(std::string_view key, uint64_t previous_ms, uint64_t expiry_ms);

  Records records_;
  size_t byte_count_ = 0;
  size_t field_count_ = 0;
  LogIndex last_delete_version_ = 0;
  Expiries expiries_;
  size_t token_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_KEY_TABLE_H_
