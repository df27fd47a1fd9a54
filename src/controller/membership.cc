#include "controller/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "agent/control_agent.h"
#include "controller/confirmations.h"
#include "controller/registration.h"
#include "controller/status_report.h"
#include "protocol/failure_domain.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;

constexpr Duration kPositionInterval = std::chrono::seconds(1);
// Every running node that can reach a new active controller has registered after this long.
constexpr Duration kRegistrationDelay = ControlAgent::kMaxReconnectDelay + milliseconds(100);

CopyInventory DecodeInventory(const control::Inventory& inventory) {
  CopyInventory copies;
  for (const control::Inventory::Copy& copy : inventory.copies()) {
    copies[copy.bucket()] = {
        copy.bucket(), {copy.marker_epoch(), copy.index()}, copy.is_log_only()};
  }
  return copies;
}

void RecordCompleteCopy(const Route& route, NodeId node, Epoch marker_epoch,
                        CopyInventory& inventory) {
  if (route.IsSpareCopy(node, marker_epoch)) {
    InventoryItem& copy = inventory[route.bucket];
    copy = {route.bucket, std::max(copy.position, {marker_epoch, 0})};
  } else if (const auto copy = inventory.find(route.bucket); copy != inventory.end()) {
    copy->second.is_log_only = false;
  }
}

bool HasOtherAddress(const NodeInfo& info, const control::Registration& registration) {
  return !info.address.empty() && info.address != registration.address();
}

std::string DescribeConflict(const NodeInfo& info, const control::Registration& registration) {
  return fmt::format(
      "node {} of this cluster is {}; stop it and restart this process if the node has moved, or "
      "correct --id, or --controllers if this process belongs to a copy of the cluster",
      info.node,
      HasOtherAddress(info, registration)
          ? fmt::format("at {}, not at {}", info.address, registration.address())
          : "another process");
}

