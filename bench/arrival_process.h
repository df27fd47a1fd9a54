// The intended send times of an open-loop run. Time 0 is the end of the warm-up.
#ifndef PAIRKV_BENCH_ARRIVAL_PROCESS_H_
#define PAIRKV_BENCH_ARRIVAL_PROCESS_H_

#include <optional>
#include <random>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "common/types.h"

namespace pairkv::bench {

struct RateStep {
  Duration duration{};
  double rate = 0;  // Operations per second; positive.
};

// Parses steps of the form SECONDS:RATE, separated by commas.
absl::StatusOr<std::vector<RateStep>> ParseRateSchedule(std::string_view text);

enum class ArrivalKind : uint8_t { kPoisson, kUniform };

class ArrivalProcess {
 public:
  // Generates `share` of each step's rate. The warm-up has the rate of the first step.
  ArrivalProcess(std::vector<RateStep> steps, Duration warm_up, double share, ArrivalKind kind,
                 uint64_t seed);

  // Returns nullopt after the last step.
  std::optional<Duration> DrawNextTime();

 private:
  std::vector<RateStep> steps_;
  double share_;
  ArrivalKind kind_;
  std::mt19937_64 random_;
  size_t step_index_ = 0;
  double time_us_;
  double step_end_us_;
  double next_gap_;  // In mean gaps, so that it carries over from one step to the next.
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_ARRIVAL_PROCESS_H_
