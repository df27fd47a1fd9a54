#include "bench/data_guard.h"

#include <fmt/core.h>

#include "backup/foreign_key_finder.h"
#include "backup/json_lines.h"
#include "bench/run_registry.h"
#include "bench/value_format.h"
#include "cluster/status_macros.h"

namespace pairkv::bench {
namespace {

constexpr size_t kSampledKeyCount = 20'000;
constexpr Duration kUnavailableBucketTimeout = std::chrono::seconds(60);

bool IsFirstKeyLoaded(ClusterProbe& probe, ClientCore& client, const WorkloadOptions& workload) {
  const Operation read = ValueFormat(workload, /*seed=*/0).BuildRead(0);
  const auto result =
      probe.Await<Result>([&](auto done) { client.Execute({read}, {}, std::move(done)); });
  return result.is_committed() && IsBenchmarkValue(read.key, result.results[0]);
}

}  // namespace

absl::Status CheckClusterHasNoOtherData(const BenchOptions& options) {
  const bool has_writes = options.HasPhase("load") || options.HasPhase("run");
  if (options.overwrites || !has_writes || !options.valkey.addresses.empty()) {
    return absl::OkStatus();
  }
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(options.connection));
  const auto client = ClientCore::Create(
      probe.loop(),
      {.seed_addresses = probe.settings().seed_addresses, .password = probe.settings().password});
  PAIRKV_TRY(probe.Await<absl::Status>([&](auto done) { client->WaitForMap(std::move(done)); }));
  if (!options.HasPhase("load") && IsFirstKeyLoaded(probe, *client, options.workload)) {
    return absl::OkStatus();
  }
  const auto is_own = [](const std::string& key, const OperationResult& content, bool /*has_ttl*/) {
    return key == kRegistryKey || IsBenchmarkValue(key, content);
  };
  PAIRKV_TRY_VALUE(
      key, FindForeignKey(probe, *client, {is_own, kSampledKeyCount, kUnavailableBucketTimeout}));
  if (!key) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "the cluster holds other data, such as key {}. --overwrite runs anyway, and replaces keys "
      "named wallet:N, inventory:N and guildbank:N",
      FormatJsonBytes(*key)));
}

}  // namespace pairkv::bench