std::vector<NodeId> ListUnverifiedNodes(const ClusterState& state) {
  std::vector<NodeId> nodes;
  for (const auto& [node, record] : state.records()) {
    if (!record.is_removed() && IsUnverified(state, node)) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace

ClusterView BuildStoredView(const ClusterState& state) {
  const MapVersion confirmed_version = state.cluster_record().disks_confirmation_version();
  ClusterView view{.awaits_majority = state.cluster_record().cold_start_node_count() != 0};
  if (confirmed_version == 0) view.unverified_nodes = ListUnverifiedNodes(state);
  view.nodes.resize(state.map().nodes().size());
  for (const auto& [node, record] : state.records()) {
    const NodeInfo& info = state.map().nodes()[node];
    view.node_ids.push_back(node);
    view.nodes[node] = {
        .incarnation = info.incarnation,
        .first_trusted_incarnation = record.first_trusted_incarnation(),
        .first_proven_incarnation = record.registered_version() <= confirmed_version
                                        ? 1
                                        : record.first_proven_incarnation(),
        .eviction_version = info.is_up ? 0 : record.eviction_version(),
        .host_hash = HashHost(info),
        .domain_hash = HashFailureDomain(info),
        .has_zone = !info.zone.empty(),
        .is_usable = info.is_up && record.durable_incarnation() == info.incarnation,
        .is_draining = record.is_draining(),
        .is_removed = record.is_removed(),
        .is_removed_unverified = record.is_removed() && record.is_unverified() &&
                                 !record.was_down_at_restart() && confirmed_version == 0,
        // Formats 1 to 3 mark an unverified node only by erasing its address.
        .was_down_at_restart = record.is_unverified() ? record.was_down_at_restart() : !info.is_up};
  }
  view.UpdateDomainCount();
  return view;
}

Membership::Membership(Runtime& runtime, const StateLog& log, ClusterState& working_state,
                       SessionServer& sessions, MapPublisher& publisher, Delegate& delegate,
                       const ControllerOptions& options)
    : runtime_(runtime),
      log_(log),
      state_(working_state),
      sessions_(sessions),
      publisher_(publisher),
      delegate_(delegate),
      detector_(runtime, options.tuning.controller, options.drains_slow_nodes, *this),
      start_time_(runtime.GetTime()) {
  for (const auto& [node, record] : state_.records()) {
    if (record.is_removed()) continue;
    const NodeInfo& info = state_.map().nodes()[node];
    detector_.AddNode(info, record.excluded_incarnation() == info.incarnation);
  }
  for (const SessionId session : sessions_.ListNodeSessions()) Announce(session);
}

void Membership::Announce(SessionId session) {
  control::FromController message;
  message.mutable_announcement()->set_map_version(log_.state().map().version());
  sessions_.Send(session, std::move(message));
}

void Membership::OnMessage(SessionId session, control::ToController message) {
  if (message.has_stall_responder()) return RecordStallResponder(session, message);
  const auto entry = session_nodes_.find(session);
  if (entry == session_nodes_.end()) {
    if (!message.has_registration()) return;
    pending_registrations_[session] = {std::move(message)};
    delegate_.OnMembershipChange();
    return;
  }
  RecordReports(entry->second, registrants_.at(entry->second), message);
}

void Membership::RecordReports(NodeId node, Registrant& registrant,
                               const control::ToController& message) {
  if (message.has_disk()) {
    const control::DiskReport& disk = message.disk();
    if (disk.durable_incarnation() != registrant.disk.durable_incarnation()) {
      delegate_.OnMembershipChange();
    }
    registrant.disk = disk;
  }
  if (message.is_pong()) {
    for (auto& [session, pending] : pending_registrations_) {
      if (pending.message.registration().node() == node) ++pending.incumbent_pong_count;
    }
  }
  confirmer_.RecordMessage(node, message);
  registrant.version_offset = std::max(registrant.version_offset, message.version_offset());
  if (message.has_memory()) delegate_.OnMemoryReport(node, message.memory());
  if (message.has_inventory()) {
    registrant.inventory = DecodeInventory(message.inventory());
    registrant.owes_inventory = false;
  }
  const auto& unreachable_nodes = message.nodes_unreachable_by_clients();
  FailureDetector::NodeReport node_report{
      .is_pong = message.is_pong(),
      .sync_age = milliseconds(registrant.disk.stall_ms()),
      .has_disk_failed = registrant.disk.has_failed(),
      .log_position = registrant.disk.durable_position(),
      .nodes_unreachable_by_clients = {unreachable_nodes.begin(), unreachable_nodes.end()},
      .copy_queue_delay = milliseconds(message.copy_queue_ms()),
      .pending_image_bytes = registrant.disk.pending_image_bytes(),
      .request_count = message.request_count()};
  if (message.has_machine_delay_us()) {
    node_report.machine_delay = Duration(message.machine_delay_us());
  }
  for (const control::SuspectReport& suspect : message.suspects()) {
    const NodeInfo* info = state_.map().FindNode(suspect.node());
    if (info != nullptr && info->incarnation == suspect.incarnation()) {
      node_report.suspects.emplace_back(suspect.node(), milliseconds(suspect.unanswered_ms()));
    }
  }
  detector_.RecordReport(node, node_report);
  for (const control::BucketReport& report : message.bucket_reports()) {
    if (report.kind() == control::BucketReport::IMAGE_INSTALLED &&
        report.bucket() < state_.map().bucket_count()) {
      RecordCompleteCopy(state_.map().GetRoute(report.bucket()), node, report.epoch(),
                         registrant.inventory);
    }
    delegate_.OnBucketReport({node, registrant.incarnation}, report);
  }
}

void Membership::OnSessionClose(SessionId session) {
  pending_registrations_.erase(session);
  if (const auto entry = session_nodes_.extract(session)) {
    detector_.SetConnected(entry.mapped(), false);
  }
}

void Membership::SendPing(NodeId node) {
  control::FromController message;
  message.set_is_ping(true);
  message.set_ping_interval_ms(static_cast<uint32_t>(ToMilliseconds(detector_.GetPingInterval())));
  if (const Duration interval = detector_.GetReporterPingInterval();
      interval < detector_.GetPingInterval()) {
    message.set_reporter_ping_interval_ms(static_cast<uint32_t>(ToMilliseconds(interval)));
  }
  if (const auto limits = growth_limits_.find(node); limits != growth_limits_.end()) {
    *message.mutable_growth_limits() = EncodeGrowthLimits(limits->second);
  }
  confirmer_.RecordPing(node);
  sessions_.Send(registrants_.at(node).session, std::move(message));
}

void Membership::ProbeProcess(NodeId node) {
  control::FromController message;
  message.set_is_ping(true);
  if (const auto entry = responder_sessions_.extract(node)) {
    sessions_.Send(entry.mapped(), std::move(message));
  }
}

void Membership::RecordStallResponder(SessionId session, const control::ToController& message) {
  const auto node = static_cast<NodeId>(message.stall_responder().node());
  responder_sessions_[node] = session;
  if (message.is_pong() && registrants_.contains(node) && detector_.GetDownReason(node).empty() &&
      state_.map().nodes()[node].address == message.stall_responder().address()) {
    detector_.RecordProbeAnswer(node);
  }
}

void Membership::RequestInventories() {
  control::FromController message;
  message.set_requests_inventory(true);
  for (auto& [node, registrant] : registrants_) {
    registrant.owes_inventory = true;
    sessions_.Send(registrant.session, message);
  }
}

std::vector<NodeId> Membership::ListNodesOwingInventory() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, registrant] : registrants_) {
    if (registrant.owes_inventory && state_.map().nodes()[node].is_up) nodes.push_back(node);
  }
  return nodes;
}

