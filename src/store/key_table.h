// The keys of one bucket.
#ifndef PAIRKV_STORE_KEY_TABLE_H_
#define PAIRKV_STORE_KEY_TABLE_H_

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "absl/container/btree_set.h"
#include "store/log_entry.h"
#include "store/record_set.h"
#include "store/watched_keys.h"

namespace pairkv {

class KeyTable {
 public:
  using Expiries = absl::btree_set<std::pair<uint64_t, std::string>>;
  struct LargeKey {
    std::string key;
    size_t byte_count = 0;  // Of its value; 0 if the table has no such key.
  };
  static constexpr size_t kMinLargeValueBytes = 4096;

  const RecordSet& records() const { return records_; }
  // Those of user keys are Unix times. Those of tokens are not; see transaction/token_clock.h.
  // The first lists no key of a standby.
  const Expiries& expiries() const {
    static const Expiries kNoExpiries;
    return is_standby_ ? kNoExpiries : expiries_;
  }
  const Expiries& token_expiries() const { return token_expiries_; }
  size_t user_key_count() const { return records_.size() - token_count_; }
  // Keys, tokens and hash fields.
  size_t element_count() const { return records_.size() + field_count_; }
  // What counts against kMaxBucketBytes; it does not depend on versions.
  size_t byte_count() const { return byte_count_; }
  // The exact size of the records in an image.
  size_t encoded_byte_count() const { return encoded_byte_count_; }
  // Estimates what the records, their slots and the expiry index take from the allocator.
  size_t memory_byte_count() const { return memory_byte_count_; }
  // The highest version at which a key was deleted.
  LogIndex last_delete_version() const { return last_delete_version_; }
  void set_last_delete_version(LogIndex version) { last_delete_version_ = version; }
  // Returns the user key with the largest value, or null below kMinLargeValueBytes. After that key
  // has shrunk or is deleted, a larger one takes its place only when it is written.
  const LargeKey* FindLargestKey() const {
    return largest_key_.byte_count > 0 ? &largest_key_ : nullptr;
  }
  // Returns the stamp for kReturnAbsenceStamp.
  LogIndex WatchAbsentKey(std::string_view key) const;
  // Returns false if `encoded_stamp` is empty, or `key` has certainly not been deleted since.
  bool MayHaveDeletedKey(std::string_view key, std::string_view encoded_stamp) const;

  // Returns a view of type ValueType::kNone if `key` is absent.
  RecordView Find(std::string_view key) const {
    const Record* record = records_.Find(key, records_.HashKey(key));
    if (record == nullptr) return {};
    RecordView view = record->GetView();
    view.version = ToClientVersion(std::max(view.version, min_version_));
    return view;
  }
  // Find reports `min_version` for every key that was last written at a lower version.
  void set_min_version(LogIndex min_version) { min_version_ = min_version; }
  bool IsBelowMinVersion(std::string_view key) const {
    const Record* record = records_.Find(key, records_.HashKey(key));
    return record != nullptr && record->GetView().version < min_version_;
  }
  // In a restored cluster, the version that Find reports is a log index plus an offset, so that it
  // differs from the versions of the original. The record of kRestoreStateKey starts with it.
  uint64_t ToClientVersion(LogIndex index) const { return index + version_offset_; }
  LogIndex ToLogIndex(uint64_t client_version) const { return client_version - version_offset_; }
  bool HasExpiredKeys(uint64_t now_ms) const {
    return !expiries_.empty() && expiries_.begin()->first <= now_ms && !is_standby_;
  }
  bool is_standby() const { return is_standby_; }  // It has kStandbyKey.

  // Returns the end of the members that most requests read.
  const void* GetHotEnd() const { return &token_expiries_; }

  // `version` and `results` are those of the whole transaction that has `mutation`.
  void Apply(const Mutation& mutation, LogIndex version, std::string_view results);

  // These two fill an empty table from an image. The second takes ownership of the hash of `view`,
  // and returns false if `key` is already present.
  void StartRestore(LogIndex last_delete_version, size_t record_count);
  bool RestoreRecord(std::string_view key, const RecordView& view);
  // As RecordSet::FreeSlice.
  bool FreeSlice(size_t element_count);

 private:
  void AddValue(std::string_view key, const RecordView& view);
  void SubtractValue(std::string_view key, const RecordView& view);
  void Insert(std::string_view key, uint64_t hash, const RecordView& view);
  void Erase(const Record& record, uint64_t hash, LogIndex version);
  void UpdateExpiry(std::string_view key, uint64_t previous_ms, uint64_t expiry_ms);

  RecordSet records_;
  Expiries expiries_;
  LogIndex min_version_ = 0;
  uint64_t version_offset_ = 0;
  LogIndex last_delete_version_ = 0;
  size_t byte_count_ = 0;
  size_t encoded_byte_count_ = 0;
  size_t memory_byte_count_ = 0;
  size_t field_count_ = 0;
  size_t token_count_ = 0;
  bool is_standby_ = false;
  // Most requests read none of the later members.
  Expiries token_expiries_;
  mutable WatchedKeys watched_keys_;
  LargeKey largest_key_;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_KEY_TABLE_H_
