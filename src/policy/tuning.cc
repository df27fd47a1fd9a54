#include "policy/tuning.h"

namespace pairkv {

Tuning GenerateRandomTuning(absl::FunctionRef<uint64_t()> generate_random) {
  TuningRandomizer randomizer(generate_random);
  Tuning tuning;
  tuning.client.RandomizeParameters(randomizer);
  tuning.controller.RandomizeParameters(randomizer);
  tuning.planner.RandomizeParameters(randomizer);
  tuning.replication.RandomizeParameters(randomizer);
  tuning.resp.RandomizeParameters(randomizer);
  tuning.transaction.RandomizeParameters(randomizer);
  tuning.transport.RandomizeParameters(randomizer);
  tuning.admission.RandomizeParameters(randomizer);
  return tuning;
}

}  // namespace pairkv
