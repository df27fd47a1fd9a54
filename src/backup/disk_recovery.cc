#include "backup/disk_recovery.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>

#include "cluster/status_macros.h"
#include "common/planted_bug.h"
#include "persistence/log_recovery.h"
#include "protocol/keys.h"
#include "replication/bucket_table.h"
#include "replication/copy_installer.h"
#include "replication/gap_replay.h"
#include "replication/preimage_entry.h"
#include "replication/record_replay.h"
#include "snapshot/bucket_snapshot.h"
#include "snapshot/restore_handler.h"
#include "store/token_horizon.h"
#include "store/token_time_estimate.h"

namespace pairkv {
namespace {

// Replays a log as a node does at its start.
class LogReplay final : public WriteAheadLog::Delegate {
 public:
  explicit LogReplay(Runtime& runtime) : buckets_(runtime) {}

  const BucketTable& buckets() const { return buckets_; }

  bool RestoreImage(BucketId bucket, std::string_view image) override {
    return buckets_.Restore(bucket, image) != nullptr;
  }
  size_t ReplayEntries(BucketId bucket, std::span<const std::string_view> entries) override {
    return ReplayRecords(buckets_, bucket, entries);
  }
  void DropBucket(BucketId bucket) override { buckets_.Discard(bucket); }
  std::unique_ptr<ImageSource> StartImage(BucketId /*bucket*/) override { return nullptr; }
  size_t GetLiveBytes() const override { return 0; }
  void OnDurable() override {}
  void OnLogFailure(const absl::Status& /*reason*/) override {}

