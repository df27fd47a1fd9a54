// Attributes the late operations of an open loop to causes and to nodes.
#ifndef PAIRKV_BENCH_LATE_ATTRIBUTION_H_
#define PAIRKV_BENCH_LATE_ATTRIBUTION_H_

#include <string>

#include "absl/container/inlined_vector.h"
#include "bench/backend.h"
#include "bench/results.h"

namespace pairkv::bench {

// The placement of each key of an operation.
using Placements = absl::InlinedVector<Placement, kMaxTradeKeyCount>;

Placements LocateKeys(const Backend& backend, const KeySpace& keys,
                      const PlannedOperation& planned);

struct FinishedOperation {
  OperationKind kind = OperationKind::kRead;
  Duration intended_time{};
  Duration generator_lag{};
  Placements placements;  // When it was sent.
  Duration latency{};
  bool is_late = false;
  uint32_t retry_count = 0;
  bool has_route_changed = false;
};

// True if one of the partitions did not serve at first, or has had another epoch since.
bool HasRouteChanged(const Backend& backend, const Placements& placements);

void AttributeOperation(const FinishedOperation& operation, Attribution& attribution);

inline constexpr std::string_view kSlowLogHeader =
    "intended_s,kind,latency_ms,generator_lag_ms,retry_count,route_changed,pairs\n";
// Appends one line with the columns of kSlowLogHeader.
void AppendSlowLogLine(const FinishedOperation& operation, std::string& log);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_LATE_ATTRIBUTION_H_
