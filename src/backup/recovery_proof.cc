#include "backup/recovery_proof.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/planted_bug.h"

namespace pairkv {

void RecoveryProof::AddDisk(const RecoveredLog& log, DiskEvidence evidence) {
  const LogIdentity& identity = log.identity;
  log_incarnations_[identity.node] = identity.incarnation;
  const StoredMap stored = std::move(evidence.stored_map).value_or(StoredMap());
  const bool is_same_cluster = stored.map.cluster_id == identity.cluster_id;
  AddProcess({{identity.node, identity.incarnation}, identity.incarnation_tag});
  if (is_same_cluster) {
    newest_map_.Apply(stored.map);
    for (const TaggedMember& process : stored.processes) AddProcess(process);
  }
  const bool has_map =
      is_same_cluster && std::ranges::any_of(stored.map.nodes, [&](const NodeInfo& info) {
        return info.node == identity.node && info.incarnation == identity.incarnation;
      });
  has_map_of_every_disk_ &= has_map;
  evidence.origin.CompareWithLog({identity.incarnation, log.end_position});
  if (has_map && stored.files_id == evidence.origin.files_id) {
    has_original_directory_ = true;
  } else if (has_map) {
    copied_nodes_.push_back(identity.node);
  }
  const LogEnd& clean_stop = evidence.origin.clean_stop;
  // A copy may have the time at which it was made as its modification time.
  int64_t& end_time_ms = end_unix_times_ms_[identity.node];
  if (has_map && stored.files_id == evidence.origin.files_id) {
    end_time_ms = evidence.log_modification_unix_time_ms;
  }
  if (clean_stop.incarnation >= identity.incarnation) {
    if (evidence.origin.clean_stop_unix_time_ms != 0) {
      end_time_ms = evidence.origin.clean_stop_unix_time_ms;
    }
    if (log.end_position < clean_stop.position) {
      defects_[identity.node] = "its log ends before its last clean stop or sync";
    }
  } else if (!has_map || (stored.files_id != evidence.origin.files_id &&
                          stored.files_id != evidence.origin.stopped_files_id)) {
    defects_[identity.node] = "it has no clean stop, and may be a copy of a running node's files";
  }
}

void RecoveryProof::AddProcess(const TaggedMember& process) {
  const auto& [member, tag] = process;
  if (tag == 0) return;
  const auto entry = incarnation_tags_.try_emplace({member.node, member.incarnation}, tag).first;
  has_several_histories_ |= entry->second != tag;
}

void RecoveryProof::FindDefects(size_t node_count) {
  // Only the map in a node's own directory shows whether the cluster has started since the copies.
  for (const NodeId node : copied_nodes_) {
    if (has_original_directory_) break;
    defects_.try_emplace(node, "it is a copy, and no original directory shows that it is current");
  }
  size_t known_node_count = log_incarnations_.size();
  for (const NodeInfo& info : newest_map_.nodes()) {
    if (info.host.empty()) continue;  // The ID is unused, or its node was removed.
    const auto log_incarnation = log_incarnations_.find(info.node);
    if (log_incarnation == log_incarnations_.end()) {
      ++known_node_count;
      defects_[info.node] = "its log is missing or damaged";
    } else if (log_incarnation->second < info.incarnation) {
      defects_[info.node] = "its log ends before its last start";
    }
  }
  defective_disk_count_ = defects_.size() + node_count - std::min(node_count, known_node_count);
}

// A write is missing only if both of its disks end before it, so the second earliest end counts.
int64_t RecoveryProof::GetCompleteUnixTimeMs() const {
  std::vector<int64_t> times_ms(defective_disk_count_);
  for (const auto& [node, time_ms] : end_unix_times_ms_) {
    if (!defects_.contains(node)) times_ms.push_back(time_ms);
  }
  std::ranges::sort(times_ms);
  return times_ms.size() < 2 ? 0 : times_ms[1];
}

// A node that has restarted may have done so with an old or empty disk, and a removed one may
// have no disk.
bool RecoveryProof::MayHaveLostWrites(const Member& member) const {
  const NodeInfo* info = newest_map_.FindNode(member.node);
  return defects_.contains(member.node) ||
         (info != nullptr &&
          (info->incarnation > member.incarnation || !log_incarnations_.contains(member.node)));
}

// The controller starts an epoch only from a copy that has every acknowledged write, so a marker
// after the holders' epoch shows that the bucket has survived their restarts.
bool RecoveryProof::MayBeLost(const Route& route, Epoch latest_epoch) const {
  if (latest_epoch > route.epoch) return false;
  if (latest_epoch < route.epoch && route.is_active) return true;
  if (latest_epoch == route.epoch && !route.is_active && !route.has_early_backup()) return false;
  return MayHaveLostWrites(route.first_holder) &&
         (MayHaveLostWrites(route.second_holder) || MayHaveLostWrites(route.early_backup));
}

// An acknowledged write is on two disks, so one defective disk hides no epoch. A disk that was
// emptied before its node's last start has no defect, but that node has stored the routes.
std::string RecoveryProof::ExplainDoubt(BucketId bucket, const CopyCounts& counts) const {
  if (has_several_histories_) {
    return "some directories ran in a copy of the cluster, or before a restore of its files";
  }
  const bool trusts_every_disk = defective_disk_count_ == 0 && has_map_of_every_disk_;
  const bool has_two_copies =
      (trusts_every_disk ? counts.copy_count : counts.latest_epoch_count) >= 2;
  if (defective_disk_count_ >= 2 && !IsPlanted(PlantedBug::kRecoveryTrustsTwoCopies)) {
    return fmt::format(
        "{} its latest known epoch, but two missing or old disks could have later writes",
        has_two_copies ? "two disks have" : "one disk has");
  }
  if (!has_two_copies) return "only one disk has its latest epoch, and that could be an old copy";
  if (bucket < newest_map_.bucket_count() &&
      MayBeLost(newest_map_.GetRoute(bucket), counts.latest_epoch)) {
    return "both of its last holders may have lost their copies";
  }
  return "";
}

}  // namespace pairkv
