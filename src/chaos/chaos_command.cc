#include "chaos/chaos_command.h"

#include <fmt/core.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "chaos/chaos_run.h"
#include "chaos/load_runner.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

constexpr double kMaxSeconds = 1e7;

struct ChaosFlags {
  ChaosOptions options;
  bool print_json = false;
};

struct LoadFlags {
  ConnectionOptions connection;
  std::vector<std::string> resp_addresses;
  WorkloadOptions workload;
  double duration_seconds = 60;
  std::string history_file;
};

struct CheckFlags {
  std::vector<std::string> files;
  double max_clock_skew_ms = 0;
  bool is_preloaded = false;
  bool print_json = false;
};

// `fields` are further members of the JSON object.
void PrintReport(const checker::CheckReport& report, bool print_json, nlohmann::json fields) {
  if (!print_json) return fmt::print("{}\n", report.ToString());
  fields.update({{"calls", report.call_count},
                 {"committed", report.committed_count},
                 {"unknown", report.unknown_count},
                 {"violation_count", report.violation_count},
                 {"violations", nlohmann::json::array()}});
  for (const checker::Violation& violation : report.violations) {
    fields["violations"].push_back({{"anomaly", checker::GetAnomalyName(violation.anomaly)},
                                    {"explanation", violation.explanation}});
  }
  fmt::print("{}\n", fields.dump(2));
}

absl::Status RunChaosCommand(const ChaosFlags& flags) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("chaos"));
  ChaosReport report;
  absl::Status status = RunChaos(flags.options, report);
  if (!flags.print_json) fmt::print("{} faults, ", report.fault_count);
  PrintReport(
      report.check, flags.print_json,
      {{"ok", status.ok()}, {"rounds", report.round_count}, {"faults", report.fault_count}});
  return status;
}

absl::Status RunLoadCommand(const LoadFlags& flags) {
  PAIRKV_TRY_VALUE(settings, ResolveConnection(flags.connection));
  PAIRKV_TRY_VALUE(runner, LoadRunner::Create(settings, flags.resp_addresses, flags.workload));
  PAIRKV_TRY(checker::WriteHistoryFile({}, flags.history_file));  // Fails before the load.
  const int64_t deadline_us = ReadHistoryClock() + ConvertSeconds(flags.duration_seconds).count();
  absl::Status status = runner->RunLoad([&] { return ReadHistoryClock() >= deadline_us; });
  if (status.ok()) status = runner->RunFinalReads();
  status.Update(checker::WriteHistoryFile(runner->GetHistory(), flags.history_file));
  const size_t call_count = runner->GetHistory().transactions.size();
  fmt::print("{}\n", flags.connection.print_json
                         ? nlohmann::json{{"ok", status.ok()}, {"calls", call_count}}.dump()
                         : fmt::format("recorded {} calls", call_count));
  return status;
}

absl::Status RunCheckCommand(const CheckFlags& flags) {
  checker::History merged;
  for (const std::string& file : flags.files) {
    PAIRKV_TRY_VALUE(history, checker::ReadHistoryFile(file));
    merged.Merge(std::move(history));
  }
  const checker::CheckReport report = checker::CheckHistory(
      merged, {.max_clock_skew = ConvertSeconds(flags.max_clock_skew_ms / 1000),
               .keys_start_absent = !flags.is_preloaded});
  PrintReport(report, flags.print_json, {{"ok", report.ok()}});
  return report.ok() ? absl::OkStatus() : absl::DataLossError("the history violates the promises");
}

void AddSecondsOption(CLI::App& command, const std::string& name, double& seconds,
                      const std::string& description) {
  command.add_option(name, seconds, description)->check(CLI::Range(0.001, kMaxSeconds));
}

