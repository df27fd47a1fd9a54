#include "replication/view_changer.h"

#include <utility>

#include "common/planted_bug.h"

namespace pairkv {
namespace {

bool HasLiveMembers(const ClusterMap& map, const Route& route) {
  return map.IsUp(route.primary) && map.IsUp(route.backup);
}

}  // namespace

void ViewChanger::ApplyMapChange(std::span<const BucketId> changed_buckets) {
  for (const BucketId bucket : changed_buckets) {
    postponed_drops_.erase(bucket);
    unconfirmed_drops_.erase(bucket);
    requested_drops_.erase(bucket);
    ApplyRoute(bucket);
  }
  for (const BucketId bucket : std::exchange(postponed_drops_, {})) ApplyRoute(bucket);
  RequestDropConfirmation();
}

void ViewChanger::RequestDropConfirmation() {
  if (unconfirmed_drops_.empty() || std::exchange(is_confirmation_pending_, true)) return;
  requested_drops_ = std::exchange(unconfirmed_drops_, {});
  context_.agent.ConfirmLiveNodes([this] { ApplyConfirmedDrops(); });
}

void ViewChanger::ApplyConfirmedDrops() {
  for (const BucketId bucket : requested_drops_) ApplyRoute(bucket);
  requested_drops_.clear();
  is_confirmation_pending_ = false;
  RequestDropConfirmation();
}

void ViewChanger::ApplyRoute(BucketId bucket_id) {
  const Route& route = context_.map.GetRoute(bucket_id);
  Bucket* bucket = context_.buckets.Find(bucket_id);
  if (bucket != nullptr) {
    // Fencing: every operation of an older epoch needs this member, which now refuses it.
    if (bucket->primary_epoch != 0 && bucket->primary_epoch != route.epoch) EndPrimary(*bucket);
    if (bucket->backup_epoch != 0 && bucket->backup_epoch != route.epoch) Backup::EndEpoch(*bucket);
  }
  if (const auto abandoned = abandoned_epochs_.find(bucket_id);
      abandoned != abandoned_epochs_.end()) {
    if (abandoned->second == route.epoch) return;
    abandoned_epochs_.erase(abandoned);
  }
  copy_receiver_.ReportCompleteCopy(route);
  if (route.is_active) {
    ApplyActiveRoute(bucket, route);
  } else {
    ApplyInactiveRoute(bucket, route);
  }
}

void ViewChanger::AbandonEpoch(Bucket& bucket) {
  abandoned_epochs_[bucket.id] = bucket.primary_epoch;
  context_.agent.ReportBrokenEpoch(bucket.id, bucket.primary_epoch);
  EndPrimary(bucket);
}

void ViewChanger::EndPrimary(Bucket& bucket) {
  replicator_.EndEpoch(bucket);
  observer_.OnPrimaryEnded(bucket.id);
}

void ViewChanger::ApplyInactiveRoute(Bucket* bucket, const Route& route) {
  if (route.source() != context_.self) {
    if (route.suffix_holder == context_.self) {
      if (bucket == nullptr) bucket = &context_.buckets.CreateEmpty(route.bucket);
      if (bucket->position().marker_epoch != route.epoch)
        copy_sender_.SendSuffixToSource(*bucket, route);
    } else if (bucket != nullptr) {
      copy_sender_.CancelCopy(route.bucket);
    }
    return;
  }
  if (bucket == nullptr || bucket->is_log_only) {
    if (route.origin != Origin::kNew && !route.is_forced()) {
      return context_.agent.ReportBrokenEpoch(route.bucket, route.epoch);
    }
    copy_sender_.CancelCopy(route.bucket);
    if (bucket != nullptr && route.origin == Origin::kForced) {
      context_.buckets.AppendSuffixAfterGap(*bucket, bucket->suffix->view(), route.epoch);
    } else {
      bucket = &context_.buckets.CreateEmpty(route.bucket);
    }
  } else if (bucket->position().marker_epoch == route.epoch) {
    return;
  }
  // The CopyInstaller starts the epoch when the suffix arrives.
  if (route.has_suffix_holder()) return copy_sender_.CancelCopy(route.bucket);
  copy_sender_.StartEpochCopy(*bucket, route);
  if (route.is_backup_source) backup_.StartEpoch(*bucket, route);
}

void ViewChanger::ApplyActiveRoute(Bucket* bucket, const Route& route) {
  if (route.primary != context_.self && route.backup != context_.self) {
    if (bucket != nullptr) ApplyRouteOfOtherPair(*bucket, route);
    return;
  }
  if (bucket == nullptr || bucket->position().marker_epoch != route.epoch) {
    return context_.agent.ReportBrokenEpoch(route.bucket, route.epoch);
  }
  copy_sender_.ApplyActiveRoute(*bucket, route);
  bucket->cursor.is_early = false;
  if (route.primary == context_.self && bucket->primary_epoch == 0 && !StartPrimary(*bucket, route))
    return;
  bucket->cursor.is_activation_known = true;
  replicator_.UpdatePreimageTracker(*bucket);
}

bool ViewChanger::TryStartEarly(Bucket& bucket) {
  const Route& route = context_.map.GetRoute(bucket.id);
  if (route.is_active || route.epoch != bucket.position().marker_epoch ||
      route.first_holder != context_.self ||
      (route.backup != route.early_backup && !IsPlanted(PlantedBug::kServeEarlyWithAnyBackup))) {
    return false;
  }
  context_.CountEvent("early_epochs");
  return StartPrimary(bucket, route);
}

bool ViewChanger::StartPrimary(Bucket& bucket, const Route& route) {
  if (!replicator_.StartEpoch(bucket, route)) {
    context_.agent.ReportBrokenEpoch(route.bucket, route.epoch);
    return false;
  }
  bucket.cursor.is_early = !route.is_active;
  replicator_.UpdatePreimageTracker(bucket);
  observer_.OnPrimaryStarted(bucket);
  return true;
}

void ViewChanger::ApplyRouteOfOtherPair(Bucket& bucket, const Route& route) {
  const NodeId self = context_.self.node;
  copy_sender_.CancelCopy(route.bucket);
  // This node may be the base, and an earlier incarnation of it may be a holder.
  const bool is_needed =
      IsPlanted(PlantedBug::kBaseDropsItsCopy) ? route.IsHolder(self) : route.NeedsCopyOf(self);
  const bool is_spare = !bucket.is_log_only && !IsPlanted(PlantedBug::kDropSpareCopy) &&
                        route.IsSpareCopy(self, bucket.position().marker_epoch);
  if (!is_needed && !is_spare && route.move_target.node != self) {
    // Without both members the bucket may be lost, and a forced recovery takes any copy.
    if (!HasLiveMembers(context_.map, route)) {
      postponed_drops_.insert(route.bucket);
    } else if (!requested_drops_.contains(route.bucket)) {
      unconfirmed_drops_.insert(route.bucket);
    } else {
      return context_.buckets.Drop(route.bucket);
    }
  }
  // A restarted holder may become the source, and then sends the entries that it has replayed.
  if (!bucket.is_log_only && !route.IsHolder(self)) bucket.suffix.reset();
}

}  // namespace pairkv
