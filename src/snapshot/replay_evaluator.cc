#include "snapshot/replay_evaluator.h"

#include <algorithm>

#include "protocol/keys.h"
#include "snapshot/restore_handler.h"
#include "store/encoded_hash.h"
#include "store/token_horizon.h"
#include "store/token_time.h"

namespace pairkv {
namespace {

bool IsReplayable(const Mutation& mutation, BucketId bucket, size_t bucket_count) {
  if (mutation.key == kStandbyKey || mutation.key == kTokenTimeKey ||
      mutation.key == kTokenHorizonKey) {
    return mutation.type == MutationType::kPut || mutation.type == MutationType::kDelete;
  }
  if (mutation.key == kRestoreStateKey || ComputeBucket(mutation.key, bucket_count) != bucket) {
    return false;
  }
  if (mutation.type == MutationType::kPutHash)
    return MeasureEncodedHash(mutation.value).has_value();
  return mutation.type <= MutationType::kHashDelete &&
         mutation.type != MutationType::kPutWithResults;
}

ErrorCode CheckReplay(const NodeContext& node, const Bucket& bucket, const OperationView& replay) {
  const KeyTable& table = bucket.state.table();
  if (IsLockedByRestore(table)) return ErrorCode::kInvalidOperation;
  if ((replay.flags & kPromotes) != 0) {
    return replay.value == EncodeToString(Mutation{MutationType::kDelete, kStandbyKey})
               ? ErrorCode::kNone
               : ErrorCode::kInvalidOperation;
  }
  if (!table.is_standby() || table.IsBelowMinVersion(kStandbyKey) ||
      (bucket.id == kStandbyHome && table.Find(kStandbyKey).value != replay.field)) {
    return ErrorCode::kInvalidOperation;
  }
  Decoder decoder(replay.value);
  for (Mutation mutation; !decoder.empty();) {
    if (!decoder.Read(mutation) || !IsReplayable(mutation, bucket.id, node.map.bucket_count())) {
      return ErrorCode::kInvalidOperation;
    }
  }
  // The source has checked the limits of the bucket.
  return node.memory.GetGrowthErrors(bucket, /*is_restore=*/true).tokens;
}

}  // namespace

std::optional<BucketList> FindReplayBuckets(OperationSpan operations, size_t bucket_count) {
  BucketList buckets;
  for (const OperationView& operation : operations) {
    const bool is_in_order =
        buckets.empty() ? operation.number == kStandbyHome : operation.number > buckets.back();
    if (operation.code != OpCode::kReplay || operation.key != kStandbyKey || !is_in_order ||
        static_cast<size_t>(operation.number) >= bucket_count || operation.value.empty()) {
      return std::nullopt;
    }
    buckets.push_back(static_cast<BucketId>(operation.number));
  }
  return buckets.empty() ? std::nullopt : std::optional(buckets);
}

StandbyReport InspectStandby(const KeyTable& table) {
  StandbyReport report{.is_restoring = IsLockedByRestore(table),
                       .is_outdated = table.IsBelowMinVersion(kStandbyKey)};
  if (StandbyMarker marker; Decode(table.Find(kStandbyKey).value, marker)) report.marker = marker;
  return report;
}

std::optional<std::string_view> FindLockedReplayKey(const BucketState& state,
                                                    const OperationView& replay) {
  Decoder decoder(replay.value);
  for (Mutation mutation; !decoder.empty() && decoder.Read(mutation);) {
    if (state.FindLock(mutation.key) != nullptr) return mutation.key;
  }
  return std::nullopt;
}

Evaluation EvaluateReplay(const NodeContext& node, const Bucket& bucket,
                          const OperationView& replay, std::string& buffer) {
  if (const ErrorCode error = CheckReplay(node, bucket, replay); error != ErrorCode::kNone) {
    return {{ReplyCode::kInvalid, error}};
  }
  buffer = EncodeToString(ResultView{
      .value = bucket.id == kStandbyHome ? bucket.state.table().Find(kStandbyKey).value : ""});
  return {.body = buffer, .mutations = replay.value};
}

}  // namespace pairkv
