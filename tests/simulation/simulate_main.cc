// pairkv_simulate: runs ranges of seeds, or traces one. See docs/testing.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cstdio>
#include <map>

#include "cluster/number_options.h"
#include "tests/simulation/cluster/seed_pool.h"

namespace pairkv {
namespace {

constexpr uint64_t kProgressInterval = 5000;

int TraceSeed(uint64_t seed) {
  // A failed invariant aborts without flushing.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const SeedReport report = RunSeed(seed, /*is_tracing=*/true);
  fmt::print("seed {}: {}\n", seed, report.failure.empty() ? "passed" : report.failure);
  return report.failure.empty() ? 0 : 1;
}

int RunSeeds(const SeedPoolOptions& options, bool prints_counters) {
  const auto start_time = std::chrono::steady_clock::now();
  uint64_t finished_count = 0;
  const SeedPoolReport total = RunSeedPool(options, [&](const SeedReport& report) {
    if (!report.failure.empty()) {
      fmt::print("seed {}: {}\n", report.seed, report.failure.substr(0, report.failure.find('\n')));
    }
    if (++finished_count % kProgressInterval == 0) fmt::print("{} seeds\n", finished_count);
  });
  if (prints_counters) {
    for (const auto& [name, value] : total.counters.values()) {
      fmt::print("{:>14} {}\n", value, name);
    }
  }
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  fmt::print("{} seeds, {} failed, {:.1f} s\nhash {:016x}\n", total.seed_count,
             total.failures.size(), elapsed.count(), total.combined_hash);
  return total.failures.empty() ? 0 : 1;
}

}  // namespace
}  // namespace pairkv

int main(int argc, char** argv) {
  pairkv::SeedPoolOptions options;
  bool is_tracing = false;
  bool prints_counters = false;
  std::string bug_name;
  std::map<std::string, pairkv::PlantedBug> bugs = {{"none", pairkv::PlantedBug::kNone}};
  for (const auto& [name, bug] : pairkv::ListPlantedBugs()) bugs.emplace(name, bug);

  CLI::App app("Runs pairkv clusters under simulated faults. Exits with 0 if every seed passes.");
  app.add_option("--seed", options.first_seed, "The first seed")->capture_default_str();
  auto* count = app.add_option("--count", options.seed_count, "The number of seeds");
  app.add_option("--workers", options.worker_count, "Parallel processes")
      ->check(CLI::Range(1, 256));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failures")
      ->check(CLI::PositiveNumber);
  app.add_flag("--check-determinism", options.checks_determinism, "Run each seed twice");
  app.add_flag("--counters", prints_counters, "Print the counters, summed over all seeds");
  app.add_flag("--trace", is_tracing, "Print every event of one seed")->excludes(count);
  app.add_option("--bug", bug_name, "A bug to plant; needs the `planted` preset")
      ->check(CLI::IsMember(bugs));
  pairkv::RequireDecimalNumbers(app);
  CLI11_PARSE(app, argc, argv);

  if (!bug_name.empty()) pairkv::PlantBug(bugs.at(bug_name));
  return is_tracing ? pairkv::TraceSeed(options.first_seed)
                    : pairkv::RunSeeds(options, prints_counters);
}
