// Leaves a node's CPU to its requests while they queue. See journal/busy-failover.md.
#ifndef PAIRKV_POLICY_COPY_PACER_H_
#define PAIRKV_POLICY_COPY_PACER_H_

#include "policy/replication_tuning.h"

namespace pairkv {

// Charges each byte that the node sends or receives for a copy with a pause, which grows with the
// mean queue delay of the node's requests. Without such a delay there is no pause. The pause for
// each byte is bounded, so copies keep a minimum rate in any overload.
class CopyPacer {
 public:
  // `tuning` outlives the pacer.
  explicit CopyPacer(const ReplicationTuning& tuning) : tuning_(tuning) {}

  // `queue_delay` is the time from the request's arrival at the host until its handling.
  void RecordRequest(Time now, Duration queue_delay) {
    if (now >= interval_end_time_) [[unlikely]] {
      StartInterval(now);
    }
    ++request_count_;
    delay_sum_ += queue_delay;
  }

  // Returns the time at which the copies of one direction may continue after `byte_count` more
  // bytes. `resume_time` is the previous result for that direction.
  Time ChargeBytes(Time now, Time resume_time, size_t byte_count) const;

 private:
  void StartInterval(Time now);
  bool HasRequests(Time now) const;

  const ReplicationTuning& tuning_;
  Time interval_end_time_{};
  int64_t request_count_ = 0;  // These two are of the current interval.
  Duration delay_sum_{};
  Duration mean_delay_{};  // Of the previous interval.
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_COPY_PACER_H_
