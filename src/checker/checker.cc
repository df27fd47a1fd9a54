#include "checker/checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <map>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/strings/escaping.h"
#include "checker/call_checks.h"
#include "checker/register_effect.h"

namespace pairkv::checker {
namespace {

// A list, a string key or a hash field, with its uses in the order of the transactions.
struct KeyGroup {
  std::string_view key;
  bool is_field = false;
  std::string name;
  std::vector<KeyUse> uses;
};

std::vector<KeyGroup> GroupByKey(const std::vector<LogicalTransaction>& transactions) {
  std::vector<KeyGroup> groups;
  absl::flat_hash_map<std::tuple<std::string_view, bool, std::string_view>, size_t> indexes;
  absl::flat_hash_set<std::string_view> hash_keys;
  absl::flat_hash_set<std::string_view> wholly_written_keys;
  for (Vertex vertex = 0; vertex < transactions.size(); ++vertex) {
    for (const Access& access : transactions[vertex].call->accesses) {
      const bool is_field = IsFieldAccess(access);
      if (is_field) hash_keys.insert(access.key);
      if (!is_field && IsWrite(access.code)) wholly_written_keys.insert(access.key);
      const size_t index =
          indexes.try_emplace({access.key, is_field, access.field}, groups.size()).first->second;
      if (index == groups.size()) {
        groups.push_back(
            {access.key, is_field,
             absl::CHexEscape(is_field ? access.key + "." + access.field : access.key)});
      }
      std::vector<KeyUse>& uses = groups[index].uses;
      if (uses.empty() || uses.back().transaction != vertex) uses.push_back({vertex});
      uses.back().accesses.push_back(&access);
    }
  }
  // Fields are modelled as independent registers, which operations on the whole hash are not.
  std::erase_if(groups, [&](const KeyGroup& group) {
    return group.is_field ? wholly_written_keys.contains(group.key) : hash_keys.contains(group.key);
  });
  return groups;
}

void AddRealTimeOrder(Analysis& analysis) {
  std::vector<VertexInterval> intervals;
  std::map<uint32_t, std::vector<VertexInterval>> intervals_by_clock;
  for (Vertex vertex = 0; vertex < analysis.transactions.size(); ++vertex) {
    const LogicalTransaction& transaction = analysis.transactions[vertex];
    intervals.push_back({vertex, transaction.start_us, transaction.end_us});
    if (analysis.skew_us() > 0 && transaction.has_single_clock) {
      intervals_by_clock[transaction.call->clock_id].push_back(intervals.back());
    }
  }
  analysis.graph.AddRealTimeOrder(std::move(intervals), analysis.skew_us());
  for (auto& [clock_id, clock_intervals] : intervals_by_clock) {
    analysis.graph.AddRealTimeOrder(std::move(clock_intervals), 0);
  }
}

std::string FormatEdge(const Edge& edge) {
  switch (edge.kind) {
    case EdgeKind::kWriteRead:
      return fmt::format("wrote what the next one read in {}", edge.key);
    case EdgeKind::kWriteWrite:
      return fmt::format("wrote {} before the next one did", edge.key);
    case EdgeKind::kReadWrite:
      return fmt::format("read {} before the next one wrote it", edge.key);
    case EdgeKind::kRealTime:
      break;
  }
  return "ended before the next one started";
}

void CheckSerializability(Analysis& analysis) {
  const std::vector<KeyGroup> groups = GroupByKey(analysis.transactions);
  analysis.graph = DependencyGraph(analysis.transactions.size());
  std::vector<std::unique_ptr<KeyAnalysis>> keys;
  for (const KeyGroup& group : groups) {
    const auto analyze = group.key.starts_with(kListKeyPrefix) ? AnalyzeList : AnalyzeRegister;
    keys.push_back(analyze(analysis, group.name, group.uses));
  }
  for (std::unique_ptr<KeyAnalysis>& key : keys) {
    key->AddDependencies();
    key.reset();
  }
  analysis.report.dependency_count = analysis.graph.edge_count();
  AddRealTimeOrder(analysis);

  const std::vector<Edge> cycle = analysis.graph.FindCycle();
  if (cycle.empty()) return;
  std::string explanation = "each of these must precede the next, and the last one the first";
  for (const Edge& edge : cycle) {
    explanation +=
        fmt::format("\n  {}\n    {}", analysis.FormatVertex(edge.from), FormatEdge(edge));
  }
  analysis.report.AddViolation(Anomaly::kDependencyCycle, std::move(explanation));
}

}  // namespace

std::string Analysis::FormatVertex(Vertex vertex) const {
  return vertex < transactions.size() ? FormatTransaction(*transactions[vertex].call)
                                      : "(an expiry, or a write whose call is not identified)";
}

void Analysis::AddViolation(Anomaly anomaly, std::string_view key, std::string_view summary,
                            std::initializer_list<Vertex> vertices) {
  std::string explanation = fmt::format("{}: {}", key, summary);
  for (const Vertex vertex : vertices) {
    if (vertex < transactions.size()) explanation += "\n  " + FormatVertex(vertex);
  }
  report.AddViolation(anomaly, std::move(explanation));
}

std::string_view GetAnomalyName(Anomaly anomaly) {
  constexpr std::array kNames = {"dependency_cycle",   "failed_write_visible", "unexplained_value",
                                 "duplicate_write",    "divergent_values",     "internal_read",
                                 "wrong_check_result", "wrong_increment",      "replay_mismatch",
                                 "not_conserved",      "false_conflict",       "outage",
                                 "provisional_result"};
  return kNames.at(static_cast<size_t>(anomaly));
}

void CheckReport::AddViolation(Anomaly anomaly, std::string explanation) {
  ++violation_count;
  const auto kept_count = static_cast<size_t>(
      std::count_if(violations.begin(), violations.end(),
                    [anomaly](const Violation& other) { return other.anomaly == anomaly; }));
  if (kept_count < kMaxViolationsPerAnomaly)
    violations.push_back({anomaly, std::move(explanation)});
}

std::string CheckReport::ToString() const {
  std::string text =
      fmt::format("{} calls ({} committed, {} unknown), {} dependencies, {} violations", call_count,
                  committed_count, unknown_count, dependency_count, violation_count);
  for (const Violation& violation : violations) {
    text += fmt::format("\n{}: {}", GetAnomalyName(violation.anomaly), violation.explanation);
  }
  return text;
}

CheckReport CheckHistory(const History& history, const CheckOptions& options) {
  CheckReport report{.call_count = history.transactions.size()};
  for (const Transaction& call : history.transactions) {
    report.committed_count += call.outcome == Outcome::kCommitted ? 1 : 0;
    report.unknown_count += call.outcome == Outcome::kUnknown ? 1 : 0;
  }
  Analysis analysis{options, report, MergeTokenCalls(history, report)};
  CheckSerializability(analysis);
  CheckSums(history, report);
  CheckConflicts(history, options, report);
  CheckProvisionalFailures(history, options, report);
  CheckOutages(history, options, report);
  return report;
}

}  // namespace pairkv::checker
