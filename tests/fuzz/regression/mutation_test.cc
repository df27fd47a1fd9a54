// Mutates the seeds at random. Without libFuzzer's instrumentation an input that starts a cluster
// runs many times faster; see journal/fuzzing.md. PAIRKV_MUTATION_COUNT makes the run longer.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "tests/fuzz/targets/fuzz_target.h"
#include "tests/simulation/environment/simulation.h"

namespace pairkv::fuzz {
namespace {

// Most edits keep the size, so that the length prefixes stay valid.
void MutatePart(SimRandom& random, std::string& part) {
  if (part.empty()) return;
  const size_t offset = random.DrawIndex(part.size());
  switch (random.DrawIndex(8)) {
    case 0:
      part.erase(offset, random.DrawInteger(1, 4));
      break;
    case 1:  // Makes a varint large.
      part.insert(offset, random.DrawInteger(1, 9), '\xFF');
      break;
    case 2:
    case 3:
      part[offset] = static_cast<char>(random.DrawBits());
      break;
    default:  // Node IDs, buckets, epochs and enumerators are small.
      part[offset] = static_cast<char>(random.DrawIndex(6));
  }
}

std::string GenerateInput(SimRandom& random, const Inputs& seeds) {
  Inputs parts;
  for (size_t count = random.DrawInteger(1, 2); count > 0; --count) {
    for (const std::string_view part : SplitParts(seeds[random.DrawIndex(seeds.size())])) {
      parts.emplace_back(part);
    }
  }
  if (random.DrawBool(0.3)) random.Shuffle(parts);
  for (size_t count = random.DrawInteger(1, 5); count > 0; --count) {
    MutatePart(random, parts[random.DrawIndex(parts.size())]);
  }
  return JoinParts(parts);
}

class MutationTest : public testing::TestWithParam<FuzzTarget> {};

TEST_P(MutationTest, TargetKeepsItsProperties) {
  spdlog::set_level(spdlog::level::critical);
  const char* count_text = std::getenv("PAIRKV_MUTATION_COUNT");
  const size_t input_count = count_text == nullptr ? 300 : std::stoul(count_text);
  const Inputs seeds = GetParam().generate_seeds();
  ASSERT_FALSE(seeds.empty());
  for (const std::string& seed : seeds) GetParam().run_input(seed);
  // A failure aborts, and leaves its input in this file of the working directory.
  const std::string input_path = fmt::format("{}.failed_input", GetParam().name);
  std::ofstream input_file(input_path, std::ios::binary);
  SimRandom random(1);
  for (size_t index = 0; index < input_count; ++index) {
    const std::string input = GenerateInput(random, seeds);
    input_file.seekp(0) << input << std::flush;
    std::filesystem::resize_file(input_path, input.size());
    GetParam().run_input(input);
  }
  std::filesystem::remove(input_path);
}

INSTANTIATE_TEST_SUITE_P(Fuzz, MutationTest, testing::ValuesIn(ListTargets()),
                         [](const auto& info) { return std::string(info.param.name); });

}  // namespace
}  // namespace pairkv::fuzz
