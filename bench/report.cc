#include "bench/report.h"

#include <algorithm>
#include <array>

#include "bench/clock.h"
#include "pairkv/client.h"

namespace pairkv::bench {
namespace {

constexpr std::array<const char*, kLateCauseCount> kCauseNames = {"route_change", "generator_lag",
                                                                  "retries", "slow_hops"};

double Divide(uint64_t dividend, uint64_t divisor) {
  return divisor == 0 ? 0 : static_cast<double>(dividend) / static_cast<double>(divisor);
}

Json DescribeHistogram(const Histogram& histogram) {
  const auto get_milliseconds = [&histogram](double quantile) {
    return static_cast<double>(histogram.ComputeQuantile(quantile).count()) / 1000;
  };
  return {{"count", histogram.ComputeCount()},
          {"p50_ms", get_milliseconds(0.5)},
          {"p99_ms", get_milliseconds(0.99)},
          {"p999_ms", get_milliseconds(0.999)},
          {"max_ms", get_milliseconds(1)}};
}

Json DescribeLatencies(const RunResult& run) {
  Json latencies;
  const auto add_row = [&latencies](const std::string& name, const KindStatistics& statistics) {
    latencies[name] = DescribeHistogram(statistics.latency);
    latencies[name]["late_count"] = statistics.late_count;
  };
  KindStatistics trades;
  for (size_t index = 0; index < kOperationKindCount; ++index) {
    const auto kind = static_cast<OperationKind>(index);
    add_row(std::string(GetKindName(kind)), run.kinds[index]);
    if (IsTrade(kind)) trades.Merge(run.kinds[index]);
  }
  add_row("trades", trades);
  return latencies;
}

// The sources with the most late trades come first.
Json DescribeSources(const std::vector<SourceStatistics>& sources) {
  std::vector<size_t> ids;
  for (size_t id = 0; id < sources.size(); ++id) {
    if (sources[id].single_key_count > 0 || sources[id].trade_count > 0) ids.push_back(id);
  }
  std::stable_sort(ids.begin(), ids.end(), [&sources](size_t left, size_t right) {
    return sources[left].late_trade_count > sources[right].late_trade_count;
  });
  Json rows = Json::array();
  for (const size_t id : ids) {
    const SourceStatistics& source = sources[id];
    rows.push_back({{"id", id},
                    {"trade_count", source.trade_count},
                    {"late_trade_count", source.late_trade_count},
                    {"mean_single_key_latency_ms",
                     Divide(source.single_key_latency_sum_us, source.single_key_count) / 1000}});
  }
  return rows;
}

Json DescribeAttribution(const Attribution& attribution) {
  Json causes;
  for (size_t kind_index = 0; kind_index < kOperationKindCount; ++kind_index) {
    const auto kind = static_cast<OperationKind>(kind_index);
    for (size_t cause = 0; cause < kLateCauseCount; ++cause) {
      causes[std::string(GetKindName(kind))][kCauseNames[cause]] =
          attribution.GetLateCount(kind, static_cast<LateCause>(cause));
    }
  }
  return {{"causes", causes},
          {"nodes", DescribeSources(attribution.nodes)},
          {"processes", DescribeSources(attribution.processes)}};
}

TimelineBin SumBins(const std::vector<TimelineBin>& timeline, size_t begin, size_t end) {
  TimelineBin total;
  for (size_t index = begin; index < std::min(end, timeline.size()); ++index) {
    total.Merge(timeline[index]);
  }
  return total;
}

// A contended trade can take seconds without any fault, so trades only count if nothing else ran.
double ComputeOutageMs(const TimelineBin& total) {
  const bool has_only_trades = total.trade_count == total.operation_count;
  return Divide(has_only_trades ? total.max_latency_us : total.max_single_key_latency_us, 1000);
}

// A fault is charged with every operation intended from the bin before its own, since those may
// still have been running, until the next fault's operations.
Json DescribeFaults(const RunResult& run) {
  const auto get_bin_index = [&run](size_t fault_index) {
    if (fault_index == run.faults.size()) return run.timeline.size();
    const size_t bin_index =
        run.faults[fault_index].start_ms / static_cast<size_t>(ToMilliseconds(kTimelineBinWidth));
    return std::max<size_t>(bin_index, 1) - 1;
  };
  Json faults = Json::array();
  for (size_t index = 0; index < run.faults.size(); ++index) {
    const FaultRecord& fault = run.faults[index];
    const TimelineBin total = SumBins(run.timeline, get_bin_index(index), get_bin_index(index + 1));
    faults.push_back({{"kind", fault.kind},
                      {"node", fault.node},
                      {"start_s", Divide(fault.start_ms, 1000)},
                      {"outage_ms", ComputeOutageMs(total)},
                      {"max_latency_ms", Divide(total.max_latency_us, 1000)},
                      {"late_trade_count", total.late_trade_count}});
  }
  return faults;
}

// A stall is a sequence of consecutive bins with late operations. Stalls also reveal the faults
// that something other than the benchmark injected.
Json DescribeStalls(const std::vector<TimelineBin>& timeline) {
  Json stalls = Json::array();
  for (size_t begin = 0; begin < timeline.size(); ++begin) {
    size_t end = begin;
    while (end < timeline.size() && timeline[end].late_operation_count > 0) ++end;
    if (end == begin) continue;
    const TimelineBin total = SumBins(timeline, begin, end);
    stalls.push_back({{"start_s", ToSeconds(kTimelineBinWidth * begin)},
                      {"duration_s", ToSeconds(kTimelineBinWidth * (end - begin))},
                      {"outage_ms", ComputeOutageMs(total)},
                      {"max_latency_ms", Divide(total.max_latency_us, 1000)},
                      {"late_trade_count", total.late_trade_count}});
    begin = end;
  }
  return stalls;
}

Json DescribeTimeline(const std::vector<TimelineBin>& timeline) {
  Json columns = {{"bin_ms", ToMilliseconds(kTimelineBinWidth)}};
  for (const TimelineBin& bin : timeline) {
    columns["operation_count"].push_back(bin.operation_count);
    columns["late_operation_count"].push_back(bin.late_operation_count);
    columns["trade_count"].push_back(bin.trade_count);
    columns["late_trade_count"].push_back(bin.late_trade_count);
    columns["max_latency_ms"].push_back(Divide(bin.max_latency_us, 1000));
    columns["max_single_key_latency_ms"].push_back(Divide(bin.max_single_key_latency_us, 1000));
    columns["refusal_count"].push_back(bin.refusal_count);
    columns["slow_refusal_count"].push_back(bin.slow_refusal_count);
    columns["committed_count"].push_back(bin.committed_count);
  }
  return columns;
}

Json DescribeRun(const RunResult& run) {
  const TimelineBin total = SumBins(run.timeline, 0, run.timeline.size());
  const auto get_rate = [&run](uint64_t count) { return Divide(count, run.duration_us) * 1e6; };
  Json outcomes;
  for (size_t index = 0; index < kOutcomeCount; ++index) {
    outcomes[std::string(GetOutcomeName(static_cast<Outcome>(index)))] = run.outcome_counts[index];
  }
  Json report = {{"duration_s", Divide(run.duration_us, 1'000'000)},
                 {"offered_rate", get_rate(total.operation_count)},
                 {"throughput", get_rate(total.committed_count)},
                 {"goodput", get_rate(total.operation_count - total.late_operation_count)},
                 {"late_trade_ratio", Divide(total.late_trade_count, total.trade_count)},
                 {"latency", DescribeLatencies(run)},
                 {"outcomes", outcomes},
                 {"refused_count", run.refused_count},
                 {"trade_retry_count", run.trade_retry_count},
                 {"generator_lag", DescribeHistogram(run.generator_lag)},
                 {"round_trip", DescribeHistogram(run.round_trip)},
                 {"refusal_latency", DescribeHistogram(run.refusal_latency)},
                 {"late", DescribeAttribution(run.attribution)},
                 {"client_cores", Divide(run.client_cpu_us, run.duration_us)}};
  if (run.server_cpu_us > 0) {
    report["server_cores"] = Divide(run.server_cpu_us, run.duration_us);
    report["operations_per_server_cpu_second"] =
        Divide(total.committed_count, run.server_cpu_us) * 1e6;
  }
  if (run.server_rss_bytes > 0) report["server_rss_bytes"] = run.server_rss_bytes;
  for (const NamedCount& counter : run.client_counters)
    report["client_counters"][counter.name] = counter.value;
  report["faults"] = DescribeFaults(run);
  report["stalls"] = DescribeStalls(run.timeline);
  report["timeline"] = DescribeTimeline(run.timeline);
  return report;
}

}  // namespace

Json BuildReport(const BenchResult& result) {
  const Violations violations = FindViolations(result);
  Json report = {{"ok", violations.count == 0},
                 {"violation_count", violations.count},
                 {"violations", violations.examples},
                 {"data_set", result.data_set},
                 {"process_count", result.process_count}};
  if (result.load.has_run()) {
    report["load"] = {{"key_count", result.load.value.key_count},
                      {"duration_s", Divide(result.load.value.elapsed_us, 1'000'000)}};
  }
  if (result.run.has_run()) {
    report["run"] = {{"description", result.load_description}};
    report["run"].update(DescribeRun(result.run.value));
  }
  if (result.audit.has_run()) {
    const AuditResult& audit = result.audit.value;
    report["audit"] = {{"is_complete", result.IsComplete(result.audit)},
                       {"key_count", audit.key_count},
                       {"coin_surplus", audit.coin_surplus},
                       {"item_surplus", audit.item_surplus},
                       {"trade_write_count", audit.trade_write_count},
                       {"equal_bucket_count", audit.equal_partition_count}};
  }
  return report;
}

}  // namespace pairkv::bench
