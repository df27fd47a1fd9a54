// Virtual time, the event queue and the only source of randomness of one simulated run.
#ifndef PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIMULATION_H_
#define PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIMULATION_H_

#include <fmt/core.h>

#include <random>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "common/counters.h"
#include "common/types.h"

namespace pairkv {

// Avoids the standard distributions, whose results differ between standard libraries.
class SimRandom {
 public:
  explicit SimRandom(uint64_t seed) : engine_(seed) {}

  uint64_t DrawBits() { return engine_(); }
  size_t DrawIndex(size_t count) { return engine_() % count; }
  // Both bounds are inclusive.
  uint64_t DrawInteger(uint64_t min, uint64_t max) { return min + engine_() % (max - min + 1); }
  bool DrawBool(double probability) {
    return static_cast<double>(engine_() >> 11U) * 0x1p-53 < probability;
  }
  // Roughly log-uniform, so that every order of magnitude in [min, max] is equally likely.
  Duration DrawDuration(Duration min, Duration max);

  template <typename T>
  T DrawElement(const std::vector<T>& elements) {
    return elements[DrawIndex(elements.size())];
  }
  template <typename T>
  void Shuffle(std::vector<T>& elements) {
    for (size_t count = elements.size(); count > 1; --count) {
      std::swap(elements[count - 1], elements[DrawIndex(count)]);
    }
  }

 private:
  std::mt19937_64 engine_;
};

// Must outlive every other simulated object.
class Simulation {
 public:
  explicit Simulation(uint64_t seed) : random_(seed) {}

  Time now() const { return now_; }
  SimRandom& random() { return random_; }
  // Of the environment, plus those of every process that has ended.
  Counters& counters() { return counters_; }
  uint64_t event_count() const { return event_count_; }

  // Events with equal times run in the order of their Schedule calls.
  void Schedule(Duration delay, Callback callback);
  void RunFor(Duration duration);
  // Tests `condition` after every event. Returns false if it did not hold within `timeout`.
  bool RunUntil(absl::FunctionRef<bool()> condition, Duration timeout);

  // Covers the time of every event, and every byte that was sent or stored.
  uint64_t trace_hash() const { return trace_hash_; }
  void MixIntoHash(uint64_t value) { trace_hash_ = (trace_hash_ ^ value) * 0x100000001B3 + 1; }

  // Tracing prints to stdout and does not change the run.
  bool is_tracing() const { return is_tracing_; }
  void set_tracing(bool is_tracing) { is_tracing_ = is_tracing; }
  template <typename... Arguments>
  void Trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing_) PrintTraceLine(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  struct Event {
    Time time;
    uint64_t sequence;
    size_t slot;
    auto operator<=>(const Event&) const = default;
  };

  void PrintTraceLine(std::string_view line) const;

  SimRandom random_;
  Counters counters_;
  Time now_{};
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  bool is_tracing_ = false;
  std::vector<Event> heap_;
  std::vector<Callback> slots_;  // Outside the heap, so that sifting moves no callback.
  std::vector<size_t> free_slots_;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIMULATION_H_
