#include "tests/simulation/environment/simulation.h"

#include <algorithm>
#include <bit>
#include <functional>

namespace pairkv {

Duration SimRandom::DrawDuration(Duration min, Duration max) {
  const auto low = static_cast<uint64_t>(min.count());
  const auto high = static_cast<uint64_t>(max.count());
  const uint64_t limit = uint64_t{1} << DrawInteger(std::bit_width(low), std::bit_width(high));
  return Duration(DrawInteger(std::max(low, limit / 2), std::min(high, limit - 1)));
}

void Simulation::Schedule(Duration delay, Callback callback) {
  size_t slot = slots_.size();
  if (free_slots_.empty()) {
    slots_.push_back(std::move(callback));
  } else {
    slot = free_slots_.back();
    free_slots_.pop_back();
    slots_[slot] = std::move(callback);
  }
  heap_.push_back({now_ + std::max(delay, Duration(0)), next_sequence_++, slot});
  std::push_heap(heap_.begin(), heap_.end(), std::greater<>());
}

void Simulation::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool Simulation::RunUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  const Time deadline = now_ + timeout;
  while (!condition()) {
    if (heap_.empty() || heap_.front().time > deadline) {
      now_ = deadline;
      return false;
    }
    std::pop_heap(heap_.begin(), heap_.end(), std::greater<>());
    const Event event = heap_.back();
    heap_.pop_back();
    Callback callback = std::move(slots_[event.slot]);
    free_slots_.push_back(event.slot);
    now_ = event.time;
    ++event_count_;
    MixIntoHash(static_cast<uint64_t>(now_.count()));
    callback();
  }
  return true;
}

void Simulation::PrintTraceLine(std::string_view line) const {
  fmt::print("{:3}.{:06} {}\n", now_.count() / 1'000'000, now_.count() % 1'000'000, line);
}

}  // namespace pairkv
