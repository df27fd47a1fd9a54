#include "tests/simulation/cluster/seed_run.h"

#include "common/check.h"
#include "tests/simulation/cluster/background_check.h"
#include "tests/simulation/cluster/checked_workload.h"
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/cluster/fault_injector.h"
#include "tests/simulation/cluster/trace.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// With one fault at a time, no call may fail later than this after it.
constexpr Duration kMaxOutage = seconds(2);
constexpr double kBackupProbability = 0.25;  // Of the runs without a feed check.
constexpr double kFeedProbability = 0.2;
constexpr double kLargeBucketProbability = 0.06;
constexpr double kOldFormatProbability = 0.2;
constexpr double kStaleReadProbability = 0.4;
constexpr double kTypeChangeProbability = 0.15;
constexpr double kPipelineProbability = 0.2;
constexpr double kRandomTuningProbability = 0.5;
constexpr double kProductDefaultsProbability = 0.15;

FaultProfile DrawFaultProfile(SimRandom& random) {
  const size_t percentile = random.DrawIndex(100);
  if (percentile < 4) return FaultProfile::kNone;
  if (percentile < 14) return FaultProfile::kSingle;
  return percentile < 92 ? FaultProfile::kOverlapping : FaultProfile::kDataLoss;
}

SimClusterOptions DrawClusterOptions(SimRandom& random, FaultProfile profile) {
  SimClusterOptions options;
  options.node_count = random.DrawInteger(3, 7);
  const bool shares_hosts = profile != FaultProfile::kSingle && random.DrawBool(0.25);
  options.host_count =
      shares_hosts ? random.DrawInteger(3, options.node_count) : options.node_count;
  options.zone_count = random.DrawElement<size_t>({0, 0, 0, 2, 3, 3});
  options.controller_count = random.DrawInteger(1, 3);
  options.client_count = random.DrawInteger(2, 4);
  options.bucket_count = random.DrawElement<uint32_t>({2, 4, 8, 16, 32});
  options.partner_count = random.DrawElement<uint32_t>({2, 3, 16});
  options.client_timeout =
      random.DrawElement<Duration>({milliseconds(300), milliseconds(1000), milliseconds(2500),
                                    milliseconds(2500), 2 * kResultRetention});
  options.log.min_segment_bytes = random.DrawElement<size_t>({16 << 10, 32 << 10});
  options.log.min_log_bytes = random.DrawElement<size_t>({64 << 10, 256 << 10});
  options.network.max_latency = random.DrawDuration(Duration(50), milliseconds(3));
  options.network.split_probability = random.DrawElement<double>({0, 0.02, 0.3});
  options.network.window_bytes = random.DrawElement<size_t>({512, 8 << 10, 256 << 10});
  options.network.max_scheduling_delay = random.DrawDuration(Duration(10), milliseconds(1));
  options.network.yield_probability = random.DrawElement<double>({0, 0, 0.02, 0.3});
  options.network.late_poll_delay =
      random.DrawElement<Duration>({{}, milliseconds(2), milliseconds(5)});
  options.network.uses_datagrams = random.DrawBool(0.75);
  options.network.max_segment_bytes = random.DrawElement<size_t>({200, 1448, 8192});
  options.storage.max_latency = random.DrawDuration(Duration(100), milliseconds(8));
  options.confirms_all_reads_in_parallel = random.DrawBool(0.25);
  // Nearly every key of the workload is hot.
  options.one_round.max_log2_write_rate = random.DrawElement<uint8_t>({0, 0, 255});
  if (random.DrawBool(kOldFormatProbability)) {
    options.max_format_version = kMinWritableFormatVersion;
  }
  options.resp.merge_reads_with_writes = random.DrawBool(0.25);
  options.resp.max_merged_command_count = random.DrawElement<size_t>({8, 1024, 1024});
  // The outage bound of the other profiles only holds for the default values.
  options.randomizes_tuning =
      profile > FaultProfile::kSingle && random.DrawBool(kRandomTuningProbability);
  return options;
}