void Membership::CheckStoreAgainstRegistrations() {
  for (const auto& [session, pending] : pending_registrations_) {
    if (!halt_reason_.empty()) break;
    const control::Registration& registration = pending.message.registration();
    const std::optional<absl::Status> status = CheckProcess(pending);
    if (!status) continue;
    if (absl::IsDataLoss(*status)) {
      halt_reason_ = std::string(status->message());
    } else if (!absl::IsUnavailable(*status) &&
               !log_.ContainsHistoryPoint(registration.history())) {
      halt_reason_ = fmt::format("node {} has seen swap {}, which the store lacks",
                                 registration.node(), registration.history().sequence());
    }
    if (halt_reason_.empty()) {
      are_addresses_verified_ |= status->ok() && registration.incarnation() != 0;
      continue;
    }
    // If this controller has merely been replaced, the swap fails and the callback never runs.
    delegate_.RunWhenStored([this] {
      runtime_.counters().Increment("controller_halts");
      spdlog::error("the configuration store went backwards, so nothing will be changed: {}",
                    halt_reason_);
    });
  }
}

void Membership::AdmitRegistrations() {
  for (auto next = pending_registrations_.begin();
       next != pending_registrations_.end() && state_.HasRoomForNode();) {
    const auto current = next++;
    const std::optional<absl::Status> status = CheckProcess(current->second);
    if (!status || absl::IsDataLoss(*status) ||
        (status->ok() && HoldCopy(current->first, current->second))) {
      continue;
    }
    const auto entry = pending_registrations_.extract(current);
    if (status->ok()) {
      Register(entry.key(), entry.mapped().message);
    } else {
      Reject(entry.key(), *status);
    }
  }
}

bool Membership::HoldCopy(SessionId session, PendingRegistration& pending) {
  const control::Registration& registration = pending.message.registration();
  if (pending.is_confirmed_copy || !IsUnconfirmedCopy(state_, registration)) return false;
  if (std::exchange(pending.is_waiting_copy, true)) return true;
  control::FromController message;
  message.set_wait_reason(
      FormatConfirmations(ListCopyConfirmations(state_, {registration.node()})));
  spdlog::warn("{}", message.wait_reason());
  sessions_.Send(session, std::move(message));
  return true;
}

std::vector<NodeId> Membership::ListWaitingCopies() const {
  absl::btree_set<NodeId> nodes;
  for (const auto& [session, pending] : pending_registrations_) {
    if (pending.is_waiting_copy) nodes.insert(pending.message.registration().node());
  }
  return {nodes.begin(), nodes.end()};
}

void Membership::AdmitWaitingCopies() {
  for (auto& [session, pending] : pending_registrations_) {
    pending.is_confirmed_copy |= std::exchange(pending.is_waiting_copy, false);
  }
}

void Membership::UpdateState() {
  // A node that contradicts the store is looked for before anything is issued to the others.
  CheckStoreAgainstRegistrations();
  if (!halt_reason_.empty()) return;

  confirmer_.SendConfirmations(state_.map());
  if (!are_addresses_verified_ && !pending_registrations_.empty()) EraseStoredAddresses();
  if (are_addresses_verified_) AdmitRegistrations();
  if (FinishColdStart(state_)) delegate_.OnMembershipChange();
  for (const NodeInfo& info : state_.map().nodes()) {
    if (!state_.HasRoomForNode()) break;
    if (info.incarnation != 0 && !state_.FindRecord(info.node)->is_removed()) UpdateNode(info.node);
  }
}

