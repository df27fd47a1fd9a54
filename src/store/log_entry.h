// The entries of a bucket's log. An entry is its type followed by its fields; the encoding is part
// of the wire and disk formats.
#ifndef PAIRKV_STORE_LOG_ENTRY_H_
#define PAIRKV_STORE_LOG_ENTRY_H_

#include <algorithm>
#include <array>
#include <compare>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "common/codec.h"
#include "common/types.h"

namespace pairkv {

enum class MutationType : uint8_t {
  kPut,  // value, expiry_ms.
  // As kPut, with the transaction's results appended to the value. Formats 3 and 4 may have stored
  // a `field`, which is a bitmap that selects them.
  kPutWithResults,
  kDelete,
  kAppend,        // value.
  kSetExpiry,     // expiry_ms.
  kHashPut,       // field, value.
  kHashDelete,    // field. Deleting the last field deletes the key.
  kPutAtVersion,  // As kPut, with `version`.
  // Changes no key. It consumes the upload with `upload_id`, which becomes the value of the
  // next mutation. The IDs ascend within an entry.
  kUseUpload,
  kPutHash,  // value (see encoded_hash.h), expiry_ms.
  // As kSetExpiry, for a TTL that counts from `evaluation_time_ms`. The CommitTime of a
  // prepared write postpones it.
  kSetRelativeExpiry,
  // Changes nothing. It gives a key of a prepared write an exclusive lock, under which a
  // DeferredWrite may replace that key. The bucket counts `reserved_bytes` as used until then.
  kLock,
};

// The index of the first UploadEntry of a value.
using UploadId = LogIndex;

// A change to one key whose effect depends on neither a clock nor a condition.
struct Mutation {
  MutationType type = MutationType::kPut;
  std::string_view key;
  std::string_view field;
  std::string_view value;
  uint64_t expiry_ms = 0;
  LogIndex version = 0;  // The index of an earlier, empty entry.
  UploadId upload_id = 0;
  uint64_t evaluation_time_ms = 0;  // A Unix time.
  uint64_t reserved_bytes = 0;
  PAIRKV_FIELDS(type, key, field, value, expiry_ms)
  PAIRKV_FIELDS_IF(type >= MutationType::kPutAtVersion,
                   type == MutationType::kUseUpload           ? upload_id
                   : type == MutationType::kSetRelativeExpiry ? evaluation_time_ms
                   : type == MutationType::kLock              ? reserved_bytes
                                                              : version)
};

// The instant at which a two-phase commit takes effect.
struct CommitTime {
  uint64_t unix_time_ms = 0;  // On the clock of the home.
  uint64_t max_delay_ms = 0;  // From any evaluation. It limits the effect of a clock offset.
  PAIRKV_FIELDS(unix_time_ms, max_delay_ms)

  uint64_t GetDelayMs(uint64_t evaluation_time_ms) const {
    return std::min(unix_time_ms - std::min(unix_time_ms, evaluation_time_ms), max_delay_ms);
  }
  // Converts a kSetRelativeExpiry to a kSetExpiry, and returns any other `mutation` unchanged.
  Mutation ResolveExpiry(const Mutation& mutation) const {
    if (mutation.type != MutationType::kSetRelativeExpiry) return mutation;
    return {.type = MutationType::kSetExpiry,
            .key = mutation.key,
            .expiry_ms = std::min<uint64_t>(
                mutation.expiry_ms + GetDelayMs(mutation.evaluation_time_ms), INT64_MAX)};
  }
};

// One try at a two-phase commit.
struct AttemptId {
  BucketId home = 0;
  Epoch epoch = 0;  // Of the home, or 0 in a one-round commit.
  uint64_t sequence = 0;
  uint64_t client_id = 0;  // Whose `sequence` it is. Only in a one-round commit.

  // The rest is false in a one-round commit.
  // The participants keep a record of the commit, so the outcome survives the loss of the home.
  bool is_recoverable = false;
  bool has_commit_time = false;   // Its relative TTLs count from the CommitTime in its decision.
  bool locks_on_failure = false;  // A participant whose evaluation fails takes shared locks.
  bool accepts_partial_votes = false;
  bool is_unlocked_part = false;   // Its bucket may hold a locked part too, under another ID.
  bool has_token_records = false;  // Only from release 0.2.1.

  PAIRKV_FIELDS(home, epoch)
  template <typename Self>
  static void VisitMoreFields(Self& id, const auto& visit) {
    uint64_t packed = id.PackSequence();
    visit(packed);
    if constexpr (!std::is_const_v<Self>) id.UnpackSequence(packed);
    if (id.is_one_round()) visit(id.client_id);
  }

