// libFuzzer's entry points. The environment selects the target; scripts/run-fuzzers sets it.
//
//   pairkv_fuzz                                                      Lists the targets.
//   PAIRKV_FUZZ_TARGET=name [PAIRKV_FUZZ_SEEDS=directory] pairkv_fuzz [libFuzzer arguments]
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <fstream>

#include "common/check.h"
#include "tests/fuzz/targets/fuzz_target.h"

namespace {

using pairkv::fuzz::FuzzTarget;

FuzzTarget SelectTarget() {
  const char* name = std::getenv("PAIRKV_FUZZ_TARGET");
  for (const FuzzTarget& target : pairkv::fuzz::ListTargets()) {
    if (name == nullptr) {
      fmt::print("{}\n", target.name);
    } else if (target.name == name) {
      return target;
    }
  }
  if (name != nullptr) fmt::print(stderr, "PAIRKV_FUZZ_TARGET={} names no target\n", name);
  std::exit(name == nullptr ? EXIT_SUCCESS : EXIT_FAILURE);
}

const FuzzTarget& GetTarget() {
  static const FuzzTarget target = SelectTarget();
  return target;
}

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  spdlog::set_level(spdlog::level::critical);
  const FuzzTarget& target = GetTarget();
  const char* seed_directory = std::getenv("PAIRKV_FUZZ_SEEDS");
  if (seed_directory == nullptr) return 0;
  size_t seed_index = 0;
  for (const std::string& seed : target.generate_seeds()) {
    const std::string path = fmt::format("{}/seed-{}", seed_directory, seed_index++);
    std::ofstream file(path, std::ios::binary);
    PAIRKV_CHECK((file << seed << std::flush).good(), "cannot write {}", path);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  GetTarget().run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
