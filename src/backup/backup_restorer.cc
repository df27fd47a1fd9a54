#include "backup/backup_restorer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "cluster/status_macros.h"
#include "common/planted_bug.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

// The new versions start between one and two of these above the backup's. The original cluster can
// only reach them after that many more writes to one bucket, and two restores differ at random.
constexpr uint64_t kVersionGap = uint64_t{1} << 36U;
constexpr size_t kMaxRunningCount = 512;
constexpr size_t kMaxWindowNodeCount = 128;
constexpr size_t kCheckpointCount = 256;
constexpr Duration kRetryDelay = std::chrono::milliseconds(50);

}  // namespace

BackupRestorer::BackupRestorer(Runtime& runtime, ClientCoreOptions client_options,
                               RestoreOptions options, const BackupReader& reader,
                               DoneCallback done)
    : runtime_(runtime),
      options_(options),
      reader_(reader),
      done_(std::move(done)),
      state_{reader.manifest().max_version + kVersionGap + runtime.GenerateRandom() % kVersionGap,
             reader.manifest().id},
      last_success_time_(runtime.GetTime()),
      retry_timer_(runtime, [this] { SendRequests(); }),
      client_(ClientCore::Create(runtime, std::move(client_options))) {
  if (IsPlanted(PlantedBug::kRestoreKeepsVersions)) state_.version_offset = 0;
  client_->WaitForMap([this](absl::Status status) {
    if (!status.ok()) return FinishRestore(std::move(status));
    StartPhase(Phase::kInspect);
    SendRequests();
  });
}

void BackupRestorer::SendRequests() {
  const size_t window_bytes =
      options_.node_window_bytes * std::min(client_->GetMap().nodes().size(), kMaxWindowNodeCount);
  while (done_ && !retry_timer_.is_running() && running_count_ < kMaxRunningCount &&
         running_bytes_ < window_bytes) {
    if (queued_requests_.empty()) {
      if (!QueueRequests()) return;
      continue;
    }
    BucketRequest request = std::move(queued_requests_.front());
    queued_requests_.pop_front();
    ++running_count_;
    running_bytes_ += request.body.size();
    const BucketId bucket = request.bucket;
    std::string body = request.body;
    client_->QueryBucket(
        RequestKind::kRestore, bucket, std::move(body),
        [this, request = std::move(request)](const absl::StatusOr<std::string>& reply) mutable {
          OnReply(std::move(request), reply);
          SendRequests();
        });
  }
}

bool BackupRestorer::QueueRequests() {
  if (phase_ == Phase::kWrite && next_source_bucket_ < reader_.manifest().bucket_count) {
    if (absl::Status status = QueueRecords(next_source_bucket_++); !status.ok()) {
      FinishRestore(std::move(status));
    }
    RecordProgress();
    return true;
  }
  if (running_count_ > 0) return false;
  StartPhase(static_cast<Phase>(static_cast<int>(phase_) + 1));
  return true;
}

void BackupRestorer::StartPhase(Phase phase) {
  phase_ = phase;
  const size_t bucket_count = client_->GetMap().bucket_count();
  switch (phase) {
    case Phase::kInspect:
      for (BucketId bucket = 0; bucket < bucket_count; ++bucket) {
        queued_requests_.push_back({bucket, EncodeToString(RestoreRequest{})});
      }
      return;
    case Phase::kWrite:
      next_source_bucket_ = static_cast<BucketId>(state_.restored_bucket_count);
      progress_.first_bucket = progress_.restored_bucket_count = next_source_bucket_;
      return;
    case Phase::kCompleteOthers:
      state_.is_complete = true;
      for (BucketId bucket = 1; bucket < bucket_count; ++bucket) QueueState(bucket);
      return;
    case Phase::kClaim:
    case Phase::kCompleteFirst:
      return QueueState(0);
    case Phase::kDone:
      return FinishRestore(absl::OkStatus());
  }
}

void BackupRestorer::QueueState(BucketId bucket) {
  queued_requests_.push_back({bucket, EncodeToString(RestoreRequest{state_})});
}

