// One copy of a bucket: the deterministic state machine that its log entries drive.
#ifndef PAIRKV_STORE_BUCKET_STATE_H_
#define PAIRKV_STORE_BUCKET_STATE_H_

#include <forward_list>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <tuple>

#include "common/intrusive_list.h"
#include "policy/query_schedule.h"
#include "protocol/cluster_map.h"
#include "protocol/token_record.h"
#include "store/key_table.h"
#include "store/log_entry.h"
#include "store/result_log.h"
#include "store/table_digest.h"
#include "store/undo_record.h"
#include "store/upload_set.h"

namespace pairkv {

// Past this size a bucket refuses growth, so that its image stays copyable.
inline constexpr size_t kMaxBucketBytes = size_t{256} << 20U;
// Likewise, because the duration of a copy follows the number of keys and fields.
inline constexpr size_t kMaxBucketElementCount = 1'000'000;
// The records that one BucketState::AdvanceDigest reads.
inline constexpr size_t kDigestSliceBytes = size_t{512} << 10U;

// The errors of a write that adds a key or a hash field, or makes a value longer. kNone allows it.
struct GrowthErrors {
  ErrorCode data = ErrorCode::kNone;
  ErrorCode tokens = ErrorCode::kNone;  // Without its record, a call with a token ends unknown.
};

class ImageEncoder;

enum class LockMode { kShared, kExclusive };

struct PreparedWrite;

// A key that a prepared write changes has an exclusive lock, and its other keys have shared ones.
struct KeyLock {
  const PreparedWrite* owner = nullptr;
  LockMode mode = LockMode::kShared;
};
// The hash of a key, so that a search reads no other key's bytes; the key; the index of the owner.
using LockKey = std::tuple<uint64_t, std::string_view, LogIndex>;
using Locks = std::map<LockKey, KeyLock>;

// A participant's part of an undecided transaction. It holds the locks on its keys.
struct PreparedWrite {
  // Of the prepare entry. It becomes the version of the written keys, because the index of the
  // commit entry can change in a failover after a reader has seen the values.
  LogIndex index = 0;
  std::string encoded_entry;
  PrepareEntry entry;  // Refers to `encoded_entry`.
  absl::InlinedVector<Locks::iterator, 2> locks;
  size_t reserved_bytes = 0;  // The sum over its mutations of type kLock.

  // What the LockMonitor of the primary knows. It is not replicated.
  struct Monitoring {
    ListHook<const PreparedWrite> hook;
    BucketId bucket = 0;
    QuerySchedule::Lock schedule;
    std::optional<uint64_t> evaluation_time_ms;  // A Unix time. An inherited write has none.
  };
  mutable Monitoring monitoring{ListHook<const PreparedWrite>(this)};

  // That of its strongest lock.
  LockMode GetLockMode() const {
    return entry.mutations.empty() ? LockMode::kShared : LockMode::kExclusive;
  }
  // Returns the number of its mutations of type kPutWithResults.
  size_t CountResultRecords() const;
};

// A commit decision that some participant may not have applied durably yet. Every bucket of a
// one-round commit has one, because the home may still ask for its vote.
struct OutcomeRecord {
  CommitDecision decision;
  // Those of the transaction with CommitDecision::results_bucket, and those of this bucket with
  // PrepareEntry::result_sources. Otherwise empty.
  std::string results;

  size_t CountBytes() const;
};

class KeyObserver {
 public:
  virtual ~KeyObserver() = default;
  // Called before each `mutation`, while `table` still has the previous record of its key.
  virtual void OnKeyChanging(const KeyTable& table, const Mutation& mutation) = 0;
  // While this returns true, a state that has been dropped or replaced is not freed.
  virtual bool IsStateNeeded() const { return false; }
};

class BucketState {
 public:
  // Not B-trees: most have one element, which is then one cache miss away instead of two.
  using PreparedWrites = std::map<AttemptId, PreparedWrite>;
  using Outcomes = std::map<AttemptId, OutcomeRecord>;

