// Messages between the members of a pair, and between the source and the target of a copy.
#ifndef PAIRKV_REPLICATION_MESSAGES_H_
#define PAIRKV_REPLICATION_MESSAGES_H_

#include <string_view>
#include <vector>

#include "protocol/cluster_map.h"
#include "protocol/message_type.h"

namespace pairkv {

enum class BatchItemType : uint8_t {
  kEntry,  // `number` is the entry's index.
  // Asks whether the backup is still in the epoch. With `bytes`, which older versions ignore, it
  // also has the backup compute one slice of a coming digest.
  kConfirm,
  kDigest,  // `number` is the index after which the copy's digest should equal `bytes`.
};

struct BatchItem {
  BatchItemType type = BatchItemType::kEntry;
  BucketId bucket = 0;
  Epoch epoch = 0;
  LogIndex number = 0;
  std::string_view bytes;
  PAIRKV_FIELDS(type, bucket, epoch, number, bytes)
};

// From a primary to a backup, for all the buckets that they share in these roles.
struct Batch {
  static constexpr MessageType kType = MessageType::kBatch;
  static constexpr uint8_t kNeedsSync = 1;
  // Always set: release 0.2.1 reads the fields after `items` only with this flag.
  static constexpr uint8_t kHasIncarnations = 2;
  // Reads wait for the batch; see Receipt. Earlier releases ignore this flag.
  static constexpr uint8_t kNeedsReceipt = 4;
  uint64_t sequence = 0;
  uint8_t flags = kHasIncarnations;
  std::string_view items;  // Concatenated, without a count.
  Incarnation primary_incarnation = 0;
  Incarnation backup_incarnation = 0;  // Any other process answers with BackupRestarted.
  // Both members have synced the entries of the batches up to this one.
  uint64_t stable_sequence = 0;
  PAIRKV_FIELDS(sequence, flags, items, primary_incarnation, backup_incarnation, stable_sequence)

  bool needs_sync() const { return (flags & kNeedsSync) != 0; }
  bool needs_receipt() const { return (flags & kNeedsReceipt) != 0; }
};

// Replaces the acknowledgement of a Batch for an earlier incarnation.
struct BackupRestarted {
  static constexpr MessageType kType = MessageType::kBackupRestarted;
  Incarnation incarnation = 0;
  PAIRKV_FIELDS(incarnation)
};

struct BucketEpoch {
  BucketId bucket = 0;
  Epoch epoch = 0;
  PAIRKV_FIELDS(bucket, epoch)
  bool operator==(const BucketEpoch&) const = default;
};

// One for each Batch, in order. With Batch::kNeedsSync, every entry so far is durable.
struct BatchAck {
  static constexpr MessageType kType = MessageType::kBatchAck;
  uint64_t sequence = 0;
  std::vector<BucketEpoch> rejected;    // The sender is not their backup.
  std::vector<BucketEpoch> mismatched;  // Their BatchItemType::kDigest differed.
  // See MemoryLimiter::EncodeBackupState.
  uint64_t growth_level = 0;
  PAIRKV_FIELDS(sequence, rejected, mismatched, growth_level)
};

// Precedes a BatchAck that waits for a sync. The backup has rejected no item of this batch, or of
// an earlier one whose BatchAck is pending. It says nothing about durability. If it is not sent or
// is lost, the BatchAck replaces it.
struct Receipt {
  static constexpr MessageType kType = MessageType::kReceipt;
  uint64_t sequence = 0;
  PAIRKV_FIELDS(sequence)
};

// A piece of the image that the next CopyEnd installs.
struct ImageChunk {
  static constexpr MessageType kType = MessageType::kImageChunk;
  uint64_t image_bytes = 0;  // Of the whole image.
  std::string_view bytes;
  PAIRKV_FIELDS(image_bytes, bytes)
};

// A piece of the entries that precede those of the next CopyEnd, for a suffix that no frame holds.
struct SuffixChunk {
  static constexpr MessageType kType = MessageType::kSuffixChunk;
  std::string_view bytes;
  PAIRKV_FIELDS(bytes)
};

// Ends a copy for `route`; CopyInstaller::Action lists its purposes. Without an image, `entries`
// follow `start`, and continue the receiver's own copy, which may have some of them already.
struct CopyEnd {
  static constexpr MessageType kType = MessageType::kCopyEnd;
  uint64_t copy_id = 0;
  Route route;
  CopyPosition start;
  std::string_view entries;  // Each encoded as a string, without a count.
  PAIRKV_FIELDS(copy_id, route, start, entries)
};

// As CopyEnd without an image. A target that cannot continue a copy stores only the entries.
struct LogOnlyCopy : CopyEnd {
  static constexpr MessageType kType = MessageType::kLogOnlyCopy;
};

enum class CopyCode : uint8_t { kInstalled, kNeedsImage, kRefused, kInstalledLogOnly };

struct CopyResult {
  static constexpr MessageType kType = MessageType::kCopyResult;
  uint64_t copy_id = 0;
  BucketId bucket = 0;
  CopyCode code = CopyCode::kRefused;
  PAIRKV_FIELDS(copy_id, bucket, code)
};

// From a target whose requests queue, since format 5. The source pauses the copies that no request
// waits for.
struct CopyPause {
  static constexpr MessageType kType = MessageType::kCopyPause;
  uint32_t duration_us = 0;
  PAIRKV_FIELDS(duration_us)
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_MESSAGES_H_
