// Decides when a RESP server whose own core is the limit refuses requests. See
// journal/gateway-overload.md.
#ifndef PAIRKV_POLICY_LOAD_SHEDDER_H_
#define PAIRKV_POLICY_LOAD_SHEDDER_H_

#include <array>
#include <cstdint>

#include "common/types.h"

namespace pairkv {

struct SheddingTuning {
  // A request that takes longer is late. The second limit is for CLIENT OVERLOAD REFUSE.
  Duration late_latency = std::chrono::milliseconds(100);
  Duration declared_late_latency = std::chrono::milliseconds(30);
  // The limits of the backlog in an overload, as the time that the server needs for it.
  Duration min_backlog = std::chrono::milliseconds(6);
  Duration max_backlog = std::chrono::milliseconds(12);
  // In an overload, a request is refused if it has not been read, or started, after these times.
  Duration max_input_delay = std::chrono::milliseconds(20);
  Duration max_wait = std::chrono::milliseconds(50);
};

// An overload starts when the loop never waits and most requests are late. The server then admits
// all requests until its backlog reaches an upper limit, and none until it has fallen to a lower
// one. So the reads of one trade get the same decision, even on different connections.
class LoadShedder {
 public:
  using Ticket = uint64_t;
  static constexpr Ticket kNoTicket = 0;

  // `tuning` outlives the shedder.
  explicit LoadShedder(const SheddingTuning& tuning) : tuning_(tuning) {}

  bool is_overloaded() const { return is_overloaded_; }
  // For input that has waited for `input_delay`. The loop's earlier iterations have taken
  // `total_busy_time`.
  // Each connection keeps its own `last_input`, which starts as kNoTicket.
  bool ShouldRefuseInput(Time now, Duration total_busy_time, Duration input_delay,
                         Ticket& last_input);

  Ticket RecordAdmission();
  void RecordRefusal(Time now) { refusal_time_ = now; }
  // One of these two follows each RecordAdmission, unless the request's connection closes.
  void RecordCompletion(Ticket ticket, bool is_late);
  void RecordWithdrawal(Ticket ticket);

 private:
  void EndInterval(Time now);
  double ComputeBacklogLimit(Duration duration) const;

  const SheddingTuning& tuning_;
  bool is_overloaded_ = false;
  bool is_admitting_ = true;
  Time refusal_time_{};
  // Unfinished requests, by their ticket modulo the size. Those of older intervals no longer count:
  // they wait for a node, and not for this core.
  std::array<uint32_t, 8> backlogs_{};
  uint32_t backlog_ = 0;  // Their sum.
  Ticket ticket_ = 1;     // Numbers the intervals.
  Duration total_busy_time_{};
  Time interval_start_time_{};
  Duration interval_start_busy_time_{};
  uint32_t completion_count_ = 0;  // These three are of the interval.
  uint32_t connection_count_ = 0;
  uint32_t late_count_ = 0;
  uint32_t congested_interval_count_ = 0;  // Consecutive ones.
  double completions_per_second_ = 0;
  double active_connection_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_LOAD_SHEDDER_H_
