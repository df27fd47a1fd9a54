#include "controller/registration.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "agent/messages.h"
#include "common/label.h"
#include "common/planted_bug.h"
#include "protocol/failure_domain.h"

namespace pairkv {
namespace {

constexpr int kMaxIncarnationTagCount = 32;
constexpr int kMaxReplacedTagCount = 4;

Incarnation GetStoredIncarnation(const ClusterState& state, NodeId node) {
  const NodeInfo* info = state.map().FindNode(node);
  return info == nullptr ? 0 : info->incarnation;
}

bool HasContinuableCopy(const ClusterState& state, const control::Inventory& inventory) {
  return std::any_of(inventory.copies().begin(), inventory.copies().end(), [&](const auto& copy) {
    if (copy.bucket() >= state.map().bucket_count()) return false;
    const Route& route = state.map().GetRoute(copy.bucket());
    return copy.marker_epoch() >= (route.has_base() ? route.base.position.marker_epoch
                                                    : state.GetActivatedEpoch(route.bucket));
  });
}

// A copy of the cluster issues the same incarnations and epochs, for other writes.
bool HasForeignIncarnation(const ClusterState& state, const control::Registration& registration) {
  const control::NodeRecord* record = state.FindRecord(registration.node());
  if (record == nullptr || registration.disk_incarnation() == 0) return false;
  const int64_t index = int64_t{record->incarnation_tags_size()} - 1 +
                        registration.disk_incarnation() -
                        GetStoredIncarnation(state, registration.node());
  if (index < 0) {
    if (record->incarnation_tags_size() < kMaxIncarnationTagCount) {
      return registration.disk_incarnation_tag() != 0;
    }
    // The tag is no longer stored, so an old disk is accepted only if it cannot affect an answer.
    return registration.disk_incarnation() < record->durable_incarnation() &&
           HasContinuableCopy(state, registration.inventory());
  }
  return index < record->incarnation_tags_size() &&
         record->incarnation_tags(static_cast<int>(index)) != registration.disk_incarnation_tag();
}

absl::Status CheckNotAhead(const ClusterState& state, const control::Registration& registration) {
  const NodeId node = registration.node();
  const Incarnation incarnation =
      std::max(registration.incarnation(), registration.disk_incarnation());
  if (incarnation > GetStoredIncarnation(state, node)) {
    return absl::DataLossError(fmt::format("node {} has had incarnation {}; the store has {}", node,
                                           incarnation, GetStoredIncarnation(state, node)));
  }
  if (registration.map_version() > state.map().version()) {
    return absl::DataLossError(fmt::format("node {} has map version {}; the store has {}", node,
                                           registration.map_version(), state.map().version()));
  }
  for (const control::Inventory::Copy& copy : registration.inventory().copies()) {
    if (copy.bucket() >= state.map().bucket_count()) {
      return absl::InvalidArgumentError(fmt::format("bucket {} does not exist", copy.bucket()));
    }
    const Epoch epoch = state.map().GetRoute(copy.bucket()).epoch;
    if (copy.marker_epoch() > epoch) {
      return absl::DataLossError(fmt::format("node {} has epoch {} of bucket {}; the store has {}",
                                             node, copy.marker_epoch(), copy.bucket(), epoch));
    }
  }
  return absl::OkStatus();
}

// Returns why the disk may lack writes that the node has acknowledged, or an empty string.
std::string_view FindDiskDefect(const control::NodeRecord& record,
                                const control::Registration& registration) {
  // An incarnation may have become durable without being reported; it was never a member then.
  if (registration.disk_incarnation() < record.durable_incarnation() ||
      registration.disk_position() < record.durable_position()) {
    return "an old or empty disk";
  }
  if (registration.clean_stop_incarnation() >= registration.disk_incarnation()) {
    return registration.disk_position() < registration.clean_stop_position()
               ? "a log that ends before its last clean stop or sync"
               : "";
  }
  // The stored position lags, so it cannot prove that a copy was made after the last write.
  if (record.files_id() != 0 && registration.files_id() != 0 &&
      record.files_id() != registration.files_id() &&
      record.files_id() != registration.stopped_files_id() &&
      !IsPlanted(PlantedBug::kTrustCopiedFiles)) {
    return "a copy of its files that was not made after a clean stop";
  }
  return "";
}

// Containers on one machine have different host names, so the first to register names the machine.
std::string ChooseHostLabel(const ClusterState& state, const control::Registration& registration) {
  if (registration.machine_id().empty()) return registration.host();
  for (const NodeInfo& info : state.map().nodes()) {
    const control::NodeRecord* record = state.FindRecord(info.node);
    if (record != nullptr && !record->is_removed() &&
        record->machine_id() == registration.machine_id())
      return info.host;
  }
  // A container that has moved may have left its name to the machine that it came from.
  const NodeInfo* old_info = state.map().FindNode(registration.node());
  if (old_info == nullptr) return registration.host();
  for (const NodeInfo& info : state.map().nodes()) {
    if (info.node == old_info->node || !info.is_up || IsUnverified(state, info.node) ||
        !AreLabelsEqual(info.host, registration.host())) {
      continue;
    }
    if (!AreLabelsEqual(old_info->host, info.host) ||
        state.FindRecord(info.node)->machine_id() ==
            state.FindRecord(old_info->node)->machine_id()) {
      return fmt::format("{:.240}-{:.8}", registration.host(), registration.machine_id());
    }
  }
  return registration.host();
}

// Clients that reach only a replaced process accept a map that has its tag. An unverified node's
// process gets no such entry: this cluster may be a copy, and that process serve the original.
void RecordReplacedProcess(const ClusterState& state, const control::Registration& registration,
                           control::NodeRecord& record) {
  if (record.incarnation_tags().empty() || IsUnverified(state, record.node())) return;
  // The previous process has then released its directory's lock and its port.
  if (record.files_id() == registration.files_id() &&
      state.map().nodes()[record.node()].address == registration.address()) {
    return;
  }
  auto& tags = *record.mutable_replaced_tags();
  if (tags.size() >= kMaxReplacedTagCount) tags.erase(tags.begin());
  tags.Add(*record.incarnation_tags().rbegin());
}

}  // namespace

bool IsUnverified(const ClusterState& state, NodeId node) {
  return state.map().nodes()[node].address.empty() || state.FindRecord(node)->is_unverified();
}

bool IsUnconfirmedCopy(const ClusterState& state, const control::Registration& registration) {
  const control::NodeRecord* record = state.FindRecord(registration.node());
  if (record == nullptr || registration.disk_incarnation() == 0 ||
      (state.cluster_record().are_copies_confirmed() && IsUnverified(state, record->node()))) {
    return false;
  }
  return record->files_id() != 0 && record->files_id() != registration.files_id() &&
         record->addresses_hash() != 0 && record->addresses_hash() != registration.addresses_hash();
}

bool IsRestartInPlace(const ClusterState& state, const control::Registration& registration) {
  if (!CheckRegistration(state, registration).ok()) return false;
  const control::NodeRecord* record = state.FindRecord(registration.node());
  return record != nullptr && record->files_id() != 0 &&
         record->files_id() == registration.files_id() && record->addresses_hash() != 0 &&
         record->addresses_hash() == registration.addresses_hash();
}

absl::Status CheckRegistration(const ClusterState& state,
                               const control::Registration& registration) {
  const NodeId node = registration.node();
  if (node > kMaxNodeId || registration.process_id() == 0 || registration.address().empty() ||
      std::max({registration.address().size(), registration.host().size(),
                registration.machine_id().size()}) > kMaxLabelBytes) {
    return absl::InvalidArgumentError(
        fmt::format("a node needs an ID of at most {}, an address, and an address and a host label "
                    "of at most {} bytes",
                    kMaxNodeId, kMaxLabelBytes));
  }
  if (registration.zone().size() > kMaxZoneBytes) {
    return absl::InvalidArgumentError(fmt::format("the zone has {} bytes; expected at most {}",
                                                  registration.zone().size(), kMaxZoneBytes));
  }
  const bool is_running = registration.incarnation() != 0;
  // A disk keeps the parent's ID until its first start in a fork. Its tag is checked below.
  const bool is_from_before_fork =
      !is_running && registration.cluster_id() == state.cluster_record().parent_cluster_id() &&
      registration.disk_incarnation() <= GetStoredIncarnation(state, node);
  if (registration.cluster_id() != 0 && registration.cluster_id() != state.map().cluster_id() &&
      !is_from_before_fork) {
    // A running node keeps serving: it is the store that has been wiped or exchanged.
    return {is_running ? absl::StatusCode::kUnavailable : absl::StatusCode::kFailedPrecondition,
            fmt::format("the data of node {} belongs to cluster {:016x}, not to cluster {:016x}",
                        node, registration.cluster_id(), state.map().cluster_id())};
  }
  if (!is_running && HasForeignIncarnation(state, registration)) {
    return absl::FailedPreconditionError(fmt::format(
        "the data of node {} belongs to a copy of this cluster, or to a history that a restore has "
        "replaced (incarnation {} is unknown); start it with its own directory or an empty one",
        node, registration.disk_incarnation()));
  }
  if (absl::Status status = CheckNotAhead(state, registration); !status.ok()) return status;
  const control::NodeRecord* record = state.FindRecord(node);
  if (record != nullptr && record->is_removed()) {
    return absl::FailedPreconditionError(
        fmt::format("node {} was removed; start it with a new ID and an empty directory", node));
  }
  if (is_running && record->process_id() != registration.process_id()) {
    return absl::FailedPreconditionError(
        fmt::format("incarnation {} of node {} was replaced by another process",
                    registration.incarnation(), node));
  }
  return absl::OkStatus();
}

absl::Status CheckNodeFormat(const ClusterFormat& format,
                             const control::Registration& registration) {
  const uint32_t readable_version = DecodeFormatVersion(registration.max_format_version());
  if (registration.incarnation() != 0 &&
      std::min(format.active_version, readable_version) < kMinWritableFormatVersion) {
    // The node keeps serving, since the operator may still return to the earlier controllers.
    return absl::UnavailableError(
        fmt::format("node {} serves in a format version below {}, which allows no rolling upgrade; "
                    "stop every process before starting this release",
                    registration.node(), kMinWritableFormatVersion));
  }
  const uint32_t required_version = std::max(format.required_version, kMinWritableFormatVersion);
  if (readable_version >= required_version) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the cluster needs format version {}, but the program of node {} reads only up "
                  "to version {}; upgrade that program",
                  required_version, registration.node(), readable_version));
}

