// pairkv_latency_model: the main job's latencies on a simulated network with a heavy tail. CPU time
// is not modeled. See journal/latency-model.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <array>

#include "tests/latency_model/host_stalls.h"
#include "tests/latency_model/model_backups.h"
#include "tests/latency_model/model_load.h"
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/cluster/trace.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Each node, client and bank has the load that it has in the full-size main job.
constexpr size_t kClientsPerNode = 5;
constexpr size_t kNodesPerBank = 2;
constexpr uint32_t kBucketsPerNode = 82;
constexpr double kRatePerNode = 1500;
constexpr Duration kStartUpDuration = seconds(2);
constexpr Duration kStepTimeout = seconds(60);

struct ModelOptions {
  uint64_t seed = 1;
  size_t node_count = 20;
  // On 20 nodes, two trades then share a player as often as with 40M accounts on 200 nodes.
  uint64_t account_count = 2'300'000;
  size_t bank_count = 0;
  uint32_t warm_up_s = 2;
  uint32_t duration_s = 10;
  bool is_guarded = false;
  bool has_only_trades = false;
  double stalled_share = 0.015;
  size_t slow_host_interval = 10;
  uint32_t slow_latency_ms = 3;
  std::string fault = "none";
  uint32_t fault_interval_s = 4;
  uint32_t config_latency_ms = 5;
  uint32_t backup_interval_s = 0;
  bool prints_counters = false;
};

SimClusterOptions BuildClusterOptions(const ModelOptions& options) {
  return {.node_count = options.node_count,
          .host_count = options.node_count,
          .client_count = kClientsPerNode * options.node_count,
          .bucket_count = kBucketsPerNode * static_cast<uint32_t>(options.node_count),
          .log = {},
          .network = {.min_latency = Duration(700),
                      .max_latency = Duration(2900),
                      .delay_probability = 0.02,
                      .max_delay = milliseconds(30),
                      .split_probability = 0},
          .storage = {.min_latency = Duration(500), .max_latency = Duration(3000)}};
}

void SlowDownHosts(SimCluster& cluster, const ModelOptions& options, SimRandom& random) {
  for (const auto* group : {&cluster.nodes(), &cluster.clients()}) {
    for (SimProgram* program : *group) {
      StartStalls(cluster.simulation(), *program,
                  {options.stalled_share, milliseconds(1), milliseconds(60)}, random.DrawBits());
      if (options.slow_host_interval != 0 && program->index % options.slow_host_interval == 0) {
        cluster.network().SetExtraLatency(program->host, 2 * milliseconds(options.slow_latency_ms));
      }
    }
  }
}

// The node returns after half of the interval. A silent fault is a loss of power.
void InjectFault(SimCluster& cluster, ModelLoad& load, const ModelOptions& options,
                 SimRandom& random) {
  SimProgram& node = *random.DrawElement(cluster.nodes());
  load.RecordFault(node.index);
  if (options.fault == "silent") {
    cluster.CutPower(node.host);
  } else {
    cluster.KillProgram(node);
  }
  cluster.simulation().Schedule(milliseconds(500) * options.fault_interval_s,
                                [&cluster, &node] { cluster.RestorePower(node.host); });
}

void PrintReport(const ModelLoad& load) {
  constexpr std::array kKindNames = {"read", "write", "ordinary trade", "hot trade"};
  const LoadStatistics& statistics = load.statistics();
  for (size_t kind = 0; kind < kKindNames.size(); ++kind) {
    const auto& [latency, late_count] = statistics.kinds[kind];
    const uint64_t count = latency.ComputeCount();
    if (count == 0) continue;
    const auto compute_ms = [&latency = latency](double quantile) {
      return std::chrono::duration<double, std::milli>(latency.ComputeQuantile(quantile)).count();
    };
    fmt::print("{:<14} count {:>7}  p50 {:5.1f}  p99 {:6.1f}  p99.9 {:6.1f} ms  late {:.3f}%\n",
               kKindNames[kind], count, compute_ms(0.5), compute_ms(0.99), compute_ms(0.999),
               100.0 * static_cast<double>(late_count) / static_cast<double>(count));
  }
  fmt::print("retries {}; trades in an outage {}, of which late {}; longest outage {} ms\n",
             statistics.retry_count, statistics.outage_trade_count,
             statistics.late_outage_trade_count, ToMilliseconds(load.max_outage()));
  if (const auto& latency = statistics.resumed_trades.latency; latency.ComputeCount() > 0) {
    fmt::print("trades end after their outage: p50 {} ms, p90 {} ms, p99 {} ms\n",
               ToMilliseconds(latency.ComputeQuantile(0.5)),
               ToMilliseconds(latency.ComputeQuantile(0.9)),
               ToMilliseconds(latency.ComputeQuantile(0.99)));
  }
}

