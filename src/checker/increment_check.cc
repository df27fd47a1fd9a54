// Between two consecutive versions, an integer may only change by the increment that wrote the
// second and by increments whose version is not known, each of which applies at most once.
#include <fmt/core.h>

#include <algorithm>

#include "checker/register_states.h"

namespace pairkv::checker {
namespace {

using WideInteger = __int128_t;

// The increments that may have applied between any two versions.
class HiddenIncrements {
 public:
  void Add(int64_t increment) {
    (increment > 0 ? remaining_gain_ : remaining_loss_) += increment;
    if (subset_sums_.size() >= kMaxSubsetCount) subset_sums_.clear();
    const size_t sum_count = subset_sums_.size();
    for (size_t index = 0; index < sum_count; ++index) {
      subset_sums_.push_back(subset_sums_[index] + increment);
    }
  }

  // Returns false if the increments that are still unused cannot add up to `change`.
  bool Consume(WideInteger change) {
    if (change > remaining_gain_ || change < remaining_loss_) return false;
    (change > 0 ? remaining_gain_ : remaining_loss_) -= change;
    return subset_sums_.empty() ||
           std::find(subset_sums_.begin(), subset_sums_.end(), change) != subset_sums_.end();
  }

 private:
  static constexpr size_t kMaxSubsetCount = 1024;

  WideInteger remaining_gain_ = 0;
  WideInteger remaining_loss_ = 0;
  std::vector<WideInteger> subset_sums_{0};  // Empty once there are too many to list.
};

}  // namespace

void CheckIncrements(Analysis& analysis, std::string_view key, const RegisterStates& states) {
  HiddenIncrements hidden;
  for (const MatchedEffect& effect : states.effects) {
    if (!effect.after || analysis.transactions[effect.transaction].is_failed()) continue;
    if (effect.sets_expiry) return;
    if (effect.written_state < states.versioned_count) continue;
    if (!effect.increment) return;  // A write or delete at an unknown version explains anything.
    hidden.Add(*effect.increment);
  }

  std::optional<int64_t> previous;
  if (analysis.options.keys_start_absent) previous = 0;
  Vertex previous_witness = kNoVertex;
  for (size_t index = 0; index < states.versioned_count; ++index) {
    const RegisterState& state = states.states[index];
    const std::optional<int64_t> integer =
        state.value.digest ? state.value.digest->integer : std::nullopt;
    const MatchedEffect* writer =
        state.writer != kNoIndex ? &states.effects[state.writer] : nullptr;
    const std::optional<int64_t> increment = writer != nullptr ? writer->increment : 0;
    if (previous && integer && increment &&
        !hidden.Consume(WideInteger{*integer} - *previous - *increment)) {
      analysis.AddViolation(
          Anomaly::kWrongIncrement, key,
          fmt::format("version {} is {}, but the previous version is {} and the increment is {}",
                      state.value.version, *integer, *previous, *increment),
          {previous_witness, writer != nullptr ? writer->transaction : state.witness});
    }
    previous = integer;
    previous_witness = state.witness;
  }
}

}  // namespace pairkv::checker
