// The entries of a bucket's log. An entry is its type followed by its fields; the encoding is part
// of the wire and disk formats.
#ifndef PAIRKV_STORE_LOG_ENTRY_H_
#define PAIRKV_STORE_LOG_ENTRY_H_

#include <algorithm>
#include <compare>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "common/codec.h"
#include "common/types.h"

namespace pairkv {

enum class MutationType : uint8_t {
  kPut,  // value, expiry_ms.
  // As kPut, with the transaction's results appended to the value. From format 3 on, a `field` that
  // is not empty selects them, as for OpCode::kStoreSelectedResults.
  kPutWithResults,
  kDelete,
  kAppend,        // value.
  kSetExpiry,     // expiry_ms.
  kHashPut,       // field, value.
  kHashDelete,    // field. Deleting the last field deletes the key.
  kPutAtVersion,  // As kPut, with `version`. From format 3 on.
  // Changes no key. It consumes the upload whose ID is `version`, which becomes the value of the
  // next mutation. The IDs ascend within an entry. From format 3 on.
  kUseUpload,
  kPutHash,  // value (see encoded_hash.h), expiry_ms. From format 4 on.
  // As kSetExpiry, for a TTL that counts from the Unix time in `version`. The CommitTime of a
  // prepared write postpones it. From format 4 on.
  kSetRelativeExpiry,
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
  PAIRKV_FIELDS(type, key, field, value, expiry_ms)
  PAIRKV_FIELDS_IF(type >= MutationType::kPutAtVersion, version)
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
            .expiry_ms =
                std::min<uint64_t>(mutation.expiry_ms + GetDelayMs(mutation.version), INT64_MAX)};
  }
};

// A prepared token may receive results of this size without a reservation. It is also the unit of a
// reservation.
inline constexpr size_t kUnreservedResultBytes = size_t{64} << 10U;

// One try at a two-phase commit.
struct AttemptId {
  // From format 4 on, these bits of a home's `sequence` are the size of a reservation.
  static constexpr unsigned kReservationShift = 50;
  static constexpr uint64_t kReservationMask = 0x3FF;
  static constexpr uint64_t kRecoverableBit = uint64_t{1} << 60U;   // From format 4 on.
  static constexpr uint64_t kTokenRecordsBit = uint64_t{1} << 49U;  // From format 4 on.
  static constexpr uint64_t kCommitTimeBit = uint64_t{1} << 48U;    // From format 4 on.

  BucketId home = 0;
  Epoch epoch = 0;  // Of the home, or 0 in a one-round commit.
  uint64_t sequence = 0;
  uint64_t client_id = 0;  // Whose `sequence` it is.
  PAIRKV_FIELDS(home, epoch, sequence)
  PAIRKV_FIELDS_IF(is_one_round(), client_id)

  bool is_one_round() const { return epoch == 0; }
  // Its outcome survives the loss of its home, because the participants keep a record of its
  // commit.
  bool is_recoverable() const { return !is_one_round() && (sequence & kRecoverableBit) != 0; }
  // See transaction/token_records.h.
  bool has_token_records() const { return !is_one_round() && (sequence & kTokenRecordsBit) != 0; }
  // Its participants' relative TTLs count from the CommitTime in its decision.
  bool has_commit_time() const { return !is_one_round() && (sequence & kCommitTimeBit) != 0; }
  bool has_extended_decision() const { return has_token_records() || has_commit_time(); }
  // The space that the bucket of the attempt's token reserves for the results.
  size_t GetReservedBytes() const {
    return is_one_round()
               ? 0
               : (sequence >> kReservationShift & kReservationMask) * kUnreservedResultBytes;
  }
  auto operator<=>(const AttemptId&) const = default;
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

// The complete record of one token of a merged transaction.
struct TokenReplacement {
  BucketId bucket = 0;
  std::string key;
  uint64_t reference_hash = 0;  // Of the only value that it may replace.
  std::string value;
  PAIRKV_FIELDS(bucket, key, reference_hash, value)
};

// The home's decision to commit.
struct CommitDecision {
  AttemptId attempt;
  BucketList participants;
  // The participant with a MutationType::kPutWithResults, if any.
  std::optional<BucketId> results_bucket;
  std::vector<TokenReplacement> token_records;  // Sorted by bucket.
  CommitTime time;
  PAIRKV_FIELDS(attempt, participants, results_bucket)
  PAIRKV_FIELDS_IF(attempt.has_extended_decision(), token_records, time)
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
  PAIRKV_FIELDS(mutations, result, decision)
};

struct PrepareEntry {
  static constexpr EntryType kType = EntryType::kPrepare;
  AttemptId attempt;
  absl::InlinedVector<std::string_view, 4> keys;  // To lock; may repeat.
  std::string_view mutations;
  StoredResult result;
  BucketList buckets;  // At the home, all buckets of the attempt. Elsewhere empty.
  PAIRKV_FIELDS(attempt, keys, mutations)
  PAIRKV_FIELDS_IF(attempt.is_one_round(), result, buckets)
};

// Applies or discards a prepared write, and unlocks its keys. A one-round or recoverable commit
// leaves a decision.
struct ResolveEntry {
  static constexpr EntryType kType = EntryType::kResolve;
  AttemptId attempt;
  bool is_commit = false;
  std::string_view results;
  CommitTime time;
  PAIRKV_FIELDS(attempt, is_commit, results)
  PAIRKV_FIELDS_IF(attempt.has_commit_time(), time)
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

// Adds the next part to a value that a later entry of the epoch may use. From format 3 on.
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

}  // namespace pairkv

#endif  // PAIRKV_STORE_LOG_ENTRY_H_