// Keeps the drawn environment, and returns every setting of the programs to the product's default.
SimClusterOptions ResetProductOptions(const SimClusterOptions& drawn) {
  return {.node_count = drawn.node_count,
          .host_count = drawn.host_count,
          .zone_count = drawn.zone_count,
          .controller_count = drawn.controller_count,
          .client_count = drawn.client_count,
          .bucket_count = drawn.bucket_count,
          .partner_count = ControllerOptions().partner_count,
          .log = LogOptions(),
          .network = drawn.network,
          .storage = drawn.storage};
}

WorkloadOptions DrawWorkloadOptions(SimRandom& random, int64_t time_scale) {
  WorkloadOptions options;
  options.session_count = random.DrawInteger(4, 16);
  options.keys_per_kind = random.DrawInteger(2, 5);
  options.update_percent = random.DrawElement<size_t>({0, 10, 10, 50, 95});
  options.unconfirmed_read_percent = random.DrawElement<size_t>({0, 5, 5, 5, 70});
  options.script_percent = random.DrawElement<size_t>({0, 0, 25, 90});
  // Between 200 and 800 calls per second in total, if each call took no time.
  options.max_think_time = static_cast<int64_t>(options.session_count) *
                           random.DrawDuration(Duration(2500), milliseconds(10));
  // Under a light load, lazy entries stay unsynced until their deadline.
  options.max_think_time *= time_scale * random.DrawElement<int64_t>({1, 1, 1, 3, 8});
  options.generation_period = time_scale * random.DrawDuration(seconds(1), seconds(5));
  return options;
}

std::vector<std::unique_ptr<BackgroundCheck>> StartBackgroundChecks(SimCluster& cluster,
                                                                    bool has_large_bucket,
                                                                    bool has_outage_bound,
                                                                    int64_t time_scale) {
  SimRandom& random = cluster.simulation().random();
  std::vector<std::unique_ptr<BackgroundCheck>> checks;
  if (has_large_bucket || random.DrawBool(0.25)) checks.push_back(StartCopyCheck(cluster));
  if (time_scale > 1) return checks;
  if (random.DrawBool(kStaleReadProbability)) checks.push_back(StartStaleReadCheck(cluster));
  if (random.DrawBool(kTypeChangeProbability)) checks.push_back(StartTypeChangeCheck(cluster));
  for (size_t count = random.DrawBool(kPipelineProbability) ? 2 : 0; count > 0; --count) {
    checks.push_back(StartPipelineCheck(cluster, /*allows_long_pipelines=*/!has_outage_bound));
  }
  return checks;
}

