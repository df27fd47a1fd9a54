// Derives the credit of a node's clients from its queue delay. See journal/admission.md.
#ifndef PAIRKV_POLICY_ADMISSION_CONTROLLER_H_
#define PAIRKV_POLICY_ADMISSION_CONTROLLER_H_

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "policy/admission_tuning.h"

namespace pairkv {

// The credit is a rate of new calls, because a window of one call for each of a thousand clients is
// already too much. All clients get the same rate, so one that sends less is not limited. The queue
// delay does not include the wait for a disk, a lock or another node, so none of these lowers it.
class AdmissionController {
 public:
  // `tuning` outlives the controller.
  explicit AdmissionController(const AdmissionTuning& tuning) : tuning_(tuning) {}

  // `queue_delay` is the time from the request's arrival at the host until its handling.
  void RecordRequest(Time now, Duration queue_delay, uint64_t session_id) {
    if (now - interval_start_time_ >= tuning_.interval) [[unlikely]] {
      EndInterval(now);
    }
    ++request_count_;
    delay_sum_ += queue_delay;
    if (congested_interval_count_ > 0) [[unlikely]] {
      ++congestion_request_counts_[session_id];
    }
  }

  // The calls per second that each client may start, or 0 if there is no limit.
  uint32_t rate() const { return rate_; }
  // Grows whenever rate() has been computed again.
  uint64_t revision() const { return revision_; }
  bool ShouldRefuse(Duration queue_delay) const {
    return rate_ != 0 && queue_delay > tuning_.refusal_delay;
  }

 private:
  void EndInterval(Time now);
  // Returns the bounded logarithm of the ratio of `delay_seconds` to the target.
  double ComputeError(double delay_seconds) const;
  // Starts the limit, or lowers it at once. Here and below, `error` is of the last interval.
  void DetectOverload(Time now, double error);
  // Returns the rate that would have cut `congestion_request_counts_` to what the node can finish.
  double ComputeFairRate(Duration duration) const;
  // A proportional-integral controller of the logarithms of the rate and the delay.
  void AdjustRate(Duration elapsed, double error);

  const AdmissionTuning& tuning_;
  Time interval_start_time_{};
  int64_t request_count_ = 0;  // These two are of the current interval.
  Duration delay_sum_{};
  // Moving averages: of the requests per second, of their delays per second, and their quotient.
  double mean_total_rate_ = 0;
  double mean_delay_rate_ = 0;
  double mean_delay_seconds_ = 0;
  double prompt_rate_ = 0;  // The requests per second while the node was not congested.

  // The consecutive intervals with a mean delay above `overload_delay`.
  int64_t congested_interval_count_ = 0;
  Time count_start_time_{};  // The next two are of the time since then.
  double peak_delay_seconds_ = 0;
  absl::flat_hash_map<uint64_t, uint32_t> congestion_request_counts_;  // By session ID.

  double base_rate_ = 0;  // The integral term of `rate_`. It is 0 if and only if that is.
  Duration below_target_duration_{};
  uint32_t rate_ = 0;
  uint64_t revision_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_ADMISSION_CONTROLLER_H_
