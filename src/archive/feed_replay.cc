#include "archive/feed_replay.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "archive/event_mutations.h"
#include "archive/feed_time.h"
#include "cluster/status_macros.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

struct SpooledPart {
  FeedTimestamp timestamp = 0;
  uint64_t version = 0;
  std::string_view mutations;
  PAIRKV_FIELDS(timestamp, version, mutations)
};

// The keys of one bucket that have changed since its backup.
class ChangedKeys {
 public:
  explicit ChangedKeys(const std::vector<EncodedRecord>& records) {
    unchanged_records_.reserve(records.size());
    for (const EncodedRecord& record : records) unchanged_records_.emplace(record.key, &record);
  }

  void ApplyMutation(const Mutation& mutation, uint64_t version) {
    if (const auto previous = unchanged_records_.extract(mutation.key)) {
      const EncodedRecord& record = *previous.mapped();
      record.VisitMutations([&](const Mutation& part) { table_.Apply(part, record.version, {}); });
      replaced_keys_.push_back(record.key);
    }
    table_.Apply(mutation, version, {});
  }

  std::string EncodeRecords() const {
    ByteBuffer output;
    table_.records().VisitAll([&](const Record& record) { EncodeRecord(record, output); });
    for (const std::string_view key : replaced_keys_) {
      if (table_.Find(key).type == ValueType::kNone) AppendTombstone(key, output);
    }
    return std::string(output.view());
  }

 private:
  absl::flat_hash_map<std::string_view, const EncodedRecord*> unchanged_records_;
  std::vector<std::string_view> replaced_keys_;
  KeyTable table_;
};

std::vector<uint64_t> ListCutVersions(const BackupManifest& manifest) {
  std::vector<uint64_t> cut;
  cut.reserve(manifest.entries.size());
  for (const BucketEntry& entry : manifest.entries) cut.push_back(entry.max_version);
  return cut;
}

}  // namespace

bool HasTransactionAfter(BackupStorage& archive, const BackupManifest& manifest,
                         FeedTimestamp until) {
  constexpr uint64_t kMaxSearchUs = 3'600'000'000;
  // Around the cut, the feed interleaves transactions that the backup has and lacks.
  constexpr uint64_t kInterleavingUs = 1'000'000;
  const std::vector<uint64_t> cut = ListCutVersions(manifest);
  FeedTimestamp search_end = until + kMaxSearchUs;
  ArchiveReader reader(archive, manifest.cluster_id, until);
  return absl::IsAlreadyExists(reader.ReadEvents(search_end, [&](const FeedEvent& event) {
    if (event.timestamp > search_end) return absl::CancelledError();
    if (event.kind != FeedEventKind::kClientWrite) return absl::OkStatus();
    if (event.IsInCut(cut)) return absl::AlreadyExistsError("");
    search_end = std::min(search_end, event.timestamp + kInterleavingUs);
    return absl::OkStatus();
  }));
}

bool IsBackupBefore(const BackupManifest& manifest, FeedTimestamp until) {
  return std::cmp_less(manifest.unix_time_ms, until / 1000);
}

absl::StatusOr<BackupNumber> FindBackupBefore(BackupStorage& storage, FeedTimestamp until) {
  PAIRKV_TRY_VALUE(files, storage.ListFiles());
  BackupNumber found = 0;
  for (BackupNumber high = FindNewestBackup(files); found < high;) {
    const BackupNumber middle = high - (high - found) / 2;
    const absl::StatusOr<BackupManifest> manifest = ReadManifest(storage, files, middle);
    if (!manifest.ok() && !absl::IsDataLoss(manifest.status())) return manifest.status();
    if (manifest.ok() && IsBackupBefore(*manifest, until)) {
      found = middle;
    } else {
      high = middle - 1;
    }
  }
  if (found != 0) return found;
  return absl::NotFoundError(
      fmt::format("{} has no readable backup from before {}; use the directory of earlier backups",
                  storage.GetPath(), FormatFeedTime(until)));
}

