// Writes a backup into an empty cluster.
#ifndef PAIRKV_BACKUP_BACKUP_RESTORER_H_
#define PAIRKV_BACKUP_BACKUP_RESTORER_H_

#include <deque>
#include <map>
#include <memory>
#include <string>

#include "backup/backup_reader.h"
#include "client/client_core.h"
#include "snapshot/restore_messages.h"

namespace pairkv {

struct RestoreOptions {
  // The restore fails after this time without a successful request.
  Duration timeout = std::chrono::seconds(60);
  size_t request_bytes = size_t{128} << 10U;
  size_t node_window_bytes = size_t{1} << 20U;  // Unacknowledged, for each node of the cluster.
};

struct RestoreProgress {
  size_t first_bucket = 0;  // Of the backup. An earlier run has restored those before it.
  size_t restored_bucket_count = 0;
  uint64_t written_bytes = 0;
  bool is_resumed = false;
};

class BackupRestorer {
 public:
  using DoneCallback = absl::AnyInvocable<void(absl::Status)>;

  // `reader` outlives the restorer. `done` runs once, and must not destroy the restorer.
  BackupRestorer(Runtime& runtime, ClientCoreOptions client_options, RestoreOptions options,
                 const BackupReader& reader, DoneCallback done);

  const RestoreProgress& progress() const { return progress_; }

 private:
  // Each starts when all requests of the previous one have succeeded.
  enum class Phase : uint8_t {
    kInspect,  // Every bucket is empty, or belongs to an interrupted restore of this backup.
    kClaim,    // Bucket 0 gets the RestoreState, which excludes a concurrent restore.
    kWrite,
    kCompleteOthers,  // The buckets after 0 get their final RestoreState.
    kCompleteFirst,
    kDone,
  };
  struct BucketRequest {
    BucketId bucket = 0;
    std::string body;
    std::optional<BucketId> source_bucket;  // Of the backup, if `body` has records.
  };

  void SendRequests();
  // Queues the requests that come next. Returns false if the running ones have to end first.
  bool QueueRequests();
  void StartPhase(Phase phase);
  void QueueState(BucketId bucket);
  absl::Status QueueRecords(BucketId source_bucket);
  void OnReply(BucketRequest request, const absl::StatusOr<std::string>& body);
  absl::Status CheckReply(BucketId bucket, const RestoreReply& reply);
  absl::Status CheckInspection(BucketId bucket, const RestoreReply& reply);
  void RecordProgress();
  void FinishRestore(absl::Status status);

  Runtime& runtime_;
  RestoreOptions options_;
  const BackupReader& reader_;
  DoneCallback done_;  // Null once it has run.
  Phase phase_ = Phase::kInspect;
  RestoreState state_;
  RestoreProgress progress_;
  BucketId next_source_bucket_ = 0;
  std::map<BucketId, size_t> unfinished_request_counts_;  // By source bucket.
  std::deque<BucketRequest> queued_requests_;
  size_t running_count_ = 0;
  size_t running_bytes_ = 0;
  Time last_success_time_;
  Timer retry_timer_;
  std::unique_ptr<ClientCore> client_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_BACKUP_RESTORER_H_
