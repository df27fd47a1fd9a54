// Runs the fuzz targets without libFuzzer. A target aborts if an input breaks one of its
// properties.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iterator>

#include "tests/fuzz/targets/fuzz_target.h"

namespace pairkv::fuzz {
namespace {

// Each file is named TARGET.DESCRIPTION, and once made that target fail.
TEST(FuzzRegressionTest, SavedInputsNoLongerFail) {
  spdlog::set_level(spdlog::level::critical);
  const std::vector<FuzzTarget> targets = ListTargets();
  for (const auto& entry : std::filesystem::directory_iterator(PAIRKV_INPUT_DIRECTORY)) {
    const auto target = std::find_if(targets.begin(), targets.end(), [&](const FuzzTarget& other) {
      return other.name == entry.path().stem().string();
    });
    ASSERT_NE(target, targets.end()) << entry.path() << " names no target";
    fmt::print(stderr, "running {}\n", entry.path().filename().string());
    std::ifstream file(entry.path(), std::ios::binary);
    target->run_input(std::string(std::istreambuf_iterator<char>(file), {}));
  }
}

}  // namespace
}  // namespace pairkv::fuzz
