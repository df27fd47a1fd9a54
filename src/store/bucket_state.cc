#include "store/bucket_state.h"

#include <algorithm>
#include <utility>

#include "common/planted_bug.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

// A forced epoch continues at index epoch << kForcedIndexShift, above any lost version.
constexpr unsigned kForcedIndexShift = 36;

bool AreValidMutations(std::string_view mutations) {
  Decoder decoder(mutations);
  for (Mutation mutation; !decoder.empty();) {
    if (!decoder.Read(mutation) || mutation.type > MutationType::kHashDelete) return false;
  }
  return true;
}

}  // namespace

bool BucketState::Apply(std::string_view entry) {
  Decoder decoder(entry);
  EntryType type{};
  if (!decoder.Read(type)) return false;
  const std::string_view fields = decoder.remaining();
  bool is_valid = false;
  switch (type) {
    case EntryType::kMarker:
      is_valid = DecodeAndApply<MarkerEntry>(fields);
      break;
    case EntryType::kWrite:
      is_valid = DecodeAndApply<WriteEntry>(fields);
      break;
    case EntryType::kPrepare:
      is_valid = AddPreparedWrite(fields, position_.index + 1);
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
  }
  if (is_valid) ++position_.index;
  return is_valid;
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
  const auto iterator = IsPlanted(PlantedBug::kBucketWideLocks) ? locks_.begin() : locks_.find(key);
  if (iterator == locks_.end()) return nullptr;
  const bool is_shared = mode == LockMode::kShared && iterator->second->GetLockMode() == mode;
  return is_shared ? nullptr : iterator->second;
}

template <typename Entry>
bool BucketState::DecodeAndApply(std::string_view fields) {
  Entry entry;
  return Decode(fields, entry) && ApplyEntry(entry);
}

bool BucketState::ApplyEntry(const MarkerEntry& entry) {
  position_.marker_epoch = entry.epoch;
  if (entry.is_forced) {
    position_.index = std::max(position_.index, LogIndex{entry.epoch} << kForcedIndexShift);
    results_.MarkIncompleteBefore(entry.epoch);
  }
  return true;
}

bool BucketState::ApplyEntry(const WriteEntry& entry) {
  if (!AreValidMutations(entry.mutations)) return false;
  const std::string_view results = entry.result ? entry.result->results : std::string_view();
  ApplyMutations(entry.mutations, position_.index + 1, results);
  if (entry.result) results_.Append(*entry.result);
  if (entry.decision) AddOutcome(*entry.decision, results);
  return true;
}

bool BucketState::ApplyEntry(const ResolveEntry& entry) {
  const auto iterator = prepared_writes_.find(entry.attempt);
  if (iterator == prepared_writes_.end()) return true;
  const PreparedWrite& prepared = iterator->second;
  if (entry.is_commit) ApplyMutations(prepared.entry.mutations, prepared.index, entry.results);
  for (const std::string_view key : prepared.entry.keys) {
    locks_.erase(std::find_if(locks_.lower_bound(key), locks_.end(),
                              [&](const auto& lock) { return lock.second == &prepared; }));
  }
  pending_bytes_ -= prepared.encoded_entry.size();
  prepared_writes_.erase(iterator);
  return true;
}

bool BucketState::ApplyEntry(const ForgetEntry& entry) {
  if (const auto iterator = outcomes_.find(entry.attempt); iterator != outcomes_.end()) {
    pending_bytes_ -= iterator->second.results.size();
    outcomes_.erase(iterator);
  }
  return true;
}

bool BucketState::ApplyEntry(const TrimResultsEntry& entry) {
  results_.DropOldest(entry.result_count);
  return true;
}

bool BucketState::AddPreparedWrite(std::string_view fields, LogIndex index) {
  AttemptId attempt;
  if (!Decoder(fields).Read(attempt)) return false;
  const auto [iterator, is_new] = prepared_writes_.try_emplace(attempt);
  if (!is_new) return false;
  PreparedWrite& prepared = iterator->second;
  prepared.index = index;
  prepared.encoded_entry = std::string(fields);
  const PrepareEntry& entry = prepared.entry;
  if (!Decode(prepared.encoded_entry, prepared.entry) || !AreValidMutations(entry.mutations) ||
      std::any_of(entry.keys.begin(), entry.keys.end(), [&](std::string_view key) {
        return FindLock(key, prepared.GetLockMode()) != nullptr;
      })) {
    prepared_writes_.erase(iterator);
    return false;
  }
  for (const std::string_view key : entry.keys) locks_.emplace(key, &prepared);
  pending_bytes_ += fields.size();
  return true;
}

void BucketState::AddOutcome(const CommitDecision& decision, std::string_view results) {
  const auto [iterator, is_new] = outcomes_.try_emplace(decision.attempt);
  if (!is_new) return;
  OutcomeRecord& outcome = iterator->second;
  outcome.decision = decision;
  if (decision.results_bucket) outcome.results = results;
  pending_bytes_ += outcome.results.size();
}

void BucketState::ApplyMutations(std::string_view mutations, LogIndex version,
                                 std::string_view results) {
  Decoder decoder(mutations);
  for (Mutation mutation; !decoder.empty() && decoder.Read(mutation);) {
    table_.Apply(mutation, version, results);
  }
}

void BucketState::EncodeMetadata(Encoder& encoder) const {
  encoder.Write(position_);
  if (IsPlanted(PlantedBug::kImageOmitsLocks)) {
    encoder.Write(size_t{0});
  } else {
    encoder.Write(prepared_writes_.size());
    for (const auto& [attempt, prepared] : prepared_writes_) {
      encoder.Write(prepared.index, prepared.encoded_entry);
    }
  }
  encoder.Write(outcomes_.size());
  for (const auto& [attempt, outcome] : outcomes_) {
    encoder.Write(outcome.decision, outcome.results);
  }
  if (IsPlanted(PlantedBug::kImageOmitsResults)) {
    ResultLog().EncodeImage(encoder);
  } else {
    results_.EncodeImage(encoder);
  }
}

void BucketState::EncodeImage(ByteBuffer& output) const {
  output.Reserve(GetImageBytes() + GetImageBytes() / 16);
  Encoder encoder(output);
  EncodeMetadata(encoder);
  table_.EncodeImage(encoder);
}

std::unique_ptr<BucketState> BucketState::DecodeImage(std::string_view image) {
  auto state = std::make_unique<BucketState>();
  Decoder decoder(image);
  size_t count = 0;
  for (decoder.Read(state->position_, count); count > 0; --count) {
    LogIndex index = 0;
    std::string_view fields;
    if (!decoder.Read(index, fields) || !state->AddPreparedWrite(fields, index)) return nullptr;
  }
  for (decoder.Read(count); count > 0; --count) {
    CommitDecision decision;
    std::string_view results;
    if (!decoder.Read(decision, results)) return nullptr;
    state->AddOutcome(decision, results);
  }
  if (!state->results_.DecodeImage(decoder) || !state->table_.DecodeImage(decoder) ||
      !decoder.empty()) {
    return nullptr;
  }
  return state;
}

uint64_t BucketState::ComputeDigest() const {
  ByteBuffer buffer;
  Encoder encoder(buffer);
  EncodeMetadata(encoder);
  encoder.Write(table_.ComputeDigest());
  return HashBytes(buffer.view());
}

}  // namespace pairkv
