#include "controller/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "controller/confirmations.h"
#include "controller/failover_reserve.h"
#include "controller/status_report.h"
#include "controller/zone_report.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;
using control::AdminRequest;

constexpr Duration kBatchInterval = 50ms;
constexpr size_t kBucketsPerLimitInterval = 2048;  // ComputeGrowthLimits visits every route.
constexpr size_t kMaxCommandCount = 128;
// A forced recovery compares inventories, which it requests and waits for unless they are recent.
constexpr Duration kInventoryTimeout = 2s;
constexpr Duration kInventoryLifetime = 3s;

}  // namespace

Leader::Leader(Runtime& runtime, StateLog& log, SessionServer& sessions,
               const ControllerOptions& options)
    : runtime_(runtime),
      log_(log),
      sessions_(sessions),
      max_format_version_(options.max_format_version),
      state_(log.state()),
      planner_(state_,
               {log.head().initial_node_count(), options.partner_count, options.tuning.planner},
               runtime.counters()),
      publisher_(runtime, log, sessions),
      history_(runtime),
      batch_timer_(runtime, [this] { RunBatch(); }),
      periodic_timer_(runtime, [this] { RunBatch(); }),
      membership_(runtime, log, state_, sessions, publisher_, *this, options) {
  periodic_timer_.Start(kBatchInterval);
}

void Leader::OnMembershipChange() {
  ReleaseImageReports();
  planner_.RequestFullScan();
  batch_timer_.Defer();
}

void Leader::OnNodeFailure(NodeId node, std::string_view reason) {
  spdlog::info("node {} failed: {}", node, reason);
  if (history_.AddFailover(state_.map(), node, reason, /*ends_on_return=*/true)) {
    state_.IncrementFailoverCount();
  }
}

void Leader::OnNodeExclusion(NodeId node, std::string_view reason) {
  spdlog::warn("node {} gives up its buckets: {}", node, reason);
  history_.AddFailover(state_.map(), node, reason, /*ends_on_return=*/false);
}

size_t Leader::CountPartners(NodeId node) const {
  return planner_.graph().HasVertex(node) ? planner_.graph().GetDegree(node) : 0;
}

std::vector<NodeId> Leader::ListPartners(NodeId node) const {
  std::vector<NodeId> partners;
  if (!planner_.graph().HasVertex(node)) return partners;
  for (const auto& entry : planner_.graph().GetVertex(node).partners)
    partners.push_back(entry.first);
  return partners;
}

void Leader::OnBucketReport(const Member& sender, const control::BucketReport& report) {
  if (report.kind() == control::BucketReport::IMAGE_INSTALLED && image_timer_.is_running()) {
    held_image_reports_.emplace_back(sender, report);
    return;
  }
  if (report.kind() == control::BucketReport::IMAGE_INSTALLED) image_timer_.Start(kBatchInterval);
  planner_.AddReport(sender, report);
  batch_timer_.Defer();
}

void Leader::ReleaseImageReports() {
  if (held_image_reports_.empty()) return;
  for (const auto& [sender, report] : std::exchange(held_image_reports_, {})) {
    planner_.AddReport(sender, report);
  }
  image_timer_.Start(kBatchInterval);
  batch_timer_.Defer();
}

void Leader::RunWhenStored(Callback callback) { stored_callbacks_.push_back(std::move(callback)); }

void Leader::RunBatch() {
  periodic_timer_.Start(kBatchInterval);
  if (!log_.CanAppend()) return;
  // First, so that a cluster has its format before any node registers.
  membership_.RaiseFormat(max_format_version_);
  if (state_.format().active_version >= kMinWritableFormatVersion) UpdateState();
  // A reply waits for a swap even without changes, which proves that the state was current.
  if (state_.HasChanges() || !stored_callbacks_.empty() || log_.IsRenewalDue()) log_.Append(state_);
}

void Leader::UpdateState() {
  membership_.UpdateState();
  RunCommands();
  if (!membership_.halt_reason().empty()) return;
  const ClusterView view = membership_.BuildView(state_);
  planner_.Plan(view, runtime_.GetTime());
  if (runtime_.GetTime() >= next_limit_time_) {
    next_limit_time_ = runtime_.GetTime() + kBatchInterval * (1 + state_.map().bucket_count() /
                                                                      kBucketsPerLimitInterval);
    std::map<NodeId, GrowthLimits> limits = ComputeGrowthLimits(state_.map(), planner_.memory());
    LimitToShares(planner_.graph(), view, state_.map().bucket_count(), planner_.weights(), limits);
    membership_.SetGrowthLimits(std::move(limits));
  }
}