// Only new processes have registered, so either the whole cluster has restarted, or this is a copy
// of it. In a copy, the stored addresses lead to the original's nodes, which have the same cluster
// ID and may have the same epochs.
void Membership::EraseStoredAddresses() {
  const bool keeps_addresses = std::ranges::any_of(pending_registrations_, [&](const auto& entry) {
    return IsRestartInPlace(state_, entry.second.message.registration());
  });
  are_addresses_verified_ = true;
  for (const NodeInfo& info : state_.map().nodes()) {
    if (info.address.empty() || (keeps_addresses && IsUnverified(state_, info.node))) continue;
    are_addresses_verified_ = false;  // Until the next call, when the change is stored.
    if (runtime_.GetTime() - start_time_ < kRegistrationDelay || !state_.HasRoomForNode()) return;
    control::NodeRecord record = *state_.FindRecord(info.node);
    // A node that has registered since an unfinished cold start knows no more than it did then.
    if (!record.is_unverified() && state_.cluster_record().cold_start_node_count() == 0) {
      record.set_was_down_at_restart(!info.is_up);
    }
    record.set_is_unverified(true);
    state_.SetRecord(record);
    if (!keeps_addresses) StoreAddress(info.node, "");
  }
  if (!are_addresses_verified_) BeginColdStart(state_);
}

void Membership::StoreAddress(NodeId node, const std::string& address) {
  NodeInfo info = state_.map().nodes()[node];
  if (std::exchange(info.address, address) != address) state_.SetNodeInfo(std::move(info));
}

std::optional<absl::Status> Membership::CheckProcess(const PendingRegistration& pending) const {
  const control::Registration& registration = pending.message.registration();
  const NodeInfo* info = state_.map().FindNode(registration.node());
  absl::Status status = CheckNodeFormat(state_.format(), registration);
  if (!status.ok()) return status;
  status = CheckRegistration(state_, registration);
  if (registration.incarnation() != 0) {
    const bool is_from_other_cluster = info != nullptr && HasOtherAddress(*info, registration) &&
                                       !log_.ContainsHistoryPoint(registration.history());
    return is_from_other_cluster ? absl::UnavailableError(DescribeConflict(*info, registration))
                                 : status;
  }
  if (status.ok() && !log_.ContainsHistoryPoint(registration.disk_history())) {
    status = absl::DataLossError(fmt::format("node {} has recorded swap {}, which the store lacks",
                                             registration.node(),
                                             registration.disk_history().sequence()));
  }
  if (absl::IsDataLoss(status)) return CheckDiskAhead(registration, status);
  if (!status.ok() || info == nullptr ||
      state_.FindRecord(info->node)->process_id() == registration.process_id()) {
    return status;
  }
  return CheckReplacement(pending);
}

std::optional<absl::Status> Membership::CheckReplacement(const PendingRegistration& pending) const {
  const control::Registration& registration = pending.message.registration();
  const NodeId node = registration.node();
  const NodeInfo& info = state_.map().nodes()[node];
  const bool is_connected = detector_.IsConnected(node);
  const auto involves_node = [node](const Route& route) { return IsInvolved(route, node); };
  // A duplicate cannot have the node's current disk, which its admission would make an old one.
  if (pending.incumbent_pong_count >= 2 ||
      (registration.is_duplicate() &&
       (is_connected || std::ranges::any_of(state_.map().routes(), involves_node)))) {
    return absl::AlreadyExistsError(DescribeConflict(info, registration));
  }
  const bool is_silent = detector_.GetSilenceDuration(node) >= kRegistrationDelay;
  const bool has_failed = is_connected ? is_silent && (!info.is_up || detector_.IsUnreachable(node))
                                       : is_silent || (!info.is_up && registrants_.contains(node));
  if (!has_failed) return std::nullopt;
  // At the same address, the open connection is what a reboot of the machine leaves.
  return is_connected && HasOtherAddress(info, registration)
             ? absl::UnavailableError(DescribeConflict(info, registration))
             : absl::OkStatus();
}

