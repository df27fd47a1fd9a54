// Derives the credit of a node's clients from its queue delay. See journal/admission.md.
#ifndef PAIRKV_POLICY_ADMISSION_CONTROLLER_H_
#define PAIRKV_POLICY_ADMISSION_CONTROLLER_H_

#include <algorithm>
#include <optional>
#include <vector>

#include "policy/admission_tuning.h"

namespace pairkv {

// The credit is a rate of new calls, because a window of one call for each of a thousand clients is
// already too much. All clients get the same rate, so one that sends less is not limited. The queue
// delay does not include the wait for a disk, a lock or another node, so none of these starts a
// limit.
class AdmissionController {
 public:
  // The recent requests of one client.
  struct ClientLoad {
    uint32_t GetRequestCount(uint32_t current_period) const {
      return request_count >> std::min(current_period - period, 31U);
    }

    uint32_t period = 0;
    uint32_t request_count = 0;  // In `period`, plus half the value of the period before it.
  };

  class Handler {
   public:
    virtual ~Handler() = default;
    virtual std::vector<ClientLoad> ListClientLoads() const = 0;
    // rate() has fallen sharply, so the active clients must not wait for a reply to learn it.
    virtual void BroadcastCredit() = 0;
    // Returns the median time until both copies have synced a write.
    virtual Duration GetCommitLatency() const = 0;
  };

  // Both arguments outlive the controller.
  AdmissionController(const AdmissionTuning& tuning, Handler& handler)
      : tuning_(tuning), handler_(handler) {}

  // `queue_delay` is the time from the request's arrival at the host until its handling.
  void RecordRequest(Time now, Duration queue_delay, ClientLoad& client) {
    if (now - interval_start_time_ >= tuning_.interval) [[unlikely]] {
      EndInterval(now);
    }
    ++request_count_;
    delay_sum_ += queue_delay;
    client = {period_, client.GetRequestCount(period_) + 1};
  }

  // The node has become the primary of a bucket. Its requests may now exceed their earlier rate,
  // and those that have waited for the bucket arrive at once.
  void ExpectLoadShift(Time now) { shift_time_ = now; }

  // The calls per second that each client may start, or 0 if there is no limit.
  uint32_t rate() const { return rate_; }
  // Grows whenever rate() has been computed again.
  uint64_t revision() const { return revision_; }
  bool IsActive(const ClientLoad& client) const { return client.GetRequestCount(period_) > 0; }
  bool ShouldRefuse(Duration queue_delay) const {
    return rate_ != 0 && queue_delay > tuning_.refusal_delay;
  }

 private:
  // Consecutive intervals with a long queue delay.
  struct Congestion {
    int interval_count = 0;  // One with a surge counts three times.
    double peak_delay_seconds = 0;
    std::optional<Time> cut_time;
  };

  void EndInterval(Time now);
  // A congested node may handle few requests, while it works off their later steps.
  double GetTotalRate() const { return std::max(mean_total_rate_, sustained_rate_); }
  double ComputeTargetDelaySeconds() const;
  // Returns the logarithm of the ratio of `delay_seconds` to the target, with a lower bound.
  double ComputeError(double delay_seconds) const;
  // Updates `congestion_`. Here and below, `delay_seconds` is the mean of the last interval.
  bool DetectOverload(double delay_seconds);
  // Starts the limit, or lowers it at once.
  void CutRate(Time now);
  // Returns the rate for each client that limits the requests of all to `total_rate`.
  double ComputeFairRate(double total_rate) const;
  // A proportional-integral controller of the logarithms of the rate and the delay.
  void AdjustRate(Duration elapsed, double delay_seconds);

  const AdmissionTuning& tuning_;
  Handler& handler_;
  uint32_t period_ = 0;  // See ClientLoad.
  Time interval_start_time_{};
  double target_delay_seconds_ = 0;  // Set at the start of EndInterval.
  int64_t request_count_ = 0;        // These two are of the current interval.
  Duration delay_sum_{};
  double slow_delay_seconds_ = 0;  // A longer average, in which no sample exceeds the target.
  // The recent requests beyond `sustained_rate_`. Those that queued in a stall only cancel its
  // deficit.
  double surplus_count_ = 0;
  // Moving averages: of the requests per second, of their delays per second, and their quotient.
  double mean_total_rate_ = 0;
  double mean_delay_rate_ = 0;
  double mean_delay_seconds_ = 0;
  double sustained_rate_ = 0;  // The requests per second that the node handles without congestion.
  Time shift_time_ = Time::min() / 2;  // Of the last ExpectLoadShift.
  Congestion congestion_;

  double base_rate_ = 0;  // The integral term of `rate_`. It is 0 if and only if that is.
  uint32_t rate_ = 0;
  uint64_t revision_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_ADMISSION_CONTROLLER_H_
