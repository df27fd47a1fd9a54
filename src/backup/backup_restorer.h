// Writes a backup into an empty cluster.
#ifndef PAIRKV_BACKUP_BACKUP_RESTORER_H_
#define PAIRKV_BACKUP_BACKUP_RESTORER_H_

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <string>

#include "backup/backup_reader.h"
#include "backup/restore_job.h"
#include "client/client_core.h"

namespace pairkv {

// Each phase starts after the previous one has succeeded.
enum class RestorePhase : uint8_t {
  kInspect,         // Every bucket is empty, or belongs to an interrupted restore of this backup.
  kClaim,           // Bucket 0 gets the RestoreState, which excludes a concurrent restore.
  kWrite,           // Several restorers may run it at once, and all of them must succeed.
  kLockOthers,      // The buckets after 0 get the RestoreState, even if they have no record.
  kCompleteOthers,  // The buckets after 0 get their final RestoreState.
  kCompleteFirst,
};
inline constexpr std::array kRestorePhases = {
    RestorePhase::kInspect,    RestorePhase::kClaim,          RestorePhase::kWrite,
    RestorePhase::kLockOthers, RestorePhase::kCompleteOthers, RestorePhase::kCompleteFirst};

struct RestoreOptions {
  // A phase fails after this time without a successful request.
  Duration timeout = std::chrono::seconds(60);
  size_t request_bytes = size_t{16} << 10U;
  size_t node_window_bytes = size_t{1} << 20U;  // The most in flight, for each node.
  bool is_standby = false;  // The cluster then has the backup's bucket count, and refuses writes.
};

class BackupRestorer {
 public:
  using DoneCallback = absl::AnyInvocable<void(absl::Status)>;

  // `reader` and `job` outlive the restorer.
  BackupRestorer(Runtime& runtime, ClientCoreOptions client_options, RestoreOptions options,
                 const BackupReader& reader, RestoreJob& job);

  // `done` runs once, and must not destroy the restorer. No phase may follow one that failed.
  void RunPhase(RestorePhase phase, DoneCallback done);

 private:
  struct BucketRequest {
    BucketId bucket = 0;
    std::string body;
    std::optional<BucketId> source_bucket;  // Of the backup, if `body` has records.
    size_t entry_bytes = 0;  // The sum of their EncodedRecord::EstimateMutationBytes.
    Time send_time{};
    bool follows_write = false;  // RestoreJob::HasWritten at `send_time`.
  };
  struct SourceBucket {
    size_t unfinished_request_count = 0;
    uint64_t byte_count = 0;
  };

  void QueueFirstRequests();
  // Returns RestoreRequest::standby_marker.
  std::string EncodeStandbyMarker(BucketId bucket) const;
  void QueueState(BucketId bucket);
  absl::Status QueueRecords(BucketId source_bucket);
  void SendRequests();
  // Keeps the queues short, so that no request times out on a slow link.
  void AdjustWindow(const BucketRequest& request);
  void OnReply(BucketRequest request, const absl::StatusOr<std::string>& body);
  absl::Status CheckReply(BucketId bucket, const RestoreReply& reply);
  absl::Status CheckInspection(BucketId bucket, const RestoreReply& reply);
  void FinishSourceBucket(BucketId source_bucket);
  void FinishPhase(absl::Status status);

  Runtime& runtime_;
  RestoreOptions options_;
  const BackupReader& reader_;
  RestoreJob& job_;
  RestorePhase phase_ = RestorePhase::kInspect;
  DoneCallback done_;                                // Null between phases.
  std::map<BucketId, SourceBucket> source_buckets_;  // Those that are being written.
  std::deque<BucketRequest> queued_requests_;
  size_t running_count_ = 0;
  size_t running_bytes_ = 0;
  size_t window_bytes_ = 1;  // A request starts while `running_bytes_` is below this.
  Duration min_round_trip_ = Duration::max();
  bool was_completed_ = false;       // These two are results of RestorePhase::kInspect.
  bool has_changed_bucket_ = false;  // See RestoreCode::kUnchanged.
  Time last_success_time_{};
  Timer retry_timer_;
  std::unique_ptr<ClientCore> client_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_BACKUP_RESTORER_H_
