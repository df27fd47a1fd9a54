// The methods of BucketState that maintain its ChangeLog.
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "common/planted_bug.h"
#include "store/bucket_state.h"

namespace pairkv {

bool BucketState::ApplyEntry(const ConfigureFeedEntry& entry) {
  if (entry.settings.generation == 0) return false;
  const bool starts_log = entry.settings.is_on() && !IsFeedOn();
  if (change_log_ == nullptr) change_log_ = std::make_unique<ChangeLog>();
  DropChanges(starts_log ? change_log_->bytes.size() : 0);
  change_log_->header.settings = entry.settings;
  if (starts_log) StartChangeLog();
  return true;
}

bool BucketState::ApplyEntry(const TrimChangesEntry& entry) {
  if (change_log_ == nullptr || entry.byte_count > change_log_->bytes.size()) return false;
  DropChanges(entry.byte_count);
  change_log_->header.dropped_version = entry.dropped_version;
  return true;
}

void BucketState::StartChangeLog() {
  change_log_->bytes.Clear();
  change_log_->header.start = {position_.index + 1, 0};
  change_log_->header.dropped_version = table_.ToClientVersion(position_.index + 1);
}

void BucketState::DropChanges(size_t byte_count) {
  ChangeLog& log = *change_log_;
  if (byte_count == 0) undo_.AddStep(undo::RestoreOldestChanges{log.header});
  if (undo_.is_enabled()) {
    log.bytes.VisitRange(0, byte_count, [&](std::string_view bytes) {
      undo_.AddStep(undo::RestoreOldestChanges{log.header, bytes});
    });
  }
  log.bytes.RemovePrefix(byte_count);
  log.header.start.offset += byte_count;
}

void BucketState::AppendChangedKey(Mutation mutation, ByteBuffer& changes) const {
  if (mutation.type == MutationType::kPutWithResults) {
    mutation = {
        MutationType::kPut, mutation.key, {}, table_.Find(mutation.key).value, mutation.expiry_ms};
  } else if (mutation.type == MutationType::kPutAtVersion) {
    mutation.version = table_.ToClientVersion(mutation.version);
  }
  Encoder(changes).Write(mutation);
}

void BucketState::AppendChangeRecord(ChangeRecord record) {
  constexpr size_t kMaxIdleChangeBytes = size_t{64} << 10U;
  const absl::Cleanup reset_buffer = [] { changed_keys_buffer.Reset(kMaxIdleChangeBytes); };
  if (record.kind != ChangeKind::kPart && record.mutations.empty()) return;
  if (IsPlanted(PlantedBug::kFeedOmitsRecord) && position_.index % 64 == 0) return;
  record.applied_version = table_.ToClientVersion(position_.index + 1);
  undo_.AddStep(undo::TruncateChanges{change_log_->bytes.size()});
  change_log_->AppendRecord(std::move(record));
}

void BucketState::RecordWrite(const WriteEntry& entry, std::string_view changes) {
  ChangeRecord record{.kind = entry.result ? ChangeKind::kClientWrite : ChangeKind::kNodeWrite,
                      .time_ms = entry.time.unix_time_ms,
                      .mutations = changes};
  if (entry.decision) {
    record.kind = ChangeKind::kPart;
    record.attempt = entry.decision->attempt;
    record.buckets = entry.decision->participants;
  }
  AppendChangeRecord(std::move(record));
}

void BucketState::RecordCommit(const PreparedWrite& prepared, std::string_view changes) {
  AppendChangeRecord({.kind = ChangeKind::kPart,
                      .prepare_distance = position_.index + 1 - prepared.index,
                      .time_ms = prepared.entry.time.unix_time_ms,
                      .attempt = prepared.entry.attempt,
                      .buckets = prepared.entry.buckets,
                      .mutations = changes});
}

bool BucketState::RunUndoStep(const undo::TruncateChanges& step) {
  if (change_log_ == nullptr || step.byte_count > change_log_->bytes.size()) return false;
  change_log_->bytes.RemoveSuffix(change_log_->bytes.size() - step.byte_count);
  return true;
}

bool BucketState::RunUndoStep(const undo::RestoreOldestChanges& step) {
  if (change_log_ == nullptr) return false;
  change_log_->header = step.header;
  change_log_->bytes.Prepend(step.bytes);
  if (step.header.settings.generation == 0) change_log_.reset();
  return true;
}

}  // namespace pairkv
