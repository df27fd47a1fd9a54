#include "runtime/hedged_store.h"

#include <algorithm>
#include <deque>
#include <utility>

namespace pairkv {
namespace {

constexpr int kHedgeDelayPerLatency = 3;
constexpr int kHedgeRetryDivisor = 5;  // Of the least hedge delay.

class HedgedStore final : public ConfigStore {
 public:
  HedgedStore(Runtime& runtime, std::unique_ptr<ConfigStore> primary,
              std::unique_ptr<ConfigStore> hedge, Duration min_delay)
      : runtime_(runtime),
        min_delay_(min_delay),
        primary_{std::move(primary)},
        hedge_{std::move(hedge)},
        hedge_timer_(runtime, [this] { SendAttempt(hedge_); }) {}

  void ReadRange(KeyRange range, ReadCallback done) override {
    requests_.push_back({.range = std::move(range), .on_read = std::move(done)});
    if (requests_.size() == 1) StartRequest();
  }

  void CompareAndSwap(Swap swap, SwapCallback done) override {
    requests_.push_back({.swap = std::move(swap), .on_swap = std::move(done)});
    if (requests_.size() == 1) StartRequest();
  }

 private:
  struct Request {
    KeyRange range;
    ReadCallback on_read;  // Null for a swap.
    Swap swap;
    SwapCallback on_swap;
    int attempt_count = 0;
  };
  struct Lane {
    std::unique_ptr<ConfigStore> store;
    bool is_busy = false;  // Possibly with a request that the other lane has finished.
    Time start_time{};
  };

  void StartRequest() {
    hedge_timer_.Stop();
    if (requests_.empty()) return;
    hedge_timer_.Start(primary_.is_busy ? Duration::zero()
                                        : std::max(min_delay_, kHedgeDelayPerLatency * latency_));
    SendAttempt(primary_);
  }

  void SendAttempt(Lane& lane) {
    if (requests_.empty() || std::exchange(lane.is_busy, true)) return;
    lane.start_time = runtime_.GetTime();
    Request& request = requests_.front();
    ++request.attempt_count;
    if (request.on_read) {
      lane.store->ReadRange(request.range, [this, &lane, number = request_number_](auto items) {
        if (EndAttempt(lane, number, items.ok())) TakeRequest().on_read(std::move(items));
      });
      return;
    }
    lane.store->CompareAndSwap(
        request.swap, [this, &lane, number = request_number_](absl::StatusOr<bool> result) {
          if (!EndAttempt(lane, number, result.ok())) return;
          Request finished = TakeRequest();
          if (!result.value_or(true) && finished.attempt_count > 1) {
            result = absl::UnavailableError("another attempt of the swap may have been applied");
          }
          finished.on_swap(std::move(result));
        });
  }

  // Returns true if the result of the attempt is that of the first request.
  bool EndAttempt(Lane& lane, uint64_t request_number, bool is_answered) {
    lane.is_busy = false;
    const bool is_primary = &lane == &primary_;
    if (is_primary && is_answered) latency_ = runtime_.GetTime() - lane.start_time;
    if (request_number == request_number_ && (is_answered || is_primary)) return true;
    if (is_primary) {
      SendAttempt(primary_);
    } else if (!requests_.empty()) {
      hedge_timer_.Start(min_delay_ / kHedgeRetryDivisor);
    }
    return false;
  }

  Request TakeRequest() {
    Request request = std::move(requests_.front());
    requests_.pop_front();
    ++request_number_;
    if (request.attempt_count > 1) runtime_.counters().Increment("controller_hedged_requests");
    StartRequest();
    return request;
  }

  Runtime& runtime_;
  const Duration min_delay_;
  std::deque<Request> requests_;  // Only the first is in progress.
  uint64_t request_number_ = 0;   // Of the first.
  Duration latency_{};            // Of the last answer of `primary_`.
  Lane primary_;
  Lane hedge_;
  Timer hedge_timer_;
};

}  // namespace

std::unique_ptr<ConfigStore> CreateHedgedStore(Runtime& runtime,
                                               std::unique_ptr<ConfigStore> primary,
                                               std::unique_ptr<ConfigStore> hedge,
                                               Duration min_delay) {
  return std::make_unique<HedgedStore>(runtime, std::move(primary), std::move(hedge), min_delay);
}

}  // namespace pairkv