  // Format 4 encodes the booleans in the upper bits of `sequence`. An attempt may outlive that
  // format, so format 5 does the same, and adds its properties to the entries instead.
  static constexpr std::array<std::pair<bool AttemptId::*, unsigned>, 6> ListPackedBits() {
    return {{{&AttemptId::locks_on_failure, 47},
             {&AttemptId::has_commit_time, 48},
             {&AttemptId::has_token_records, 49},
             {&AttemptId::is_recoverable, 60},
             {&AttemptId::accepts_partial_votes, 61},
             {&AttemptId::is_unlocked_part, 62}}};
  }
  uint64_t PackSequence() const {
    static constexpr auto kBits = ListPackedBits();
    uint64_t packed = sequence;
#pragma GCC unroll 8
    for (const auto& [member, bit] : kBits) packed |= uint64_t{this->*member} << bit;
    return packed;
  }
  void UnpackSequence(uint64_t packed) {
    static constexpr auto kBits = ListPackedBits();
    const uint64_t flags = is_one_round() ? 0 : packed;
    uint64_t mask = 0;
#pragma GCC unroll 8
    for (const auto& [member, bit] : kBits) {
      this->*member = (flags >> bit & 1U) != 0;
      mask |= uint64_t{1} << bit;
    }
    sequence = packed & ~(flags & mask);
  }

  bool is_one_round() const { return epoch == 0; }
  bool has_extended_decision() const { return has_token_records || has_commit_time; }
  bool operator==(const AttemptId&) const = default;
  // Images list attempts in this order, so it is part of the format.
  std::strong_ordering operator<=>(const AttemptId& other) const {
    if (home != other.home) return home <=> other.home;
    if (epoch != other.epoch) return epoch <=> other.epoch;
    if (is_one_round() && sequence != other.sequence) return sequence <=> other.sequence;
    if (!is_one_round() && PackSequence() != other.PackSequence()) {
      return PackSequence() <=> other.PackSequence();
    }
    return client_id <=> other.client_id;
  }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const AttemptId& id) {
    return Hash::combine(std::move(hash), id.home, id.sequence, id.client_id);
  }
};

// Orders the results of one bucket without trusting a clock: an epoch has only one primary, and
// its node time is monotonic.
struct ResultStamp {
  Epoch epoch = 0;
  uint64_t node_time_ms = 0;
  PAIRKV_FIELDS(epoch, node_time_ms)
  auto operator<=>(const ResultStamp&) const = default;
};

struct StoredResult {
  ResultStamp stamp;
  uint64_t client_id = 0;
  uint64_t request_id = 0;
  std::string_view results;  // The body of the reply.
  PAIRKV_FIELDS(stamp, client_id, request_id, results)
};

// Release 0.2.1 stored these in decisions. They are only decoded and encoded again.
struct TokenReplacement {
  BucketId bucket = 0;
  std::string key;
  uint64_t reference_hash = 0;
  std::string value;
  PAIRKV_FIELDS(bucket, key, reference_hash, value)
};

// Mutations that the home computes after the votes. `bucket` has prepared a write of their keys.
// After a MutationType::kLock they replace the key, so that they need no preimage.
struct DeferredWrite {
  BucketId bucket = 0;
  std::string mutations;
  PAIRKV_FIELDS(bucket, mutations)
};

// `writes` are sorted by bucket. Returns no mutations if none is for `bucket`.
inline std::string_view FindDeferredMutations(const std::vector<DeferredWrite>& writes,
                                              BucketId bucket) {
  const auto write = std::ranges::lower_bound(writes, bucket, {}, &DeferredWrite::bucket);
  return write != writes.end() && write->bucket == bucket ? write->mutations : std::string_view();
}

// The home's decision to commit.
struct CommitDecision {
  // Format 4 has only the first two, as the tag of `results_bucket`.
  enum class Layout : uint8_t { kPlain, kResultsBucket, kFormat5 };

  AttemptId attempt;
  BucketList participants;
  // The participant with a MutationType::kPutWithResults, if any.
  std::optional<BucketId> results_bucket;
  std::vector<TokenReplacement> token_records;
  CommitTime time;
  std::vector<DeferredWrite> deferred_writes;  // Sorted by bucket. From format 5 on.

  PAIRKV_FIELDS(attempt, participants)
  template <typename Self>
  static void VisitMoreFields(Self& decision, const auto& visit) {
    Layout layout = decision.results_bucket ? Layout::kResultsBucket : Layout::kPlain;
    if (!decision.deferred_writes.empty()) layout = Layout::kFormat5;
    visit(layout);
    if (layout == Layout::kResultsBucket) {
      BucketId bucket = decision.results_bucket.value_or(0);
      visit(bucket);
      if constexpr (!std::is_const_v<Self>) decision.results_bucket = bucket;
    } else if (layout != Layout::kPlain) {
      visit(decision.results_bucket, decision.deferred_writes);
    }
    if (decision.attempt.has_extended_decision()) visit(decision.token_records, decision.time);
  }
};

