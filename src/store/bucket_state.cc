#include "store/bucket_state.h"

#include <algorithm>
#include <utility>

#include "common/planted_bug.h"
#include "protocol/client_messages.h"
#include "protocol/forced_epoch.h"
#include "protocol/keys.h"
#include "store/image_decoder.h"
#include "store/image_encoder.h"

namespace pairkv {
namespace {

// A digest that falls this many changed keys behind was abandoned.
constexpr size_t kMaxDigestChangedKeyCount = 100'000;

// Calls `visit` with each mutation of a key, and with the ID of the upload that gave its value, or
// 0. Returns false if `mutations` are malformed, or use what is no complete upload of `uploads`.
bool VisitMutations(std::string_view mutations, const UploadSet& uploads, const auto& visit) {
  Decoder decoder(mutations);
  UploadId previous_id = 0;
  for (Mutation mutation; !decoder.empty();) {
    if (!decoder.Read(mutation)) return false;
    UploadId upload_id = 0;
    if (mutation.type == MutationType::kUseUpload) [[unlikely]] {
      const std::optional<UploadEntry> upload = uploads.Find(mutation.upload_id);
      if (!upload || !upload->is_complete() || upload->id <= previous_id ||
          !decoder.Read(mutation)) {
        return false;
      }
      previous_id = upload_id = upload->id;
      mutation.value = upload->bytes;
    }
    if (mutation.type == MutationType::kUseUpload || mutation.type > MutationType::kLock) {
      return false;
    }
    visit(mutation, upload_id);
  }
  return true;
}

bool AreValidMutations(std::string_view mutations, const UploadSet& uploads = {}) {
  return VisitMutations(mutations, uploads, [](const Mutation& /*mutation*/, UploadId /*id*/) {});
}

}  // namespace

size_t PreparedWrite::CountResultRecords() const {
  size_t record_count = 0;
  VisitMutations(entry.mutations, {}, [&](const Mutation& mutation, UploadId /*id*/) {
    record_count += mutation.type == MutationType::kPutWithResults ? 1 : 0;
  });
  return record_count;
}

size_t OutcomeRecord::CountBytes() const {
  size_t byte_count = results.size();
  for (const DeferredWrite& write : decision.deferred_writes) byte_count += write.mutations.size();
  return byte_count;
}

bool BucketState::Apply(std::string_view entry, ByteBuffer* undo_output, absl::Cord* undo_prefix) {
  Decoder decoder(entry);
  EntryType type{};
  if (!decoder.Read(type)) return false;
  const std::string_view fields = decoder.remaining();
  undo_ = UndoWriter(undo_output, undo_prefix);
  undo_.AddStep(undo::RestoreCounters{position_, table_.last_delete_version(), results_.size()});
  bool is_valid = false;
  switch (type) {
    case EntryType::kMarker:
      is_valid = DecodeAndApply<MarkerEntry>(fields);
      break;
    case EntryType::kWrite:
      is_valid = DecodeAndApply<WriteEntry>(fields);
      break;
    case EntryType::kPrepare:
      is_valid = uploads_.empty() ? ApplyPrepare(fields) : ApplyPrepareWithUploads(fields);
      break;
    case EntryType::kResolve:
      is_valid = DecodeAndApply<ResolveEntry>(fields);
      break;
    case EntryType::kForget:
      is_valid = DecodeAndApply<ForgetEntry>(fields);
      break;
    case EntryType::kTrimResults:
      is_valid = DecodeAndApply<TrimResultsEntry>(fields);
      break;
    case EntryType::kUpload:
      is_valid = DecodeAndApply<UploadEntry>(fields);
      break;
    case EntryType::kDropUpload:
      is_valid = DecodeAndApply<DropUploadEntry>(fields);
      break;
    case EntryType::kConfigureFeed:
      is_valid = DecodeAndApply<ConfigureFeedEntry>(fields);
      break;
    case EntryType::kTrimChanges:
      is_valid = DecodeAndApply<TrimChangesEntry>(fields);
      break;
  }
  undo_ = UndoWriter();
  if (is_valid) ++position_.index;
  return is_valid;
}

bool BucketState::Revert(std::string_view undo_record) {
  const std::optional<CopyPosition> position = DecodeUndoPosition(undo_record);
  if (!position || position->index + 1 != position_.index) return false;
  for (ImageEncoder* encoder : encoders_) encoder->PreserveResults();
  return VisitUndoSteps(undo_record, [this](const UndoStep& step) {
    return std::visit([this](const auto& fields) { return this->RunUndoStep(fields); }, step);
  });
}

bool BucketState::RevertInSlices(absl::Cord undo_record) {
  const std::optional<CopyPosition> position = DecodeUndoPosition(undo_record);
  if (!position || position->index + 1 != position_.index) return false;
  for (ImageEncoder* encoder : encoders_) encoder->PreserveResults();
  return ConsumeUndoSteps(std::move(undo_record), [this](const UndoStep& step) {
    return std::visit([this](const auto& fields) { return this->RunUndoStep(fields); }, step);
  });
}

Epoch BucketState::GetForcedEpoch() const {
  return static_cast<Epoch>(position_.index >> kForcedIndexShift);
}

const PreparedWrite* BucketState::FindPreparedWrite(const AttemptId& attempt) const {
  const auto iterator = prepared_writes_.find(attempt);
  return iterator == prepared_writes_.end() ? nullptr : &iterator->second;
}

const OutcomeRecord* BucketState::FindOutcome(const AttemptId& attempt) const {
  const auto iterator = outcomes_.find(attempt);
  return iterator == outcomes_.end() ? nullptr : &iterator->second;
}

const PreparedWrite* BucketState::FindLock(std::string_view key, LockMode mode) const {
  if (locks_.empty()) return nullptr;
  const bool is_bucket_wide = IsPlanted(PlantedBug::kBucketWideLocks);
  const auto iterator =
      is_bucket_wide ? locks_.begin() : locks_.lower_bound({HashBytes(key), key, 0});
  if (iterator == locks_.end() ||
      (std::get<std::string_view>(iterator->first) != key && !is_bucket_wide)) {
    return nullptr;
  }
  const KeyLock& lock = iterator->second;
  return mode == LockMode::kShared && lock.mode == mode ? nullptr : lock.owner;
}

template <typename Entry>
bool BucketState::DecodeAndApply(std::string_view fields) {
  Entry entry;
  return Decode(fields, entry) && ApplyEntry(entry);
}

bool BucketState::ApplyEntry(const MarkerEntry& entry) {
  position_.marker_epoch = entry.epoch;
  for (const UploadEntry& upload : uploads_.ListUploads()) ApplyEntry(DropUploadEntry{upload.id});
  if (entry.is_forced) {
    position_.index = std::max(position_.index, LogIndex{entry.epoch} << kForcedIndexShift);
    results_.MarkIncompleteBefore(entry.epoch);
    UpdateMinVersion();
    if (change_log_ != nullptr) StartChangeLog();
  }
  return true;
}

// A copy that is recovered by force may hold uncommitted writes, whose versions a lost epoch gave
// to other values. So its keys take the index before the forced marker, which no entry has.
void BucketState::UpdateMinVersion() {
  if (IsPlanted(PlantedBug::kForcedEpochKeepsVersions)) return;
  table_.set_min_version(position_.index >> kForcedIndexShift << kForcedIndexShift);
}

bool BucketState::ApplyEntry(WriteEntry& entry) {
  if (!AreValidMutations(entry.mutations, uploads_)) return false;
  const std::string_view results = entry.result ? entry.result->results : std::string_view();
  ByteBuffer& changes = changed_keys_buffer;
  ApplyMutations(entry.mutations, position_.index + 1, results, changes);
  if (IsFeedOn()) RecordWrite(entry, changes.view());
  if (entry.result) results_.Append(*entry.result);
  if (entry.decision) {
    const bool keeps_results = entry.decision->results_bucket.has_value();
    AddOutcome(*std::move(entry.decision), keeps_results ? results : "");
  }
  return true;
}

bool BucketState::ApplyEntry(const ResolveEntry& entry) {
  const auto iterator = prepared_writes_.find(entry.attempt);
  if (iterator == prepared_writes_.end()) return true;
  const PreparedWrite& prepared = iterator->second;
  const bool has_deferred_mutations = !entry.deferred_mutations.empty();
  if (has_deferred_mutations && !AreValidMutations(entry.deferred_mutations)) return false;
  if (entry.is_commit) {
    ByteBuffer& changes = changed_keys_buffer;
    ApplyMutations(prepared.entry.mutations, prepared.index, entry.results, changes, entry.time);
    if (has_deferred_mutations) {
      ApplyMutations(entry.deferred_mutations, prepared.index, {}, changes);
    }
    if (IsFeedOn()) RecordCommit(prepared, changes.view());
  }
  if (entry.is_commit && (entry.attempt.is_one_round() || entry.attempt.is_recoverable)) {
    AddOutcome(
        {.attempt = entry.attempt, .participants = prepared.entry.buckets, .time = entry.time},
        prepared.entry.result_sources.empty() ? "" : prepared.entry.result.results);
  }
  undo_.AddStep(undo::RestorePreparedWrite{prepared.index, prepared.encoded_entry});
  ErasePreparedWrite(iterator);
  return true;
}

bool BucketState::ApplyEntry(const ForgetEntry& entry) {
  if (const auto iterator = outcomes_.find(entry.attempt); iterator != outcomes_.end()) {
    OutcomeRecord& outcome = iterator->second;
    pending_bytes_ -= outcome.CountBytes();
    if (undo_.is_enabled()) {
      undo_.AddStep(undo::RestoreOutcome{std::move(outcome.decision), outcome.results});
    }
    outcomes_.erase(iterator);
  }
  return true;
}

bool BucketState::ApplyEntry(const TrimResultsEntry& entry) {
  for (ImageEncoder* encoder : encoders_) encoder->PreserveResults();
  for (const std::string_view records : results_.GetOldestBytes(entry.result_count)) {
    undo_.AddStep(undo::RestoreOldestResults{results_.horizon(), records});
  }
  results_.DropOldest(entry.result_count);
  return true;
}

bool BucketState::ApplyEntry(const UploadEntry& entry) {
  const std::optional<UploadEntry> previous = uploads_.Find(entry.id);
  undo_.AddStep(undo::TruncateUpload{entry.id, previous ? previous->bytes.size() : 0});
  return uploads_.AddPart(entry);
}

bool BucketState::ApplyEntry(const DropUploadEntry& entry) {
  if (const auto upload = uploads_.Find(entry.id)) undo_.AddStep(undo::RestoreUpload{*upload});
  uploads_.Truncate(entry.id, 0);
  return true;
}

bool BucketState::ApplyPrepareWithUploads(std::string_view fields) {
  PrepareEntry entry;
  ByteBuffer mutations;
  std::vector<UploadId> upload_ids;
  const auto add_mutation = [&](const Mutation& mutation, UploadId upload_id) {
    Encoder(mutations).Write(mutation);
    if (upload_id != 0) upload_ids.push_back(upload_id);
  };
  if (!Decode(fields, entry) || !VisitMutations(entry.mutations, uploads_, add_mutation)) {
    return false;
  }
  entry.mutations = mutations.view();
  ByteBuffer expanded_fields;
  Encoder(expanded_fields).Write(entry);
  if (!ApplyPrepare(expanded_fields.view())) return false;
  for (const UploadId id : upload_ids) ApplyEntry(DropUploadEntry{id});
  return true;
}

bool BucketState::ApplyPrepare(std::string_view fields) {
  const PreparedWrite* prepared = AddPreparedWrite(fields, position_.index + 1);
  if (prepared == nullptr) return false;
  undo_.AddStep(undo::DropPreparedWrite{prepared->entry.attempt});
  if (prepared->entry.attempt.is_one_round()) results_.Append(prepared->entry.result);
  return true;
}

bool BucketState::RunUndoStep(const undo::RestoreCounters& step) {
  position_ = step.position;
  table_.set_last_delete_version(step.last_delete_version);
  while (results_.size() > step.result_count) results_.DropNewest();
  return true;
}

bool BucketState::RunUndoStep(const undo::ApplyMutation& step) {
  if (step.mutation.type > MutationType::kHashDelete) return false;
  ApplyMutation(step.mutation, step.version, {});
  return true;
}

bool BucketState::RunUndoStep(const undo::TruncateValue& step) {
  const RecordView view = table_.Find(step.key);
  if (view.type != ValueType::kString) return false;
  const std::string_view prefix = view.value.substr(0, step.byte_count);
  ApplyMutation({MutationType::kPut, step.key, {}, prefix, view.expiry_ms}, step.version, {});
  return true;
}

bool BucketState::RunUndoStep(const undo::RestoreOldestResults& step) {
  results_.set_horizon(step.horizon);
  return results_.PrependEncoded(step.records);
}

bool BucketState::RunUndoStep(const undo::DropPreparedWrite& step) {
  const auto iterator = prepared_writes_.find(step.attempt);
  if (iterator == prepared_writes_.end()) return false;
  ErasePreparedWrite(iterator);
  return true;
}

bool BucketState::RunUndoStep(const undo::RestorePreparedWrite& step) {
  return AddPreparedWrite(step.encoded_entry, step.index) != nullptr;
}

bool BucketState::RunUndoStep(const undo::DropOutcome& step) {
  return ApplyEntry(ForgetEntry{step.attempt});
}

bool BucketState::RunUndoStep(const undo::RestoreOutcome& step) {
  AddOutcome(step.decision, step.results);
  return true;
}

bool BucketState::RunUndoStep(const undo::TruncateUpload& step) {
  uploads_.Truncate(step.id, step.byte_count);
  return true;
}

bool BucketState::RunUndoStep(const undo::RestoreUpload& step) {
  return uploads_.AddPart(step.upload);
}

bool BucketState::RunUndoStep(const undo::RestoreUploadFromKey& step) {
  const std::string_view value = table_.Find(step.key).value;
  return uploads_.AddPart({step.id, value.size(), value});
}

void BucketState::ErasePreparedWrite(PreparedWrites::iterator iterator) {
  const PreparedWrite& prepared = iterator->second;
  for (const Locks::iterator lock : prepared.locks) locks_.erase(lock);
  pending_bytes_ -= prepared.encoded_entry.size() + prepared.reserved_bytes;
  prepared_writes_.erase(iterator);
}

const PreparedWrite* BucketState::AddPreparedWrite(std::string_view fields, LogIndex index) {
  AttemptId attempt;
  if (!Decoder(fields).Read(attempt)) return nullptr;
  const auto [iterator, is_new] = prepared_writes_.try_emplace(attempt);
  if (!is_new) return nullptr;
  PreparedWrite& prepared = iterator->second;
  prepared.index = index;
  prepared.encoded_entry.assign(fields);
  bool has_conflict = false;
  const auto lock_written_key = [&](const Mutation& mutation, UploadId /*id*/) {
    has_conflict |= !AddLock(prepared, mutation.key, LockMode::kExclusive);
    if (mutation.type == MutationType::kLock) prepared.reserved_bytes += mutation.reserved_bytes;
  };
  const bool is_valid = Decode(prepared.encoded_entry, prepared.entry) &&
                        VisitMutations(prepared.entry.mutations, {}, lock_written_key) &&
                        !has_conflict &&
                        std::ranges::all_of(prepared.entry.keys, [&](std::string_view key) {
                          return AddLock(prepared, key, LockMode::kShared);
                        });
  pending_bytes_ += prepared.encoded_entry.size() + prepared.reserved_bytes;
  if (is_valid) return &prepared;
  ErasePreparedWrite(iterator);
  return nullptr;
}

// The exclusive locks of a prepared write are added before its shared ones.
bool BucketState::AddLock(PreparedWrite& prepared, std::string_view key, LockMode mode) {
  if (!prepared.locks.empty() && std::get<std::string_view>(prepared.locks.back()->first) == key) {
    return true;
  }
  const uint64_t hash = HashBytes(key);
  const auto first = locks_.lower_bound({hash, key, 0});
  if (first != locks_.end() && std::get<std::string_view>(first->first) == key) {
    if (first->second.owner == &prepared) return true;
    if (first->second.mode == LockMode::kExclusive || mode == LockMode::kExclusive) return false;
  }
  const size_t lock_count = locks_.size();
  const auto lock =
      locks_.try_emplace(first, {hash, key, prepared.index}, KeyLock{&prepared, mode});
  if (locks_.size() > lock_count) prepared.locks.push_back(lock);
  return true;
}

void BucketState::AddOutcome(CommitDecision decision, std::string_view results) {
  const AttemptId attempt = decision.attempt;
  const auto [iterator, is_new] = outcomes_.try_emplace(attempt);
  if (!is_new) return;
  undo_.AddStep(undo::DropOutcome{attempt});
  OutcomeRecord& outcome = iterator->second;
  outcome.decision = std::move(decision);
  if (!results.empty()) outcome.results = results;
  pending_bytes_ += outcome.CountBytes();
}

void BucketState::ApplyMutations(std::string_view mutations, LogIndex version,
                                 std::string_view results, ByteBuffer& changes,
                                 const CommitTime& time) {
  VisitMutations(mutations, uploads_, [&](const Mutation& logged, UploadId upload_id) {
    if (logged.type == MutationType::kLock) return;
    const Mutation mutation = time.ResolveExpiry(logged);
    if (undo_.is_enabled()) undo_.AddInverse(table_, mutation);
    ApplyMutation(mutation, version, results);
    if (IsFeedOn()) AppendChangedKey(mutation, changes);
    if (upload_id == 0) return;
    if (mutation.type == MutationType::kPut) {
      undo_.AddStep(undo::RestoreUploadFromKey{upload_id, mutation.key});
      uploads_.Truncate(upload_id, 0);
    } else {
      ApplyEntry(DropUploadEntry{upload_id});
    }
  });
}

void BucketState::ApplyMutation(const Mutation& mutation, LogIndex version,
                                std::string_view results) {
  if (!encoders_.empty() || table_digest_ != nullptr) [[unlikely]] {
    NotifyScans(mutation);
  }
  if (key_observer_ != nullptr) key_observer_->OnKeyChanging(table_, mutation);
  table_.Apply(mutation, version, results);
}

void BucketState::NotifyScans(const Mutation& mutation) {
  // An encoder may remove itself from the list.
  for (auto next = encoders_.begin(); next != encoders_.end();) (*next++)->PreserveRecord(mutation);
  if (table_digest_ == nullptr) return;
  table_digest_->RemoveRecord(table_, mutation.key);
  if (table_digest_->changed_key_count() > kMaxDigestChangedKeyCount) table_digest_.reset();
}

void BucketState::EncoderList::CancelAll() {
  while (!empty()) front()->Detach();
}

void BucketState::EncodeMetadata(Encoder& encoder) const {
  encoder.Write(position_);
  const std::vector<UploadEntry> uploads = uploads_.ListUploads();
  const bool has_locks = !IsPlanted(PlantedBug::kImageOmitsLocks);
  encoder.Write(uploads.size() + (has_locks ? prepared_writes_.size() : 0) +
                (change_log_ != nullptr ? 1 : 0));
  if (change_log_ != nullptr) {
    encoder.Write(kImageChangeLogIndex, change_log_->header, GetChangeBytes());
  }
  for (const UploadEntry& upload : uploads) encoder.Write(kImageUploadIndex, upload);
  if (has_locks) {
    for (const auto& [attempt, prepared] : prepared_writes_) {
      encoder.Write(prepared.index, prepared.encoded_entry);
    }
  }
  encoder.Write(outcomes_.size());
  for (const auto& [attempt, outcome] : outcomes_) {
    encoder.Write(outcome.decision, outcome.results);
  }
  encoder.Write(GetImageResults().horizon(), GetImageResults().byte_count());
}

const ResultLog& BucketState::GetImageResults() const {
  static const ResultLog kNoResults;
  return IsPlanted(PlantedBug::kImageOmitsResults) ? kNoResults : results_;
}

void BucketState::EncodeImage(ByteBuffer& output) const {
  constexpr size_t kSliceBytes = size_t{64} << 10U;
  ImageEncoder encoder(*this);
  output.Reserve(encoder.image_bytes());
  while (!encoder.is_done()) output.Append(encoder.EncodeSlice(kSliceBytes));
}

std::unique_ptr<BucketState> BucketState::DecodeImage(std::string_view image) {
  ImageDecoder decoder;
  decoder.DecodeSlice(image);
  return decoder.is_complete() ? decoder.TakeState() : nullptr;
}

uint64_t BucketState::ComputeDigest() const {
  const std::unique_ptr<TableDigest> started = std::move(table_digest_);
  ByteBuffer buffer;
  Encoder encoder(buffer);
  EncodeMetadata(encoder);
  const size_t metadata_bytes = buffer.size();
  buffer.Reserve(GetImageResults().byte_count());
  while (buffer.size() - metadata_bytes < GetImageResults().byte_count()) {
    buffer.Append(GetImageResults().GetBytes(buffer.size() - metadata_bytes));
  }
  if (change_log_ != nullptr) encoder.Write(HashBytes(std::string(change_log_->bytes)));
  encoder.Write(started != nullptr ? started->Finish(table_) : TableDigest().Finish(table_));
  return HashBytes(buffer.view());
}

bool BucketState::AdvanceDigest() const {
  if (table_.encoded_byte_count() <= kDigestSliceBytes) return true;
  if (table_digest_ == nullptr) table_digest_ = std::make_unique<TableDigest>();
  return table_digest_->Advance(table_, kDigestSliceBytes);
}

}  // namespace pairkv