// Either the store has gone backwards, or the disk has run in a copy of the cluster. It is the
// latter if most nodes agree with the store, and the node has registered since the whole cluster
// restarted.
std::optional<absl::Status> Membership::CheckDiskAhead(const control::Registration& registration,
                                                       const absl::Status& contradiction) const {
  if (!registration.is_duplicate()) {
    if (runtime_.GetTime() - start_time_ < kRegistrationDelay) return std::nullopt;
    const std::vector<NodeId> unverified_nodes = ListUnverifiedNodes(state_);
    const bool is_verified = state_.FindRecord(registration.node()) == nullptr
                                 ? unverified_nodes.empty()
                                 : std::ranges::count(unverified_nodes, registration.node()) == 0;
    const auto node_count = std::ranges::count_if(
        state_.records(), [](const auto& entry) { return !entry.second.is_removed(); });
    if (!is_verified || std::cmp_less_equal(2 * registrants_.size(), node_count)) {
      return contradiction;
    }
  }
  return absl::AlreadyExistsError(fmt::format(
      "{}, so its data belongs to a copy of this cluster; correct --controllers or --data-dir",
      std::string(contradiction.message())));
}

// No node may register in a format that is not writable, so the rise cannot wait for version
// markers. It need not: each node syncs its marker before it gets a bucket. Until a node of a later
// release appears, the state stays unchanged, so that the earlier controllers can return.
void Membership::RaiseToWritableFormat() {
  bool has_accepted_node = false;
  for (auto next = pending_registrations_.begin(); next != pending_registrations_.end();) {
    const auto current = next++;
    if (absl::Status status =
            CheckNodeFormat(state_.format(), current->second.message.registration());
        status.ok()) {
      has_accepted_node = true;
    } else {
      spdlog::error("{}", std::string(status.message()));
      Reject(pending_registrations_.extract(current).key(), std::move(status));
    }
  }
  if (!has_accepted_node) return;
  StoreFormat({std::max(state_.format().required_version, kMinWritableFormatVersion),
               kMinWritableFormatVersion});
}

void Membership::RaiseFormat(uint32_t max_version) {
  const ClusterFormat old_format = state_.format();
  if (old_format.active_version < kMinWritableFormatVersion && !state_.records().empty()) {
    return RaiseToWritableFormat();
  }
  if (old_format.active_version >= std::max(max_version, old_format.required_version) ||
      !halt_reason_.empty()) {
    return;
  }
  uint32_t readable_version = max_version;
  uint32_t marked_version = kMaxFormatVersion;
  for (const auto& [node, record] : state_.records()) {
    if (record.is_removed()) continue;
    // The version is not stored in the record: an older controller would carry it over to the
    // node's next process.
    const auto entry = registrants_.find(node);
    if (entry == registrants_.end()) return;
    readable_version = std::min(readable_version, entry->second.max_format_version);
    marked_version =
        std::min(marked_version, DecodeFormatVersion(entry->second.disk.marked_format_version()));
  }
  ClusterFormat format{.required_version = std::max(old_format.required_version, readable_version)};
  format.active_version =
      std::clamp(marked_version, old_format.active_version, format.required_version);
  if (format != old_format) StoreFormat(format);
}

void Membership::StoreFormat(const ClusterFormat& format) {
  state_.SetFormat(format);
  delegate_.RunWhenStored([this, format] {
    spdlog::info("the cluster requires format version {}, and writes version {}",
                 format.required_version, format.active_version);
    control::FromController message;
    *message.mutable_cluster_format() = EncodeFormat(format);
    *message.mutable_history() = log_.GetHistoryPoint();
    for (const auto& entry : session_nodes_) sessions_.Send(entry.first, message);
  });
}

