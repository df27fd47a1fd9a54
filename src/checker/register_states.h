// The successive values of one register, and which transactions wrote and read each.
#ifndef PAIRKV_CHECKER_REGISTER_STATES_H_
#define PAIRKV_CHECKER_REGISTER_STATES_H_

#include <limits>
#include <vector>

#include "checker/register_effect.h"

namespace pairkv::checker {

inline constexpr size_t kNoIndex = std::numeric_limits<size_t>::max();

struct RegisterState {
  RegisterValue value;
  size_t writer = kNoIndex;    // An index into RegisterStates::effects, if the writer is known.
  Vertex witness = kNoVertex;  // The first transaction that showed this state.
};

struct MatchedEffect : RegisterEffect {
  size_t read_state = kNoIndex;
  size_t written_state = kNoIndex;
};

struct RegisterStates {
  std::vector<MatchedEffect> effects;
  // The first `versioned_count` are in version order. The order of the rest is not known.
  std::vector<RegisterState> states;
  size_t versioned_count = 0;
};

// Matches reads with writes by version, or by value where that is unambiguous. Reports values that
// no write explains, and marks the unknown transactions whose writes were read as applied.
RegisterStates MatchRegisterStates(Analysis& analysis, std::string_view key,
                                   std::span<const KeyUse> uses);

// Reports changes of an integer register that its increments do not explain.
void CheckIncrements(Analysis& analysis, std::string_view key, const RegisterStates& states);

}  // namespace pairkv::checker

#endif  // PAIRKV_CHECKER_REGISTER_STATES_H_
