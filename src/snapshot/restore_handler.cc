#include "snapshot/restore_handler.h"

#include <algorithm>
#include <span>

#include "common/format_version.h"
#include "protocol/keys.h"
#include "protocol/standby_marker.h"
#include "snapshot/encoded_record.h"
#include "snapshot/feed_server.h"
#include "store/token_horizon.h"
#include "store/token_time.h"

namespace pairkv {
namespace {

// The image of a bucket of this size is still copyable.
constexpr size_t kMaxOverfullBucketBytes = kMaxBucketBytes / 4 * 7;
constexpr size_t kMaxOverfullElementCount = 4 * kMaxBucketElementCount;
constexpr size_t kMaxEntryBytes = 2 * kMaxResultBytes;

std::optional<RestoreState> ReadRestoreState(const KeyTable& table) {
  RestoreState state;
  return Decode(table.Find(kRestoreStateKey).value, state) ? std::optional(state) : std::nullopt;
}

Mutation MakeStatePut(std::string_view encoded_state) {
  return {MutationType::kPut, kRestoreStateKey, {}, encoded_state};
}

bool HasLockFromRecoveredCopy(const KeyTable& table) {
  return IsLockedByRestore(table) && table.IsBelowMinVersion(kRestoreStateKey);
}

bool HasWriteAfterRestoreState(const KeyTable& table) {
  const LogIndex state_index = table.ToLogIndex(table.Find(kRestoreStateKey).version);
  bool has_write = false;
  table.records().VisitAll([&](const Record& record) {
    has_write |= record.GetView().version > state_index && record.GetKey() != kTokenTimeKey;
  });
  return has_write;
}

RestoreReply InspectBucket(const BucketState& state) {
  const KeyTable& table = state.table();
  // A request that is refused after its first token leaves the token time behind.
  const size_t time_count = table.Find(kTokenTimeKey).type != ValueType::kNone ? 1 : 0;
  RestoreReply reply{RestoreCode::kOk,
                     table.records().size() == time_count && state.prepared_writes().empty(),
                     ReadRestoreState(table)};
  // A resumed restore would lock the bucket again, and could not finish beside a client's value.
  if (reply.state && reply.state->stage == RestoreStage::kRecovered &&
      (!state.prepared_writes().empty() || HasWriteAfterRestoreState(table))) {
    reply.state.reset();
  }
  return reply;
}

bool IsFull(const BucketState& state, bool allows_overfull) {
  return state.GetDataBytes() > (allows_overfull ? kMaxOverfullBucketBytes : kMaxBucketBytes) ||
         state.table().element_count() >
             (allows_overfull ? kMaxOverfullElementCount : kMaxBucketElementCount);
}

// Appends the mutations for what `table` lacks of `record`. An earlier copy of the request may
// have written the rest. Returns false if the key has another value.
bool AppendMissingPart(const KeyTable& table, const EncodedRecord& record, ByteBuffer& mutations) {
  Encoder encoder(mutations);
  const RecordView stored = table.Find(record.key);
  if (stored.type == ValueType::kNone) {
    record.VisitMutations([&](const Mutation& mutation) { encoder.Write(mutation); });
    return true;
  }
  if (stored.type != record.type) return false;
  if (stored.expiry_ms != record.expiry_ms && !IsExpiringToken(record)) return false;
  if (record.type == ValueType::kString) return stored.value == record.value;
  bool is_equal = true;
  record.VisitFields([&](std::string_view field, std::string_view value) {
    if (const std::optional<std::string_view> stored_value = stored.FindField(field)) {
      is_equal &= *stored_value == value;
    } else {
      encoder.Write(Mutation{MutationType::kHashPut, record.key, field, value});
    }
  });
  return is_equal;
}

RestoreCode AppendMissingRecords(const NodeContext& context, const Bucket& bucket,
                                 const RestoreRequest& request,
                                 std::span<const EncodedRecord> records,
                                 RetentionStarter start_retention, ByteBuffer& mutations) {
  const bool is_full = IsFull(bucket.state, request.allows_overfull_bucket);
  const bool has_feed_backlog = HasFeedBacklog(context, bucket);
  const GrowthErrors errors = context.memory.GetGrowthErrors(bucket, /*is_restore=*/true);
  const uint64_t now_ms = context.GetUnixTimeMs();
  const bool is_standby = !request.standby_marker.empty();
  for (EncodedRecord record : records) {
    if (record.key == kTokenTimeKey && !is_standby) continue;  // The bucket keeps its own.
    if (record.key == kTokenHorizonKey) {
      AppendHorizonMutation(bucket.state.table(), TokenHorizon::Parse(record.value), mutations);
      continue;
    }
    if (!is_standby && IsExpiringToken(record)) {
      record.expiry_ms += start_retention(record.expiry_ms);  // The request has the remaining TTL.
    } else if (!is_standby && record.expiry_ms != 0 && record.expiry_ms <= now_ms) {
      continue;
    }
    if (bucket.state.FindLock(record.key) != nullptr) return RestoreCode::kKeyLocked;
    const size_t previous_bytes = mutations.size();
    if (!AppendMissingPart(bucket.state.table(), record, mutations)) return RestoreCode::kOtherData;
    if (mutations.size() == previous_bytes) continue;
    if (is_full) return RestoreCode::kBucketFull;
    if (has_feed_backlog) return RestoreCode::kFeedBacklog;
    if ((IsTokenKey(record.key) ? errors.tokens : errors.data) != ErrorCode::kNone) {
      return RestoreCode::kMemoryLimit;
    }
  }
  return RestoreCode::kOk;
}

}  // namespace

bool IsLockedByRestore(const KeyTable& table) {
  if (table.ToClientVersion(0) == 0) return false;  // Every restore sets a version offset.
  const std::optional<RestoreState> state = ReadRestoreState(table);
  return state && state->is_locked();
}

void ReleaseRecoveredRestoreLock(const NodeContext& context, Replicator& replicator,
                                 Bucket& bucket) {
  const KeyTable& table = bucket.state.table();
  if (context.cluster_format_version < kVersion5FormatVersion || !HasLockFromRecoveredCopy(table))
    return;
  RestoreState state = ReadRestoreState(table).value_or(RestoreState());
  state.stage = RestoreStage::kRecovered;
  replicator.Append(bucket, WriteEntry{EncodeToString(MakeStatePut(EncodeToString(state)))});
}

std::optional<RestoreReply> ExecuteRestoreRequest(NodeContext& context, Replicator& replicator,
                                                  Bucket& bucket, std::string_view body,
                                                  RetentionStarter start_retention) {
  RestoreRequest request;
  if (!Decode(body, request)) return std::nullopt;
  const bool is_standby = !request.standby_marker.empty();
  if (is_standby && context.cluster_format_version < kVersion5FormatVersion) return std::nullopt;
  const auto records = ParseRecords(request.records);
  size_t entry_bytes = 0;
  if (!records || std::ranges::any_of(*records, [&](const EncodedRecord& record) {
        entry_bytes += record.EstimateMutationBytes();
        return entry_bytes > kMaxEntryBytes || record.key == kRestoreStateKey ||
               record.key == kStandbyKey ||
               (record.key != kTokenHorizonKey && record.key != kTokenTimeKey &&
                ComputeBucket(record.key, context.map.bucket_count()) != bucket.id);
      })) {
    return std::nullopt;
  }
  RestoreReply reply = InspectBucket(bucket.state);
  const bool is_complete = reply.state && reply.state->is_complete();
  if (!request.state) {
    const KeyTable& table = bucket.state.table();
    const uint64_t last_version = table.ToClientVersion(bucket.state.position().index);
    if (is_complete && table.Find(kRestoreStateKey).version == last_version) {
      reply.code = RestoreCode::kUnchanged;
    }
    return reply;
  }
  // A forced recovery may have taken an older copy, so such a bucket counts as empty once. An
  // attempt to complete it changes nothing, and any other request stores the state again.
  const bool has_data = !reply.is_empty;
  reply.is_empty |= HasLockFromRecoveredCopy(bucket.state.table()) ||
                    (reply.state && reply.state->stage == RestoreStage::kRecovered);
  RestoreState& requested = *request.state;
  if (requested.stage == RestoreStage::kCompleteIfStarted) {
    if (reply.is_empty) return reply;
    requested.stage = RestoreStage::kComplete;
  }
  const bool is_same_restore = reply.state && reply.state->backup_id == requested.backup_id &&
                               reply.state->version_offset == requested.version_offset &&
                               bucket.state.table().is_standby() == is_standby;
  if (has_data && !is_same_restore) reply.code = RestoreCode::kOtherData;
  if (reply.code != RestoreCode::kOk || is_complete) return reply;

  if (!reply.state) context.agent.ReportVersionOffset(requested.version_offset);
  ByteBuffer mutations;
  if (reply.is_empty || !reply.state || reply.state->stage != requested.stage ||
      reply.state->restored_bucket_count < requested.restored_bucket_count) {
    Encoder(mutations).Write(MakeStatePut(EncodeToString(requested)));
  }
  if (is_standby && (reply.is_empty || !bucket.state.table().is_standby())) {
    Encoder(mutations).Write(Mutation{MutationType::kPut, kStandbyKey, {}, request.standby_marker});
  }
  reply.code = AppendMissingRecords(context, bucket, request, *records, start_retention, mutations);
  if (reply.code == RestoreCode::kOk && !mutations.empty()) {
    replicator.Append(
        bucket, WriteEntry{.mutations = mutations.view(), .time = context.GetFeedTime(bucket)});
  }
  return reply;
}

}  // namespace pairkv
