// The state that the checker's passes share.
#ifndef PAIRKV_CHECKER_ANALYSIS_H_
#define PAIRKV_CHECKER_ANALYSIS_H_

#include <initializer_list>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "checker/checker.h"
#include "checker/dependency_graph.h"

namespace pairkv::checker {

// Far enough from the limits of int64_t to add a skew or a timeout.
inline constexpr int64_t kEndOfTimeUs = std::numeric_limits<int64_t>::max() / 2;

// One call, or all the calls with one token. Its index is its Vertex.
struct LogicalTransaction {
  const Transaction* call = nullptr;  // One with a definite outcome, if there is any.
  int64_t start_us = 0;
  int64_t end_us = 0;  // kEndOfTimeUs if the outcome is unknown.
  bool has_single_clock = true;
  bool is_applied = false;  // It committed, or is unknown and one of its writes was read.

  bool is_unknown() const { return call->outcome == Outcome::kUnknown; }
  bool is_failed() const { return !is_unknown() && call->outcome != Outcome::kCommitted; }
};

// The accesses of one transaction to one key or hash field, in order.
struct KeyUse {
  Vertex transaction = 0;
  absl::InlinedVector<const Access*, 3> accesses;
};

struct Analysis {
  const CheckOptions& options;
  CheckReport& report;
  std::vector<LogicalTransaction> transactions;
  DependencyGraph graph{0};

  int64_t skew_us() const { return options.max_clock_skew.count(); }
  std::string FormatVertex(Vertex vertex) const;
  // Reports `summary` followed by a line for each of `vertices` that is a transaction.
  void AddViolation(Anomaly anomaly, std::string_view key, std::string_view summary,
                    std::initializer_list<Vertex> vertices);
};

// The analysis of one key. Constructing it matches reads with writes, which can show that an
// unknown transaction applied. That matters to its other keys, so edges are added in a second pass.
class KeyAnalysis {
 public:
  virtual ~KeyAnalysis() = default;
  virtual void AddDependencies() = 0;
};

// `key` is the printable name. It and `analysis` outlive the result.
std::unique_ptr<KeyAnalysis> AnalyzeList(Analysis& analysis, std::string_view key,
                                         std::span<const KeyUse> uses);
std::unique_ptr<KeyAnalysis> AnalyzeRegister(Analysis& analysis, std::string_view key,
                                             std::span<const KeyUse> uses);

// Bounds the edges from the readers of one value to writes whose mutual order is not known.
// Leaving an edge out can only hide a violation.
inline constexpr size_t kMaxSuccessorCount = 16;

}  // namespace pairkv::checker

#endif  // PAIRKV_CHECKER_ANALYSIS_H_