  // These two take one step, unlike ImageDecoder and ImageEncoder. Returns null if `image` is
  // malformed.
  static std::unique_ptr<BucketState> DecodeImage(std::string_view image);
  void EncodeImage(ByteBuffer& output) const;
  // Equal for equal copies.
  uint64_t ComputeDigest() const;
  // Does one slice of the work of the next ComputeDigest. Returns true if no more is needed.
  bool AdvanceDigest() const;
  // As RecordSet::FreeSlice, but table().element_count() stays valid and unchanged.
  bool FreeSlice(size_t element_count) { return table_.FreeSlice(element_count); }

  // Applies the next entry. Returns false, and changes nothing, if `entry` is malformed. Appends
  // the entry's undo record to `undo_output` unless that is null; a forced marker has no valid one.
  // `undo_prefix` is as in UndoWriter.
  [[nodiscard]] bool Apply(std::string_view entry, ByteBuffer* undo_output = nullptr,
                           absl::Cord* undo_prefix = nullptr);
  // Takes back the last entry, whose undo record is `undo_record`. Returns false if that is
  // malformed, which may leave the state unusable.
  [[nodiscard]] bool Revert(std::string_view undo_record);
  // As Revert, but the restored values reuse the memory of `undo_record`.
  [[nodiscard]] bool RevertInSlices(absl::Cord undo_record);

  // The observer is not replicated, and moves and ends with this object. It may be null.
  KeyObserver* key_observer() const { return key_observer_.get(); }
  void set_key_observer(std::unique_ptr<KeyObserver> observer) {
    key_observer_ = std::move(observer);
  }

  const CopyPosition& position() const { return position_; }
  // Returns the epoch of the last forced recovery, or 0.
  Epoch GetForcedEpoch() const;
  const KeyTable& table() const { return table_; }
  const ResultLog& results() const { return results_; }
  const PreparedWrites& prepared_writes() const { return prepared_writes_; }
  const Outcomes& outcomes() const { return outcomes_; }
  const Locks& locks() const { return locks_; }
  const UploadSet& uploads() const { return uploads_; }
  // Null until the feed is first turned on or off.
  const ChangeLog* change_log() const { return change_log_.get(); }
  bool IsFeedOn() const { return change_log_ != nullptr && change_log_->header.settings.is_on(); }
  size_t GetChangeBytes() const { return change_log_ != nullptr ? change_log_->bytes.size() : 0; }
  size_t GetDataBytes() const { return table_.byte_count() + pending_bytes_; }
  size_t GetImageBytes() const { return GetDataBytes() + results_.byte_count() + GetChangeBytes(); }
  // Without the change log, which must not take the memory for new keys.
  size_t GetMemoryBytes() const {
    return table_.memory_byte_count() + pending_bytes_ + results_.byte_count();
  }

  // Most entries touch this object up to the second address, and a read only from the first.
  const void* GetReadBegin() const { return &position_; }
  const void* GetHotEnd() const { return table_.GetHotEnd(); }

  // Returns false if the bucket should accept no further results of other buckets until some
  // transactions have ended.
  bool HasRoomForResults() const {
    return GetDataBytes() + prepared_writes_.size() * kMaxDeferredResultBytes <=
           kMaxBucketBytes * 3 / 2;
  }

  // These two return null if the bucket has none for `attempt`.
  const PreparedWrite* FindPreparedWrite(const AttemptId& attempt) const;
  const OutcomeRecord* FindOutcome(const AttemptId& attempt) const;
  // Returns true if the bucket has either.
  bool HasPrepared(const AttemptId& attempt) const {
    return prepared_writes_.contains(attempt) || outcomes_.contains(attempt);
  }
  // Returns a prepared write whose lock on `key` excludes a lock of `mode`, or null.
  const PreparedWrite* FindLock(std::string_view key, LockMode mode = LockMode::kExclusive) const;

 private:
  friend class ImageDecoder;
  friend class ImageEncoder;

  // Cancels its encoders when the state is moved, replaced or destroyed.
  struct EncoderList : std::forward_list<ImageEncoder*> {
    EncoderList() = default;
    EncoderList(EncoderList&& other) noexcept : forward_list() { other.CancelAll(); }
    EncoderList& operator=(EncoderList&& other) noexcept {
      CancelAll();
      other.CancelAll();
      return *this;
    }
    ~EncoderList() { CancelAll(); }
    void CancelAll();
  };

