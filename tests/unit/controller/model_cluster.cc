#include "tests/unit/controller/model_cluster.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "controller/status_report.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCopyDuration = 20ms;
constexpr Duration kPeerLatency = 500us;

}  // namespace

ModelNode::ModelNode(ModelCluster& cluster, NodeId node, ModelDisk initial_disk,
                     std::string_view host_prefix)
    : process(cluster.network, fmt::format("{}{}", host_prefix, node)),
      disk(std::move(initial_disk)),
      monitor(process, cluster.tuning, *this),
      cluster_(cluster),
      node_(node),
      copy_timer_(process, [this] { FinishCopies(); }) {
  const std::string address = fmt::format("{}{}:1", host_prefix, node);
  listener_ = process.Listen(address, [](auto) {}).value_or(nullptr);
  agent = ControlAgent::Create(
      process,
      {node, address, fmt::format("host{}", node / cluster.options.nodes_per_host),
       cluster.controller_addresses, cluster.options.credentials.cluster_password, disk.cluster_id,
       disk.incarnation, disk.position, disk.origin, cluster.node_format_version,
       /*machine_id=*/"", disk.incarnation_tag, cluster.GetZone(node),
       cluster.waits_for_all_controllers},
      map, *this);
}

void ModelNode::OnFormatRaised(const ClusterFormat& new_format) {
  format = new_format;
  if (writes_version_marker) disk.marked_format_version = format.required_version;
}

void ModelNode::OnRegistered(ClusterId cluster_id, Incarnation incarnation) {
  EXPECT_EQ(incarnation_, 0);
  EXPECT_GT(incarnation, disk.incarnation);
  disk.cluster_id = cluster_id;
  disk.incarnation_tag = agent->GetIncarnationTag();
  disk.incarnation = incarnation_ = incarnation;
  ++disk.position;
  agent->ReportDiskHealth();
}

void ModelNode::OnMapDelta(const MapDelta& delta) {
  const auto changed_buckets = map.Apply(delta);
  ASSERT_TRUE(changed_buckets.has_value());
  for (const BucketId bucket : *changed_buckets) {
    const Route& route = map.GetRoute(bucket);
    if (!IsInvolved(route, node_)) {
      involved_buckets_.erase(bucket);
      if (route.is_active) disk.copies.erase(bucket);
      continue;
    }
    involved_buckets_.insert(bucket);
    const NodeInfo& primary = map.nodes()[route.primary.node];
    EXPECT_NE(primary.host, map.nodes()[route.backup.node].host) << "bucket " << bucket;
    copying_buckets_.insert(bucket);
    copy_timer_.Start(kCopyDuration);
  }
  if (cluster_.options.monitors_peers) UpdatePartners();
}

DiskHealth ModelNode::GetDiskHealth() const {
  return {disk.incarnation, disk.position,
          stall_start_time ? cluster_.simulation.now() - *stall_start_time : Duration(),
          has_disk_failed, disk.marked_format_version};
}

std::vector<InventoryItem> ModelNode::ListCopies() const {
  std::vector<InventoryItem> copies;
  copies.reserve(disk.copies.size());
  for (const auto& [bucket, position] : disk.copies) copies.push_back({bucket, position});
  return copies;
}

ModelNode* ModelNode::FindReachablePeer(const Member& peer) {
  const auto entry = cluster_.nodes.find(peer.node);
  if (entry == cluster_.nodes.end()) return nullptr;
  ModelNode& node = *entry->second;
  return node.GetMember() == peer && !node.process.is_paused() &&
                 cluster_.network.IsReachable(process.host(), node.process.host())
             ? &node
             : nullptr;
}

void ModelNode::FinishCopies() {
  std::erase_if(copying_buckets_, [this](BucketId bucket) {
    const Route& route = map.GetRoute(bucket);
    if (route.is_active ? route.move_source != node_ : route.source() != GetMember()) return true;
    ModelNode* target = FindReachablePeer(route.is_active ? route.move_target : route.target());
    if (target == nullptr || !target->accepts_copies || target->map.bucket_count() == 0 ||
        target->map.GetRoute(bucket).version != route.version) {
      return false;
    }
    CopyPosition& position = disk.copies[bucket];
    if (target->disk.copies[bucket] != position) ++cluster_.transfer_count;
    if (route.is_active) {
      target->disk.copies[bucket] = position;
      agent->ReportMoveReady(bucket, route.epoch, route.move_target);
      return true;
    }
    if (route.origin == Origin::kForced) cluster_.acknowledged_counts[bucket] = position.index;
    EXPECT_GE(position.index, cluster_.acknowledged_counts[bucket]) << "bucket " << bucket;
    position.marker_epoch = route.epoch;
    target->disk.copies[bucket] = position;
    ++disk.position;
    ++target->disk.position;
    agent->ReportCopyReady(bucket, route.epoch);
    return true;
  });
  if (!copying_buckets_.empty()) copy_timer_.Start(kCopyDuration);
}

