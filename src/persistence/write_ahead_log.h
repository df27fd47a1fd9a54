// A node's only on-disk structure: a segmented, checksummed log of bucket entries and images.
//
// An image is a snapshot of one bucket. The log bounds its own size by appending new images of
// the buckets that pin its oldest segment, and then reusing that segment.
#ifndef PAIRKV_PERSISTENCE_WRITE_AHEAD_LOG_H_
#define PAIRKV_PERSISTENCE_WRITE_AHEAD_LOG_H_

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "absl/strings/cord.h"
#include "common/image_source.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace pairkv {

struct LogOptions {
  size_t min_segment_bytes = size_t{1} << 20U;
  size_t max_segment_bytes = size_t{64} << 20U;
  // Compaction keeps the log near max(min_log_bytes, 3 * Delegate::GetLiveBytes()).
  size_t min_log_bytes = size_t{64} << 20U;
};

// Which run of which node wrote the log.
struct LogIdentity {
  ClusterId cluster_id = 0;  // 0 in a new log.
  NodeId node = kNoNode;
  Incarnation incarnation = 0;
  uint32_t incarnation_tag = 0;  // Random. 0 for an incarnation from before cluster format 4.
};

class WriteAheadLog {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // Open calls these three with the records of each bucket, in order. An image or a drop
    // supersedes the earlier records of its bucket, and DropBucket then comes first. RestoreImage
    // returns false for malformed bytes, and ReplayEntries the number of entries before the first
    // malformed one. That fails Open unless the record is superseded.
    virtual bool RestoreImage(BucketId bucket, std::string_view image) = 0;
    virtual size_t ReplayEntries(BucketId bucket, std::span<const std::string_view> entries) = 0;
    virtual void DropBucket(BucketId bucket) = 0;
    // Called for compaction, never from inside an Append method. The image reflects exactly the
    // entries appended so far. It is not read after an image or a drop of `bucket` is appended.
    virtual std::unique_ptr<ImageSource> StartImage(BucketId bucket) = 0;
    // Called right after StartImage. Returns an entry that follows the image atomically, with what
    // else the superseded records held, or an empty string.
    virtual absl::Cord EncodeImageTrailer(BucketId /*bucket*/) { return {}; }
    // Estimates the total size of the images of all buckets, in constant time.
    virtual size_t GetLiveBytes() const = 0;
    // GetDurablePosition() has advanced.
    virtual void OnDurable() = 0;
    // A write failed. The durable position never advances again, and appends are discarded.
    virtual void OnLogFailure(const absl::Status& reason) = 0;
  };

  // Replays the log on `disk`. A torn last write is dropped. A log with any other damage is kept
  // under other file names and replaced by an empty one, and `delegate` drops every bucket.
  // The log owns `disk`.
  static absl::StatusOr<std::unique_ptr<WriteAheadLog>> Open(Runtime& runtime,
                                                             std::unique_ptr<Disk> disk,
                                                             const LogOptions& options,
                                                             Delegate& delegate);
  virtual ~WriteAheadLog() = default;

  // Each buffers one atomic record, and returns the position at which it is durable. Records
  // become durable in order. Positions keep growing across restarts.
  virtual LogPosition AppendEntry(BucketId bucket, std::string_view entry) = 0;
  virtual LogPosition AppendImage(BucketId bucket, std::string_view image) = 0;
  virtual LogPosition AppendDrop(BucketId bucket) = 0;
  virtual LogPosition AppendIdentity(const LogIdentity& identity) = 0;

  // Commits wait behind an appended image, so one larger than this should be staged instead.
  virtual size_t GetMaxUnstagedImageBytes() const = 0;
  // Writes the image of `source` without delaying other records, and then calls `on_staged`, which
  // may call AppendStagedImage. Otherwise, or after CancelStagedImage, the log is unchanged.
  // `source` must stay valid until the callback or the cancellation.
  virtual void StageImage(BucketId bucket, ImageSource& source, Callback on_staged) = 0;
  // As StageImage, but the bytes of `source` become an entry, which supersedes nothing.
  virtual void StageEntry(BucketId bucket, ImageSource& source, Callback on_staged) = 0;
  virtual void CancelStagedImage(const ImageSource& source) = 0;
  // As AppendImage and RequestSync, in constant time.
  virtual LogPosition AppendStagedImage() = 0;
  // Drops an unfinished compaction of `bucket`, and frees its trailer. It starts again later.
  virtual void CancelCompaction(BucketId bucket) = 0;

  // Makes everything appended so far durable, in one write with whatever else is appended until
  // the end of this loop iteration or of the write in progress. Without it, records may stay
  // buffered indefinitely.
  virtual void RequestSync() = 0;

  // Creates the file that makes a program refuse this log unless it reads format `version`, and
  // then calls `on_marked`, which replaces an earlier one. Does nothing if the file exists.
  virtual void MarkFormatVersion(uint32_t version, Callback on_marked) = 0;
  virtual uint32_t GetMarkedFormatVersion() const = 0;

  virtual const LogIdentity& GetIdentity() const = 0;
  virtual LogPosition GetAppendedPosition() const = 0;
  virtual LogPosition GetDurablePosition() const = 0;
  virtual size_t GetUnsyncedBytes() const = 0;
  virtual size_t GetTotalBytes() const = 0;
  // For how long a requested sync has made no progress; 0 if none is outstanding.
  virtual Duration GetStallDuration() const = 0;
  // Returns the bytes of images for which a sync may have to wait. Compaction does not count.
  virtual size_t GetPendingImageBytes() const = 0;
  // From now on, a log without writes syncs a block twice a second, so that a stall or a failure of
  // its disk is known before the next write. The log does not grow.
  virtual void StartIdleProbes() = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_PERSISTENCE_WRITE_AHEAD_LOG_H_
