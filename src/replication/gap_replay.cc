#include "replication/gap_replay.h"

#include <map>
#include <string>
#include <tuple>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "replication/preimage_entry.h"

namespace pairkv {
namespace {

class GapReplay {
 public:
  GapReplay(SuffixView suffix, BucketState& state) : suffix_(suffix), state_(state) {}

  void ReplaySuffix() {
    ApplyEntry(MarkerEntry{suffix_.start.marker_epoch});  // Drops the uploads of `state_`.
    SuffixView remainder = suffix_;
    while (std::optional<std::string_view> entry = remainder.PopEntry()) {
      if (const auto preimage = DecodeEntry<PreimageEntry>(*entry)) {
        ReplayWrite({preimage->mutations});
        for (const std::string_view fields : preimage->prepared_writes) {
          if (PrepareEntry prepare; Decode(fields, prepare)) DeferPrepare(prepare);
        }
        entry = preimage->entry;
      }
      ReplayEntry(*entry);
    }
    while (!deferred_prepares_.empty()) ApplyDeferredPrepare(deferred_prepares_.begin()->first);
  }

 private:
  struct DeferredPrepare {
    PrepareEntry entry;
    std::string mutations;  // With the values of its uploads.
  };

  template <typename Entry>
  void ApplyEntry(const Entry& entry) {
    std::ignore = state_.Apply(EncodeToString(Entry::kType, entry));
  }

  void ReplayEntry(std::string_view entry) {
    if (const auto write = DecodeEntry<WriteEntry>(entry)) {
      ReplayWrite(*write);
    } else if (const auto prepare = DecodeEntry<PrepareEntry>(entry)) {
      DeferPrepare(*prepare);
    } else if (auto resolve = DecodeEntry<ResolveEntry>(entry)) {
      if (resolve->is_commit) ApplyDeferredPrepare(resolve->attempt);
      deferred_prepares_.erase(resolve->attempt);
      // Whole values are exact even if their prepare was in the gap.
      const std::string_view deferred_mutations = std::exchange(resolve->deferred_mutations, {});
      ApplyEntry(*resolve);
      if (!deferred_mutations.empty()) ReplayWrite({deferred_mutations});
    } else if (const auto upload = DecodeEntry<UploadEntry>(entry);
               !upload || upload->id > suffix_.start.index) {
      std::ignore = state_.Apply(entry);
    }
  }

  void ReplayWrite(WriteEntry write) {
    const std::string mutations = SelectMutations(ExpandUploads(write.mutations));
    write.mutations = mutations;
    ApplyEntry(write);
  }

  // The preimages of a prepare from before the failover follow it, so it is applied only when it
  // commits or the suffix ends.
  void DeferPrepare(const PrepareEntry& prepare) {
    deferred_prepares_[prepare.attempt] = {prepare, ExpandUploads(prepare.mutations)};
  }

  void ApplyDeferredPrepare(AttemptId attempt) {
    const auto deferred = deferred_prepares_.extract(attempt);
    if (deferred.empty()) return;
    ApplyEntry(ResolveEntry{attempt, /*is_commit=*/false});  // `state_` may have it too.
    PrepareEntry& prepare = deferred.mapped().entry;
    for (const std::string_view key : prepare.keys) DropStaleLocks(key, LockMode::kShared);
    const std::string mutations = SelectMutations(deferred.mapped().mutations);
    prepare.mutations = mutations;
    ApplyEntry(prepare);
  }

  // Returns `mutations` with the values of their uploads, and consumes those. If an upload began
  // before the suffix, the result is empty, and none of the keys is covered any longer.
  std::string ExpandUploads(std::string_view mutations) {
    ByteBuffer expanded;
    bool has_all_values = true;
    std::optional<UploadEntry> upload;
    const MutationList list = DecodeMutations(mutations);
    for (Mutation mutation : list) {
      if (mutation.type == MutationType::kUseUpload) {
        upload = state_.uploads().Find(mutation.upload_id);
        has_all_values &= upload && upload->is_complete();
        continue;
      }
      if (upload) mutation.value = upload->bytes;
      Encoder(expanded).Write(mutation);
      if (upload) ApplyEntry(DropUploadEntry{upload->id});
      upload.reset();
    }
    if (has_all_values) return std::string(expanded.view());
    for (const Mutation& mutation : list) {
      if (mutation.type != MutationType::kUseUpload) covered_keys_.erase(std::string(mutation.key));
    }
    return {};
  }

  // Returns those of `mutations` whose result is exact, and unlocks their keys.
  std::string SelectMutations(std::string_view mutations) {
    ByteBuffer selected;
    for (Mutation mutation : DecodeMutations(mutations)) {
      if (ReplacesKey(mutation.type)) {
        covered_keys_.insert(std::string(mutation.key));
      } else if (IsPartialMutation(mutation.type) &&
                 !covered_keys_.contains(std::string(mutation.key))) {
        continue;
      }
      // Its version is an index of the original log.
      if (mutation.type == MutationType::kPutAtVersion) mutation.type = MutationType::kPut;
      DropStaleLocks(mutation.key, LockMode::kExclusive);
      Encoder(selected).Write(mutation);
    }
    return std::string(selected.view());
  }

  // A prepared write of `state_` that conflicts with the suffix was resolved in the gap. A second
  // commit would overwrite later values.
  void DropStaleLocks(std::string_view key, LockMode mode) {
    while (const PreparedWrite* owner = state_.FindLock(key, mode)) {
      ApplyEntry(ResolveEntry{owner->entry.attempt, /*is_commit=*/false});
    }
  }

  const SuffixView suffix_;
  BucketState& state_;
  absl::flat_hash_set<std::string> covered_keys_;
  std::map<AttemptId, DeferredPrepare> deferred_prepares_;
};

}  // namespace

void ReplayAcrossGap(SuffixView suffix, BucketState& state) {
  GapReplay(suffix, state).ReplaySuffix();
}

}  // namespace pairkv
