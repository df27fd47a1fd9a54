#include "replication/view_changer.h"

namespace pairkv {

void ViewChanger::ApplyRoute(BucketId bucket_id) {
  const Route& route = context_.map.GetRoute(bucket_id);
  Bucket* bucket = context_.buckets.Find(bucket_id);
  if (bucket != nullptr) {
    // Fencing: every operation of an older epoch needs this member, which now refuses it.
    if (bucket->primary_epoch != 0 && bucket->primary_epoch != route.epoch) {
      EndPrimary(*bucket,
                 route.source() == context_.self && route.target().node == bucket->backup_node);
    }
    if (bucket->backup_epoch != route.epoch) bucket->backup_epoch = 0;
  }
  if (const auto abandoned = abandoned_epochs_.find(bucket_id);
      abandoned != abandoned_epochs_.end()) {
    if (abandoned->second == route.epoch) return;
    abandoned_epochs_.erase(abandoned);
  }
  if (route.is_active) {
    ApplyActiveRoute(bucket, route);
  } else {
    ApplyInactiveRoute(bucket, route);
  }
}

void ViewChanger::AbandonEpoch(Bucket& bucket) {
  abandoned_epochs_[bucket.id] = bucket.primary_epoch;
  context_.agent.ReportBrokenEpoch(bucket.id, bucket.primary_epoch);
  // The backup may only have been the first to learn of a role swap.
  EndPrimary(bucket, /*may_keep_pair=*/true);
}

void ViewChanger::EndPrimary(Bucket& bucket, bool may_keep_pair) {
  if (may_keep_pair && bucket.tail == nullptr) {
    bucket.tail = replicator_.CollectUnacknowledgedEntries(bucket);
  }
  replicator_.EndEpoch(bucket);
  observer_.OnPrimaryEnded(bucket.id);
}

void ViewChanger::ApplyInactiveRoute(Bucket* bucket, const Route& route) {
  if (route.source() != context_.self) {
    if (bucket != nullptr) copy_sender_.Cancel(route.bucket);
    return;
  }
  if (bucket == nullptr) {
    if (route.origin == Origin::kHolder) {
      context_.agent.ReportBrokenEpoch(route.bucket, route.epoch);
      return;
    }
    bucket = &context_.buckets.CreateEmpty(route.bucket);
  }
  if (bucket->state.position().marker_epoch == route.epoch) return;
  copy_sender_.StartEpochCopy(*bucket, route);
  if (route.is_backup_source) bucket->backup_epoch = route.epoch;
}

void ViewChanger::ApplyActiveRoute(Bucket* bucket, const Route& route) {
  const Member& self = context_.self;
  if (route.primary != self && route.backup != self) {
    if (bucket == nullptr) return;
    copy_sender_.Cancel(route.bucket);
    // An earlier incarnation of this node may be a holder, whose copy the next epoch needs.
    const bool is_needed = route.primary.node == self.node || route.backup.node == self.node ||
                           route.move_target.node == self.node;
    if (!is_needed) context_.buckets.Drop(route.bucket);
    return;
  }
  if (bucket == nullptr || bucket->state.position().marker_epoch != route.epoch) {
    context_.agent.ReportBrokenEpoch(route.bucket, route.epoch);
    return;
  }
  if (route.move_source == self.node && route.move_target.node != kNoNode) {
    copy_sender_.StartMoveCopy(*bucket, route);
  } else {
    copy_sender_.Cancel(route.bucket);
  }
  if (route.primary == self && bucket->primary_epoch == 0) {
    replicator_.StartEpoch(*bucket, route);
    observer_.OnPrimaryStarted(*bucket);
  }
}

}  // namespace pairkv
