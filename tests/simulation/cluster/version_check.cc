#include "tests/simulation/cluster/version_check.h"

#include <map>

#include "tests/simulation/cluster/checked_workload.h"

namespace pairkv {
namespace {

constexpr size_t kMaxKeysPerCall = 500;

// By version: the length of a list, or the hash of any other value.
using Fingerprints = std::map<uint64_t, uint64_t>;
using KeyVersions = std::pair<std::string, Fingerprints>;

std::vector<KeyVersions> ListWrittenVersions(const checker::History& history) {
  std::map<std::string, Fingerprints> keys;
  for (const checker::Transaction& call : history.transactions) {
    if (call.outcome != Outcome::kCommitted) continue;
    // The writes of one call to a key share a version, and the last one determines its value.
    for (const checker::Access& access : call.accesses) {
      const checker::Observation& result = *access.result;
      if (result.version == 0) continue;
      if (access.code == OpCode::kSet) {
        keys[access.key][result.version] = access.value->hash;
      } else if (access.code == OpCode::kIncrement) {
        keys[access.key][result.version] =
            checker::ComputeDigest(std::to_string(result.number)).hash;
      } else if (access.code == OpCode::kAppend) {
        keys[access.key][result.version] = static_cast<uint64_t>(result.number);
      }
    }
  }
  return {keys.begin(), keys.end()};
}

// Sends `operations` until they commit. A repeated write only raises its version further.
std::optional<Result> CommitOperations(SimCluster& cluster,
                                       const std::vector<Operation>& operations) {
  const Time deadline = cluster.simulation().now() + kRecoveryTimeout;
  while (cluster.simulation().now() < deadline) {
    const auto result = std::make_shared<std::optional<Result>>();
    cluster.MakeExecutor(0)(operations, {.timeout = kRecoveryTimeout},
                            [result](Result value) { *result = std::move(value); });
    cluster.RunUntil([&] { return result->has_value(); }, kRecoveryTimeout);
    if (result->has_value() && (*result)->is_committed()) return *result;
  }
  return std::nullopt;
}

absl::Status CheckKeys(SimCluster& cluster, absl::Span<const KeyVersions> keys) {
  std::vector<Operation> reads;
  std::vector<Operation> writes;
  for (const auto& [key, fingerprints] : keys) {
    reads.push_back({.code = OpCode::kGet, .key = key});
    writes.push_back({.code = OpCode::kSet, .key = key, .value = "0"});
  }
  const std::optional<Result> read = CommitOperations(cluster, reads);
  const std::optional<Result> write = CommitOperations(cluster, writes);
  if (!read || !write) return absl::InternalError("no call commits after the forced recovery");
  for (size_t index = 0; const auto& [key, fingerprints] : keys) {
    const OperationResult& current = read->results[index];
    const uint64_t new_version = write->results[index++].version;
    const uint64_t fingerprint = key.starts_with(checker::kListKeyPrefix)
                                     ? current.value.size()
                                     : checker::ComputeDigest(current.value).hash;
    const auto committed = fingerprints.find(current.version);
    if (committed != fingerprints.end() && committed->second != fingerprint) {
      return absl::InternalError(fmt::format("repeated version\n{} has another value at version={}",
                                             key, current.version));
    }
    if (new_version <= fingerprints.rbegin()->first) {
      return absl::InternalError(
          fmt::format("decreasing version\n{} got version={} after version={}", key, new_version,
                      fingerprints.rbegin()->first));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckVersionsNeverRepeat(SimCluster& cluster, const checker::History& history) {
  const std::vector<KeyVersions> keys = ListWrittenVersions(history);
  absl::Status status;
  for (size_t index = 0; index < keys.size() && status.ok(); index += kMaxKeysPerCall) {
    status = CheckKeys(cluster, absl::MakeConstSpan(keys).subspan(index, kMaxKeysPerCall));
  }
  return status;
}

}  // namespace pairkv
