#include "bench/run_phase.h"

#include <fmt/core.h>

#include <atomic>
#include <cmath>
#include <csignal>
#include <fstream>
#include <latch>

#include "bench/load_generator.h"
#include "bench/run_registry.h"
#include "bench/usage_monitor.h"
#include "cluster/status_macros.h"

namespace pairkv::bench {
namespace {

constexpr Duration kProgressInterval = std::chrono::seconds(1);
constexpr Duration kSignalPollInterval = std::chrono::milliseconds(100);
constexpr Duration kSetupDelay = std::chrono::milliseconds(50);

std::atomic<int> pending_signal = 0;

// Stores SIGINT and SIGTERM in pending_signal while it exists.
class SignalGuard {
 public:
  SignalGuard() {
    SetHandler([](int signal_number) { pending_signal = signal_number; });
  }
  SignalGuard(const SignalGuard&) = delete;
  SignalGuard& operator=(const SignalGuard&) = delete;
  ~SignalGuard() {
    SetHandler(SIG_DFL);
    if (pending_signal != 0) std::raise(pending_signal);
  }

 private:
  static void SetHandler(void (*handler)(int)) {
    for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, handler);
  }
};

class RunPhase {
 public:
  RunPhase(const BenchOptions& options, WorkerPool& pool, std::vector<RateStep> steps,
           std::optional<LocalCluster> cluster, int64_t start_unix_ms)
      : options_(options),
        pool_(pool),
        steps_(std::move(steps)),
        cluster_(std::move(cluster)),
        warm_up_(FromSeconds(options.warm_up_seconds)),
        origin_(ConvertUnixTime(start_unix_ms) + warm_up_),
        generators_(pool.size()),
        recorders_(pool.size(), HistoryRecorder(options.history, options.process_index)),
        running_generators_(static_cast<ptrdiff_t>(pool.size())) {
    for (const RateStep& step : steps_) duration_ += step.duration;
  }

  // Until the last operation has timed out. A trade may send its last call just before its timeout.
  Duration GetRemainingDuration() const {
    return duration_ + 2 * FromSeconds(options_.timeout_seconds) - GetTimeSince(origin_);
  }

  absl::Status Execute(RunResult& run, Violations& violations) {
    pool_.CallOnEach([this](Worker& worker) { StartGenerator(worker); });
    absl::Status status = Supervise(run);
    running_generators_.wait();
    for (const auto& generator : generators_) {
      run.Merge(generator->result());
      violations.Merge(generator->violations());
    }
    run.attribution.processes.resize(options_.process_index);
    run.attribution.processes.push_back(run.attribution.total);
    if (!options_.slow_log_file.empty()) status.Update(WriteSlowLog());
    pool_.CallOnEach([this](Worker& worker) { generators_[worker.index].reset(); });
    PAIRKV_TRY(status);
    return options_.history.file.empty() ? absl::OkStatus() : WriteHistory();
  }

 private:
  void StartGenerator(Worker& worker) {
    const uint64_t thread_count = options_.GetGlobalThreadCount();
    GeneratorOptions options{
        .workload = options_.workload,
        .seed = options_.DeriveSeed(worker.index, "operations"),
        .origin = origin_,
        .warm_up = warm_up_,
        .duration = duration_,
        .timeout = FromSeconds(options_.timeout_seconds),
        .concurrency =
            DivideRange(options_.concurrency, options_.GetGlobalIndex(worker.index), thread_count)
                .size()};
    if (!options_.slow_log_file.empty()) {
      options.slow_log_threshold = FromSeconds(options_.slow_log_threshold_ms / 1000);
    }
    if (options_.concurrency == 0) {
      options.concurrency = (options_.max_pending_count + thread_count - 1) / thread_count;
      options.arrivals.emplace(steps_, warm_up_, 1 / static_cast<double>(thread_count),
                               options_.arrival_kind,
                               options_.DeriveSeed(worker.index, "arrivals"));
    }
    generators_[worker.index] = std::make_unique<LoadGenerator>(
        *worker.loop, worker.backends, recorders_[worker.index], std::move(options),
        [this] { running_generators_.count_down(); });
  }

