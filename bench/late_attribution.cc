#include "bench/late_attribution.h"

#include <fmt/format.h>

#include <algorithm>

#include "bench/clock.h"

namespace pairkv::bench {
namespace {

LateCause FindCause(const FinishedOperation& operation) {
  if (operation.has_route_changed) return LateCause::kRouteChange;
  if (2 * operation.generator_lag > operation.latency) return LateCause::kGeneratorLag;
  return operation.retry_count > 0 ? LateCause::kRetries : LateCause::kSlowHops;
}

}  // namespace

Placements LocateKeys(const Backend& backend, const KeySpace& keys,
                      const PlannedOperation& planned) {
  Placements placements;
  for (const Transfer& transfer : planned.transfers) {
    placements.push_back(backend.GetPlacement(backend.GetPartition(keys.FormatKey(transfer.key))));
  }
  return placements;
}

bool HasRouteChanged(const Backend& backend, const Placements& placements) {
  return std::any_of(placements.begin(), placements.end(), [&backend](const Placement& placement) {
    return !placement.is_serving ||
           backend.GetPlacement(placement.partition).epoch != placement.epoch;
  });
}

void AttributeOperation(const FinishedOperation& operation, Attribution& attribution) {
  const bool is_trade = IsTrade(operation.kind);
  if (operation.is_late) {
    attribution.AddLateOperation(operation.kind, FindCause(operation));
  }
  // A failover is no evidence against the nodes, and a retry may have waited for other trades.
  if (operation.has_route_changed || operation.retry_count > 0) return;
  const Duration capped_latency = std::min(operation.latency, kLateThreshold);
  const SourceStatistics sample{
      .single_key_count = is_trade ? 0U : 1U,
      .single_key_latency_sum_us = is_trade ? 0 : static_cast<uint64_t>(capped_latency.count()),
      .trade_count = is_trade ? 1U : 0U,
      .late_trade_count = is_trade && operation.is_late ? 1U : 0U};
  absl::InlinedVector<NodeId, 2 * kMaxTradeKeyCount> nodes;
  for (const Placement& placement : operation.placements) {
    for (const NodeId node : {placement.primary, placement.backup}) {
      if (node == kNoNode || std::find(nodes.begin(), nodes.end(), node) != nodes.end()) continue;
      nodes.push_back(node);
      attribution.AddNodeSample(node, sample);
    }
  }
  attribution.total.Merge(sample);
}

void AppendSlowLogLine(const FinishedOperation& operation, std::string& log) {
  const auto output = std::back_inserter(log);
  fmt::format_to(output, "{:.4f},{},{:.1f},{:.1f},{},{:d},", ToSeconds(operation.intended_time),
                 GetKindName(operation.kind), 1000 * ToSeconds(operation.latency),
                 1000 * ToSeconds(operation.generator_lag), operation.retry_count,
                 operation.has_route_changed);
  for (const Placement& placement : operation.placements) {
    fmt::format_to(output, "{}/{} ", placement.primary, placement.backup);
  }
  log.back() = '\n';
}

}  // namespace pairkv::bench