  // In an image, a prepared write with this index is an UploadEntry instead.
  static constexpr LogIndex kImageUploadIndex = 0;
  // With this one, it is a ChangeLog::Header and the size of the records, which end the image.
  static constexpr LogIndex kImageChangeLogIndex = UINT64_MAX;

  template <typename Entry>
  bool DecodeAndApply(std::string_view fields);
  bool ApplyEntry(const MarkerEntry& entry);
  bool ApplyEntry(WriteEntry& entry);
  bool ApplyEntry(const ResolveEntry& entry);
  bool ApplyEntry(const ForgetEntry& entry);
  bool ApplyEntry(const TrimResultsEntry& entry);
  bool ApplyEntry(const UploadEntry& entry);
  bool ApplyEntry(const DropUploadEntry& entry);
  bool ApplyEntry(const ConfigureFeedEntry& entry);
  bool ApplyEntry(const TrimChangesEntry& entry);
  bool ApplyPrepare(std::string_view fields);
  // A prepared write outlives its epoch, so it gets the values of its uploads instead of
  // references.
  bool ApplyPrepareWithUploads(std::string_view fields);
  // Must be called after `position_` has jumped.
  void UpdateMinVersion();

  bool RunUndoStep(const undo::RestoreCounters& step);
  bool RunUndoStep(const undo::ApplyMutation& step);
  bool RunUndoStep(const undo::TruncateValue& step);
  bool RunUndoStep(const undo::RestoreOldestResults& step);
  bool RunUndoStep(const undo::DropPreparedWrite& step);
  bool RunUndoStep(const undo::RestorePreparedWrite& step);
  bool RunUndoStep(const undo::DropOutcome& step);
  bool RunUndoStep(const undo::RestoreOutcome& step);
  bool RunUndoStep(const undo::TruncateUpload& step);
  bool RunUndoStep(const undo::RestoreUpload& step);
  bool RunUndoStep(const undo::RestoreUploadFromKey& step);
  bool RunUndoStep(const undo::TruncateChanges& step);
  bool RunUndoStep(const undo::RestoreOldestChanges& step);

  // These require a change log. The current entry begins the new one of StartChangeLog.
  void StartChangeLog();
  void DropChanges(size_t byte_count);
  // Appends `mutation`, which has just been applied, in the form of FeedPart::mutations.
  void AppendChangedKey(Mutation mutation, ByteBuffer& changes) const;
  void RecordWrite(const WriteEntry& entry, std::string_view changes);
  void RecordCommit(const PreparedWrite& prepared, std::string_view changes);
  void AppendChangeRecord(ChangeRecord record);

  // Returns null if `fields` are malformed.
  const PreparedWrite* AddPreparedWrite(std::string_view fields, LogIndex index);
  void ErasePreparedWrite(PreparedWrites::iterator iterator);
  // Returns false if another prepared write has a lock on `key` that excludes `mode`.
  bool AddLock(PreparedWrite& prepared, std::string_view key, LockMode mode);
  void AddOutcome(CommitDecision decision, std::string_view results);
  // Fills `changes` if the feed is on.
  void ApplyMutations(std::string_view mutations, LogIndex version, std::string_view results,
                      ByteBuffer& changes, const CommitTime& time = {});
  void ApplyMutation(const Mutation& mutation, LogIndex version, std::string_view results);
  // Must be called before `key` changes.
  void NotifyScans(const Mutation& mutation);
  // Writes the part of an image before the bytes of GetImageResults().
  void EncodeMetadata(Encoder& encoder) const;
  const ResultLog& GetImageResults() const;

  // The order is that of GetReadBegin and GetHotEnd.
  UndoWriter undo_;  // Has an output only during Apply.
  mutable EncoderList encoders_;
  mutable std::unique_ptr<TableDigest> table_digest_;  // From AdvanceDigest to ComputeDigest.
  std::unique_ptr<KeyObserver> key_observer_;
  std::unique_ptr<ChangeLog> change_log_;
  UploadSet uploads_;
  ResultLog results_;
  Outcomes outcomes_;
  CopyPosition position_;
  Locks locks_;
  PreparedWrites prepared_writes_;
  size_t pending_bytes_ = 0;  // Of prepared writes and outcomes.
  KeyTable table_;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_BUCKET_STATE_H_
