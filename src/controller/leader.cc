#include "controller/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "controller/status_report.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;
using control::AdminRequest;

constexpr Duration kBatchInterval = 50ms;
constexpr size_t kMaxCommandCount = 128;
// A forced recovery compares inventories, which it requests and waits for unless they are recent.
constexpr Duration kInventoryDelay = 300ms;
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

void Leader::OnBucketReport(const Member& sender, const control::BucketReport& report) {
  planner_.AddReport(sender, report);
  batch_timer_.Defer();
}

void Leader::RunWhenStored(Callback callback) { stored_callbacks_.push_back(std::move(callback)); }

void Leader::RunBatch() {
  periodic_timer_.Start(kBatchInterval);
  if (!log_.CanAppend()) return;
  // First, so that a new cluster has its format before any node registers.
  membership_.RaiseFormat(max_format_version_);
  membership_.UpdateState();
  RunCommands();
  if (membership_.halt_reason().empty()) {
    planner_.Plan(membership_.BuildView(state_), runtime_.GetTime());
  }
  // A reply waits for a swap even without changes, which proves that the state was current.
  if (state_.HasChanges() || !stored_callbacks_.empty() || log_.IsRenewalDue()) log_.Append(state_);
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
  Time start_time = runtime_.GetTime();
  if (request.kind() == AdminRequest::FORCE_RECOVER_BUCKET) {
    if (!inventory_request_time_ || start_time - *inventory_request_time_ > kInventoryLifetime) {
      inventory_request_time_ = start_time;
      membership_.RequestInventories();
    }
    start_time = *inventory_request_time_ + kInventoryDelay;
  }
  commands_.push_back({session, request, start_time});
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
    if (command.start_time > runtime_.GetTime()) {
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
  const ClusterView view = membership_.BuildView(state_);
  if (request.kind() == AdminRequest::FORCE_RECOVER_BUCKET) {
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
      control::NodeRecord changed_record = *record;
      changed_record.set_is_draining(request.kind() == AdminRequest::DRAIN_NODE);
      state_.SetRecord(changed_record);
      planner_.RequestFullScan();
      return absl::OkStatus();
    }
    case AdminRequest::REMOVE_NODE:
      return record->is_removed() ? absl::OkStatus() : RemoveNode(node, view);
    case AdminRequest::CHECK_SAFE_TO_STOP:
      return CheckSafeToStop(state_.map(), view, node);
    default:
      return absl::InvalidArgumentError(
          fmt::format("command {} is unknown", static_cast<int>(request.kind())));
  }
}

absl::Status Leader::RemoveNode(NodeId node, const ClusterView& view) {
  const std::vector<Route>& routes = state_.map().routes();
  if (view.nodes[node].is_usable && !membership_.detector().IsUnreachable(node) &&
      (!view.nodes[node].is_draining ||
       std::any_of(routes.begin(), routes.end(),
                   [node](const Route& route) { return IsInvolved(route, node); }))) {
    return absl::FailedPreconditionError(
        fmt::format("node {} is up; drain it and wait until it is drained", node));
  }
  membership_.RemoveNode(node);
  return absl::OkStatus();
}

ClusterStatus Leader::GetStatus() const {
  const ClusterState& stored_state = log_.state();
  const FailureDetector& detector = membership_.detector();
  ClusterView view = membership_.BuildView(stored_state);
  for (NodeId node = 0; node < view.GetNodeLimit(); ++node) {
    if (detector.IsUnreachable(node)) view.nodes[node].is_usable = false;
  }
  ClusterStatus status = SummarizeCluster(stored_state, view, planner_.graph());
  for (NodeSummary& node : status.nodes) {
    if (node.state != NodeState::kRemoved) node.slow_reason = detector.DescribeSlowness(node.node);
    if (node.state != NodeState::kDown) continue;
    node.down_reason = detector.GetDownReason(node.node);
    if (!node.down_reason.empty()) continue;
    node.down_reason = detector.IsUnreachable(node.node)
                           ? "it is unreachable, and evictions are suspended"
                           : "it is starting";
  }
  status.is_balanced = planner_.is_balanced() && status.serving_bucket_count == status.bucket_count;
  status.is_eviction_suspended = detector.is_eviction_suspended();
  status.halt_reason = membership_.halt_reason();
  status.recent_failovers = history_.ListFailovers();
  return status;
}

}  // namespace pairkv
