#include "snapshot/restore_handler.h"

#include <algorithm>
#include <span>

#include "common/format_version.h"
#include "protocol/keys.h"
#include "snapshot/encoded_record.h"

namespace pairkv {
namespace {

RestoreReply InspectBucket(const NodeContext& context, const BucketState& state) {
  RestoreReply reply;
  if (context.cluster_format_version < kVersion3FormatVersion) {
    reply.code = RestoreCode::kOldClusterFormat;
  }
  reply.is_empty = state.table().records().size() == 0 && state.prepared_writes().empty();
  if (RestoreState stored; Decode(state.table().Find(kRestoreStateKey).value, stored)) {
    reply.state = stored;
  }
  return reply;
}

RestoreCode CheckWrite(const BucketState& state, const RestoreReply& current,
                       const RestoreState& requested, std::span<const EncodedRecord> records) {
  const bool is_same_restore = current.state && current.state->backup_id == requested.backup_id &&
                               current.state->version_offset == requested.version_offset;
  if (!current.is_empty && !is_same_restore) return RestoreCode::kOtherData;
  const bool is_full = state.GetDataBytes() > kMaxBucketBytes ||
                       state.table().element_count() > kMaxBucketElementCount;
  for (const EncodedRecord& record : records) {
    if (state.FindLock(record.key) != nullptr) return RestoreCode::kKeyLocked;
    if (is_full && state.table().Find(record.key).type == ValueType::kNone) {
      return RestoreCode::kBucketFull;
    }
  }
  return RestoreCode::kOk;
}

}  // namespace

std::optional<RestoreReply> ExecuteRestoreRequest(NodeContext& context, Replicator& replicator,
                                                  Bucket& bucket, std::string_view body) {
  RestoreRequest request;
  if (!Decode(body, request)) return std::nullopt;
  const auto records = ParseRecords(request.records);
  if (!records || std::ranges::any_of(*records, [&](const EncodedRecord& record) {
        return record.key == kRestoreStateKey ||
               ComputeBucket(record.key, context.map.bucket_count()) != bucket.id;
      })) {
    return std::nullopt;
  }
  RestoreReply reply = InspectBucket(context, bucket.state);
  if (reply.code != RestoreCode::kOk || !request.state) return reply;
  reply.code = CheckWrite(bucket.state, reply, *request.state, *records);
  if (reply.code != RestoreCode::kOk || (reply.state && reply.state->is_complete)) return reply;

  ByteBuffer mutations;
  Encoder encoder(mutations);
  if (!reply.state || request.state->is_complete ||
      reply.state->restored_bucket_count < request.state->restored_bucket_count) {
    encoder.Write(
        Mutation{MutationType::kPut, kRestoreStateKey, {}, EncodeToString(*request.state)});
  }
  for (const EncodedRecord& record : *records) {
    // A key that exists was written by an earlier copy of this request, or later by a client.
    if (bucket.state.table().Find(record.key).type != ValueType::kNone) continue;
    record.VisitMutations([&](const Mutation& mutation) { encoder.Write(mutation); });
  }
  if (!mutations.empty()) replicator.Append(bucket, WriteEntry{mutations.view()});
  return reply;
}

}  // namespace pairkv