void ModelNode::UpdatePartners() {
  std::vector<bool> is_partner(map.nodes().size());
  for (const BucketId bucket : involved_buckets_) {
    const Route& route = map.GetRoute(bucket);
    if (route.primary != GetMember() && route.backup != GetMember()) continue;
    is_partner[route.primary.node] = is_partner[route.backup.node] = true;
    if (route.move_source == node_) is_partner[route.move_target.node] = true;
  }
  for (const NodeInfo& info : map.nodes()) {
    if (info.incarnation == 0 || info.node == node_) continue;
    monitor.SetIncarnation(info.node, info.is_up ? info.incarnation : 0);
    monitor.SetPartner(info.node, is_partner[info.node]);
  }
}

void ModelNode::SendToPeer(NodeId peer, absl::AnyInvocable<void(ModelNode&)> handler) {
  const auto entry = cluster_.nodes.find(peer);
  if (entry == cluster_.nodes.end()) return;
  ModelNode& node = *entry->second;
  if (!cluster_.network.IsReachable(process.host(), node.process.host())) return;
  node.process.Schedule(kPeerLatency,
                        [&node, sender = node_, handler = std::move(handler)]() mutable {
                          node.monitor.RecordMessage(sender);
                          handler(node);
                        });
}

void ModelNode::SendPing(NodeId peer) {
  SendToPeer(peer,
             [sender = node_](ModelNode& node) { node.SendToPeer(sender, [](ModelNode&) {}); });
}

ModelCluster::ModelCluster(ModelOptions model_options)
    : options(std::move(model_options)),
      simulation(options.seed),
      network(simulation),
      store(network, options.store),
      controllers(kControllerCount),
      acknowledged_counts(options.bucket_count),
      admin_process(network, "admin") {
  spdlog::set_level(spdlog::level::off);
  for (size_t index = 0; index < kControllerCount; ++index) {
    controller_addresses.push_back(fmt::format("controller{}:1", index));
    StartController(index, store);
  }
  for (NodeId node = 0; node < options.node_count; ++node) StartNode(node);
  admin = AdminClient::Create(admin_process,
                              {controller_addresses, options.credentials.admin_password});
  RunUntilBalanced();
  WriteAllBuckets();
}

void ModelCluster::StartController(size_t index, SimConfigService& service) {
  ControllerProcess& entry = controllers[index];
  entry.process = std::make_unique<SimProcess>(network, fmt::format("controller{}", index));
  entry.controller = Controller::Start(*entry.process, service.OpenStore(*entry.process),
                                       {.listen_address = controller_addresses[index],
                                        .credentials = options.credentials,
                                        .bucket_count = options.bucket_count,
                                        .initial_node_count = options.node_count,
                                        .partner_count = options.partner_count,
                                        .drains_slow_nodes = drains_slow_nodes,
                                        .max_format_version = controller_format_version})
                         .value();
}

void ModelCluster::KillController(size_t index) {
  controllers[index].process->Crash();
  controllers[index].controller.reset();
  controllers[index].process.reset();
}

void ModelCluster::RestartControllers(SimConfigService& service) {
  for (size_t index = 0; index < kControllerCount; ++index) {
    KillController(index);
    StartController(index, service);
  }
}

void ModelCluster::CopyStore(SimConfigService& destination) {
  ConfigStore::Swap swap{"absent", ""};
  for (const auto& [key, value] : store.state()) swap.puts.push_back({key, value});
  bool is_done = false;
  const auto client = destination.OpenStore(admin_process);
  client->CompareAndSwap(swap, [&](auto result) { is_done = result.value(); });
  RunUntil([&] { return is_done; });
}

std::optional<size_t> ModelCluster::FindActiveController() const {
  for (size_t index = 0; index < kControllerCount; ++index) {
    const ControllerProcess& entry = controllers[index];
    if (entry.controller && !entry.process->is_paused() && entry.controller->IsActive()) {
      return index;
    }
  }
  return std::nullopt;
}

