#include "controller/route_transitions.h"

#include <utility>

#include "common/check.h"

namespace pairkv {
namespace {

// The first epoch of a failover saves the wait for its activation. See journal/early-epochs.md.
bool MayServeEarly(const Route& route, const Member& source, NodeId target) {
  return route.is_active && !route.has_log_only_holder() &&
         (source == route.primary || source == route.backup) && !route.NeedsCopyOf(target) &&
         target != route.move_target.node;
}

}  // namespace

Route RemoveMove(Route route) {
  route.move_source = kNoNode;
  route.move_target = {};
  return route;
}

Route MakeNextEpoch(Route route, const Source& source, NodeId target, bool is_target_primary,
                    const ClusterView& view) {
  const Member source_member = view.GetMember(source.node);
  const Member target_member = view.GetMember(target);
  if (source.origin == Origin::kForced) {
    // Without the base or the early backup, the second holder lacks acknowledged writes, and must
    // never be the source of an epoch that is not forced.
    if (route.has_log_only_holder() || route.has_early_backup()) {
      route.second_holder = route.first_holder;
    }
    route = route.RemoveBase();
  } else if (!is_target_primary && MayServeEarly(route, source_member, target)) {
    if (route.second_holder == source_member) std::swap(route.first_holder, route.second_holder);
    route.early_backup = target_member;
  }
  ++route.epoch;
  route.is_active = false;
  route.is_backup_source = is_target_primary;
  route.primary = is_target_primary ? target_member : source_member;
  route.backup = is_target_primary ? source_member : target_member;
  route.origin =
      route.has_base() || route.has_early_backup() ? Origin::kHolderExtended : source.origin;
  route.suffix_holder = source.suffix_holder;
  if (route.is_forced() && route.has_suffix_holder()) route.origin = Origin::kForcedExtended;
  PAIRKV_CHECK(!route.has_suffix_holder() || route.origin >= Origin::kHolderExtended,
               "bucket={} epoch={}", route.bucket, route.epoch);
  return RemoveMove(route);
}

Route MakeActivatedRoute(const Route& route, const std::optional<Base>& base) {
  PAIRKV_CHECK(!route.is_active &&
                   (!base || (!route.is_backup_source && route.NeedsCopyOf(base->member.node))),
               "bucket={} epoch={} has_base={}", route.bucket, route.epoch, base.has_value());
  Route activated = route.RemoveBase();
  activated.is_active = true;
  activated.first_holder = route.primary;
  activated.second_holder = route.backup;
  if (base) {
    activated.origin = Origin::kHolderExtended;
    activated.base = *base;
    const bool keeps_base =
        base->member == route.base.member && base->position == route.base.position;
    activated.base.first_epoch = keeps_base ? route.base.first_epoch : route.epoch;
  }
  return activated;
}

}  // namespace pairkv
