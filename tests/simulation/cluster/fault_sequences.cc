#include "tests/simulation/cluster/fault_sequences.h"

#include "replication/messages.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kRoutePollInterval = milliseconds(1);
constexpr Duration kMaxFailoverWait = seconds(4);

const FaultKind kKill{"kill", &Faults::KillProcess};
const FaultKind kRestart{"restart", &Faults::RestartProcess};
const FaultKind kPause{"pause", &Faults::PauseProcess};
const FaultKind kIsolate{"isolate_host", &Faults::IsolateHost};
const FaultKind kIsolateWithClient{"isolate_with_client", &Faults::IsolateWithClient};
const FaultKind kCutPower{"host_power_loss", &Faults::CutHostPower};
const FaultKind kFreezeMap{"freeze_map", &Faults::FreezeMap};
const FaultKind kDestroyData{"destroy_data", &Faults::DestroyData};
const FaultKind kDegradeDisk{"degrade_disk", &Faults::DegradeDisk};

// Returns a fault that makes a node unreachable and leaves its synced data intact.
FaultKind DrawOutage(SimRandom& random) {
  return random.DrawElement<FaultKind>(
      {kPause, kPause, kIsolate, kIsolateWithClient, kKill, kCutPower});
}

bool HasUnsyncedEntry(const SimFrame& frame) {
  Batch batch;
  if (frame.type != Batch::kType || !Decode(frame.payload, batch) || batch.needs_sync())
    return false;
  Decoder decoder(batch.items);
  for (BatchItem item; decoder.Read(item);) {
    if (item.type == BatchItemType::kEntry) return true;
  }
  return false;
}

void RestartPeer(Faults& faults, SimProgram& stale_node, SimProgram& peer) {
  SimRandom& random = faults.random();
  const Duration duration = random.DrawDuration(milliseconds(200), seconds(2));
  faults.Inject(kFreezeMap, stale_node, duration);
  faults.Inject(kRestart, peer);
  // A new request would show `stale_node` that `peer` has left the epoch of its bucket.
  if (random.DrawBool(0.5)) {
    for (SimProgram* client : faults.cluster().clients()) faults.Inject(kPause, *client, duration);
  }
  if (random.DrawBool(0.8)) {
    faults.ScheduleStep(duration, [&] { faults.Inject(kDestroyData, stale_node); });
  }
}

using RoutePredicate = std::function<bool(const Route&)>;

// Calls `on_route` once the route of `bucket` satisfies `predicate`, unless `timeout` passes first.
void WaitForRoute(Faults& faults, BucketId bucket, const RoutePredicate& predicate,
                  const std::function<void(const Route&)>& on_route,
                  Duration timeout = kMaxFailoverWait) {
  const Route route = faults.cluster().GetMap().GetRoute(bucket);
  if (predicate(route)) return on_route(route);
  if (timeout <= Duration::zero()) return;
  faults.ScheduleStep(kRoutePollInterval, [=, &faults] {
    WaitForRoute(faults, bucket, predicate, on_route, timeout - kRoutePollInterval);
  });
}

std::optional<Route> DrawActiveRoute(Faults& faults, const SimProgram& holder) {
  std::vector<Route> routes;
  for (const Route& route : faults.cluster().GetMap().routes()) {
    if (holder.is_node() && route.is_active && route.IsHolder(holder.index))
      routes.push_back(route);
  }
  return routes.empty() ? std::nullopt : std::optional(faults.random().DrawElement(routes));
}

// The second loss precedes the activation of the epoch that would replace the first holder.
void DestroyHolders(Faults& faults, BucketId bucket) {
  const Route route = faults.cluster().GetMap().GetRoute(bucket);
  const std::vector<SimProgram*>& nodes = faults.cluster().nodes();
  faults.Inject(kDestroyData, *nodes[route.first_holder.node]);
  // Otherwise the second holder would copy the bucket at once.
  faults.Inject(kPause, *nodes[route.second_holder.node], kMaxFailoverWait);
  WaitForRoute(
      faults, bucket, [](const Route& current) { return !current.is_active; },
      [&faults, holder = nodes[route.second_holder.node]](const Route& /*current*/) {
        faults.Inject(kDestroyData, *holder);
      });
}

void InjectSecondFault(Faults& faults, SimProgram& first_node, const Route& route) {
  SimRandom& random = faults.random();
  SimProgram* survivor = faults.cluster().nodes()[route.source().node];
  SimProgram* new_member = faults.cluster().nodes()[route.target().node];
  SimProgram* target =
      random.DrawElement<SimProgram*>({survivor, survivor, new_member, &first_node});
  const FaultKind kind = random.DrawElement<FaultKind>(
      {kDestroyData, kDestroyData, kRestart, kDegradeDisk, DrawOutage(random), DrawOutage(random)});
  const Duration max_delay = random.DrawElement<Duration>({milliseconds(20), seconds(3)});
  faults.ScheduleStep(random.DrawDuration(Duration(100), max_delay), [&faults, kind, target] {
    if (!faults.Inject(kind, *target)) return;
    faults.cluster().simulation().counters().Increment("sim_faults_after_failover");
  });
}

}  // namespace

MessageType DrawTriggerType(SimRandom& random) {
  return random.DrawElement<MessageType>(
      {MessageType::kHello, MessageType::kRequest, MessageType::kReply, MessageType::kBatch,
       MessageType::kBatchAck, MessageType::kImageChunk, MessageType::kCopyEnd,
       MessageType::kCopyResult, MessageType::kPrepare, MessageType::kVote, MessageType::kDecision,
       MessageType::kDecisionAck, MessageType::kControl, MessageType::kDecisionQuery,
       MessageType::kPartialVote, MessageType::kVoteQuery, MessageType::kMergeRequest,
       MessageType::kMergeReply, MessageType::kMapReply});
}