std::string_view IssueIncarnation(ClusterState& state, const control::Registration& registration) {
  const NodeId node = registration.node();
  const Incarnation incarnation = GetStoredIncarnation(state, node) + 1;
  const control::NodeRecord* old_record = state.FindRecord(node);
  control::NodeRecord record = old_record == nullptr ? control::NodeRecord() : *old_record;
  const std::string_view defect = FindDiskDefect(record, registration);
  if (!defect.empty()) record.set_first_trusted_incarnation(incarnation);
  RecordReplacedProcess(state, registration, record);
  state.SetNodeInfo({.node = node,
                     .incarnation = incarnation,
                     .is_up = true,
                     .address = registration.address(),
                     .host = ChooseHostLabel(state, registration),
                     .zone = registration.zone()});
  record.set_machine_id(registration.machine_id());
  record.set_node(node);
  record.set_process_id(registration.process_id());
  auto& tags = *record.mutable_incarnation_tags();
  if (tags.size() >= kMaxIncarnationTagCount) tags.erase(tags.begin());
  tags.Add(static_cast<uint32_t>(registration.process_id()) | 1U);
  if (old_record == nullptr) {
    record.set_was_down_at_restart(true);
  } else if (record.addresses_hash() != registration.addresses_hash()) {
    record.set_relocated_incarnation(incarnation);
  }
  record.set_addresses_hash(registration.addresses_hash());
  if (!defect.empty() || !registration.has_complete_log()) {
    record.set_first_proven_incarnation(0);
  } else if (record.first_proven_incarnation() == 0) {
    record.set_first_proven_incarnation(registration.disk_incarnation());
  }
  record.set_registered_version(state.map().version());
  state.SetRecord(record);
  return defect;
}

void StoreFilesId(ClusterState& state, const control::Registration& registration) {
  control::NodeRecord record = *state.FindRecord(registration.node());
  if (record.files_id() == registration.files_id()) return;
  record.set_files_id(registration.files_id());
  state.SetRecord(record);
}

}  // namespace pairkv
