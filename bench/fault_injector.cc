#include "bench/fault_injector.h"

#include <fmt/core.h>

#include <algorithm>

#include "chaos/network_faults.h"
#include "cluster/status_macros.h"

namespace pairkv::bench {

const std::map<std::string, FaultKind>& GetFaultKindsByName() {
  static const std::map<std::string, FaultKind> kKinds = {{"kill", FaultKind::kKill},
                                                          {"pause", FaultKind::kPause},
                                                          {"partition", FaultKind::kPartition},
                                                          {"empty-disk", FaultKind::kEmptyDisk}};
  return kKinds;
}

Duration FaultOptions::GetStart() const {
  return FromSeconds(start_seconds.value_or(interval_seconds / 3));
}

Duration FaultOptions::GetDuration() const {
  return FromSeconds(duration_seconds.value_or(std::min(10.0, interval_seconds * 2 / 3)));
}

absl::Status CheckFaultSupport(const FaultOptions& options, const std::string& directory) {
  if (options.kinds.empty()) return absl::OkStatus();
  if (directory.empty()) {
    return absl::InvalidArgumentError("--faults needs a local cluster, given by --dir");
  }
  if (options.GetDuration() >= FromSeconds(options.interval_seconds)) {
    return absl::InvalidArgumentError("--fault-duration must be shorter than --fault-interval");
  }
  PAIRKV_TRY_VALUE(manifest, LoadManifest(directory));
  if (manifest.nodes.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("--faults needs nodes, and {} has none", directory));
  }
  const bool has_partition =
      std::any_of(options.kinds.begin(), options.kinds.end(), [](const std::string& name) {
        return GetFaultKindsByName().at(name) == FaultKind::kPartition;
      });
  return has_partition ? CheckPartitionSupport(manifest) : absl::OkStatus();
}

FaultInjector::FaultInjector(LocalCluster cluster, FaultOptions options, uint64_t seed,
                             Clock::time_point origin, Duration run_duration)
    : cluster_(std::move(cluster)),
      options_(std::move(options)),
      seed_(seed),
      origin_(origin),
      run_duration_(run_duration),
      thread_([this] { status_ = InjectFaults(); }) {}

absl::StatusOr<std::vector<FaultRecord>> FaultInjector::Stop() {
  if (thread_.joinable()) {
    stop_request_.Notify();
    thread_.join();
  }
  PAIRKV_TRY(status_);
  return records_;
}

absl::Status FaultInjector::InjectFaults() {
  const Duration interval = FromSeconds(options_.interval_seconds);
  for (Duration time = options_.GetStart(); time < run_duration_ && SleepUntil(time);
       time += interval) {
    const size_t index = records_.size();
    const std::string& name = options_.kinds[index % options_.kinds.size()];
    const FaultKind kind = GetFaultKindsByName().at(name);
    // A copy, because stopping or starting a process reloads the records.
    const ProcessRecord node = cluster_.nodes()[(seed_ + index) % cluster_.nodes().size()];
    const Duration start = std::max(time, GetTimeSince(origin_));
    fmt::print(stderr, "fault at {:.1f} s: {}, node {}\n", ToSeconds(start), name, node.id);
    records_.push_back({name, node.id, static_cast<uint64_t>(ToMilliseconds(start))});
    PAIRKV_TRY(InjectFault(kind, node, time + options_.GetDuration()));
    fmt::print(stderr, "node {} returns at {:.1f} s\n", node.id, ToSeconds(GetTimeSince(origin_)));
  }
  return absl::OkStatus();
}

absl::Status FaultInjector::InjectFault(FaultKind kind, const ProcessRecord& node,
                                        Duration end_time) {
  if (kind == FaultKind::kPartition) {
    PAIRKV_TRY_VALUE(partition, Partition::Isolate(node));
    SleepUntil(end_time);
    return partition.Heal();
  }
  if (kind == FaultKind::kPause) {
    PAIRKV_TRY(cluster_.Signal(node.kind, node.id, SIGSTOP));
    SleepUntil(end_time);
    return cluster_.Signal(node.kind, node.id, SIGCONT);
  }
  PAIRKV_TRY(cluster_.Stop(node.kind, node.id, SIGKILL));
  if (kind == FaultKind::kEmptyDisk) {
    PAIRKV_TRY(cluster_.WipeNodeData(node.id));
  } else {
    SleepUntil(end_time);
  }
  return cluster_.Start(node.kind, node.id);
}

bool FaultInjector::SleepUntil(Duration time) {
  return !stop_request_.WaitForNotificationWithTimeout(
      absl::FromChrono(time - GetTimeSince(origin_)));
}

}  // namespace pairkv::bench