  // Injects faults, samples CPU time and prints progress until the end of the run.
  absl::Status Supervise(RunResult& run) {
    const SignalGuard signal_guard;
    std::optional<FaultInjector> injector;
    if (!options_.faults.kinds.empty()) {
      injector.emplace(*cluster_, options_.faults, options_.seed, origin_, duration_);
    }
    if (SleepUntil(Duration(0))) {
      UsageMonitor monitor(cluster_, options_.server_pids);
      CollectProgress();  // Discards the warm-up.
      for (Duration time{}; time < duration_;) {
        const Duration interval = std::min(kProgressInterval, duration_ - time);
        time += interval;
        if (!SleepUntil(time)) break;
        monitor.Sample(run);
        if (!options_.is_quiet) PrintProgress(time, interval);
      }
    }
    if (!injector) return absl::OkStatus();
    PAIRKV_TRY_VALUE(faults, injector->Stop());
    run.faults = std::move(faults);
    return absl::OkStatus();
  }

  // Returns false after a signal.
  bool SleepUntil(Duration time) const {
    while (pending_signal == 0 && GetTimeSince(origin_) < time) {
      std::this_thread::sleep_for(std::min(kSignalPollInterval, time - GetTimeSince(origin_)));
    }
    return pending_signal == 0;
  }

  // Returns the totals since the previous call, and the number of wrong answers so far.
  std::pair<TimelineBin, uint64_t> CollectProgress() {
    std::vector<TimelineBin> bins(pool_.size());
    std::atomic<uint64_t> violation_count = 0;
    pool_.CallOnEach([&](Worker& worker) {
      bins[worker.index] = generators_[worker.index]->TakeProgress();
      violation_count += generators_[worker.index]->violations().count;
    });
    TimelineBin total;
    for (const TimelineBin& bin : bins) total.Merge(bin);
    return {total, violation_count};
  }

  void PrintProgress(Duration time, Duration interval) {
    const auto [total, violation_count] = CollectProgress();
    fmt::print(stderr,
               "{:6.1f} s {:9.0f} ops/s  max {:7.1f} ms  late trades {:6}  failed {:6}  wrong {}\n",
               ToSeconds(time), static_cast<double>(total.committed_count) / ToSeconds(interval),
               static_cast<double>(total.max_latency_us) / 1000, total.late_trade_count,
               total.operation_count - total.committed_count, violation_count);
  }

  absl::Status WriteSlowLog() const {
    std::ofstream file(options_.slow_log_file);
    file << kSlowLogHeader;
    for (const auto& generator : generators_) file << generator->slow_log();
    file.close();
    return file ? absl::OkStatus()
                : absl::ErrnoToStatus(errno, "cannot write " + options_.slow_log_file);
  }

  absl::Status WriteHistory() {
    checker::History history;
    for (HistoryRecorder& recorder : recorders_) {
      PAIRKV_TRY_VALUE(part, recorder.TakeHistory());
      history.Merge(std::move(part));
    }
    return checker::WriteHistoryFile(history, options_.history.file);
  }

  const BenchOptions& options_;
  WorkerPool& pool_;
  std::vector<RateStep> steps_;
  std::optional<LocalCluster> cluster_;
  Duration warm_up_;
  Duration duration_{};
  Clock::time_point origin_;
  std::vector<std::unique_ptr<LoadGenerator>> generators_;
  std::vector<HistoryRecorder> recorders_;
  std::latch running_generators_;
};

}  // namespace

absl::Status ExecuteRunPhase(const BenchOptions& options, WorkerPool& pool, BenchResult& result) {
  PAIRKV_TRY_VALUE(steps, options.GetRateSteps());
  std::optional<LocalCluster> cluster;
  if (!options.connection.directory.empty()) {
    PAIRKV_TRY_VALUE(opened_cluster, LocalCluster::Open(options.connection.directory));
    cluster = std::move(opened_cluster);
  }
  const int64_t now_ms = ToMilliseconds(GetUnixTime());
  const int64_t start_unix_ms = options.start_unix_seconds
                                    ? std::llround(*options.start_unix_seconds * 1000)
                                    : now_ms + ToMilliseconds(kSetupDelay);
  if (start_unix_ms < now_ms) {
    return absl::DeadlineExceededError(fmt::format(
        "--start-at passed {} ms before the clients were ready", now_ms - start_unix_ms));
  }
  result.load_description = DescribeLoad(options);
  result.run.process_indexes = {options.process_index};
  result.run.value.start_unix_ms = start_unix_ms;
  RunPhase phase(options, pool, std::move(steps), std::move(cluster), start_unix_ms);
  PAIRKV_TRY(RegisterRun(options, pool, phase.GetRemainingDuration()));
  absl::Status status = phase.Execute(result.run.value, result.violations);
  // The result is still valid, and the record expires.
  if (const absl::Status removal = UnregisterRun(options, pool); !removal.ok()) {
    fmt::print(stderr, "warning: {}\n", removal.ToString());
  }
  return status;
}

}  // namespace pairkv::bench