 private:
  BucketTable buckets_;
};

// Rolls `bucket` back to its last position in `suffix`, and applies the rest, in memory only.
bool ContinueCopy(Bucket& bucket, SuffixView suffix) {
  std::optional<SuffixView> part = FindPartAfterFork(bucket, suffix);
  if (!part) return false;
  for (; bucket.position().index > part->start.index; bucket.undo_records.pop_back()) {
    if (!bucket.state.Revert(std::string(bucket.undo_records.back()))) return false;
  }
  while (const std::optional<std::string_view> entry = part->PopEntry()) {
    if (!bucket.state.Apply(StripPreimages(*entry))) return false;
  }
  return true;
}

// Adds a token time to `state`, in memory only, if it has tokens from before format 4.
void AddMissingTokenTime(BucketState& state, uint64_t now_ms) {
  const KeyTable& table = state.table();
  if (table.token_expiries().empty() || table.Find(kTokenTimeKey).type != ValueType::kNone) return;
  const TokenTime time = EstimateTokenTime(state, now_ms);
  const std::string put =
      EncodeToString(Mutation{MutationType::kPut, kTokenTimeKey, {}, EncodeToString(time)});
  PAIRKV_CHECK(state.Apply(EncodeToString(WriteEntry::kType, WriteEntry{put})),
               "malformed entry for time_ms={}", time.time_ms);
}

}  // namespace

absl::StatusOr<DiskRecovery::DiskSummary> DiskRecovery::ReadDisk(Disk& disk,
                                                                 const std::string& name,
                                                                 DiskEvidence evidence) {
  LogReplay replay(runtime_);
  const absl::StatusOr<RecoveredLog> log = RecoverLog(runtime_, disk, replay);
  if (!log.ok()) {
    return absl::Status(log.status().code(),
                        fmt::format("{}: {}", name, std::string(log.status().message())));
  }
  const LogIdentity& identity = log->identity;
  if (identity.cluster_id == 0) return DiskSummary{};
  if (cluster_id_ != 0 && identity.cluster_id != cluster_id_) {
    return absl::InvalidArgumentError(
        fmt::format("{} and {} belong to different clusters", disk_names_.begin()->second, name));
  }
  cluster_id_ = identity.cluster_id;
  if (const auto [other, is_new] = disk_names_.emplace(identity.node, name); !is_new) {
    return absl::InvalidArgumentError(
        fmt::format("{} and {} both belong to node {}", other->second, name, identity.node));
  }
  const std::vector<const Bucket*> buckets = replay.buckets().ListBuckets();
  for (const Bucket* bucket : buckets)
    PAIRKV_TRY(AddCopy(disk, *replay.buckets().Find(bucket->id)));
  disks_.push_back(&disk);
  proof_.AddDisk(*log, std::move(evidence));
  return DiskSummary{identity.node, buckets.size()};
}

absl::Status DiskRecovery::AddCopy(Disk& disk, Bucket& bucket) {
  buckets_.resize(std::max<size_t>(buckets_.size(), bucket.id + 1));
  BucketCopies& copies = buckets_[bucket.id];
  const CopyPosition position = bucket.position();
  if (position.marker_epoch == 0) return absl::OkStatus();  // A crash interrupted its installation.
  ++copies.copy_count;
  if (position.marker_epoch > copies.latest_epoch) copies.latest_epoch_count = 0;
  copies.latest_epoch = std::max(copies.latest_epoch, position.marker_epoch);
  copies.latest_epoch_count += position.marker_epoch == copies.latest_epoch ? 1 : 0;
  if (bucket.is_log_only) {
    if (copies.suffix == nullptr || position > copies.suffix->end()) {
      copies.suffix = std::move(bucket.suffix);
    }
    return absl::OkStatus();
  }
  copies.complete_disks.push_back(&disk);
  const bool is_better = IsPlanted(PlantedBug::kRecoveryTakesFirstCopy)
                             ? copies.complete_disks.size() == 1
                             : position > copies.stored_position;
  return is_better ? StoreState(bucket.id, bucket.state) : absl::OkStatus();
}

absl::Status DiskRecovery::StoreState(BucketId bucket, BucketState& state) {
  BucketCopies& copies = buckets_[bucket];
  copies.stored_position = state.position();
  copies.has_incomplete_restore = IsLockedByRestore(state.table());
  AddMissingTokenTime(state, static_cast<uint64_t>(runtime_.GetUnixTimeMs()));
  ByteBuffer records;
  state.table().records().VisitAll([&](const Record& record) {
    const std::string_view key = record.GetKey();
    if (key != kRestoreStateKey && key != kTokenTimeKey && key != kTokenHorizonKey) {
      copies.sample_key = key;
    }
    EncodeRecord(record, records);
  });
  PAIRKV_TRY(writer_.SetCluster(cluster_id_, static_cast<uint32_t>(buckets_.size())));
  return writer_.AddBucket(bucket, /*is_delta=*/false, records.view(), SummarizeBucket(state));
}

absl::Status DiskRecovery::StoreStateWithGap(BucketId bucket, BucketState& state) {
  buckets_[bucket].has_gap = true;
  ReplayAcrossGap(buckets_[bucket].suffix->view(), state);
  return StoreState(bucket, state);
}

absl::Status DiskRecovery::ApplySuffixes(bool allows_gap) {
  for (Disk* disk : disks_) {
    std::optional<LogReplay> replay;
    for (BucketId id = 0; id < buckets_.size(); ++id) {
      const BucketCopies& copies = buckets_[id];
      if (!copies.HasUnusedSuffix() || std::ranges::count(copies.complete_disks, disk) == 0)
        continue;
      if (!replay) {
        PAIRKV_TRY(RecoverLog(runtime_, *disk, replay.emplace(runtime_)).status());
      }
      Bucket* bucket = replay->buckets().Find(id);
      if (bucket == nullptr) continue;
      if (allows_gap && bucket->position() == copies.stored_position) {
        PAIRKV_TRY(StoreStateWithGap(id, bucket->state));
      } else if (!allows_gap && ContinueCopy(*bucket, copies.suffix->view())) {
        PAIRKV_TRY(StoreState(id, bucket->state));
      }
    }
  }
  for (BucketId id = 0; allows_gap && id < buckets_.size(); ++id) {
    if (!buckets_[id].HasUnusedSuffix() || !buckets_[id].complete_disks.empty()) continue;
    BucketState state;
    PAIRKV_TRY(StoreStateWithGap(id, state));
  }
  return absl::OkStatus();
}

// No log stores the count, and the last buckets may have no copy.
absl::StatusOr<uint32_t> DiskRecovery::InferBucketCount() const {
  const size_t min_count = std::max(buckets_.size(), proof_.newest_map().bucket_count());
  for (auto count = static_cast<uint32_t>(min_count); count <= kMaxBucketCount; ++count) {
    const auto has_own_key = [&](const BucketCopies& copies) {
      return copies.sample_key.empty() ||
             &copies == buckets_.data() + ComputeBucket(copies.sample_key, count);
    };
    if (std::all_of(buckets_.rbegin(), buckets_.rend(), has_own_key)) return count;
  }
  return absl::DataLossError("the keys on the disks fit no number of buckets");
}

std::string DiskRecovery::ExplainDoubt(BucketId bucket) const {
  const BucketCopies& copies = buckets_[bucket];
  if (copies.has_gap && copies.complete_disks.empty())
    return "no disk has a complete copy, so the backup has only the keys written since a failover";
  if (copies.complete_disks.empty())
    return "no disk has a copy, so the backup has none of its keys";
  if (copies.has_gap || copies.HasUnusedSuffix())
    return "its latest log entries continue a copy that no disk has";
  if (copies.has_incomplete_restore) return "its restore is incomplete";
  return proof_.ExplainDoubt(bucket, copies);
}

absl::StatusOr<BackupResult> DiskRecovery::FinishBackup(size_t node_count) {
  if (buckets_.empty()) return absl::NotFoundError("no disk has a copy of any bucket");
  if (!IsPlanted(PlantedBug::kRecoveryIgnoresSuffix)) {
    PAIRKV_TRY(ApplySuffixes(/*allows_gap=*/false));
    PAIRKV_TRY(ApplySuffixes(/*allows_gap=*/true));
  }
  PAIRKV_TRY_VALUE(bucket_count, InferBucketCount());
  buckets_.resize(bucket_count);
  PAIRKV_TRY(writer_.SetCluster(cluster_id_, bucket_count));
  proof_.FindDefects(node_count);
  std::vector<UnprovenBucket> unproven_buckets;
  for (BucketId bucket = 0; bucket < bucket_count; ++bucket) {
    std::string reason = ExplainDoubt(bucket);
    if (!reason.empty()) unproven_buckets.push_back({bucket, std::move(reason)});
  }
  return writer_.Finish(runtime_.GenerateRandom(), runtime_.GetUnixTimeMs(),
                        std::move(unproven_buckets));
}

}  // namespace pairkv
