// The building blocks of the parts of Tuning.
#ifndef PAIRKV_POLICY_TUNING_PARAMETER_H_
#define PAIRKV_POLICY_TUNING_PARAMETER_H_

#include <algorithm>
#include <cmath>
#include <type_traits>

#include "absl/functional/function_ref.h"
#include "common/types.h"

namespace pairkv {

// A duration that follows the measured round trip, between two bounds.
struct RoundTripMultiple {
  double factor = 1;
  Duration min = Duration::zero();
  Duration max = std::chrono::hours(1);

  Duration ToDuration(Duration round_trip) const {
    return std::clamp(std::chrono::duration_cast<Duration>(round_trip * factor), min, max);
  }
};

// Changes the parameters that a part of Tuning lists in its RandomizeParameters.
class TuningRandomizer {
 public:
  // `generate_random` returns 64 uniform bits, and outlives the randomizer.
  explicit TuningRandomizer(absl::FunctionRef<uint64_t()> generate_random)
      : generate_random_(generate_random) {}

  // Multiplies each of `parameters` by its own factor from 1/4 to 4. A positive count stays
  // positive.
  template <typename... Parameters>
  void ScaleParameters(Parameters&... parameters) {
    (ScaleParameter(parameters, DrawFactor()), ...);
  }
  // Sets `parameter` to a uniform value from `min` to `max`, both included.
  template <typename T>
  void DrawParameter(T& parameter, std::type_identity_t<T> min, std::type_identity_t<T> max) {
    if constexpr (std::is_integral_v<T>) {
      parameter = static_cast<T>(min + generate_random_() % (static_cast<uint64_t>(max - min) + 1));
    } else {
      parameter = min;
      parameter += ScaleValue(max - min, DrawFraction());
    }
  }

 private:
  double DrawFraction() { return std::ldexp(static_cast<double>(generate_random_() >> 11U), -53); }
  double DrawFactor() { return std::exp2(4 * DrawFraction() - 2); }

  static Duration ScaleValue(Duration value, double factor) {
    return std::chrono::duration_cast<Duration>(value * factor);
  }
  static double ScaleValue(double value, double factor) { return value * factor; }

  template <typename T>
  static void ScaleParameter(T& parameter, double factor) {
    if constexpr (std::is_integral_v<T>) {
      parameter = static_cast<T>(std::ceil(static_cast<double>(parameter) * factor));
    } else {
      parameter = ScaleValue(parameter, factor);
    }
  }
  static void ScaleParameter(RoundTripMultiple& parameter, double factor) {
    parameter = {parameter.factor * factor, ScaleValue(parameter.min, factor),
                 ScaleValue(parameter.max, factor)};
  }

  absl::FunctionRef<uint64_t()> generate_random_;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_TUNING_PARAMETER_H_