void ModelCluster::StartNode(NodeId node, ModelDisk disk) {
  nodes[node] = std::make_unique<ModelNode>(*this, node, std::move(disk));
}

ModelDisk ModelCluster::KillNode(NodeId node) {
  const auto entry = nodes.extract(node);
  entry.mapped()->process.Crash();
  for (const auto& [id, peer] : nodes) {
    if (!network.IsReachable(entry.mapped()->process.host(), peer->process.host())) continue;
    peer->process.Schedule(
        kPeerLatency, [node, &monitor = peer->monitor] { monitor.RecordConnectionLoss(node); });
  }
  return entry.mapped()->disk;
}

void ModelCluster::WriteAllBuckets() {
  for (const Route& route : GetMap().routes()) {
    const auto is_serving = [&](const Member& member) {
      const auto entry = nodes.find(member.node);
      return entry != nodes.end() && entry->second->GetMember() == member &&
             entry->second->map.bucket_count() > 0 &&
             entry->second->map.GetRoute(route.bucket) == route;
    };
    if (!route.is_active || !is_serving(route.primary) || !is_serving(route.backup)) continue;
    ++acknowledged_counts[route.bucket];
    for (const NodeId node : {route.primary.node, route.backup.node}) {
      ModelDisk& disk = nodes[node]->disk;
      EXPECT_EQ(++disk.copies[route.bucket].index, acknowledged_counts[route.bucket]);
      ++disk.position;
    }
  }
}

ClusterStatus ModelCluster::GetStatus() const {
  const std::optional<size_t> index = FindActiveController();
  return index ? controllers[*index].controller->GetStatus() : ClusterStatus();
}

const ClusterMap& ModelCluster::GetMap() const {
  static const ClusterMap kEmptyMap;
  const std::optional<size_t> index = FindActiveController();
  return index ? controllers[*index].controller->GetMap() : kEmptyMap;
}

absl::Status ModelCluster::RunCommand(Command command) {
  std::optional<absl::Status> result;
  command(*admin, [&](absl::Status status) { result = std::move(status); });
  RunUntil([&] { return result.has_value(); });
  return result.value();
}

absl::Status ModelCluster::Confirm(Confirmation kind) {
  return RunCommand([&](AdminClient& client, auto done) { client.Confirm(kind, std::move(done)); });
}

Duration ModelCluster::RunUntil(absl::FunctionRef<bool()> condition, Duration step) {
  const Time start_time = simulation.now();
  while (!condition()) {
    if (simulation.now() - start_time > 1min) {
      ADD_FAILURE() << "the condition did not hold within a minute; seed " << options.seed;
      break;
    }
    simulation.RunFor(step);
  }
  return simulation.now() - start_time;
}

Duration ModelCluster::RunUntilBalanced() {
  const Duration duration = RunUntil(
      [this] {
        const ClusterStatus status = GetStatus();
        size_t live_count = 0;
        for (const NodeSummary& summary : status.nodes) {
          const auto entry = nodes.find(summary.node);
          const bool is_up =
              summary.state != NodeState::kDown && summary.state != NodeState::kRemoved;
          const bool is_running = entry != nodes.end();
          if (is_up &&
              (!is_running || entry->second->GetMember().incarnation != summary.incarnation)) {
            return false;
          }
          live_count += is_up ? 1 : 0;
        }
        return status.is_balanced && live_count == nodes.size();
      },
      100ms);
  simulation.RunFor(200ms);  // Until every node has the map.
  return duration;
}

Duration ModelCluster::RunUntilEvacuated(NodeId node) {
  return RunUntil([&] {
    const std::vector<Route>& routes = GetMap().routes();
    return !routes.empty() && std::all_of(routes.begin(), routes.end(), [&](const Route& route) {
      return !IsInvolved(route, node);
    });
  });
}

std::string ModelCluster::GetZone(NodeId node) const {
  return zone_count == 0 ? "" : fmt::format("zone{}", node / options.nodes_per_host % zone_count);
}

uint64_t ModelCluster::GetControllerCounter(std::string_view name) {
  uint64_t total = simulation.counters().Get(name);
  for (const ControllerProcess& entry : controllers) {
    if (entry.process) total += entry.process->counters().Get(name);
  }
  return total;
}

}  // namespace pairkv