void Membership::UpdateNode(NodeId node) {
  const NodeInfo& info = state_.map().nodes()[node];
  const std::string_view down_reason = detector_.GetDownReason(node);
  if (info.is_up != down_reason.empty()) {
    if (info.is_up) {
      runtime_.counters().Increment("controller_evictions");
      delegate_.OnNodeFailure(node, down_reason);
    } else {
      spdlog::info("node {} is up again", node);
    }
    control::NodeRecord record = *state_.FindRecord(node);
    // A registration in formats 1 to 3 got no tag, and stored nothing about outdated copies.
    if (!info.is_up || record.incarnation_tags().empty()) record.set_has_outdated_copies(true);
    record.set_eviction_version(record.has_outdated_copies() ? 0 : state_.map().version());
    state_.SetRecord(record);
    NodeInfo changed_info = info;
    changed_info.is_up = down_reason.empty();
    state_.SetNodeInfo(std::move(changed_info));
    PersistPosition(node);
    delegate_.OnMembershipChange();
  }
  PersistExclusion(info);
  EndDrainAfterRestart(info);
  const auto entry = registrants_.find(node);
  if (entry == registrants_.end() || entry->second.disk.durable_incarnation() != info.incarnation) {
    return;
  }
  if (entry->second.version_offset > state_.FindRecord(node)->version_offset()) {
    control::NodeRecord record = *state_.FindRecord(node);
    record.set_version_offset(entry->second.version_offset);
    state_.SetRecord(record);
  }
  // All nodes share the interval boundaries, so that their positions go into one swap.
  const int64_t interval = runtime_.GetTime() / kPositionInterval;
  if (std::exchange(entry->second.persisted_interval, interval) != interval) PersistPosition(node);
}

void Membership::EndDrainAfterRestart(const NodeInfo& info) {
  const Incarnation drained_incarnation = state_.FindRecord(info.node)->drained_incarnation();
  if (drained_incarnation == 0 || drained_incarnation == info.incarnation) return;
  control::NodeRecord record = *state_.FindRecord(info.node);
  record.set_is_draining(false);
  record.set_drained_incarnation(0);
  state_.SetRecord(record);
  delegate_.OnMembershipChange();
}

void Membership::PersistExclusion(const NodeInfo& info) {
  const Incarnation incarnation = detector_.IsExcluded(info.node) ? info.incarnation : 0;
  if (state_.FindRecord(info.node)->excluded_incarnation() == incarnation) return;
  if (incarnation != 0) {
    runtime_.counters().Increment("controller_exclusions");
    delegate_.OnNodeExclusion(info.node, detector_.DescribeSlowness(info.node));
  } else {
    spdlog::info("node {} may hold buckets again", info.node);
  }
  control::NodeRecord record = *state_.FindRecord(info.node);
  record.set_excluded_incarnation(incarnation);
  state_.SetRecord(record);
}

void Membership::PersistPosition(NodeId node) {
  const auto entry = registrants_.find(node);
  if (entry == registrants_.end()) return;
  const control::DiskReport& disk = entry->second.disk;
  control::NodeRecord record = *state_.FindRecord(node);
  if (disk.durable_incarnation() != entry->second.incarnation) return;
  if (record.durable_incarnation() != disk.durable_incarnation()) {
    delegate_.OnMembershipChange();
  } else if (record.durable_position() >= disk.durable_position()) {
    return;
  }
  record.set_durable_incarnation(disk.durable_incarnation());
  record.set_durable_position(disk.durable_position());
  state_.SetRecord(record);
}

void Membership::Register(SessionId session, const control::ToController& message) {
  const control::Registration& registration = message.registration();
  const NodeId node = registration.node();
  const control::NodeRecord* record = state_.FindRecord(node);
  if (record == nullptr || record->process_id() != registration.process_id()) {
    if (record != nullptr && record->registered_version() > registration.announced_version()) {
      // This may be a delayed message of a dead process, which must not replace its successor.
      delegate_.RunWhenStored([this, session] { Announce(session); });
      return;
    }
    if (record != nullptr) {
      if (state_.map().nodes()[node].is_up) delegate_.OnNodeFailure(node, "it restarted");
      PersistPosition(node);
    }
    if (const auto old = registrants_.extract(node)) {
      Reject(old.mapped().session, absl::FailedPreconditionError(fmt::format(
                                       "node {} was replaced by another process", node)));
    }
    if (const std::string_view defect = IssueIncarnation(state_, registration); !defect.empty()) {
      runtime_.counters().Increment("controller_untrusted_disks");
      spdlog::warn("node {} started with {}", node, defect);
    }
    detector_.AddNode(state_.map().nodes()[node], /*is_excluded=*/false);
  }
  StoreAddress(node, registration.address());
  // A controller of an earlier release stores no zone.
  if (NodeInfo info = state_.map().nodes()[node]; info.zone != registration.zone()) {
    info.zone = registration.zone();
    state_.SetNodeInfo(info);
    detector_.SetLabels(info);
  }
  if (control::NodeRecord verified = *state_.FindRecord(node); verified.is_unverified()) {
    verified.set_is_unverified(false);
    state_.SetRecord(verified);
  }
  StoreFilesId(state_, registration);
  Attach(session, message);
}