enum class EntryType : uint8_t {
  kMarker,
  kWrite,
  kPrepare,
  kResolve,
  kForget,
  kTrimResults,
  kUpload,
  kDropUpload,
  kConfigureFeed,  // These two are from format 5 on.
  kTrimChanges,
};

// The time that the feed reports for a write. It is logged only while the feed is on.
struct FeedTime {
  uint64_t unix_time_ms = 0;
  PAIRKV_FIELDS(unix_time_ms)

  bool empty() const { return unix_time_ms == 0; }
};

struct MarkerEntry {
  static constexpr EntryType kType = EntryType::kMarker;
  Epoch epoch = 0;
  bool is_forced = false;  // Entries may have been lost, so indexes and results start anew.
  PAIRKV_FIELDS(epoch, is_forced)
};

struct WriteEntry {
  static constexpr EntryType kType = EntryType::kWrite;
  std::string_view mutations;  // Concatenated, without a count.
  std::optional<StoredResult> result;
  std::optional<CommitDecision> decision;
  FeedTime time;
  PAIRKV_FIELDS(mutations, result, decision)
  PAIRKV_TRAILING_FIELDS(time)  // From format 5 on.
};

struct PrepareEntry {
  static constexpr EntryType kType = EntryType::kPrepare;
  AttemptId attempt;
  absl::InlinedVector<std::string_view, 4> keys;  // To lock; may repeat.
  std::string_view mutations;
  StoredResult result;
  BucketList buckets;  // At the home, all buckets of the attempt. Elsewhere empty.
  // As PrepareOperations::result_sources. If it is not empty, the outcome keeps `result`.
  std::string_view result_sources;
  FeedTime time;
  PAIRKV_FIELDS(attempt, keys, mutations)
  PAIRKV_FIELDS_IF(attempt.is_one_round(), result, buckets)
  PAIRKV_TRAILING_FIELDS(result_sources, time)  // From format 5 on.
};

// Applies or discards a prepared write, and unlocks its keys. A one-round or recoverable commit
// leaves a decision.
struct ResolveEntry {
  static constexpr EntryType kType = EntryType::kResolve;
  AttemptId attempt;
  bool is_commit = false;
  std::string_view results;
  CommitTime time;
  std::string_view deferred_mutations;  // They follow the prepared ones, with the same version.
  PAIRKV_FIELDS(attempt, is_commit, results)
  PAIRKV_FIELDS_IF(attempt.has_commit_time, time)
  PAIRKV_TRAILING_FIELDS(deferred_mutations)  // From format 5 on.
};

// Drops a decision that every participant has applied durably.
struct ForgetEntry {
  static constexpr EntryType kType = EntryType::kForget;
  AttemptId attempt;
  PAIRKV_FIELDS(attempt)
};

// Drops the oldest stored results.
struct TrimResultsEntry {
  static constexpr EntryType kType = EntryType::kTrimResults;
  uint64_t result_count = 0;
  PAIRKV_FIELDS(result_count)
};

// Adds the next part to a value that a later entry of the epoch may use.
struct UploadEntry {
  static constexpr EntryType kType = EntryType::kUpload;
  UploadId id = 0;
  uint64_t value_bytes = 0;  // Of all parts.
  std::string_view bytes;
  PAIRKV_FIELDS(id, value_bytes, bytes)

  bool is_complete() const { return bytes.size() == value_bytes; }
};

struct DropUploadEntry {
  static constexpr EntryType kType = EntryType::kDropUpload;
  UploadId id = 0;
  PAIRKV_FIELDS(id)
};

// The same in all buckets, once a change has reached them.
struct FeedSettings {
  uint64_t generation = 0;       // Grows with each change. 0 before the first.
  uint64_t retention_bytes = 0;  // For the primaries of each node. 0 turns the feed off.
  PAIRKV_FIELDS(generation, retention_bytes)
  auto operator<=>(const FeedSettings&) const = default;

  bool is_on() const { return retention_bytes != 0; }
};

// Turning the feed on starts a new, empty change log. Turning it off keeps the records.
struct ConfigureFeedEntry {
  static constexpr EntryType kType = EntryType::kConfigureFeed;
  FeedSettings settings;
  PAIRKV_FIELDS(settings)
};

// Drops the oldest records of the change log.
struct TrimChangesEntry {
  static constexpr EntryType kType = EntryType::kTrimChanges;
  uint64_t byte_count = 0;
  uint64_t dropped_version = 0;  // The applied version of the last one.
  PAIRKV_FIELDS(byte_count, dropped_version)
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_LOG_ENTRY_H_