void AddWorkloadOptions(CLI::App& command, WorkloadOptions& options) {
  options.session_count = 48;
  options.keys_per_kind = 16;
  command.add_option("--seed", options.seed, "Seed of the random choices");
  command.add_option("--sessions", options.session_count, "Concurrent calls")
      ->check(CLI::Range(1, 10'000));
  command.add_option("--keys", options.keys_per_kind, "Keys of each kind in use at one time")
      ->check(CLI::Range(1, 500));
  command
      .add_option("--script-percent", options.script_percent,
                  "The share of the suitable transactions that run as scripts")
      ->check(CLI::Range(0, 100));
}

CLI::App& AddLoadCommand(CLI::App& chaos, int& exit_code) {
  const auto flags = std::make_shared<LoadFlags>();
  CLI::App& load = *chaos.add_subcommand(
      "load", "Run the workload on a running cluster without faults, and write its history");
  AddConnectionOptions(load, flags->connection);
  AddWorkloadOptions(load, flags->workload);
  AddSecondsOption(load, "--duration", flags->duration_seconds, "Seconds of load");
  load.add_option("--resp-addresses", flags->resp_addresses, "Also send calls to these RESP ports")
      ->delimiter(',');
  load.add_option("--key-prefix", flags->workload.key_prefix,
                  "The same for every process of one run, and new to the cluster")
      ->required();
  load.add_option("--process-id", flags->workload.clock_id,
                  "Distinct for every process of one run");
  load.add_option("--history-file", flags->history_file, "The output file")->required();
  load.callback([flags, &exit_code] { exit_code = ReportStatus(RunLoadCommand(*flags)); });
  return load;
}

void AddChaosCommand(CLI::App& app, int& exit_code) {
  const auto flags = std::make_shared<ChaosFlags>();
  ChaosOptions& options = flags->options;
  CLI::App& chaos = *app.add_subcommand(
      "chaos", "Start a cluster, inject faults under load, and check what the clients saw");
  chaos.require_subcommand(0, 1);
  chaos.add_option("--dir", options.directory, "A new directory; by default a temporary one");
  chaos.add_option("--nodes", options.node_count, "Number of nodes")->check(CLI::Range(3, 250));
  chaos.add_option("--zones", options.layout.zone_count, "Number of zones")
      ->default_str("none")
      ->check(CLI::Range(3, 250));
  chaos.add_option("--buckets", options.layout.bucket_count, "Number of buckets");
  chaos.add_option("--base-port", options.layout.base_port, "First port of the cluster");
  chaos.add_option("--faults", options.fault_names, "The kinds of fault to inject")
      ->delimiter(',')
      ->check(CLI::IsMember(FaultInjector::GetFaultNames()));
  AddSecondsOption(chaos, "--duration", options.duration_seconds, "Seconds of load and faults");
  AddSecondsOption(chaos, "--round-duration", options.round_seconds, "Seconds between checks");
  AddSecondsOption(chaos, "--max-fault-duration", options.max_fault_seconds,
                   "The longest fault, and the longest gap between two, in seconds");
  AddSecondsOption(chaos, "--max-outage", options.max_outage_seconds,
                   "A call that starts this many seconds after a fault must not fail");
  options.workload.script_percent = 25;  // `load` may run during an upgrade, which refuses scripts.
  AddWorkloadOptions(chaos, options.workload);
  chaos.add_flag("--json", flags->print_json, "Print JSON");
  const CLI::App& load = AddLoadCommand(chaos, exit_code);
  chaos.callback([flags, &load, &exit_code] {
    if (!load.parsed()) exit_code = ReportStatus(RunChaosCommand(*flags));
  });
}

void AddCheckCommand(CLI::App& app, int& exit_code) {
  const auto flags = std::make_shared<CheckFlags>();
  CLI::App& check = *app.add_subcommand("check-history", "Merge history files and check them");
  check.add_option("FILES", flags->files, "Every history file of one run")->required();
  check
      .add_option("--max-clock-skew-ms", flags->max_clock_skew_ms,
                  "The largest difference between the clocks of two processes")
      ->check(CLI::Range(0.0, kMaxSeconds));
  check.add_flag("--preloaded", flags->is_preloaded, "Keys had values before the history began");
  check.add_flag("--json", flags->print_json, "Print JSON");
  check.callback([flags, &exit_code] { exit_code = ReportStatus(RunCheckCommand(*flags)); });
}

}  // namespace

void AddChaosCommands(CLI::App& app, int& exit_code) {
  AddChaosCommand(app, exit_code);
  AddCheckCommand(app, exit_code);
}

}  // namespace pairkv
