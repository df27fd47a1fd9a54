#include "tests/fuzz/targets/target_cluster.h"

#include <optional>
#include <utility>

#include "common/check.h"
#include "protocol/keys.h"
#include "tests/fuzz/targets/fuzz_target.h"

namespace pairkv::fuzz {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(10);
constexpr size_t kProbeKeyGroup = 1000;

SimClusterOptions MakeOptions() {
  return {.node_count = 3,
          .host_count = 3,
          .controller_count = 1,
          .client_count = 1,
          .bucket_count = TargetCluster::kBucketCount,
          .client_timeout = kTimeout};
}

void CheckCommit(SimCluster& cluster, const std::optional<Result>& result) {
  PAIRKV_CHECK(cluster.RunUntil([&] { return result.has_value(); }, 2 * kTimeout),
               "a call outlasted its timeout");
  PAIRKV_CHECK(result->is_committed(), "outcome={}", static_cast<int>(result->outcome));
}

}  // namespace

TargetCluster::TargetCluster() : cluster_(simulation_, MakeOptions()) {
  std::optional<Result> result;
  cluster_.MakeExecutor(0)(ListSampleTransactions().front(), {},
                           [&](Result value) { result = std::move(value); });
  CheckCommit(cluster_, result);
}

std::unique_ptr<RawConnection> TargetCluster::Connect(const std::string& address) {
  return std::make_unique<RawConnection>(cluster_.driver().Connect(address));
}

std::string TargetCluster::FindKey(std::string_view prefix, BucketId bucket) {
  for (size_t number = 0;; ++number) {
    std::string key = fmt::format("{}:{}", prefix, number);
    if (ComputeBucket(key, kBucketCount) == bucket) return key;
  }
}

void TargetCluster::StartWriteToAllBuckets(size_t key_group, ClientCore::ResultCallback done,
                                           CallOptions options) {
  std::vector<Operation> operations;
  while (operations.size() < kBucketCount) {
    const auto bucket = static_cast<BucketId>((key_group + operations.size()) % kBucketCount);
    operations.push_back({.code = OpCode::kSet,
                          .key = FindKey(fmt::format("group:{}", key_group), bucket),
                          .value = "value"});
  }
  cluster_.MakeExecutor(0)(std::move(operations), std::move(options), std::move(done));
}

void TargetCluster::CheckAvailability() {
  std::optional<Result> result;
  StartWriteToAllBuckets(kProbeKeyGroup, [&](Result value) { result = std::move(value); });
  CheckCommit(cluster_, result);
  for (const SimProgram* node : cluster_.nodes()) {
    PAIRKV_CHECK(node->last_error.ok(), "{} exited: {}", node->name, node->last_error.ToString());
  }
}

}  // namespace pairkv::fuzz
