#include "bench/results.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace pairkv::bench {
namespace {

constexpr size_t kMaxExampleCount = 10;

template <typename T>
absl::Status MergePhase(std::string_view name, const PhaseResult<T>& source,
                        PhaseResult<T>& target) {
  std::vector<uint32_t>& indexes = target.process_indexes;
  for (const uint32_t index : source.process_indexes) {
    if (std::find(indexes.begin(), indexes.end(), index) != indexes.end()) {
      return absl::InvalidArgumentError(
          fmt::format("the {} phase of process {} is included twice", name, index));
    }
    indexes.push_back(index);
  }
  target.value.Merge(source.value);
  return absl::OkStatus();
}

template <typename T>
void MergeElements(const std::vector<T>& source, std::vector<T>& target) {
  target.resize(std::max(target.size(), source.size()));
  for (size_t index = 0; index < source.size(); ++index) target[index].Merge(source[index]);
}

size_t GetLateCountIndex(OperationKind kind, LateCause cause) {
  return static_cast<size_t>(kind) * kLateCauseCount + static_cast<size_t>(cause);
}

}  // namespace

std::string_view GetKindName(OperationKind kind) {
  constexpr std::array<std::string_view, kOperationKindCount> kNames = {
      "reads", "writes", "ordinary_trades", "hot_trades"};
  return kNames[static_cast<size_t>(kind)];
}

void Violations::Add(std::string description) {
  ++count;
  if (examples.size() < kMaxExampleCount) examples.push_back(std::move(description));
}

void Violations::Merge(const Violations& other) {
  count += other.count;
  examples.insert(examples.end(), other.examples.begin(), other.examples.end());
  examples.resize(std::min(examples.size(), kMaxExampleCount));
}

void KindStatistics::Merge(const KindStatistics& other) {
  latency.Merge(other.latency);
  late_count += other.late_count;
}

void TimelineBin::Merge(const TimelineBin& other) {
  operation_count += other.operation_count;
  late_operation_count += other.late_operation_count;
  trade_count += other.trade_count;
  late_trade_count += other.late_trade_count;
  max_latency_us = std::max(max_latency_us, other.max_latency_us);
  max_single_key_latency_us = std::max(max_single_key_latency_us, other.max_single_key_latency_us);
  refusal_count += other.refusal_count;
  slow_refusal_count += other.slow_refusal_count;
  committed_count += other.committed_count;
}

void SourceStatistics::Merge(const SourceStatistics& other) {
  single_key_count += other.single_key_count;
  single_key_latency_sum_us += other.single_key_latency_sum_us;
  trade_count += other.trade_count;
  late_trade_count += other.late_trade_count;
}

void Attribution::AddLateOperation(OperationKind kind, LateCause cause) {
  ++late_counts[GetLateCountIndex(kind, cause)];
}

uint64_t Attribution::GetLateCount(OperationKind kind, LateCause cause) const {
  return late_counts[GetLateCountIndex(kind, cause)];
}

void Attribution::AddNodeSample(NodeId node, const SourceStatistics& sample) {
  if (node >= nodes.size()) nodes.resize(node + size_t{1});
  nodes[node].Merge(sample);
}

void Attribution::Merge(const Attribution& other) {
  for (size_t index = 0; index < late_counts.size(); ++index) {
    late_counts[index] += other.late_counts[index];
  }
  total.Merge(other.total);
  MergeElements(other.nodes, nodes);
  MergeElements(other.processes, processes);
}

void LoadResult::Merge(const LoadResult& other) {
  key_count += other.key_count;
  elapsed_us = std::max(elapsed_us, other.elapsed_us);
}

void RunResult::AddClientCounter(const NamedCount& counter) {
  const auto existing =
      std::find_if(client_counters.begin(), client_counters.end(),
                   [&counter](const NamedCount& item) { return item.name == counter.name; });
  if (existing == client_counters.end()) {
    client_counters.push_back(counter);
  } else {
    existing->value += counter.value;
  }
}

void RunResult::Merge(const RunResult& other) {
  start_unix_ms = std::max(start_unix_ms, other.start_unix_ms);
  duration_us = std::max(duration_us, other.duration_us);
  for (size_t index = 0; index < kOperationKindCount; ++index) {
    kinds[index].Merge(other.kinds[index]);
  }
  for (size_t index = 0; index < kOutcomeCount; ++index) {
    outcome_counts[index] += other.outcome_counts[index];
  }
  refused_count += other.refused_count;
  trade_retry_count += other.trade_retry_count;
  ledger.committed_write_count += other.ledger.committed_write_count;
  ledger.unknown_write_count += other.ledger.unknown_write_count;
  generator_lag.Merge(other.generator_lag);
  round_trip.Merge(other.round_trip);
  refusal_latency.Merge(other.refusal_latency);
  attribution.Merge(other.attribution);
  MergeElements(other.timeline, timeline);
  faults.insert(faults.end(), other.faults.begin(), other.faults.end());
  for (const NamedCount& counter : other.client_counters) AddClientCounter(counter);
  client_cpu_us += other.client_cpu_us;
  // Load processes that can see the servers all measure the same ones.
  server_cpu_us = std::max(server_cpu_us, other.server_cpu_us);
  server_rss_bytes = std::max(server_rss_bytes, other.server_rss_bytes);
}

void AuditResult::Merge(const AuditResult& other) {
  key_count += other.key_count;
  coin_surplus += other.coin_surplus;
  item_surplus += other.item_surplus;
  trade_write_count += other.trade_write_count;
  equal_partition_count += other.equal_partition_count;
}

absl::Status BenchResult::Merge(const BenchResult& other) {
  if (other.data_set != data_set || other.process_count != process_count) {
    return absl::InvalidArgumentError(
        fmt::format("the results are from different benchmarks: ({}; {} processes) and ({}; {} "
                    "processes)",
                    data_set, process_count, other.data_set, other.process_count));
  }
  if (run.has_run() && other.run.has_run() &&
      (run.value.start_unix_ms != other.run.value.start_unix_ms ||
       run.value.duration_us != other.run.value.duration_us)) {
    return absl::InvalidArgumentError("the runs differ in their start time or duration");
  }
  if (other.run.has_run()) load_description = other.load_description;
  violations.Merge(other.violations);
  absl::Status status = MergePhase("load", other.load, load);
  status.Update(MergePhase("run", other.run, run));
  status.Update(MergePhase("audit", other.audit, audit));
  return status;
}

Violations FindViolations(const BenchResult& result) {
  Violations violations = result.violations;
  const RunResult& run = result.run.value;
  if (result.run.has_run() && run.outcome_counts[static_cast<size_t>(Outcome::kCommitted)] == 0) {
    violations.Add("no operation committed");
  }
  if (!result.IsComplete(result.audit)) return violations;
  const AuditResult& audit = result.audit.value;
  if (audit.coin_surplus != 0 || audit.item_surplus != 0) {
    violations.Add(fmt::format("the totals changed by {} coins and {} items", audit.coin_surplus,
                               audit.item_surplus));
  }
  // Conservation cannot reveal a trade that was lost or repeated as a whole; this count does.
  if (result.IsComplete(result.load) && result.IsComplete(result.run)) {
    const uint64_t min_count = run.ledger.committed_write_count;
    const uint64_t max_count = min_count + run.ledger.unknown_write_count;
    if (audit.trade_write_count < min_count || audit.trade_write_count > max_count) {
      violations.Add(fmt::format("the keys record {} writes by trades; expected {} to {}",
                                 audit.trade_write_count, min_count, max_count));
    }
  }
  return violations;
}

}  // namespace pairkv::bench
