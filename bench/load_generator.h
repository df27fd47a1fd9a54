// One thread's part of a run: sends operations in an open or a closed loop, and times them.
#ifndef PAIRKV_BENCH_LOAD_GENERATOR_H_
#define PAIRKV_BENCH_LOAD_GENERATOR_H_

#include <optional>

#include "bench/arrival_process.h"
#include "bench/clock.h"
#include "bench/late_attribution.h"
#include "bench/operation_executor.h"

namespace pairkv::bench {

struct GeneratorOptions {
  WorkloadOptions workload;
  uint64_t seed = 0;
  Clock::time_point origin;  // The end of the warm-up.
  Duration warm_up{};
  Duration duration{};
  Duration timeout{};
  // With arrivals the loop is open, and an operation beyond `concurrency` is refused. Without, it
  // is closed, and keeps `concurrency` operations in flight.
  std::optional<ArrivalProcess> arrivals;
  uint64_t concurrency = 0;
  std::optional<Duration> slow_log_threshold;
};

class LoadGenerator {
 public:
  // Uses `backends` in turn. Calls `done` once every operation has finished.
  LoadGenerator(Runtime& runtime, const Backends& backends, HistoryRecorder& recorder,
                GeneratorOptions options, Callback done);

  // Returns the totals of the operations that finished since the previous call.
  TimelineBin TakeProgress() { return std::exchange(progress_, {}); }
  const RunResult& result() const { return result_; }
  const Violations& violations() const { return violations_; }
  const std::string& slow_log() const { return slow_log_; }

 private:
  void SendDueOperations();
  void StartClosedLoop();
  Backend& ChooseBackend();
  void SendOperation(Duration intended_time);
  // Like SendOperation, and also records where the operation ran.
  void SendAttributedOperation(Duration intended_time, Duration now, Backend& backend);
  void MeasureRoundTrip();
  // Returns the latency that an operation is recorded with.
  Duration ComputeLatency(Duration intended_time, Duration now, Outcome outcome) const;
  void HandleCompletion(OperationKind kind, Duration intended_time, Outcome outcome,
                        uint32_t retry_count);
  void RecordOperation(OperationKind kind, Duration intended_time, Duration now, Outcome outcome);
  void FinishIfIdle();
  // Returns null outside the measured period.
  TimelineBin* FindBin(Duration time);

  Runtime& runtime_;
  const Backends& backends_;
  GeneratorOptions options_;
  Callback done_;
  RunResult result_;
  Violations violations_;
  TimelineBin progress_;
  Workload workload_;
  ValueFormat format_;
  OperationExecutor executor_;
  Timer timer_;
  Timer round_trip_timer_;
  std::string slow_log_;
  std::optional<Duration> next_time_;
  uint64_t pending_count_ = 0;
  size_t next_backend_index_ = 0;
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_LOAD_GENERATOR_H_