absl::Status RunCluster(Simulation& simulation) {
  SimRandom& random = simulation.random();
  const FaultProfile profile = DrawFaultProfile(random);
  SimClusterOptions options = DrawClusterOptions(random, profile);
  if (random.DrawBool(kProductDefaultsProbability)) options = ResetProductOptions(options);
  if (options.randomizes_tuning) {
    options.network.transport_tuning =
        GenerateRandomTuning([&] { return random.DrawBits(); }).transport;
  }
  const bool has_large_bucket = random.DrawBool(kLargeBucketProbability);
  // With a smaller window, a copy or a read of megabytes would outlast the recovery timeout.
  if (has_large_bucket) {
    options.network.window_bytes = 256 << 10;
    options.network.transport_tuning.fragment_bytes = TransportTuning().fragment_bytes;
  }
  simulation.Trace(
      "== profile={} nodes={} hosts={} controllers={} buckets={} latency={}us disk={}us window={}",
      static_cast<int>(profile), options.node_count, options.host_count, options.controller_count,
      options.bucket_count, options.network.max_latency.count(),
      options.storage.max_latency.count(), options.network.window_bytes);
  options.waits_for_all_controllers = true;
  SimCluster cluster(simulation, options);
  // For these nodes, every restart is like one of their machine.
  for (SimProgram* node : cluster.nodes()) {
    if (node->index % 2 == 0) node->synced_end.reset();
  }
  // A longer run with less load reaches the expiry of results and the controller's checkpoints.
  const int64_t time_scale = random.DrawBool(0.1) ? 10 : 1;
  WorkloadOptions workload_options = DrawWorkloadOptions(random, time_scale);
  if (has_large_bucket) workload_options.bulk_percent = 15;
  CheckedWorkload workload(cluster, std::move(workload_options),
                           /*uses_resp=*/random.DrawBool(0.25));
  FaultInjector injector(cluster, profile);

  const bool has_outage_bound = profile <= FaultProfile::kSingle;
  // The other runs also inject faults while the cluster forms.
  const bool waits_for_start = has_outage_bound || random.DrawBool(0.9);
  if (waits_for_start) {
    if (absl::Status status = WaitForCheck(cluster, CheckServing, kRecoveryTimeout); !status.ok()) {
      return absl::InternalError(fmt::format("no start-up: {}", status.ToString()));
    }
  }
  std::unique_ptr<BackgroundCheck> feed_check;
  if (time_scale == 1 && random.DrawBool(kFeedProbability)) {
    const bool may_start_on = waits_for_start && options.max_format_version == kMaxFormatVersion;
    feed_check = StartFeedCheck(cluster, {.starts_on = may_start_on && random.DrawBool(0.7),
                                          .may_lose_buckets = profile == FaultProfile::kDataLoss});
  }
  workload.Start();
  injector.Start();
  auto background_checks =
      StartBackgroundChecks(cluster, has_large_bucket, has_outage_bound, time_scale);
  if (feed_check != nullptr) {  // It takes backups itself.
    background_checks.push_back(std::move(feed_check));
  } else if (profile != FaultProfile::kDataLoss && time_scale == 1 &&
             random.DrawBool(kBackupProbability)) {
    background_checks.push_back(StartBackupCheck(cluster, /*uses_default_hold=*/has_outage_bound));
  }
  const Duration duration =
      profile == FaultProfile::kNone ? seconds(2) : random.DrawDuration(seconds(3), seconds(14));
  // The restart of the controllers is a fault of its own.
  if (options.max_format_version < kMaxFormatVersion && !has_outage_bound && random.DrawBool(0.5)) {
    simulation.Schedule(random.DrawDuration(Duration(0), time_scale * duration / 2),
                        [&cluster] { cluster.AllowLatestFormat(); });
  }
  cluster.RunFor(time_scale * duration);
  injector.HealCluster();
  for (const auto& check : background_checks) check->Stop();

  // However long a call took, a conflict with its own earlier attempt is a false one.
  checker::CheckOptions check_options{.min_self_conflict_latency = Duration::max()};
  if (has_outage_bound) check_options.max_outage = kMaxOutage;
  if (profile == FaultProfile::kNone) check_options.max_lock_retention = Duration(0);
  workload.history().faults = injector.periods();
  absl::Status status = workload.FinishAndCheck(check_options, profile == FaultProfile::kDataLoss);
  for (const auto& check : background_checks) {
    if (status.ok()) check->Finish();
    status.Update(check->status());
  }
  if (!status.ok() || !workload.has_lost_buckets()) return status;

  // On new keys, every promise holds again after a forced recovery.
  CheckedWorkload later_workload(cluster, {.key_prefix = "recovered"});
  later_workload.Start();
  return later_workload.FinishAndCheck({.min_self_conflict_latency = Duration::max()});
}

}  // namespace

SeedReport RunSeed(uint64_t seed, bool is_tracing) {
  SetCheckContext(fmt::format("seed {}", seed));
  Simulation simulation(seed);
  simulation.set_tracing(is_tracing);
  const ScopedLogCapture log_capture(simulation);
  const absl::Status status = RunCluster(simulation);
  simulation.counters().Get("sim_events") += simulation.event_count();
  simulation.counters().Get("sim_time_ms") += ToMilliseconds(simulation.now());
  SeedReport report{seed, std::string(status.message()), simulation.trace_hash()};
  for (const auto& [name, value] : simulation.counters().values()) {
    report.counters.push_back({name, value});
  }
  return report;
}

}  // namespace pairkv
