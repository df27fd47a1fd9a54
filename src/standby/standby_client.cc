#include "standby/standby_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "store/log_entry.h"

namespace pairkv {
namespace {
constexpr size_t kMaxRunningInspectionCount = 256;
}  // namespace

size_t StandbyState::CountMarkers() const {
  return static_cast<size_t>(std::ranges::count_if(
      buckets, [](const StandbyReport& report) { return report.marker.has_value(); }));
}

absl::Status StandbyState::CheckIntact() const {
  if (std::ranges::any_of(buckets, &StandbyReport::is_restoring)) {
    return absl::FailedPreconditionError(
        "the cluster's restore is incomplete; run `pairkv backup restore` again");
  }
  if (CountMarkers() == 0) {
    return absl::FailedPreconditionError(
        "the cluster is no standby: it was promoted, or not restored with --standby");
  }
  for (size_t bucket = 0; bucket < buckets.size(); ++bucket) {
    if (buckets[bucket].marker && !buckets[bucket].is_outdated) continue;
    return absl::DataLossError(fmt::format(
        "bucket {} of the standby was recovered by force, and may lack transactions", bucket));
  }
  return absl::OkStatus();
}

void StandbyClient::Inspect(StateCallback done) {
  on_state_ = std::move(done);
  client_->WaitForMap([this](const absl::Status& status) {
    if (!status.ok()) return std::exchange(on_state_, nullptr)(status);
    state_.buckets.assign(client_->GetMap().bucket_count(), {});
    inspection_status_ = absl::OkStatus();
    next_bucket_ = 0;
    while (next_bucket_ < std::min(state_.buckets.size(), kMaxRunningInspectionCount)) {
      InspectNextBucket();
    }
  });
}

void StandbyClient::InspectNextBucket() {
  const BucketId bucket = next_bucket_++;
  ++running_count_;
  client_->QueryBucket(
      RequestKind::kStandby, bucket, "",
      [this, bucket](const absl::StatusOr<std::string>& body) { OnReport(bucket, body); });
}

void StandbyClient::OnReport(BucketId bucket, const absl::StatusOr<std::string>& body) {
  --running_count_;
  inspection_status_.Update(body.status());
  if (body.ok() && !Decode(*body, state_.buckets[bucket])) {
    inspection_status_.Update(
        absl::InternalError(fmt::format("the reply of bucket {} is malformed", bucket)));
  }
  if (inspection_status_.ok() && next_bucket_ < state_.buckets.size()) return InspectNextBucket();
  if (running_count_ > 0) return;
  std::exchange(on_state_, nullptr)(inspection_status_.ok()
                                        ? absl::StatusOr<StandbyState>(std::move(state_))
                                        : inspection_status_);
}

void StandbyClient::Replay(const StandbyMarker& expected, uint64_t position,
                           BucketMutations mutations, CommitCallback done) {
  StandbyMarker marker = expected;
  marker.position = position;
  Encoder(mutations[kStandbyHome])
      .Write(Mutation{MutationType::kPut, kStandbyKey, {}, EncodeToString(marker)});
  std::vector<OperationView> operations;
  operations.reserve(mutations.size());
  for (const auto& [bucket, bytes] : mutations) {
    if (bytes.empty()) continue;
    operations.push_back({OpCode::kReplay, 0, kStandbyKey, {}, bytes.view(), bucket});
  }
  std::ranges::sort(operations, {}, &OperationView::number);
  const std::string encoded_expected = EncodeToString(expected);
  operations[0].field = encoded_expected;
  Commit(operations, std::move(done));
}

void StandbyClient::Promote(CommitCallback done) {
  const std::string deletion = EncodeToString(Mutation{MutationType::kDelete, kStandbyKey});
  std::vector<OperationView> operations;
  for (BucketId bucket = 0; bucket < client_->GetMap().bucket_count(); ++bucket) {
    operations.push_back({OpCode::kReplay, kPromotes, kStandbyKey, {}, deletion, bucket});
  }
  Commit(operations, std::move(done));
}

void StandbyClient::Commit(const std::vector<OperationView>& operations, CommitCallback done) {
  client_->QueryBucket(RequestKind::kStandby, kStandbyHome, EncodeToString(operations),
                       [done = std::move(done)](const absl::StatusOr<std::string>& body) mutable {
                         if (!body.ok()) return done(body.status());
                         ResultView result;
                         StandbyMarker marker;
                         const bool has_marker =
                             Decoder(*body).Read(result) && Decode(result.value, marker);
                         done(has_marker ? std::optional(marker) : std::nullopt);
                       });
}

}  // namespace pairkv
