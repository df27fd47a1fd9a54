// Tells a node whether the calls that wait in its clients will ever be served. See
// journal/admission.md.
#ifndef PAIRKV_POLICY_BACKLOG_MONITOR_H_
#define PAIRKV_POLICY_BACKLOG_MONITOR_H_

#include "policy/call_counter.h"

namespace pairkv {

struct BacklogState {
  // The backlog keeps growing, and has grown for too long to be a burst or a failover. Calls
  // without credit may then be refused.
  bool is_overloaded = false;
  // The mean latency of the calls if the backlog is constant, as that of a closed loop is, else 0.
  uint32_t constant_latency_ms = 0;
};

// A closed loop of callers and a bulk of calls can wait for credit, because their number does not
// grow. One of a thousand clients needs many seconds to tell a growth of 5% from chance, and cannot
// see callers that switch clients. So the node adds up the reports of all.
class BacklogMonitor {
 public:
  BacklogState GetState(Time now) const;

  // `counts` are those since the client's previous report.
  void AddReport(Time now, const CallCounts& counts);

 private:
  struct Totals {
    double arrival_count = 0;
    double completion_count = 0;
    double normal_count = 0;
    double period_count = 0;
    double call_time_ms = 0;
  };

  void EndPeriod();
  // By Little's law, from the reports of the current period.
  double ComputeLatencyMs() const;
  void UpdateConstantLatency(double noise_count);
  bool IsGrowthTooLong() const;

  Time period_start_time_ = Time::min() / 2;
  Totals period_;
  Totals growth_;  // Since `growth_period_count_` was last 0.
  // The calls by which the backlog exceeds its level at the end of the last period with growth.
  double new_backlog_count_ = 0;
  // Rises by 1 in a period with growth, and falls slowly in the others.
  double growth_period_count_ = 0;
  int periods_since_growth_ = 0;
  Totals constant_;  // Of the last periods, in which the backlog has stayed near one level.
  BacklogState state_;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_BACKLOG_MONITOR_H_
