#include "bench/fault_injector.h"

#include <fmt/core.h>

#include <algorithm>

#include "cluster/status_macros.h"

namespace pairkv::bench {

const std::map<std::string, FaultKind>& GetFaultKindsByName() {
  static const std::map<std::string, FaultKind> kKinds = {{"kill", FaultKind::kKill},
                                                          {"pause", FaultKind::kPause},
                                                          {"empty-disk", FaultKind::kEmptyDisk}};
  return kKinds;
}

Duration FaultOptions::GetStart() const {
  return FromSeconds(start_seconds.value_or(interval_seconds / 3));
}

Duration FaultOptions::GetDuration() const {
  return FromSeconds(duration_seconds.value_or(std::min(10.0, interval_seconds * 2 / 3)));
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
    const NodeId node = cluster_.nodes()[(seed_ + index) % cluster_.nodes().size()].id;
    const Duration start = std::max(time, GetTimeSince(origin_));
    fmt::print(stderr, "fault at {:.1f} s: {}, node {}\n", ToSeconds(start), name, node);
    records_.push_back({name, node, static_cast<uint64_t>(ToMilliseconds(start))});
    PAIRKV_TRY(BeginFault(kind, node));
    if (kind != FaultKind::kEmptyDisk) SleepUntil(time + options_.GetDuration());
    PAIRKV_TRY(EndFault(kind, node));
    fmt::print(stderr, "node {} returns at {:.1f} s\n", node, ToSeconds(GetTimeSince(origin_)));
  }
  return absl::OkStatus();
}

absl::Status FaultInjector::BeginFault(FaultKind kind, NodeId node) {
  if (kind == FaultKind::kPause) return cluster_.Signal(ProcessKind::kNode, node, SIGSTOP);
  PAIRKV_TRY(cluster_.Stop(ProcessKind::kNode, node, SIGKILL));
  return kind == FaultKind::kEmptyDisk ? cluster_.WipeNodeData(node) : absl::OkStatus();
}

absl::Status FaultInjector::EndFault(FaultKind kind, NodeId node) {
  if (kind == FaultKind::kPause) return cluster_.Signal(ProcessKind::kNode, node, SIGCONT);
  return cluster_.Start(ProcessKind::kNode, node);
}

bool FaultInjector::SleepUntil(Duration time) {
  return !stop_request_.WaitForNotificationWithTimeout(
      absl::FromChrono(time - GetTimeSince(origin_)));
}

}  // namespace pairkv::bench