absl::Status BackupRestorer::QueueRecords(BucketId source_bucket) {
  PAIRKV_TRY_VALUE(content, reader_.ReadBucket(source_bucket));
  const RestoreState state{state_.version_offset, state_.backup_id};
  const auto queue_records = [&](BucketId bucket, std::string& records) {
    queued_requests_.push_back(
        {bucket, EncodeToString(RestoreRequest{state, records}), source_bucket});
    ++unfinished_request_counts_[source_bucket];
    records.clear();
  };
  // Buckets are ranges of hash values, so each of the backup overlaps few of the cluster.
  std::map<BucketId, std::string> bucket_records;
  for (const EncodedRecord& record : content.records) {
    const BucketId bucket = ComputeBucket(record.key, client_->GetMap().bucket_count());
    std::string& records = bucket_records[bucket];
    records.append(record.bytes);
    if (records.size() >= options_.request_bytes) queue_records(bucket, records);
  }
  for (auto& [bucket, records] : bucket_records) {
    if (!records.empty()) queue_records(bucket, records);
  }
  return absl::OkStatus();
}

void BackupRestorer::OnReply(BucketRequest request, const absl::StatusOr<std::string>& body) {
  --running_count_;
  running_bytes_ -= request.body.size();
  if (absl::IsUnavailable(body.status()) &&
      runtime_.GetTime() - last_success_time_ < options_.timeout) {
    queued_requests_.push_front(std::move(request));
    return retry_timer_.Start(kRetryDelay);
  }
  if (!body.ok()) return FinishRestore(body.status());
  RestoreReply reply;
  if (!Decode(*body, reply)) {
    return FinishRestore(
        absl::InternalError(fmt::format("the reply of bucket {} is malformed", request.bucket)));
  }
  if (absl::Status status = CheckReply(request.bucket, reply); !status.ok()) {
    return FinishRestore(std::move(status));
  }
  last_success_time_ = runtime_.GetTime();
  if (!request.source_bucket) return;
  progress_.written_bytes += request.body.size();
  if (--unfinished_request_counts_[*request.source_bucket] == 0) {
    unfinished_request_counts_.erase(*request.source_bucket);
    RecordProgress();
  }
}

absl::Status BackupRestorer::CheckReply(BucketId bucket, const RestoreReply& reply) {
  switch (reply.code) {
    case RestoreCode::kOk:
      return phase_ == Phase::kInspect ? CheckInspection(bucket, reply) : absl::OkStatus();
    case RestoreCode::kOldClusterFormat:
      return absl::FailedPreconditionError(
          "the cluster has not activated format 3; upgrade all of its nodes and controllers");
    case RestoreCode::kBucketFull:
      return absl::ResourceExhaustedError(
          fmt::format("bucket {} is full; restore into a new cluster with more buckets", bucket));
    default:
      return absl::FailedPreconditionError(fmt::format(
          "a client or another restore has written to bucket {} during the restore", bucket));
  }
}

absl::Status BackupRestorer::CheckInspection(BucketId bucket, const RestoreReply& reply) {
  if (reply.is_empty) return absl::OkStatus();
  if (!reply.state) {
    return absl::FailedPreconditionError(fmt::format(
        "the cluster has data (in bucket {}, for one); restore into a new cluster", bucket));
  }
  if (reply.state->backup_id != state_.backup_id) {
    return absl::FailedPreconditionError(
        "the cluster has data from the restore of another backup; restore into a new cluster, or "
        "resume that restore with --backup");
  }
  if (bucket == 0 && reply.state->is_complete) {
    return absl::AlreadyExistsError(
        "the cluster has data: a restore of this backup has completed, and clients may have "
        "written "
        "since; restore into a new cluster");
  }
  progress_.is_resumed = true;
  state_.version_offset = reply.state->version_offset;
  if (bucket == 0) state_.restored_bucket_count = reply.state->restored_bucket_count;
  return absl::OkStatus();
}

void BackupRestorer::RecordProgress() {
  progress_.restored_bucket_count = unfinished_request_counts_.empty()
                                        ? next_source_bucket_
                                        : unfinished_request_counts_.begin()->first;
  const size_t interval = reader_.manifest().bucket_count / kCheckpointCount;
  if (progress_.restored_bucket_count <= state_.restored_bucket_count + interval) return;
  state_.restored_bucket_count = progress_.restored_bucket_count;
  QueueState(0);
}

void BackupRestorer::FinishRestore(absl::Status status) {
  if (done_) std::exchange(done_, nullptr)(std::move(status));
}

}  // namespace pairkv
