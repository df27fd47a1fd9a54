#include "replication/preimage_tracker.h"

#include <algorithm>

#include "protocol/keys.h"
#include "replication/preimage_entry.h"

namespace pairkv {
namespace {

void AppendPreimage(const KeyTable& table, std::string_view key, ByteBuffer& output) {
  const RecordView view = table.Find(key);
  Mutation mutation{MutationType::kPut, key, {}, view.value, view.expiry_ms};
  ByteBuffer fields;
  if (view.type == ValueType::kNone) {
    mutation.type = MutationType::kDelete;
  } else if (view.type == ValueType::kHash) {
    view.ForEachField([&](std::string_view field, std::string_view value) {
      Encoder(fields).Write(field, value);
    });
    mutation.type = MutationType::kPutHash;
    mutation.value = fields.view();
  }
  Encoder(output).Write(mutation);
}

}  // namespace

bool PreimageTracker::CanCoverSuffix(const BucketState& state, SuffixView suffix) {
  PreimageTracker tracker;
  tracker.CoverSuffix(state, suffix, kMaxInitialBytes);
  return !tracker.has_omissions_;
}

PreimageTracker::Preimages PreimageTracker::CoverSuffix(const BucketState& state, SuffixView suffix,
                                                        size_t max_bytes) {
  marker_index_ = state.position().index;
  const KeyTable& table = state.table();
  const auto try_reserve_bytes = [&](size_t byte_count) {
    if (byte_count > max_bytes) {
      has_omissions_ = true;
      return false;
    }
    max_bytes -= byte_count;
    return true;
  };
  Preimages preimages;
  KeySet uncovered_keys = ScanSuffix(suffix);
  for (const auto& [attempt, prepared] : state.prepared_writes()) {
    if (try_reserve_bytes(prepared.encoded_entry.size() +
                          CountPreimageBytes(table, prepared.entry.mutations))) {
      preimages.mutations.Append(CoverEntry(state, prepared.entry).view());
      preimages.prepared_writes.push_back(prepared.encoded_entry);
      continue;
    }
    // A replay may skip the commit of an omitted write, which would leave these preimages stale.
    for (const Mutation& mutation : DecodeMutations(prepared.entry.mutations)) {
      uncovered_keys.erase(mutation.key);
    }
  }
  for (const std::string_view key : uncovered_keys) {
    if (!covered_key_hashes_.contains(HashBytes(key)) &&
        try_reserve_bytes(key.size() + table.Find(key).GetValueBytes())) {
      preimages.mutations.Append(CoverKeys(table, {key}).view());
    }
  }
  return preimages;
}

PreimageTracker::KeySet PreimageTracker::ScanSuffix(SuffixView suffix) {
  KeySet uncovered_keys;
  const auto uses_earlier_upload = [start_index = suffix.start.index](const Mutation& mutation) {
    return mutation.type == MutationType::kUseUpload && mutation.upload_id <= start_index;
  };
  while (std::optional<std::string_view> entry = suffix.PopEntry()) {
    if (const auto preimage = DecodeEntry<PreimageEntry>(*entry)) {
      MarkReplacedKeys(preimage->mutations);
      entry = preimage->entry;
    }
    const auto write = DecodeEntry<WriteEntry>(*entry);
    const auto prepare = DecodeEntry<PrepareEntry>(*entry);
    if (!write && !prepare) continue;
    const std::string_view mutations = write ? write->mutations : prepare->mutations;
    if (const MutationList list = DecodeMutations(mutations);
        std::ranges::any_of(list, uses_earlier_upload)) {
      for (const Mutation& mutation : list) {
        if (mutation.type == MutationType::kUseUpload) continue;
        covered_key_hashes_.erase(HashBytes(mutation.key));
        uncovered_keys.insert(mutation.key);
      }
    } else {
      uncovered_keys.merge(FindUncoveredKeys(mutations));
      if (write) MarkReplacedKeys(mutations);
    }
  }
  return uncovered_keys;
}

ByteBuffer PreimageTracker::CoverEntry(const BucketState& state, const WriteEntry& entry) {
  ByteBuffer preimages = CoverKeys(state.table(), FindUncoveredKeys(entry.mutations));
  MarkReplacedKeys(entry.mutations);
  return preimages;
}

// The transaction may be acknowledged before its ResolveEntry, so the preimages cannot wait.
ByteBuffer PreimageTracker::CoverEntry(const BucketState& state, const PrepareEntry& entry) {
  return CoverKeys(state.table(), FindUncoveredKeys(entry.mutations));
}

ByteBuffer PreimageTracker::CoverEntry(const BucketState& state, const ResolveEntry& entry) {
  const PreparedWrite* prepared = state.FindPreparedWrite(entry.attempt);
  if (entry.is_commit && prepared != nullptr && prepared->index > marker_index_) {
    MarkReplacedKeys(prepared->entry.mutations);
  }
  return {};
}

size_t PreimageTracker::CountPreimageBytes(const KeyTable& table,
                                           std::string_view mutations) const {
  size_t byte_count = 0;
  for (const std::string_view key : FindUncoveredKeys(mutations)) {
    byte_count += table.Find(key).GetValueBytes();
  }
  return byte_count;
}

PreimageTracker::KeySet PreimageTracker::FindUncoveredKeys(std::string_view mutations) const {
  KeySet uncovered_keys;
  const MutationList list = DecodeMutations(mutations);
  if (std::ranges::none_of(list, IsPartialMutation, &Mutation::type)) return uncovered_keys;
  KeySet replaced_keys;
  for (const Mutation& mutation : list) {
    if (ReplacesKey(mutation.type)) {
      replaced_keys.insert(mutation.key);
    } else if (IsPartialMutation(mutation.type) && !replaced_keys.contains(mutation.key) &&
               !covered_key_hashes_.contains(HashBytes(mutation.key))) {
      uncovered_keys.insert(mutation.key);
    }
  }
  return uncovered_keys;
}

ByteBuffer PreimageTracker::CoverKeys(const KeyTable& table, const KeySet& keys) {
  ByteBuffer preimages;
  for (const std::string_view key : keys) {
    AppendPreimage(table, key, preimages);
    covered_key_hashes_.insert(HashBytes(key));
  }
  return preimages;
}

void PreimageTracker::MarkReplacedKeys(std::string_view mutations) {
  for (const Mutation& mutation : DecodeMutations(mutations)) {
    if (ReplacesKey(mutation.type)) covered_key_hashes_.insert(HashBytes(mutation.key));
  }
}

}  // namespace pairkv
