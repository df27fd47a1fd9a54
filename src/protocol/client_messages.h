// Messages between a client and a node, on a ChannelKind::kClient channel.
#ifndef PAIRKV_PROTOCOL_CLIENT_MESSAGES_H_
#define PAIRKV_PROTOCOL_CLIENT_MESSAGES_H_

#include <string>
#include <string_view>
#include <vector>

#include "pairkv/operation.h"
#include "protocol/cluster_map.h"
#include "protocol/message_type.h"

namespace pairkv {

// How long a bucket keeps the result of a write for RequestKind::kResolve.
inline constexpr Duration kResultRetention = std::chrono::seconds(10);

// An Operation that borrows its strings. `key` is in stored form (keys.h).
struct OperationView {
  OpCode code = OpCode::kGet;
  uint8_t flags = 0;
  std::string_view key;
  std::string_view field;
  std::string_view value;
  int64_t number = 0;
  PAIRKV_FIELDS(code, flags, key, field, value, number)
};

// In the flags of a kCheckVersion with ExecuteMode::kRetriesFailedCheck. The caller reads its keys
// again before it retries, so the home keeps no lock for it and does not tell it a pending value.
inline constexpr uint8_t kRetryRereadsKeys = 1U << 0U;

// In the flags of the last operation of a write that joins several independent calls. The loss of
// the home then damages none of them that has no key there.
inline constexpr uint8_t kEndsMergedCalls = 1U << 7U;

// An OperationResult that borrows its value. For kHashGetAll, `value` is the items, each encoded
// as a string, without a count.
struct ResultView {
  bool found = false;
  uint8_t log2_write_rate = 0;  // 0 for a cold key, else log2 of its recent writes per second.
  uint64_t version = 0;
  int64_t number = 0;
  std::string_view value;
  PAIRKV_FIELDS(found, log2_write_rate, version, number, value)
};

enum class RequestKind : uint8_t {
  // Body: a sequence of OperationView. The request's bucket is the home. Operations in several
  // buckets run as a two-phase commit, even if all are reads. Later requests on the channel, except
  // kResolve, may overtake a large one.
  // Reply body: one ResultView for each operation, concatenated without a count.
  kExecute,
  // Body: ResolveBody. Sent to the home's current primary after a write got no reply or kUnknown.
  // Replies kOk with the original body, kNotApplied, kPending or kUnknown (expired). A kUnknown
  // with
  // kAppliedWithoutResults as its body says that the write applied, but its results were too large
  // to
  // store. The reply to such a write has them as its body, even with kUnknown.
  kResolve,
  // One bucket's part of a one-round commit; see docs/architecture.md. Body: PrepareHeader and
  // PrepareOperations. Replies as kExecute does, where kOk is the vote to commit, or with
  // kNotApplied. A node that cannot take it replies kInvalid with ErrorCode::kInvalidOperation.
  // With ExecuteMode::kRetriesFailedCheck, a failed kCheckVersion may report a ProvisionalVersion.
  kPrepare,
  // The outcome of a one-round commit. Body: FinishBody. It has no reply.
  kFinish,
  // Scans the user keys. Body: ListKeysBody. Reply body: KeyPage.
  kScanKeys,
  // No body; needs Role::kAdmin. Compares the two copies at one log index. Reply: VerifyReport.
  kVerify,
  // Needs Role::kAdmin. Body: RestoreRequest. Reply body: RestoreReply.
  kRestore,
  // Reads and confirmations for any number of a node's buckets; see batched_read.h. It never waits,
  // so one without items serves as a ping.
  kReadBuckets,
  // Counts the keys of all buckets of a node. Body: the most keys of a bucket that is counted, as a
  // varint. Reply body: NodeKeyCount.
  kCountNodeKeys,
  // Needs Role::kAdmin and format 5. Without a body it replies with a StandbyReport. Otherwise as
  // kExecute, for one OpCode::kReplay in each of some buckets, ascending from kStandbyHome.
  kStandby,
};

constexpr bool IsForOneBucket(RequestKind kind) {
  return kind != RequestKind::kReadBuckets && kind != RequestKind::kCountNodeKeys;
}

// How the home runs a RequestKind::kExecute. Unless the mode says otherwise, at least one operation
// is in the home.
enum class ExecuteMode : uint8_t {
  kPlain,
  // The caller retries a failed kCheckVersion at once, with the value from the reply. Such callers
  // queue for a contended key of the home, so the reply may be delayed. The version in such a reply
  // may be a ProvisionalVersion.
  kRetriesFailedCheck,
  // With at least one write and no operation in the home. A key that is not written takes no lock:
  // it is read twice while the others are locked, and a change is kConflict.
  kUnlocksReads,
  // The retry of a write after a conflict. In one bucket it waits briefly for a lock that it meets.
  // Across buckets the home runs such requests with common keys one after another, and needs none
  // of the keys.
  kFollowsConflict,
  // Reads in one bucket, whose epoch the caller confirms or whose versions a later commit checks.
  // The values are committed, but a replaced primary may return stale ones. A single kGet with
  // kAcceptProvisional may get a ProvisionalVersion.
  kUnconfirmed,
  kMax = kUnconfirmed,
};

struct Request {
  static constexpr MessageType kType = MessageType::kRequest;
  uint64_t id = 0;  // Unique for the client ID; each attempt has a new one.
  RequestKind kind = RequestKind::kExecute;
  BucketId bucket = 0;
  Epoch epoch = 0;
  std::string_view body;
  ExecuteMode mode = ExecuteMode::kPlain;
  PAIRKV_FIELDS(id, kind)
  PAIRKV_FIELDS_IF(IsForOneBucket(kind), bucket, epoch, mode)
  PAIRKV_TRAILING_BYTES(body)
};

struct ResolveBody {
  uint64_t request_id = 0;
  Epoch epoch = 0;  // Of the attempt.
  // The latest node_time_ms that the client had received on the attempt's channel before sending
  // it. If results stored since then have been dropped, the answer is kUnknown.
  uint64_t node_time_ms = 0;
  PAIRKV_FIELDS(request_id, epoch, node_time_ms)
};

inline constexpr size_t kMaxOneRoundBucketCount = 8;

struct PrepareHeader {
  BucketId home = 0;
  uint64_t sequence = 0;  // Grows with each attempt of the client.
  BucketList buckets;     // For the home, all buckets of the attempt. Otherwise empty.
  PAIRKV_FIELDS(home, sequence, buckets)
};

struct PrepareOperations {
  absl::InlinedVector<OperationView, 8> operations;
  // Only if the attempt has a token, whose bucket is then the home: for each operation of the whole
  // transaction, the index of its bucket in the home's PrepareHeader::buckets.
  std::string_view result_sources;
  PAIRKV_FIELDS(operations)
  PAIRKV_TRAILING_FIELDS(result_sources)  // From format 5 on.
};

struct FinishBody {
  BucketId home = 0;
  uint64_t sequence = 0;
  bool is_commit = false;
  std::string_view results;  // Of the transaction, for a home with a token.
  PAIRKV_FIELDS(home, sequence, is_commit)
  PAIRKV_TRAILING_FIELDS(results)  // From format 5 on.
};

struct ListKeysBody {
  uint32_t min_hash = 0;  // 0, or KeyPage::next_hash.
  PAIRKV_FIELDS(min_hash)
};

struct KeyPage {
  struct Item {
    std::string key;  // A user key, not escaped.
    ValueType type = ValueType::kNone;
    PAIRKV_FIELDS(key, type)
  };
  std::vector<Item> items;
  uint32_t next_hash = 0;  // 0 after the bucket's last page.
  PAIRKV_FIELDS(items, next_hash)
};

struct VerifyReport {
  bool is_equal = false;
  uint64_t key_count = 0;
  uint64_t prepared_count = 0;
  uint64_t outcome_count = 0;
  PAIRKV_FIELDS(is_equal, key_count, prepared_count, outcome_count)
};

inline constexpr std::string_view kAppliedWithoutResults = "applied";

// For kExecute, every code except kOk and kUnknown means that the attempt did not and will not
// apply. For kResolve, only kNotApplied says so of the original attempt.
enum class ReplyCode : uint8_t {
  kOk,
  kConflict,     // At failed_index. Body: ConflictBody, or empty.
  kCheckFailed,  // At failed_index. Body: the ResultView of the checked key or field.
  kInvalid,      // `error`, at failed_index.
  kWrongRoute,   // The node is not the active primary of this epoch. Body: its Route, or empty.
  kUnavailable,  // A participant did not vote in time, or a lock outlasted a read.
  kOverloaded,
  kUnknown,
  kPending,  // kResolve: the attempt is still running.
  kNotApplied,
};

// Returns true if another attempt would not help.
constexpr bool IsDefiniteFailure(ReplyCode code) {
  return code == ReplyCode::kCheckFailed || code == ReplyCode::kInvalid;
}

// The body of a ReplyCode::kConflict that has met a lock.
struct ConflictBody {
  bool has_owner = true;
  uint8_t log2_write_rate = 0;  // Of the locked key, as ResultView::log2_write_rate.
  Epoch owner_epoch = 0;        // Of the owner's home; 0 in a one-round commit.
  int64_t owner_home = 0;
  std::string owner_sequence;  // The encoded PrepareHeader::sequence of a one-round owner.
  PAIRKV_FIELDS(has_owner, log2_write_rate, owner_epoch, owner_home, owner_sequence)
};

struct Reply {
  static constexpr MessageType kType = MessageType::kReply;
  uint64_t id = 0;
  ReplyCode code = ReplyCode::kOk;
  ErrorCode error = ErrorCode::kNone;  // Unless the code is kOk.
  uint32_t failed_index = 0;           // Unless the code is kOk.
  uint32_t settled_distance = 0;       // Only with kOk. See settled_index.h.
  // For a one-bucket request without writes: a number that grows whenever one of its keys is
  // written, created or deleted. Multi-bucket reads compare it within an epoch.
  uint64_t read_stamp = 0;
  MapVersion map_version = 0;  // The node's; a client that is behind sends a MapRequest.
  uint64_t node_time_ms = 0;   // Monotonic within one run of the node.
  std::string_view body;
  PAIRKV_FIELDS(id, code, settled_distance, read_stamp, map_version, node_time_ms)
  PAIRKV_FIELDS_IF(code != ReplyCode::kOk, error, failed_index)
  PAIRKV_TRAILING_BYTES(body)
};

struct MapRequest {
  static constexpr MessageType kType = MessageType::kMapRequest;
  MapVersion base_version = 0;
  // If true, the reply waits up to 1 s until an epoch or a node has changed after
  // `base_version`. A later MapRequest on the channel replaces a waiting one.
  bool wait_for_change = false;
  PAIRKV_FIELDS(base_version, wait_for_change)
};

struct MapReply {
  static constexpr MessageType kType = MessageType::kMapReply;
  uint64_t node_time_ms = 0;
  MapVersion version = 0;    // Of the delta, so that a client need not unpack one that it has.
  std::string packed_delta;  // See packed_delta.h.
  std::string_view incarnation_tags;  // Of the delta's nodes; see incarnation_tags.h.
  PAIRKV_FIELDS(node_time_ms, version, packed_delta)
  PAIRKV_TRAILING_BYTES(incarnation_tags)
};

// Needs Role::kAdmin.
struct StatusRequest {
  static constexpr MessageType kType = MessageType::kStatusRequest;
  PAIRKV_FIELDS()
};

struct NodeStatus {
  static constexpr MessageType kType = MessageType::kStatusReply;
  struct Metric {
    std::string name;
    uint64_t value = 0;
    PAIRKV_FIELDS(name, value)
  };
  Member member;
  // Registered, in contact with a controller at least once, and with a working disk.
  bool is_ready = false;
  std::vector<std::string> controller_addresses;
  // primary_buckets, backup_buckets, copying_buckets, keys, data_bytes, log_bytes,
  // prepared_transactions, oldest_prepared_ms, outcome_records, result_records,
  // client_connections, map_version.
  std::vector<Metric> gauges;
  std::vector<Metric> counters;
  std::vector<Metric> hot_keys;  // The key and its writes per second, hottest first.
  PAIRKV_FIELDS(member, is_ready, controller_addresses, gauges, counters, hot_keys)
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_CLIENT_MESSAGES_H_