Callback RestartPeerOfStaleNode(Faults& faults, SimProgram& /*target*/) {
  const auto is_node = [&faults](std::string_view name) {
    const SimProgram* program = faults.cluster().FindProgram(name);
    return program != nullptr && program->is_node();
  };
  faults.AddTrigger(
      {.matches =
           [is_node, type = DrawTriggerType(faults.random())](const SimFrame& frame) {
             return frame.type == type && is_node(frame.sender) && is_node(frame.receiver);
           },
       .on_match =
           [&faults](SimProgram* stale_node, SimProgram* peer) {
             if (faults.random().DrawBool(0.5)) std::swap(stale_node, peer);
             faults.ScheduleStep(
                 faults.random().DrawDuration(Duration(0), milliseconds(5)),
                 [&faults, stale_node, peer] { RestartPeer(faults, *stale_node, *peer); });
           }});
  return DoNothing;
}

Callback RestartBackupWithLazyEntry(Faults& faults, SimProgram& /*target*/) {
  const auto restart_after_acknowledgement = [&faults](SimProgram* primary, SimProgram* backup) {
    if (primary == nullptr || backup == nullptr) return;
    faults.AddTrigger({.matches =
                           [primary, backup](const SimFrame& frame) {
                             return frame.type == BatchAck::kType && frame.sender == backup->name &&
                                    frame.receiver == primary->name;
                           },
                       .on_match =
                           [&faults](SimProgram* sender, SimProgram* receiver) {
                             faults.ScheduleStep(faults.cluster().network().options().max_latency,
                                                 [&faults, sender, receiver] {
                                                   RestartPeer(faults, *receiver, *sender);
                                                 });
                           }});
  };
  faults.AddTrigger({.matches = HasUnsyncedEntry, .on_match = restart_after_acknowledgement});
  return DoNothing;
}

Callback InjectFaultAfterFailover(Faults& faults, SimProgram& target) {
  SimRandom& random = faults.random();
  const std::optional<Route> old_route = DrawActiveRoute(faults, target);
  // A short outage ends while the bucket is still being copied.
  const Duration duration = random.DrawDuration(milliseconds(30), seconds(6));
  if (!old_route || !faults.Inject(DrawOutage(random), target, duration)) return nullptr;
  WaitForRoute(
      faults, old_route->bucket,
      [epoch = old_route->epoch, waits_for_activation = random.DrawBool(0.6)](const Route& route) {
        return route.epoch > epoch && (route.is_active || !waits_for_activation);
      },
      [&faults, &target](const Route& route) {
        do {
          InjectSecondFault(faults, target, route);
        } while (faults.random().DrawBool(0.35));
      });
  return DoNothing;
}

Callback RestartPairOfEarlyEpoch(Faults& faults, SimProgram& target) {
  const std::optional<Route> old_route = DrawActiveRoute(faults, target);
  const Duration duration = faults.random().DrawDuration(milliseconds(100), seconds(3));
  if (!old_route || !faults.Inject(DrawOutage(faults.random()), target, duration)) return nullptr;
  WaitForRoute(
      faults, old_route->bucket, [](const Route& route) { return route.has_early_backup(); },
      [&faults, &target](const Route& route) {
        SimRandom& random = faults.random();
        SimProgram* restarted = faults.cluster().nodes()[route.first_holder.node];
        SimProgram* rolled_back = faults.cluster().nodes()[route.early_backup.node];
        if (random.DrawBool(0.3)) std::swap(restarted, rolled_back);
        faults.SaveOldDisk(*rolled_back);
        // The controller then stores neither the activation nor a later log position.
        const Duration delay = random.DrawDuration(milliseconds(20), milliseconds(400));
        faults.Inject({"config_outage", &Faults::StopConfigService}, target, 2 * delay);
        if (SimProgram* controller = faults.cluster().FindActiveController()) {
          faults.Inject(kKill, *controller, 2 * delay);
        }
        faults.ScheduleStep(delay, [&faults, restarted, rolled_back] {
          faults.Inject(kKill, *restarted);
          faults.Inject(kDestroyData, *rolled_back);
        });
      });
  return DoNothing;
}

Callback DestroyHoldersAfterFailover(Faults& faults, SimProgram& target) {
  const std::optional<Route> old_route = DrawActiveRoute(faults, target);
  if (!old_route) return nullptr;
  SimProgram& primary = *faults.cluster().nodes()[old_route->primary.node];
  // The primary keeps appending for its clients, but loses its partners and the controllers.
  faults.Inject({"isolate_from_servers", &Faults::IsolateFromServers}, primary, seconds(15));
  WaitForRoute(
      faults, old_route->bucket,
      [&primary](const Route& route) { return route.is_active && !route.IsHolder(primary.index); },
      [&faults](const Route& route) {
        faults.ScheduleStep(faults.random().DrawDuration(milliseconds(200), seconds(2)),
                            [&faults, bucket = route.bucket] { DestroyHolders(faults, bucket); });
      });
  return DoNothing;
}

Callback FlapNode(Faults& faults, SimProgram& target) {
  SimRandom& random = faults.random();
  const FaultKind kind = DrawOutage(random);
  const Duration max_period = random.DrawDuration(milliseconds(20), seconds(1));
  Duration delay{};
  for (uint64_t count = random.DrawInteger(3, 12); count > 0; --count) {
    const Duration duration = random.DrawDuration(max_period / 4, max_period);
    faults.ScheduleStep(
        delay, [&faults, &target, kind, duration] { faults.Inject(kind, target, duration); });
    delay += duration + random.DrawDuration(milliseconds(1), max_period);
  }
  return DoNothing;
}

}  // namespace pairkv