void Leader::OnStored() {
  publisher_.Publish(/*is_failover=*/history_.UpdateFailovers(state_.map()));
  for (Callback& callback : std::exchange(stored_callbacks_, {})) callback();
  batch_timer_.Defer();
}

void Leader::AddCommand(SessionId session, const AdminRequest& request) {
  if (commands_.size() >= kMaxCommandCount) {
    SendResult(session, absl::UnavailableError("too many commands are waiting"));
    return;
  }
  const Time now = runtime_.GetTime();
  Time inventory_deadline = now;
  if (request.kind() == AdminRequest::FORCE_RECOVER_BUCKET) {
    if (!inventory_request_time_ || now - *inventory_request_time_ > kInventoryLifetime) {
      inventory_request_time_ = now;
      membership_.RequestInventories();
    }
    inventory_deadline = *inventory_request_time_ + kInventoryTimeout;
  }
  commands_.push_back({session, request, inventory_deadline});
  batch_timer_.Defer();
}

void Leader::SendResult(SessionId session, const absl::Status& result) {
  control::FromController reply;
  *reply.mutable_admin_result() = EncodeResult(result);
  sessions_.Send(session, std::move(reply));
}

void Leader::RunCommands() {
  for (const Command& command : std::exchange(commands_, {})) {
    if (!sessions_.IsOpen(command.session)) continue;
    if (command.inventory_deadline > runtime_.GetTime() &&
        !membership_.ListNodesOwingInventory().empty()) {
      commands_.push_back(command);
      continue;
    }
    RunWhenStored([this, session = command.session, result = RunCommand(command.request)] {
      SendResult(session, result);
    });
  }
}

absl::Status Leader::RunCommand(const AdminRequest& request) {
  if (!membership_.halt_reason().empty()) {
    return absl::FailedPreconditionError("the controller is halted: " + membership_.halt_reason());
  }
  if (request.kind() == AdminRequest::CONFIRM) return Confirm(request.subject());
  ClusterView view = membership_.BuildView(state_);
  if (request.kind() == AdminRequest::FORCE_RECOVER_BUCKET) {
    for (const NodeId node : membership_.ListNodesOwingInventory()) {
      view.nodes[node].inventory = nullptr;
    }
    if (absl::Status status = CheckBucketNeedsNoConfirmation(state_, request.subject(), view);
        !status.ok()) {
      return status;
    }
    return planner_.ForceRecoverBucket(request.subject(), view, runtime_.GetTime());
  }
  const NodeId node = request.subject();
  const control::NodeRecord* record = state_.FindRecord(node);
  if (record == nullptr) return absl::NotFoundError(fmt::format("node {} does not exist", node));
  switch (request.kind()) {
    case AdminRequest::DRAIN_NODE:
    case AdminRequest::UNDRAIN_NODE: {
      if (record->is_removed()) {
        return absl::FailedPreconditionError(fmt::format("node {} was removed", node));
      }
      if (request.is_until_restart() && record->is_draining() &&
          record->drained_incarnation() == 0) {
        return absl::OkStatus();
      }
      control::NodeRecord changed_record = *record;
      changed_record.set_is_draining(request.kind() == AdminRequest::DRAIN_NODE);
      changed_record.set_drained_incarnation(
          changed_record.is_draining() && request.is_until_restart() ? view.nodes[node].incarnation
                                                                     : 0);
      state_.SetRecord(changed_record);
      planner_.RequestFullScan();
      return absl::OkStatus();
    }
    case AdminRequest::REMOVE_NODE:
      return record->is_removed() ? absl::OkStatus() : RemoveNode(node, view);
    case AdminRequest::CHECK_SAFE_TO_STOP:
      return CheckNodesSafeToStop({node}, view);
    case AdminRequest::CHECK_HOST_SAFE_TO_STOP: {
      std::vector<NodeId> nodes = view.node_ids;
      std::erase_if(nodes, [&](NodeId other) {
        return view.GetSeparation(node, other) != Separation::kSameHost;
      });
      return CheckNodesSafeToStop(nodes, view);
    }
    default:
      return absl::InvalidArgumentError(
          fmt::format("command {} is unknown", static_cast<int>(request.kind())));
  }
}