bool RunLoad(Simulation& simulation, const ModelOptions& options) {
  SimCluster cluster(simulation, BuildClusterOptions(options));
  if (!WaitForCheck(cluster, CheckServing, kStepTimeout).ok()) return false;
  cluster.RunFor(kStartUpDuration);
  cluster.config().options().min_latency = milliseconds(options.config_latency_ms);
  cluster.config().options().max_latency = milliseconds(options.config_latency_ms);
  SimRandom random(~options.seed);  // For the events that must not depend on the protocol.
  SlowDownHosts(cluster, options, random);

  bench::WorkloadOptions workload{.account_count = options.account_count,
                                  .bank_count = options.node_count / kNodesPerBank,
                                  .trade_style = options.is_guarded
                                                     ? bench::TradeStyle::kGuarded
                                                     : bench::TradeStyle::kVersioned};
  double rate = kRatePerNode * static_cast<double>(options.node_count);
  workload.hot_trade_fraction = bench::ComputeHotTradeFraction(workload);
  if (options.bank_count != 0) {
    *workload.hot_trade_fraction *=
        static_cast<double>(options.bank_count) / static_cast<double>(workload.bank_count);
    workload.bank_count = options.bank_count;
  }
  if (options.has_only_trades) {
    const double trade_weight = workload.trade_weight;
    rate *= trade_weight / (workload.read_weight + workload.write_weight + trade_weight);
    workload.read_weight = workload.write_weight = 0;
  }
  const Duration duration = seconds(options.duration_s);
  const Duration warm_up = seconds(options.warm_up_s);
  ModelLoad load(cluster, workload, {duration, rate}, warm_up, options.seed);
  for (Duration time{}; options.fault != "none" && time < duration;
       time += seconds(options.fault_interval_s)) {
    simulation.Schedule(warm_up + time, [&] { InjectFault(cluster, load, options, random); });
  }
  ModelBackups backups(cluster, seconds(options.backup_interval_s));
  if (options.backup_interval_s != 0) simulation.Schedule(warm_up, [&] { backups.StartBackups(); });
  if (!cluster.RunUntil([&] { return load.is_finished(); }, warm_up + duration + kStepTimeout))
    return false;
  backups.PrintBackup();
  PrintReport(load);
  return true;
}

int RunModel(const ModelOptions& options) {
  Simulation simulation(options.seed);
  const ScopedLogCapture log_capture(simulation);
  if (!RunLoad(simulation, options)) {
    fmt::print(stderr, "the cluster did not start, or an operation did not finish\n");
    return 1;
  }
  if (!options.prints_counters) return 0;
  for (const auto& [name, value] : simulation.counters().values()) {
    fmt::print("{:>10} {}\n", value, name);
  }
  return 0;
}

}  // namespace
}  // namespace pairkv

int main(int argc, char** argv) {
  pairkv::ModelOptions options;
  CLI::App app("Runs the main job on a simulated cluster with 2 ms hops, and prints latencies.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed, "Fixes the whole run");
  app.add_option("--nodes", options.node_count, "Clients, banks and the rate scale with it")
      ->check(CLI::Range(4, 200));
  app.add_option("--accounts", options.account_count, "Fewer make popular players busier")
      ->check(CLI::Range(1000, 1'000'000'000));
  app.add_option("--banks", options.bank_count,
                 "0 for one on every second node. More make more trades hot, up to all");
  app.add_option("--warm-up", options.warm_up_s, "Simulated seconds that are not measured")
      ->check(CLI::Range(1, 3600));
  app.add_option("--duration", options.duration_s, "Simulated seconds")->check(CLI::Range(1, 3600));
  app.add_flag("--guarded", options.is_guarded, "Trades without a read phase");
  app.add_flag("--only-trades", options.has_only_trades, "Omit reads and writes, to run faster");
  app.add_option("--stalled-share", options.stalled_share,
                 "The share of time that every host spends in stalls of 1-60 ms")
      ->check(CLI::Range(0.0, 0.9));
  app.add_option("--slow-host-interval", options.slow_host_interval,
                 "One host in this many is slow; 0 for none");
  app.add_option("--slow-latency-ms", options.slow_latency_ms,
                 "The mean extra latency of a hop from or to a slow host")
      ->check(CLI::Range(0, 50));
  app.add_option("--fault", options.fault, "What happens to a random node")
      ->check(CLI::IsMember({"none", "kill", "silent"}));
  app.add_option("--fault-interval", options.fault_interval_s, "Seconds between faults")
      ->check(CLI::Range(2, 3600));
  app.add_option("--config-latency-ms", options.config_latency_ms,
                 "The latency of etcd; raise it for longer outages")
      ->check(CLI::Range(1, 400));
  app.add_option("--backup-interval", options.backup_interval_s,
                 "Seconds between backups; 0 for none");
  app.add_flag("--counters", options.prints_counters, "Print the counters of all processes");
  CLI11_PARSE(app, argc, argv);
  return pairkv::RunModel(options);
}
