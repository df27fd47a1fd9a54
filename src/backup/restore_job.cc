#include "backup/restore_job.h"

#include <algorithm>

#include "common/planted_bug.h"

namespace pairkv {
namespace {

// The new versions start between one and two of these above the backup's. The original cluster can
// only reach them after that many more writes to one bucket, and two restores differ at random.
constexpr uint64_t kVersionGap = uint64_t{1} << 36U;
constexpr size_t kCheckpointCount = 256;

}  // namespace

RestoreJob::RestoreJob(const BackupManifest& manifest, uint64_t random)
    : bucket_count_(manifest.bucket_count),
      state_{manifest.max_version + kVersionGap + random % kVersionGap, manifest.id} {
  if (IsPlanted(PlantedBug::kRestoreKeepsVersions)) state_.version_offset = 0;
}

RestoreState RestoreJob::GetState() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

RestoreProgress RestoreJob::GetProgress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

void RestoreJob::ResumeRestore(const RestoreState& state) {
  const std::lock_guard lock(mutex_);
  state_.version_offset = state.version_offset;
  progress_.is_resumed = true;
  progress_.first_bucket = std::max<size_t>(progress_.first_bucket, state.restored_bucket_count);
}

bool RestoreJob::HasWritten(BucketId target_bucket) const {
  const std::lock_guard lock(mutex_);
  return empty_reply_counts_.contains(target_bucket);
}

bool RestoreJob::RecordWrite(BucketId target_bucket, bool was_empty) {
  const std::lock_guard lock(mutex_);
  return (empty_reply_counts_[target_bucket] += was_empty ? 1 : 0) <= 1;
}

std::optional<BucketId> RestoreJob::TakeNextBucket() {
  const std::lock_guard lock(mutex_);
  if (is_cancelled_ || next_bucket_ >= bucket_count_) return std::nullopt;
  unfinished_buckets_.insert(next_bucket_);
  return next_bucket_++;
}

bool RestoreJob::FinishBucket(BucketId bucket, uint64_t written_bytes) {
  const std::lock_guard lock(mutex_);
  unfinished_buckets_.erase(bucket);
  progress_.written_bytes += written_bytes;
  progress_.restored_bucket_count =
      unfinished_buckets_.empty() ? next_bucket_ : *unfinished_buckets_.begin();
  const size_t interval = bucket_count_ / kCheckpointCount;
  if (progress_.restored_bucket_count <= state_.restored_bucket_count + interval) return false;
  state_.restored_bucket_count = progress_.restored_bucket_count;
  return true;
}

void RestoreJob::CancelRestore() {
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
}

}  // namespace pairkv
