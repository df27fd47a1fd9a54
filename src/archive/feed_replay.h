// Computes the state at a later time from a backup and a feed archive, one bucket at a time.
#ifndef PAIRKV_ARCHIVE_FEED_REPLAY_H_
#define PAIRKV_ARCHIVE_FEED_REPLAY_H_

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "archive/archive_reader.h"
#include "archive/change_spool.h"
#include "archive/key_selection.h"
#include "backup/backup_reader.h"

namespace pairkv {

bool IsBackupBefore(const BackupManifest& manifest, FeedTimestamp until);
// Returns the newest backup of `storage` that was taken up to `until`.
absl::StatusOr<BackupNumber> FindBackupBefore(BackupStorage& storage, FeedTimestamp until);

// Whether the backup with `manifest`, from a BackupReader, has a transaction after `until`. Wrong
// clocks can hide that from IsBackupBefore. It searches an hour of the feed at most.
bool HasTransactionAfter(BackupStorage& archive, const BackupManifest& manifest,
                         FeedTimestamp until);

class FeedReplay {
 public:
  // Receives each event that the backup lacks, and whether it writes keys in and outside of the
  // selection, without tokens.
  using EventObserver =
      absl::FunctionRef<void(const FeedEvent&, bool has_selected_key, bool has_other_key)>;

  static constexpr size_t kMaxBufferedBytes = size_t{256} << 20U;

  // `manifest` is that of a BackupReader. `archive` outlives the replay. `first_time` is the
  // earliest time for which the caller needs the state.
  static absl::StatusOr<std::unique_ptr<FeedReplay>> Create(
      BackupStorage& archive, const BackupManifest& manifest, FeedTimestamp first_time,
      KeySelection selection, size_t max_buffered_bytes = kMaxBufferedBytes);

  const KeySelection& selection() const { return selection_; }
  FeedTimestamp position() const { return reader_.position(); }
  uint64_t transaction_count() const { return transaction_count_; }  // Of clients, in any key.

  // Collects the changes up to `until` or the end of the archive. Fails at a gap.
  absl::Status ReadEvents(FeedTimestamp until, EventObserver observe);
  // The timestamp of the last collected change of `bucket`, or 0.
  FeedTimestamp GetLastChange(BucketId bucket) const { return last_changes_[bucket]; }
  // Turns the backup's `content` of `bucket` into that at `until`, in the selected keys. Several
  // threads may call it at once.
  absl::Status ApplyChanges(BucketId bucket, FeedTimestamp until, BucketRecords& content) const;
  // Makes `reader` return the state at `until`, up to which ReadEvents has read. The replay
  // outlives `reader`.
  void ExtendBackup(BackupReader& reader, FeedTimestamp until) const;

 private:
  FeedReplay(BackupStorage& archive, const BackupManifest& manifest, FeedTimestamp start,
             std::vector<uint64_t> cut, KeySelection selection, size_t max_buffered_bytes);

  absl::Status AddEvent(const FeedEvent& event, EventObserver observe);

  ArchiveReader reader_;
  BackupNumber backup_number_;
  std::vector<uint64_t> cut_;
  KeySelection selection_;
  ChangeSpool spool_;
  std::vector<FeedTimestamp> last_changes_;
  uint64_t max_version_;
  uint64_t transaction_count_ = 0;
  ByteBuffer selected_mutations_;  // These two are only reused.
  ByteBuffer encoded_part_;
};

}  // namespace pairkv

#endif  // PAIRKV_ARCHIVE_FEED_REPLAY_H_
