// Injects node faults into a local cluster at a fixed interval, on a thread of its own.
#ifndef PAIRKV_BENCH_FAULT_INJECTOR_H_
#define PAIRKV_BENCH_FAULT_INJECTOR_H_

#include <map>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "absl/synchronization/notification.h"
#include "bench/clock.h"
#include "bench/results.h"
#include "cluster/local_cluster.h"

namespace pairkv::bench {

enum class FaultKind : uint8_t { kKill, kPause, kPartition, kEmptyDisk };

const std::map<std::string, FaultKind>& GetFaultKindsByName();

struct FaultOptions {
  std::vector<std::string> kinds;  // Names from GetFaultKindsByName, used in turn.
  double interval_seconds = 15;
  std::optional<double> start_seconds;     // Default: a third of the interval.
  std::optional<double> duration_seconds;  // Default: two thirds of the interval, at most 10 s.

  Duration GetStart() const;
  Duration GetDuration() const;
};

// Returns an error if the faults of `options` cannot be injected into the cluster in `directory`.
absl::Status CheckFaultSupport(const FaultOptions& options, const std::string& directory);

// Faults never overlap, and each one hits the next node.
class FaultInjector {
 public:
  // Starts faults from `origin` until `run_duration` after it.
  FaultInjector(LocalCluster cluster, FaultOptions options, uint64_t seed, Clock::time_point origin,
                Duration run_duration);
  ~FaultInjector() { Stop().IgnoreError(); }

  // Ends the current fault early, and returns the faults that were injected.
  absl::StatusOr<std::vector<FaultRecord>> Stop();

 private:
  absl::Status InjectFaults();
  // Returns once the fault has ended, at `end_time` at the latest.
  absl::Status InjectFault(FaultKind kind, const ProcessRecord& node, Duration end_time);
  // Returns false if Stop was called before `time`.
  bool SleepUntil(Duration time);

  LocalCluster cluster_;
  FaultOptions options_;
  uint64_t seed_;
  Clock::time_point origin_;
  Duration run_duration_;
  absl::Notification stop_request_;
  absl::Status status_;
  std::vector<FaultRecord> records_;
  std::thread thread_;
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_FAULT_INJECTOR_H_
