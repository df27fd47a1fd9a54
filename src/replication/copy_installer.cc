#include "replication/copy_installer.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/planted_bug.h"

namespace pairkv {
namespace {

CopyCode GetInstalledCode(const Bucket& bucket) {
  return bucket.is_log_only ? CopyCode::kInstalledLogOnly : CopyCode::kInstalled;
}

}  // namespace

std::optional<SuffixView> FindPartAfterFork(const Bucket& bucket, SuffixView suffix) {
  const std::vector<absl::Cord>& undo_records = bucket.undo_records;
  const CopyPosition& position = bucket.position();
  std::optional<SuffixView> part;
  while (suffix.start.index <= position.index) {
    const LogIndex distance = position.index - suffix.start.index;
    if (distance == 0 ? suffix.start == position
                      : distance <= undo_records.size() &&
                            suffix.start ==
                                DecodeUndoPosition(undo_records[undo_records.size() - distance])) {
      part = suffix;
    }
    if (!suffix.PopEntry()) break;
  }
  return part;
}

CopyInstaller::Action CopyInstaller::ChooseAction(const ReceivedCopy& copy) const {
  const Member& self = context_.self;
  const Route& route = context_.map.GetRoute(copy.route.bucket);
  const Bucket* bucket = context_.buckets.Find(route.bucket);
  if (route.epoch != copy.route.epoch || copy.lacks_memory) return Action::kRefuse;
  if (copy.route.is_active && route.backup == self) {
    if (copy.image == nullptr || backup_.FindBucket(route.bucket, route.epoch) == nullptr)
      return Action::kRefuse;
    if (!bucket->is_log_only) return Action::kKeepCopy;
    return copy.image->position() > bucket->position() ? Action::kAwaitEntries
                                                       : Action::kCompleteCopy;
  }
  if (copy.route.is_active) {
    return route.move_target == self && !route.IsHolder(self.node) ? Action::kPrepareMove
                                                                   : Action::kRefuse;
  }
  const bool is_merging = copy.route.source() == self && copy.route.has_suffix_holder() &&
                          bucket != nullptr && !bucket->is_log_only;
  if (!is_merging && copy.route.target() != self) return Action::kRefuse;
  if (bucket != nullptr && bucket->position().marker_epoch == route.epoch) return Action::kKeepCopy;
  return is_merging ? Action::kMergeSuffix : Action::kStartEpoch;
}

std::optional<CopyCode> CopyInstaller::RunAction(Action action, const ReceivedCopy& copy) {
  const Route& route = context_.map.GetRoute(copy.route.bucket);
  Bucket* bucket = context_.buckets.Find(route.bucket);
  PAIRKV_CHECK(action != Action::kAwaitEntries, "bucket={} epoch={}", route.bucket, route.epoch);
  if (action == Action::kRefuse) return CopyCode::kRefused;
  if (action == Action::kKeepCopy) {
    context_.CountEvent("copies_repeated");
    return GetInstalledCode(*bucket);
  }
  if (action == Action::kCompleteCopy) {
    return copy.image->CompleteCopy(*bucket) ? std::optional(CopyCode::kInstalled) : std::nullopt;
  }
  if (!copy.suffix().ComputeEnd() ||
      (bucket != nullptr && (bucket->primary_epoch != 0 || bucket->backup_epoch != 0))) {
    return std::nullopt;
  }
  if (action == Action::kMergeSuffix) return MergeSuffix(*bucket, copy, route);
  copy_sender_.CancelCopy(route.bucket);
  const std::optional<CopyCode> code = ReplaceOrContinueCopy(copy, route);
  // The primary may hear of the activation first, so the backup is ready before it.
  if (action == Action::kStartEpoch && code && code != CopyCode::kNeedsImage &&
      route.backup == context_.self) {
    backup_.StartEpoch(*context_.buckets.Find(route.bucket), route);
  }
  return code;
}

std::optional<CopyCode> CopyInstaller::ReplaceOrContinueCopy(const ReceivedCopy& copy,
                                                             const Route& route) {
  if (copy.image != nullptr) return GetInstalledCode(copy.image->ReplaceCopy());
  Bucket* bucket = context_.buckets.Find(route.bucket);
  const std::optional<CopyCode> code = bucket != nullptr && !bucket->is_log_only
                                           ? ContinueCopy(*bucket, copy.suffix())
                                           : CopyCode::kNeedsImage;
  if (code != CopyCode::kNeedsImage || !MayBecomeLogOnly(copy, route)) return code;
  context_.CountEvent("log_only_copies");
  return GetInstalledCode(context_.buckets.InstallSuffix(route.bucket, copy.suffix()));
}

// A copy that the route depends on is replaced only by a suffix that continues the same base.
bool CopyInstaller::MayBecomeLogOnly(const ReceivedCopy& copy, const Route& route) const {
  const NodeId self = context_.self.node;
  if (!copy.allows_log_only || route.is_active || route.backup != context_.self) return false;
  if (!route.NeedsCopyOf(self)) return true;
  // The controller may already know of a complete copy.
  const Bucket* bucket = context_.buckets.Find(route.bucket);
  return (bucket == nullptr || bucket->is_log_only) && route.has_log_only_holder() &&
         route.second_holder.node == self && copy.start == route.base.position;
}

std::optional<CopyCode> CopyInstaller::MergeSuffix(Bucket& bucket, const ReceivedCopy& copy,
                                                   const Route& route) {
  // A copy at a greater position has all that the suffix has.
  const CopyPosition position = copy.image != nullptr
                                    ? copy.image->position()
                                    : copy.suffix().ComputeEnd().value_or(CopyPosition());
  std::optional<CopyCode> code =
      position > bucket.position() && !IsPlanted(PlantedBug::kBaseIgnoresSuffix)
          ? ReplaceOrContinueCopy(copy, route)
          : CopyCode::kInstalled;
  if (code == CopyCode::kNeedsImage && route.is_forced()) {
    context_.buckets.AppendSuffixAfterGap(bucket, copy.suffix(), route.epoch);
    code = CopyCode::kInstalled;
  }
  if (code == CopyCode::kInstalled) {
    context_.CountEvent("suffixes_merged");
    // A holder lacks the markers that this node has appended since an earlier merge.
    if (bucket.suffix != nullptr &&
        !(bucket.stable_point && bucket.FindSuffix(bucket.stable_point->position))) {
      bucket.stable_point = {.position = bucket.suffix->view().start};
    }
    copy_sender_.StartEpochCopy(bucket, route);
    if (route.is_backup_source) backup_.StartEpoch(bucket, route);
  } else {
    spdlog::error("the suffix of bucket {} does not continue the copy at epoch {} index {}",
                  bucket.id, bucket.position().marker_epoch, bucket.position().index);
    context_.CountEvent("suffixes_not_merged");
    context_.agent.ReportBrokenEpoch(route.bucket, route.epoch);
  }
  return code;
}

std::optional<CopyCode> CopyInstaller::ContinueCopy(Bucket& bucket, SuffixView suffix) {
  std::optional<SuffixView> part = FindPartAfterFork(bucket, suffix);
  if (!part) return CopyCode::kNeedsImage;
  if (const LogIndex entry_count = bucket.position().index - part->start.index; entry_count > 0) {
    context_.CountEvent("copies_rolled_back");
    context_.buckets.RollBack(bucket, entry_count);
  }
  while (const std::optional<std::string_view> entry = part->PopEntry()) {
    if (!context_.buckets.Append(bucket, *entry)) return std::nullopt;
  }
  return CopyCode::kInstalled;
}

}  // namespace pairkv
