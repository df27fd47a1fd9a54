#include "chaos/chaos_run.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <future>

#include "chaos/load_runner.h"
#include "chaos/run_program.h"
#include "cluster/readiness.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

constexpr Duration kConvergenceTimeout = std::chrono::seconds(60);

absl::Status WaitForConvergence(const LocalCluster& cluster, const ConnectionSettings& settings) {
  PAIRKV_TRY(cluster.WaitUntilServing(kConvergenceTimeout));
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Create(settings));
  PAIRKV_TRY(RetryUntilReady(kConvergenceTimeout, [&]() -> absl::Status {
    PAIRKV_TRY_VALUE(statuses, CheckNodesReady(probe, settings.seed_addresses));
    for (const NodeStatus& status : statuses) {
      for (const char* gauge : {"prepared_transactions", "outcome_records"}) {
        if (const uint64_t count = GetMetric(status.gauges, gauge); count != 0) {
          return absl::UnavailableError(
              fmt::format("node {} still has {} {}", status.member.node, count, gauge));
        }
      }
    }
    return absl::OkStatus();
  }));
  return RunProgram({GetExecutablePath(), "verify", "--dir", cluster.directory()});
}

absl::Status RunLoadWithFaults(LoadRunner& runner, FaultInjector& injector, Duration duration) {
  const int64_t deadline_us = ReadHistoryClock() + duration.count();
  std::atomic<bool> is_cancelled = false;
  std::future<absl::Status> faults = std::async(std::launch::async, [&] {
    while (!is_cancelled && ReadHistoryClock() < deadline_us) PAIRKV_TRY(injector.RunNextFault());
    return absl::OkStatus();
  });
  absl::Status status =
      runner.RunLoad([&] { return faults.wait_for(Duration()) == std::future_status::ready; });
  is_cancelled = true;
  status.Update(faults.get());
  runner.GetHistory().faults = injector.TakePeriods();
  return status;
}

void AddToTotal(const checker::CheckReport& round, checker::CheckReport& total) {
  total.call_count += round.call_count;
  total.committed_count += round.committed_count;
  total.unknown_count += round.unknown_count;
  total.dependency_count += round.dependency_count;
  total.violation_count += round.violation_count;
  total.violations.insert(total.violations.end(), round.violations.begin(), round.violations.end());
}

absl::Status RunRound(const ChaosOptions& options, LocalCluster& cluster, FaultInjector& injector,
                      Duration duration, ChaosReport& report) {
  PAIRKV_TRY_VALUE(settings, ResolveConnection({.directory = cluster.directory()}));
  std::vector<std::string> resp_addresses;
  for (const ProcessRecord& node : cluster.nodes()) {
    resp_addresses.push_back(cluster.manifest().FormatAddress(node.resp_port));
  }
  WorkloadOptions workload = options.workload;
  workload.seed += report.round_count;
  workload.key_prefix += std::to_string(++report.round_count);
  PAIRKV_TRY_VALUE(runner, LoadRunner::Create(settings, resp_addresses, workload));

  absl::Status status = RunLoadWithFaults(*runner, injector, duration);
  report.fault_count = injector.fault_count();
  // Locks must clear without further traffic, so convergence precedes the final reads.
  if (status.ok()) status = WaitForConvergence(cluster, settings);
  if (status.ok()) status = runner->RunFinalReads();
  if (status.ok()) status = injector.CheckAllRunning();

  const checker::History& history = runner->GetHistory();
  const checker::CheckReport check =
      checker::CheckHistory(history, {.max_outage = ConvertSeconds(options.max_outage_seconds)});
  AddToTotal(check, report.check);
  spdlog::info("round {}: {} calls, {} violations", report.round_count, check.call_count,
               check.violation_count);
  if (!check.ok()) status.Update(absl::DataLossError("the history violates the promises"));
  if (std::any_of(history.transactions.begin(), history.transactions.end(),
                  [](const auto& call) { return call.outcome == Outcome::kInvalid; })) {
    status.Update(absl::InternalError("the cluster refused a valid transaction as invalid"));
  }
  if (!status.ok()) {
    status.Update(checker::WriteHistoryFile(history, cluster.directory() / "failed.history"));
  }
  return status;
}

absl::Status RunRounds(const ChaosOptions& options, LocalCluster& cluster, ChaosReport& report) {
  PAIRKV_TRY(cluster.Up());
  FaultInjector injector(cluster, options.fault_names, options.workload.seed,
                         ConvertSeconds(options.max_fault_seconds));
  for (double remaining = options.duration_seconds; remaining > 0;
       remaining -= options.round_seconds) {
    PAIRKV_TRY(RunRound(options, cluster, injector,
                        ConvertSeconds(std::min(remaining, options.round_seconds)), report));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status RunChaos(const ChaosOptions& options, ChaosReport& report) {
  std::filesystem::path directory = options.directory;
  if (directory.empty()) {
    directory = std::filesystem::temp_directory_path() / fmt::format("pairkv-chaos-{}", getpid());
  }
  if (std::filesystem::exists(directory)) {
    return absl::AlreadyExistsError(fmt::format(
        "{} exists; chaos destroys data, so --dir must name a new directory", directory.string()));
  }
  LayoutOptions layout = options.layout;
  // The workload has writes with and without tokens, and resends only the former.
  layout.node_arguments.emplace_back("--require-tokens=false");
  const bool has_partitions = std::any_of(options.fault_names.begin(), options.fault_names.end(),
                                          FaultInjector::NeedsNetworkNamespace);
  if (has_partitions) {
    if (const absl::Status status = EnterNetworkNamespace(); !status.ok()) {
      return {status.code(),
              std::string(status.message()) + "; use --faults to leave out the partitions"};
    }
    layout.node_arguments.emplace_back(kNodeSourceArgument);
    layout.controller_arguments.emplace_back(kControllerSourceArgument);
  }
  PAIRKV_TRY_VALUE(cluster, LocalCluster::Create(directory, options.node_count, layout));
  if (has_partitions) PAIRKV_TRY(CheckPartitionSupport(cluster.manifest()));

  absl::Status status = RunRounds(options, cluster, report);
  status.Update(cluster.Down());
  if (status.ok() && options.directory.empty()) {
    std::filesystem::remove_all(directory);
  } else {
    spdlog::info("the logs and data are in {}", directory.string());
  }
  return status;
}

}  // namespace pairkv
