#include "backup/backup_restorer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "cluster/status_macros.h"
#include "policy/shared_timeouts.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

constexpr size_t kMaxRunningCount = 1024;
constexpr size_t kMaxWindowNodeCount = 64;

}  // namespace

BackupRestorer::BackupRestorer(Runtime& runtime, ClientCoreOptions client_options,
                               RestoreOptions options, const BackupReader& reader, RestoreJob& job)
    : runtime_(runtime),
      options_(options),
      reader_(reader),
      job_(job),
      retry_timer_(runtime, [this] { SendRequests(); }),
      client_(ClientCore::Create(runtime, std::move(client_options))) {}

void BackupRestorer::RunPhase(RestorePhase phase, DoneCallback done) {
  phase_ = phase;
  done_ = std::move(done);
  last_success_time_ = runtime_.GetTime();
  client_->WaitForMap([this](absl::Status status) {
    if (!status.ok()) return FinishPhase(std::move(status));
    QueueFirstRequests();
    SendRequests();
  });
}

void BackupRestorer::QueueFirstRequests() {
  if (phase_ == RestorePhase::kClaim || phase_ == RestorePhase::kCompleteFirst) QueueState(0);
  for (BucketId bucket = 0; bucket < client_->GetMap().bucket_count(); ++bucket) {
    if (phase_ == RestorePhase::kInspect) {
      queued_requests_.push_back({bucket, EncodeToString(RestoreRequest{})});
    } else if (phase_ == RestorePhase::kCompleteOthers && bucket != 0) {
      QueueState(bucket);
    }
  }
}

void BackupRestorer::QueueState(BucketId bucket) {
  RestoreState state = job_.GetState();
  state.is_complete = phase_ > RestorePhase::kWrite;
  queued_requests_.push_back({bucket, EncodeToString(RestoreRequest{state})});
}

absl::Status BackupRestorer::QueueRecords(BucketId source_bucket) {
  PAIRKV_TRY_VALUE(content, reader_.ReadBucket(source_bucket));
  const RestoreState state = job_.GetState();
  SourceBucket& source = source_buckets_[source_bucket];
  const auto queue_records = [&](BucketId bucket, std::string& records) {
    queued_requests_.push_back(
        {bucket, EncodeToString(RestoreRequest{state, records}), source_bucket});
    ++source.unfinished_request_count;
    source.byte_count += records.size();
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
  if (source.unfinished_request_count == 0) FinishSourceBucket(source_bucket);
  return absl::OkStatus();
}

void BackupRestorer::SendRequests() {
  const size_t window_bytes =
      options_.node_window_bytes * std::min(client_->GetMap().nodes().size(), kMaxWindowNodeCount);
  while (done_ && !retry_timer_.is_running() && running_count_ < kMaxRunningCount &&
         running_bytes_ < window_bytes) {
    if (queued_requests_.empty()) {
      const std::optional<BucketId> source_bucket =
          phase_ == RestorePhase::kWrite ? job_.TakeNextBucket() : std::nullopt;
      if (!source_bucket) {
        if (running_count_ == 0) FinishPhase(absl::OkStatus());
        return;
      }
      if (absl::Status status = QueueRecords(*source_bucket); !status.ok()) {
        return FinishPhase(std::move(status));
      }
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

void BackupRestorer::OnReply(BucketRequest request, const absl::StatusOr<std::string>& body) {
  --running_count_;
  running_bytes_ -= request.body.size();
  if (absl::IsUnavailable(body.status()) &&
      runtime_.GetTime() - last_success_time_ < options_.timeout) {
    queued_requests_.push_front(std::move(request));
    return retry_timer_.Start(kRetryDelay);
  }
  if (absl::IsInvalidArgument(body.status())) {
    return FinishPhase(absl::InvalidArgumentError(fmt::format(
        "{}; every node must run 0.2.0 or later", std::string(body.status().message()))));
  }
  if (!body.ok()) return FinishPhase(body.status());
  RestoreReply reply;
  if (!Decode(*body, reply)) {
    return FinishPhase(
        absl::InternalError(fmt::format("the reply of bucket {} is malformed", request.bucket)));
  }
  if (absl::Status status = CheckReply(request.bucket, reply); !status.ok()) {
    return FinishPhase(std::move(status));
  }
  last_success_time_ = runtime_.GetTime();
  if (request.source_bucket &&
      --source_buckets_[*request.source_bucket].unfinished_request_count == 0) {
    FinishSourceBucket(*request.source_bucket);
  }
}

absl::Status BackupRestorer::CheckReply(BucketId bucket, const RestoreReply& reply) {
  switch (reply.code) {
    case RestoreCode::kOk:
      return phase_ == RestorePhase::kInspect ? CheckInspection(bucket, reply) : absl::OkStatus();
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
  if (reply.state->backup_id != reader_.manifest().id) {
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
  job_.ResumeRestore(*reply.state);
  return absl::OkStatus();
}

void BackupRestorer::FinishSourceBucket(BucketId source_bucket) {
  const uint64_t byte_count = source_buckets_.extract(source_bucket).mapped().byte_count;
  if (job_.FinishBucket(source_bucket, byte_count)) QueueState(0);
}

void BackupRestorer::FinishPhase(absl::Status status) {
  if (!status.ok()) job_.CancelRestore();
  if (done_) std::exchange(done_, nullptr)(std::move(status));
}

}  // namespace pairkv
