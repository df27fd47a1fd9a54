#include "bench/bench_options.h"

#include <fmt/core.h>

#include <algorithm>

#include "cluster/status_macros.h"
#include "protocol/keys.h"

namespace pairkv::bench {

bool BenchOptions::HasPhase(std::string_view name) const {
  return std::find(phases.begin(), phases.end(), name) != phases.end();
}

uint64_t BenchOptions::DeriveSeed(size_t thread_index, std::string_view purpose) const {
  return HashBytes(EncodeToString(seed, GetGlobalIndex(thread_index), purpose));
}

absl::StatusOr<std::vector<RateStep>> BenchOptions::GetRateSteps() const {
  if (!rate_schedule.empty()) return ParseRateSchedule(rate_schedule);
  return std::vector<RateStep>{{FromSeconds(duration_seconds), rate}};
}

absl::Status ValidateOptions(const BenchOptions& options) {
  if (options.process_index >= options.process_count) {
    return absl::InvalidArgumentError(
        fmt::format("--process-index {} is not below --process-count {}", options.process_index,
                    options.process_count));
  }
  if (options.process_count > 1 && options.phases.size() > 1) {
    return absl::InvalidArgumentError(
        "with --process-count above 1, give one --phase at a time: every process must finish a "
        "phase before any starts the next");
  }
  if (options.process_count > 1 && options.HasPhase("run") && !options.start_unix_seconds) {
    return absl::InvalidArgumentError("with --process-count above 1, --phase run needs --start-at");
  }
  if (options.workload.trade_style == TradeStyle::kScripted &&
      (!options.history.file.empty() || !options.valkey.addresses.empty())) {
    return absl::InvalidArgumentError(
        "--trade-style scripted supports neither --history nor --valkey");
  }
  PAIRKV_TRY(CheckFaultSupport(options.faults, options.connection.directory));
  return options.GetRateSteps().status();
}

std::string DescribeDataSet(const BenchOptions& options) {
  constexpr std::array kStyleNames = {"versioned", "guarded", "scripted"};  // By TradeStyle.
  const WorkloadOptions& workload = options.workload;
  return fmt::format("{} accounts, {} {}guild banks, {}, {} trades", workload.account_count,
                     workload.bank_count, workload.has_json_banks ? "JSON " : "",
                     workload.value_bytes == 0 ? "64 B wallets and lognormal inventories"
                                               : fmt::format("{} B values", workload.value_bytes),
                     kStyleNames[static_cast<size_t>(workload.trade_style)]);
}

std::string DescribeLoad(const BenchOptions& options) {
  const WorkloadOptions& workload = options.workload;
  std::string loop = fmt::format("open loop at {:.0f} ops/s", options.rate);
  if (!options.rate_schedule.empty()) loop = "open loop with the schedule " + options.rate_schedule;
  if (options.concurrency > 0)
    loop = fmt::format("closed loop of {} operations", options.concurrency);
  return fmt::format(
      "{}, mix {:g}/{:g}/{:g}, skew {:g}, hot fraction {:g}{}, {} {}clients on {} threads, seed {}",
      loop, workload.read_weight, workload.write_weight, workload.trade_weight, workload.skew,
      workload.hot_fraction,
      workload.hot_trade_fraction ? fmt::format(" (trades {:g})", *workload.hot_trade_fraction)
                                  : "",
      std::max<uint64_t>(options.client_count, options.GetGlobalThreadCount()),
      options.gateway_addresses.empty() ? "" : "RESP ", options.GetGlobalThreadCount(),
      options.seed);
}

}  // namespace pairkv::bench