void Membership::StoreOutdatedCopies(NodeId node, const CopyInventory& inventory) {
  const bool has_outdated_copies = std::any_of(
      inventory.begin(), inventory.end(),
      [&](const auto& entry) { return !state_.map().GetRoute(entry.first).NeedsCopyOf(node); });
  control::NodeRecord record = *state_.FindRecord(node);
  if (record.has_outdated_copies() == has_outdated_copies) return;
  record.set_has_outdated_copies(has_outdated_copies);
  state_.SetRecord(record);
}

void Membership::Attach(SessionId session, const control::ToController& message) {
  const NodeId node = message.registration().node();
  Registrant& registrant = registrants_[node];
  session_nodes_.erase(registrant.session);
  sessions_.Close(registrant.session);
  registrant.incarnation = state_.map().nodes()[node].incarnation;
  registrant.session = session;
  registrant.max_format_version = DecodeFormatVersion(message.registration().max_format_version());
  registrant.inventory = DecodeInventory(message.registration().inventory());
  registrant.owes_inventory = false;
  StoreOutdatedCopies(node, registrant.inventory);
  session_nodes_[session] = node;
  detector_.SetConnected(node, true);
  confirmer_.SetSession(node, session);
  RecordReports(node, registrant, message);
  delegate_.OnMembershipChange();

  const auto& tags = state_.FindRecord(node)->incarnation_tags();
  delegate_.RunWhenStored([this, node, session, incarnation = registrant.incarnation,
                           tag = tags.empty() ? 0 : *tags.rbegin(),
                           version = message.registration().map_version()] {
    control::FromController reply;
    reply.mutable_welcome()->set_cluster_id(state_.map().cluster_id());
    reply.mutable_welcome()->set_incarnation(incarnation);
    reply.mutable_welcome()->set_incarnation_tag(tag);
    *reply.mutable_cluster_format() = EncodeFormat(log_.state().format());
    sessions_.Send(session, std::move(reply));
    publisher_.Subscribe(node, session, version);
  });
}

void Membership::Reject(SessionId session, absl::Status reason) {
  session_nodes_.erase(session);
  delegate_.RunWhenStored([this, session, reason = std::move(reason)] {
    if (!sessions_.IsOpen(session)) return;
    runtime_.counters().Increment("controller_rejections");
    control::FromController reply;
    // A duplicate keeps running, since a service manager would restart it as an unknown process.
    reply.set_is_duplicate(absl::IsAlreadyExists(reason));
    *reply.mutable_rejection() =
        EncodeResult(reply.is_duplicate() ? absl::UnavailableError(reason.message()) : reason);
    sessions_.Send(session, std::move(reply));
    pending_registrations_.erase(session);
    sessions_.Close(session);
  });
}

void Membership::RemoveNode(NodeId node) {
  control::NodeRecord record = *state_.FindRecord(node);
  record.set_is_removed(true);
  state_.SetRecord(record);
  NodeInfo info = state_.map().nodes()[node];
  info.is_up = false;
  info.host.clear();
  info.zone.clear();
  state_.SetNodeInfo(std::move(info));
  detector_.RemoveNode(node);
  if (const auto old = registrants_.extract(node)) {
    Reject(old.mapped().session,
           absl::FailedPreconditionError(fmt::format("node {} was removed", node)));
  }
  delegate_.OnMembershipChange();
}

ClusterView Membership::BuildView(const ClusterState& state) const {
  ClusterView view = BuildStoredView(state);
  view.nodes.resize(state_.map().nodes().size());
  for (const auto& [node, registrant] : registrants_) {
    if (view.IsCurrent({node, registrant.incarnation})) {
      view.nodes[node].inventory = &registrant.inventory;
    }
  }
  detector_.DescribeHealth(view);
  return view;
}

}  // namespace pairkv