absl::Status Leader::CheckNodesSafeToStop(const std::vector<NodeId>& nodes,
                                          const ClusterView& view) {
  for (const NodeId node : nodes) {
    if (absl::Status status = CheckSafeToStop(state_.map(), view, node); !status.ok())
      return status;
  }
  return planner_.CheckFailoverTargets(nodes, view);
}

absl::Status Leader::Confirm(uint32_t kind_number) {
  const std::vector<PendingConfirmation> pending = SummarizeState(state_).confirmations;
  const auto match = std::ranges::find(pending, kind_number, [](const PendingConfirmation& item) {
    return static_cast<uint32_t>(item.kind);
  });
  if (match == pending.end()) {
    return absl::FailedPreconditionError(
        "nothing waits for this confirmation" +
        (pending.empty() ? "" : "; " + FormatConfirmations(pending)));
  }
  spdlog::warn("the operator has confirmed \"{}\"", GetConfirmationName(match->kind));
  runtime_.counters().Increment("controller_confirmations");
  StoreConfirmation(state_, match->kind, runtime_.GenerateRandom() | 1U);
  if (match->kind == Confirmation::kMove || match->kind == Confirmation::kFork) {
    membership_.AdmitWaitingCopies();
  }
  OnMembershipChange();
  return absl::OkStatus();
}

bool Leader::MayStillServe(NodeId node, const ClusterView& view) const {
  const FailureDetector& detector = membership_.detector();
  if (detector.IsSuspectedByResponsiveNode(node)) return false;
  const auto has_responsive_partner = [&](const Route& route) {
    return view.IsServing(route) && route.IsHolder(node) &&
           (view.nodes[route.primary.node].is_responsive ||
            view.nodes[route.backup.node].is_responsive);
  };
  const std::vector<Route>& routes = state_.map().routes();
  return detector.IsConnected(node) ||
         std::any_of(routes.begin(), routes.end(), has_responsive_partner);
}

absl::Status Leader::RemoveNode(NodeId node, const ClusterView& view) {
  const std::vector<Route>& routes = state_.map().routes();
  const bool is_involved = std::any_of(
      routes.begin(), routes.end(), [node](const Route& route) { return IsInvolved(route, node); });
  const NodeView& info = view.nodes[node];
  if (membership_.detector().IsUnreachable(node)) {
    if (is_involved && MayStillServe(node, view)) {
      return absl::FailedPreconditionError(fmt::format(
          "node {} may still serve: the controller reaches too few nodes to tell, and no other "
          "node reports its failure. Repair the controller's network, or stop that node",
          node));
    }
  } else if ((info.is_usable || info.is_responsive) && (!info.is_draining || is_involved)) {
    return absl::FailedPreconditionError(
        fmt::format("node {} is up; drain it and wait until it is drained", node));
  }
  membership_.RemoveNode(node);
  return absl::OkStatus();
}

ClusterStatus Leader::SummarizeState(const ClusterState& state) const {
  const FailureDetector& detector = membership_.detector();
  ClusterView view = membership_.BuildView(state);
  for (const NodeId node : view.node_ids) {
    if (detector.IsUnreachable(node)) view.nodes[node].is_usable = false;
  }
  ClusterStatus status = SummarizeCluster(state, view, planner_.graph());
  std::ranges::move(ListCopyConfirmations(state, membership_.ListWaitingCopies()),
                    std::back_inserter(status.confirmations));
  if (!membership_.halt_reason().empty()) status.confirmations.clear();
  for (NodeSummary& node : status.nodes) {
    if (node.state != NodeState::kRemoved) node.slow_reason = detector.DescribeSlowness(node.node);
    if (node.state != NodeState::kDown) continue;
    node.down_reason = detector.GetDownReason(node.node);
    if (!node.down_reason.empty()) continue;
    node.down_reason = detector.IsUnreachable(node.node)
                           ? "it is unreachable, and evictions are suspended"
                           : "it is starting";
  }
  status.zones = SummarizeZones(state.map(), view, planner_.memory(), status.nodes);
  status.is_balanced = planner_.is_balanced() && status.serving_bucket_count == status.bucket_count;
  status.is_eviction_suspended = detector.is_eviction_suspended();
  status.halt_reason = membership_.halt_reason();
  status.recent_failovers = history_.ListFailovers();
  return status;
}

}  // namespace pairkv
