#include "backup/backup_restorer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "cluster/status_macros.h"
#include "protocol/keys.h"
#include "protocol/standby_marker.h"
#include "store/token_horizon.h"
#include "store/token_time.h"

namespace pairkv {
namespace {

constexpr size_t kMaxRunningCount = 1024;
constexpr size_t kMaxWindowNodeCount = 64;
constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
// Heartbeats wait in the same queues, and a longer delay gets nodes evicted.
constexpr Duration kTargetQueueDelay = std::chrono::milliseconds(25);
// A node counts its buffers against its memory limit, so a refusal may end once they are free.
constexpr Duration kMemoryLimitTimeout = std::chrono::seconds(3);

// Returns `token` with its remaining TTL in `bucket` instead of its expiry time.
std::string EncodeTokenWithTtl(const EncodedRecord& token, const BucketRecords& bucket) {
  const uint64_t ttl_ms =
      std::max(token.expiry_ms, bucket.token_time_ms + bucket.min_token_ttl_ms) -
      bucket.token_time_ms;
  return EncodeToString(token.key, token.type, token.version, ttl_ms, token.value);
}

}  // namespace

BackupRestorer::BackupRestorer(Runtime& runtime, ClientCoreOptions client_options,
                               RestoreOptions options, const BackupReader& reader, RestoreJob& job)
    : runtime_(runtime),
      options_(options),
      reader_(reader),
      job_(job),
      retry_timer_(runtime, [this] { SendRequests(); }) {
  client_options.timeout = options.timeout;
  client_ = ClientCore::Create(runtime, std::move(client_options));
}

void BackupRestorer::RunPhase(RestorePhase phase, DoneCallback done) {
  phase_ = phase;
  done_ = std::move(done);
  last_success_time_ = runtime_.GetTime();
  client_->WaitForMap([this](absl::Status status) {
    if (!status.ok()) return FinishPhase(std::move(status));
    const size_t bucket_count = client_->GetMap().bucket_count();
    if (options_.is_standby && bucket_count != reader_.manifest().bucket_count) {
      return FinishPhase(absl::FailedPreconditionError(
          fmt::format("a standby needs the {} buckets of its source, but the cluster has {}",
                      reader_.manifest().bucket_count, bucket_count)));
    }
    QueueFirstRequests();
    SendRequests();
  });
}

void BackupRestorer::QueueFirstRequests() {
  if (phase_ == RestorePhase::kClaim || phase_ == RestorePhase::kCompleteFirst) QueueState(0);
  for (BucketId bucket = 0; bucket < client_->GetMap().bucket_count(); ++bucket) {
    if (phase_ == RestorePhase::kInspect) {
      queued_requests_.push_back({bucket, EncodeToString(RestoreRequest{})});
    } else if ((phase_ == RestorePhase::kLockOthers || phase_ == RestorePhase::kCompleteOthers) &&
               bucket != 0) {
      QueueState(bucket);
    }
  }
}

std::string BackupRestorer::EncodeStandbyMarker(BucketId bucket) const {
  const BackupManifest& manifest = reader_.manifest();
  if (!options_.is_standby) return "";
  return EncodeToString(StandbyMarker{.source_cluster = manifest.cluster_id,
                                      .cut_version = manifest.entries[bucket].max_version,
                                      .backup_time_ms = manifest.unix_time_ms});
}

void BackupRestorer::QueueState(BucketId bucket) {
  RestoreState state = job_.GetState();
  if (phase_ > RestorePhase::kLockOthers) state.stage = RestoreStage::kCompleteIfStarted;
  queued_requests_.push_back(
      {bucket, EncodeToString(
                   RestoreRequest{.state = state, .standby_marker = EncodeStandbyMarker(bucket)})});
}

absl::Status BackupRestorer::QueueRecords(BucketId source_bucket) {
  PAIRKV_TRY_VALUE(content, reader_.ReadBucket(source_bucket));
  const RestoreState state = job_.GetState();
  SourceBucket& source = source_buckets_[source_bucket];
  const size_t bucket_count = client_->GetMap().bucket_count();
  // With fewer buckets than the backup has, an overfull one is avoidable.
  const bool allows_overfull_bucket = bucket_count >= reader_.manifest().bucket_count;
  struct RecordBatch {
    std::string records;
    size_t entry_bytes = 0;
  };
  const auto queue_batch = [&](BucketId bucket, const RecordBatch& batch) {
    queued_requests_.push_back(
        {bucket,
         EncodeToString(RestoreRequest{state, batch.records, allows_overfull_bucket,
                                       EncodeStandbyMarker(bucket)}),
         source_bucket, batch.entry_bytes});
    ++source.unfinished_request_count;
    source.byte_count += batch.records.size();
  };
  // Buckets are ranges of hash values, so each of the backup overlaps few of the cluster.
  std::map<BucketId, RecordBatch> batches;
  if (options_.is_standby) {
    const std::string time =
        EncodeToString(TokenTime{content.token_time_ms, content.token_time_ms});
    batches[source_bucket].records =
        EncodeToString(kTokenTimeKey, ValueType::kString, LogIndex{0}, uint64_t{0}, time);
  }
  for (EncodedRecord record : content.records) {
    if (record.key == kTokenHorizonKey) {  // Every bucket that overlaps the source needs it.
      const size_t source_count = reader_.manifest().bucket_count;
      for (size_t bucket = source_bucket * bucket_count / source_count;
           bucket * source_count < (source_bucket + size_t{1}) * bucket_count; ++bucket) {
        batches[static_cast<BucketId>(bucket)].records.append(record.bytes);
      }
      continue;
    }
    std::string token;
    if (IsExpiringToken(record) && !options_.is_standby) {
      token = EncodeTokenWithTtl(record, content);
      record.bytes = token;
    }
    const BucketId bucket = ComputeBucket(record.key, bucket_count);
    RecordBatch& batch = batches[bucket];
    record.VisitParts(options_.request_bytes, [&](std::string_view part, size_t entry_bytes) {
      batch.records.append(part);
      batch.entry_bytes += entry_bytes;
      if (batch.entry_bytes >= options_.request_bytes)
        queue_batch(bucket, std::exchange(batch, {}));
    });
  }
  for (const auto& [bucket, batch] : batches) {
    if (!batch.records.empty()) queue_batch(bucket, batch);
  }
  if (source.unfinished_request_count == 0) FinishSourceBucket(source_bucket);
  return absl::OkStatus();
}

void BackupRestorer::SendRequests() {
  while (done_ && !retry_timer_.is_running() && running_count_ < kMaxRunningCount &&
         running_bytes_ < window_bytes_) {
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
    request.send_time = runtime_.GetTime();
    request.follows_write = job_.HasWritten(request.bucket);
    ++running_count_;
    running_bytes_ += request.entry_bytes;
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

void BackupRestorer::AdjustWindow(const BucketRequest& request) {
  const Duration round_trip = runtime_.GetTime() - request.send_time;
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  const size_t max_bytes =
      options_.node_window_bytes * std::min(client_->GetMap().nodes().size(), kMaxWindowNodeCount);
  window_bytes_ = round_trip - min_round_trip_ < kTargetQueueDelay
                      ? std::min(window_bytes_ + request.entry_bytes, max_bytes)
                      : window_bytes_ - std::min(request.entry_bytes / 2, window_bytes_ - 1);
}

void BackupRestorer::OnReply(BucketRequest request, const absl::StatusOr<std::string>& body) {
  AdjustWindow(request);
  --running_count_;
  running_bytes_ -= request.entry_bytes;
  RestoreReply reply;
  const bool is_decoded = body.ok() && Decode(*body, reply);
  const Duration idle_duration = runtime_.GetTime() - last_success_time_;
  const bool is_temporary =
      absl::IsUnavailable(body.status()) || reply.code == RestoreCode::kFeedBacklog;
  if ((is_temporary && idle_duration < options_.timeout) ||
      (reply.code == RestoreCode::kMemoryLimit && idle_duration < kMemoryLimitTimeout)) {
    queued_requests_.push_front(std::move(request));
    return retry_timer_.Start(kRetryDelay);
  }
  if (!body.ok()) return FinishPhase(body.status());
  if (!is_decoded) {
    return FinishPhase(
        absl::InternalError(fmt::format("the reply of bucket {} is malformed", request.bucket)));
  }
  if (absl::Status status = CheckReply(request.bucket, reply); !status.ok()) {
    return FinishPhase(std::move(status));
  }
  if (phase_ != RestorePhase::kInspect && (!job_.RecordWrite(request.bucket, reply.is_empty) ||
                                           (reply.is_empty && request.follows_write))) {
    return FinishPhase(absl::DataLossError(
        fmt::format("bucket {} lost its records during the restore; resume with --backup {}",
                    request.bucket, reader_.manifest().number)));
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
    case RestoreCode::kUnchanged:
      return phase_ == RestorePhase::kInspect ? CheckInspection(bucket, reply) : absl::OkStatus();
    case RestoreCode::kBucketFull:
      return absl::ResourceExhaustedError(fmt::format(
          "bucket {} is full; restore into a new cluster with more buckets (the backup has {})",
          bucket, reader_.manifest().bucket_count));
    case RestoreCode::kMemoryLimit:
      return absl::ResourceExhaustedError(
          fmt::format("a node of bucket {} has reached its memory limit; raise the limits and "
                      "resume with --backup {}, or restore into a new cluster with more nodes",
                      bucket, reader_.manifest().number));
    case RestoreCode::kFeedBacklog:
      return absl::UnavailableError(fmt::format(
          "more writes to bucket {} would cause a gap in the feed; start the archiver or "
          "run `pairkv feed off`, and resume with --backup {}",
          bucket, reader_.manifest().number));
    default:
      return absl::FailedPreconditionError(
          fmt::format("a client or another restore has written to bucket {} during the restore, or "
                      "only one run of it had --standby",
                      bucket));
  }
}

absl::Status BackupRestorer::CheckInspection(BucketId bucket, const RestoreReply& reply) {
  has_changed_bucket_ |= reply.code != RestoreCode::kUnchanged;
  was_completed_ |= bucket == 0 && reply.state && reply.state->is_complete();
  if (was_completed_ && has_changed_bucket_) {
    return absl::AlreadyExistsError(
        "the cluster has data: a restore has completed, and clients may have written since; "
        "restore into a new cluster");
  }
  if (reply.is_empty) return absl::OkStatus();
  if (!reply.state) {
    return absl::FailedPreconditionError(fmt::format(
        "the cluster has data (in bucket {}, for one); restore into a new cluster", bucket));
  }
  if (reply.state->backup_id != reader_.manifest().id) {
    const std::optional<BackupNumber> number = reader_.FindBackupNumber(reply.state->backup_id);
    return absl::FailedPreconditionError(fmt::format(
        "the cluster has data from the restore of another backup; restore into a new cluster{}",
        number ? fmt::format(", or resume that restore with --backup {}", *number) : ""));
  }
  job_.ResumeRestore(*reply.state);
  if (was_completed_) job_.CancelRestore();  // An unchanged, complete restore lacks no record.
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
