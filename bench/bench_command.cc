#include "bench/bench_command.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "absl/strings/numbers.h"
#include "bench/benchmark.h"
#include "bench/report.h"
#include "bench/result_file.h"

namespace pairkv::bench {
namespace {

// Unlike CLI::Range, this refuses NaN.
CLI::Validator MakeRange(double min, double max) {
  return {[min, max](const std::string& text) {
            double value = 0;
            return absl::SimpleAtod(text, &value) && value >= min && value <= max
                       ? std::string()
                       : fmt::format("{} is not a number from {} to {}", text, min, max);
          },
          ""};
}

template <typename T>
CLI::Option* AddNumber(CLI::App& group, const char* name, T& value, double min, double max,
                       const char* description) {
  return group.add_option(name, value, description)
      ->check(MakeRange(min, max))
      ->capture_default_str();
}

// The first of `choices` is the default.
template <typename T>
CLI::Option* AddChoice(CLI::App& group, const char* name, T& value,
                       const std::vector<std::pair<std::string, T>>& choices,
                       const char* description) {
  value = choices.front().second;
  const auto store_choice = [&value, choices](const std::string& text) {
    for (const auto& choice : choices) {
      if (choice.first == text) value = choice.second;
    }
  };
  return group.add_option_function<std::string>(name, store_choice, description)
      ->check(CLI::IsMember(choices))
      ->default_str(choices.front().first);
}

template <typename T>
CLI::Option* AddList(CLI::App& group, const char* name, std::vector<T>& values,
                     const char* description) {
  return group.add_option(name, values, description)->delimiter(',')->allow_extra_args(false);
}

void AddDataSetOptions(CLI::App& group, BenchOptions& options) {
  WorkloadOptions& workload = options.workload;
  CLI::Option* accounts = AddNumber(group, "--accounts", workload.account_count, 1, 1e9,
                                    "Accounts, each with a wallet and an inventory");
  AddNumber(group, "--accounts-per-node", options.accounts_per_node, 1, 1e9,
            "Accounts for each node; the main job has 200000")
      ->excludes(accounts);
  AddNumber(group, "--hot-keys", workload.bank_count, 1, 1e8, "Guild banks");
  AddNumber(group, "--value-bytes", workload.value_bytes, 0, 1e9,
            "Size of every value; 0 for 64 B wallets and lognormal inventories");
  AddChoice(group, "--trade-style", workload.trade_style,
            {{"versioned", TradeStyle::kVersioned},
             {"guarded", TradeStyle::kGuarded},
             {"scripted", TradeStyle::kScripted}},
            "Read, then check versions; check and increment on the server; or run a script");
  group.add_flag("--json-banks", workload.has_json_banks, "Guild banks are JSON objects of 600 B");
  group.add_flag("--overwrite", options.overwrites,
                 "Use a cluster with other data, replacing keys of the same name");
}

void AddMixOptions(CLI::App& group, BenchOptions& options) {
  WorkloadOptions& workload = options.workload;
  AddNumber(group, "--reads", workload.read_weight, 0, 1e6, "Weight of reads");
  AddNumber(group, "--writes", workload.write_weight, 0, 1e6, "Weight of plain writes");
  AddNumber(group, "--trades", workload.trade_weight, 0, 1e6, "Weight of trades");
  AddNumber(group, "--skew", workload.skew, 0, 2, "Zipf exponent of the players; 0 is uniform");
  AddNumber(group, "--hot-fraction", workload.hot_fraction, 0, 1,
            "Share of operations that touch a guild bank");
  AddNumber(
      group, "--hot-trade-fraction", workload.hot_trade_fraction, 0, 1,
      "Share of trades that touch a guild bank; 1 with --hot-keys 1 is one key in every trade");
  group.add_option("--seed", options.seed, "Seed of operations and arrivals")
      ->capture_default_str();
}

void AddLoopOptions(CLI::App& group, BenchOptions& options) {
  CLI::Option* rate = AddNumber(group, "--rate", options.rate, 1, 1e9, "Operations per second");
  CLI::Option* duration =
      AddNumber(group, "--duration", options.duration_seconds, 0.1, 86'400, "Measured seconds");
  CLI::Option* schedule = group.add_option("--rate-schedule", options.rate_schedule,
                                           "Steps of SECONDS:RATE, such as 5:1000,5:3000,10:1000");
  schedule->excludes(rate, duration);
  AddNumber(group, "--concurrency", options.concurrency, 1, 1e7,
            "Closed loop with this many operations in flight")
      ->excludes(rate, schedule);
  AddChoice(group, "--arrivals", options.arrival_kind,
            {{"poisson", ArrivalKind::kPoisson}, {"uniform", ArrivalKind::kUniform}},
            "Spacing of the intended send times");
  AddNumber(group, "--warm-up", options.warm_up_seconds, 0, 3600, "Seconds before measuring");
  AddNumber(group, "--max-pending", options.max_pending_count, 1, 1e8,
            "An open loop refuses operations beyond this many unfinished ones");
  group.add_option("--slow-log-file", options.slow_log_file, "Write the slow operations as CSV")
      ->excludes(group.get_option("--concurrency"));
  AddNumber(group, "--slow-log-ms", options.slow_log_threshold_ms, 0, 1e6,
            "The latency above which an operation is slow");
}

void AddClientOptions(CLI::App& group, BenchOptions& options) {
  options.thread_count = std::clamp<size_t>(std::thread::hardware_concurrency() / 4, 1, 4);
  AddNumber(group, "--threads", options.thread_count, 1, 1024, "Threads in each load process");
  AddNumber(group, "--clients", options.client_count, 0, 1e6,
            "Client instances; at least one for each thread");
  AddList(group, "--gateways", options.gateway_addresses,
          "Send the run through these RESP ports, with tokens: HOST:PORT or unix:PATH, "
          "comma-separated");
  AddNumber(group, "--gateway-connections", options.gateway_pool.max_connection_count, 1, 10'000,
            "The most connections of one client to its gateway");
  AddList(group, "--gateway-setup", options.gateway_pool.setup_commands,
          "Commands for each new connection to a gateway, comma-separated");
  AddNumber(group, "--timeout", options.timeout_seconds, 0.1, 3600, "Seconds for each call");
  group.add_option("--reservations", options.uses_reservations,
                   "Whether versioned trades take turns on a contended key");
  group
      .add_option_function<int>(
          "--max-queue-delay-ms",
          [&options](int delay_ms) {
            options.client.max_queue_delay = std::chrono::milliseconds(delay_ms);
          },
          "Queueing time in a client beyond which it refuses new calls; by default 250")
      ->check(CLI::Range(1, 3'600'000));
}

void AddFaultOptions(CLI::App& group, FaultOptions& options) {
  AddList(group, "--faults", options.kinds, "Faults to inject in turn, comma-separated")
      ->check(CLI::IsMember(GetFaultKindsByName()));
  AddNumber(group, "--fault-interval", options.interval_seconds, 0.1, 86'400,
            "Seconds between faults");
  AddNumber(group, "--fault-start", options.start_seconds, 0, 86'400,
            "Seconds until the first fault; by default a third of the interval");
  AddNumber(group, "--fault-duration", options.duration_seconds, 0, 86'400,
            "Seconds until the node returns; by default two thirds of the interval, at most 10");
}

void AddProcessOptions(CLI::App& group, BenchOptions& options) {
  AddList(group, "--phase", options.phases, "Phases to execute, comma-separated; by default all")
      ->check(CLI::IsMember({"load", "run", "audit"}));
  AddNumber(group, "--process-index", options.process_index, 0, 1e4, "Index of this load process");
  AddNumber(group, "--process-count", options.process_count, 1, 1e4,
            "Load processes, which divide the keys, the rate, the concurrency and the clients");
  AddNumber(group, "--start-at", options.start_unix_seconds, 0, 4e9,
            "Unix time in seconds at which the warm-up starts");
  group.add_option("--result-file", options.result_file, "Write a file for `pairkv bench merge`");
  group.add_option("--history-file", options.history.file,
                   "Write the calls on sampled keys, for `pairkv check-history`");
  AddNumber(group, "--history-sample", options.history.key_divisor, 1, 1e9,
            "Record one account key in this many");
  AddNumber(group, "--history-hot-keys", options.history.bank_count, 0, 1e8,
            "Record this many guild banks");
}

void AddValkeyOptions(CLI::App& group, BenchOptions& options) {
  AddList(group, "--valkey", options.valkey.addresses,
          "Measure these Valkey primaries instead of pairkv: HOST:PORT, comma-separated");
  AddChoice(group, "--valkey-mode", options.valkey.mode,
            {{"async", ValkeyMode::kAsynchronous},
             {"synced", ValkeyMode::kSynced},
             {"synced-writes", ValkeyMode::kSyncedWrites}},
            "Whether writes wait for WAITAOF, and whether reads share their connection");
  AddList(group, "--server-pids", options.server_pids,
          "Processes whose CPU time counts as the servers', comma-separated")
      ->check(MakeRange(1, 1e9));
}

// Returns the exit code.
int PublishResult(const absl::StatusOr<BenchResult>& result, const BenchOptions& options) {
  if (!result.ok()) return ReportStatus(result.status());
  const Json report = BuildReport(*result);
  fmt::print("{}", options.connection.print_json
                       ? report.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"
                       : FormatReport(report));
  if (!options.result_file.empty()) {
    const absl::Status status = WriteResultFile(*result, options.result_file);
    if (!status.ok()) return ReportStatus(status);
  }
  return report.at("ok").get<bool>() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace pairkv::bench

namespace pairkv {

void AddBenchCommand(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<bench::BenchOptions>();
  CLI::App& command = *app.add_subcommand("bench", "Run the main job and check every answer");
  AddConnectionOptions(command, options->connection);
  command.add_flag("--quiet", options->is_quiet, "Print no progress");
  bench::AddDataSetOptions(*command.add_option_group("Data set"), *options);
  bench::AddMixOptions(*command.add_option_group("Operations"), *options);
  bench::AddLoopOptions(*command.add_option_group("Load"), *options);
  bench::AddClientOptions(*command.add_option_group("Clients"), *options);
  bench::AddFaultOptions(*command.add_option_group("Faults"), options->faults);
  bench::AddProcessOptions(*command.add_option_group("Phases and load processes"), *options);
  bench::AddValkeyOptions(*command.add_option_group("Valkey"), *options);
  command.get_option("--valkey")
      ->excludes(command.get_option("--dir"), command.get_option("--seeds"),
                 command.get_option("--history-file"));

  command.get_option("--gateways")
      ->excludes(command.get_option("--valkey"), command.get_option("--history-file"));

  const auto paths = std::make_shared<std::vector<std::string>>();
  CLI::App& merge = *command.add_subcommand("merge", "Combine result files into one report");
  merge.add_option("files", *paths, "Files written by --result-file")->required();
  merge.add_flag("--json", options->connection.print_json, "Print the result as JSON");

  command.callback([options, paths, &exit_code] {
    exit_code = bench::PublishResult(
        paths->empty() ? bench::RunBenchmark(*options) : bench::MergeResultFiles(*paths), *options);
  });
}

}  // namespace pairkv
