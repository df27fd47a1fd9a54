#include "bench/arrival_process.h"

#include <fmt/core.h>

#include <cmath>
#include <string>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "bench/clock.h"

namespace pairkv::bench {

absl::StatusOr<std::vector<RateStep>> ParseRateSchedule(std::string_view text) {
  std::vector<RateStep> steps;
  const std::vector<std::string> step_texts = absl::StrSplit(std::string(text), ',');
  for (const std::string& step_text : step_texts) {
    const std::vector<std::string> parts = absl::StrSplit(step_text, ':');
    double seconds = 0;
    double rate = 0;
    // SimpleAtod also reads hexadecimal numbers.
    const bool is_valid = parts.size() == 2 && step_text.find_first_of("xX") == std::string::npos &&
                          absl::SimpleAtod(parts[0], &seconds) &&
                          absl::SimpleAtod(parts[1], &rate) && seconds >= 0.1 &&
                          seconds <= 86'400 && rate >= 1 && rate <= 1e9;
    if (!is_valid) {
      return absl::InvalidArgumentError(fmt::format(
          "the rate step '{}' is not SECONDS:RATE with 0.1 to 86400 seconds and a rate of 1 to 1e9",
          step_text));
    }
    steps.push_back({FromSeconds(seconds), rate});
  }
  return steps;
}

ArrivalProcess::ArrivalProcess(std::vector<RateStep> steps, Duration warm_up, double share,
                               ArrivalKind kind, uint64_t seed)
    : steps_(std::move(steps)),
      share_(share),
      kind_(kind),
      random_(seed),
      time_us_(-static_cast<double>(warm_up.count())),
      step_end_us_(static_cast<double>(steps_.front().duration.count())),
      // A random phase keeps uniform generators from sending at the same instants.
      next_gap_(std::uniform_real_distribution<double>()(random_)) {}

std::optional<Duration> ArrivalProcess::DrawNextTime() {
  while (step_index_ < steps_.size()) {
    const double mean_gap_us = 1e6 / (steps_[step_index_].rate * share_);
    const double time_us = time_us_ + next_gap_ * mean_gap_us;
    if (time_us < step_end_us_) {
      time_us_ = time_us;
      next_gap_ = kind_ == ArrivalKind::kUniform ? 1 : std::exponential_distribution()(random_);
      return Duration(static_cast<int64_t>(std::floor(time_us)));
    }
    next_gap_ = (time_us - step_end_us_) / mean_gap_us;
    time_us_ = step_end_us_;
    if (++step_index_ < steps_.size()) {
      step_end_us_ += static_cast<double>(steps_[step_index_].duration.count());
    }
  }
  return std::nullopt;
}

}  // namespace pairkv::bench