absl::StatusOr<std::unique_ptr<FeedReplay>> FeedReplay::Create(BackupStorage& archive,
                                                               const BackupManifest& manifest,
                                                               FeedTimestamp first_time,
                                                               KeySelection selection,
                                                               size_t max_buffered_bytes) {
  PAIRKV_TRY_VALUE(extent, ReadArchiveExtent(archive));
  if (extent.cluster_id != manifest.cluster_id) {
    return absl::FailedPreconditionError(
        fmt::format("{} has the feed of cluster {:016x}, but backup {} is of cluster {:016x}",
                    archive.GetPath(), extent.cluster_id, manifest.number, manifest.cluster_id));
  }
  std::vector<uint64_t> cut = ListCutVersions(manifest);
  if (std::ranges::max(cut) == 0 || !manifest.unproven_buckets.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "backup {} has no position in the feed, because {}", manifest.number,
        manifest.unproven_buckets.empty() ? "it has format 1 or 2" : "it has unproven buckets"));
  }
  PAIRKV_TRY_VALUE(start, FindReplayStart(archive, cut, manifest.unix_time_ms, first_time));
  if (!start) {
    return absl::OutOfRangeError(
        fmt::format("{} starts at {}, and lacks the first transactions after backup {}",
                    archive.GetPath(), FormatFeedTime(extent.start), manifest.number));
  }
  return std::unique_ptr<FeedReplay>(new FeedReplay(archive, manifest, *start, std::move(cut),
                                                    std::move(selection), max_buffered_bytes));
}

FeedReplay::FeedReplay(BackupStorage& archive, const BackupManifest& manifest, FeedTimestamp start,
                       std::vector<uint64_t> cut, KeySelection selection, size_t max_buffered_bytes)
    : reader_(archive, manifest.cluster_id, start),
      backup_number_(manifest.number),
      cut_(std::move(cut)),
      selection_(std::move(selection)),
      spool_(cut_.size(), max_buffered_bytes),
      last_changes_(cut_.size()),
      max_version_(manifest.max_version) {}

absl::Status FeedReplay::ReadEvents(FeedTimestamp until, EventObserver observe) {
  return reader_.ReadEvents(until, [&](const FeedEvent& event) {
    return event.IsInCut(cut_) ? absl::OkStatus() : AddEvent(event, observe);
  });
}

absl::Status FeedReplay::AddEvent(const FeedEvent& event, EventObserver observe) {
  if (event.kind == FeedEventKind::kGap) {
    return absl::DataLossError(
        fmt::format("the feed has a gap at {}, after backup {}; use an earlier time, or a backup "
                    "that was taken after the gap",
                    FormatFeedTime(event.timestamp), backup_number_));
  }
  bool has_selected_key = false;
  bool has_other_key = false;
  for (const FeedPart& part : event.parts) {
    selected_mutations_.Clear();
    const bool is_valid = VisitPartMutations(part, [&](const Mutation& mutation) {
      const bool is_selected = selection_.Contains(mutation.key);
      if (is_selected) Encoder(selected_mutations_).Write(mutation);
      (is_selected ? has_selected_key : has_other_key) |= !IsTokenKey(mutation.key);
    });
    if (!is_valid || part.bucket >= cut_.size()) return MakeMalformedEventError(event);
    max_version_ = std::max(max_version_, part.version);
    if (selected_mutations_.empty()) continue;
    encoded_part_.Clear();
    Encoder(encoded_part_)
        .Write(SpooledPart{event.timestamp, part.version, selected_mutations_.view()});
    PAIRKV_TRY(spool_.AddBytes(part.bucket, encoded_part_.view()));
    last_changes_[part.bucket] = event.timestamp;
  }
  transaction_count_ += event.kind == FeedEventKind::kClientWrite ? 1 : 0;
  observe(event, has_selected_key, has_other_key);
  return absl::OkStatus();
}

absl::Status FeedReplay::ApplyChanges(BucketId bucket, FeedTimestamp until,
                                      BucketRecords& content) const {
  if (last_changes_[bucket] == 0) return absl::OkStatus();
  ChangedKeys keys(content.records);
  PAIRKV_TRY(spool_.VisitChunks(bucket, [&](std::string_view chunk) {
    Decoder parts(chunk);
    for (SpooledPart part; !parts.empty() && parts.Read(part) && part.timestamp <= until;) {
      Decoder mutations(part.mutations);
      for (Mutation mutation; !mutations.empty() && mutations.Read(mutation);) {
        keys.ApplyMutation(mutation, part.version);
      }
    }
  }));
  const auto records = ParseRecords(content.segments.emplace_back(keys.EncodeRecords()));
  if (!records)
    return absl::DataLossError(fmt::format("the feed of bucket {} is malformed", bucket));
  content.ReplaceRecords(*records);
  return absl::OkStatus();
}

void FeedReplay::ExtendBackup(BackupReader& reader, FeedTimestamp until) const {
  // An interrupted restore resumes only with the same ID.
  reader.AddLaterChanges({.id = HashBytes(EncodeToString(reader.manifest().id, until)) | 1U,
                          .unix_time_ms = static_cast<int64_t>(until / 1000),
                          .max_version = max_version_,
                          .apply = [this, until](BucketId bucket, BucketRecords& content) {
                            return ApplyChanges(bucket, until, content);
                          }});
}

}  // namespace pairkv
