#include "tests/simulation/cluster/version_check.h"

#include <algorithm>
#include <map>

#include "protocol/keys.h"
#include "tests/simulation/cluster/checked_workload.h"

namespace pairkv {
namespace {

constexpr size_t kMaxKeysPerCall = 500;
// A random `fragment_bytes` can limit large frames to 3 KB/s, at which the prepares of
// kMaxKeysPerCall keys outlast the vote timeout.
constexpr size_t kMaxKeysPerCallWithRandomTuning = 25;

struct WrittenKey {
  std::string name;
  // By version: the length of a list, or the hash of any other value.
  std::map<uint64_t, uint64_t> fingerprints;
  uint64_t min_version = 0;  // That the key must have now, unless it is absent.
  const checker::Transaction* min_version_writer = nullptr;
};

std::optional<uint64_t> ComputeFingerprint(const checker::Access& write) {
  switch (write.code) {
    case OpCode::kSet:
      return write.value->hash;
    case OpCode::kIncrement:
      return checker::ComputeDigest(std::to_string(write.result->number)).hash;
    case OpCode::kAppend:
      return static_cast<uint64_t>(write.result->number);
    default:
      return std::nullopt;
  }
}

std::vector<WrittenKey> ListWrittenKeys(const checker::History& history,
                                        absl::FunctionRef<bool(const checker::Access&)> is_forced) {
  std::map<std::string, WrittenKey> keys;
  for (const checker::Transaction& call : history.transactions) {
    if (call.outcome != Outcome::kCommitted) continue;
    // The home of a call with a token, with validated reads or in a merged RESP group may hold
    // none of its keys. So only a native call of one key is certain to avoid the forced buckets.
    const bool may_be_partial =
        !call.token.empty() || !call.can_fail_over ||
        std::ranges::any_of(call.accesses, [&](const checker::Access& access) {
          return access.key != call.accesses.front().key;
        });
    // The writes of one call to a key share a version, and the last one determines its value.
    for (const checker::Access& access : call.accesses) {
      const std::optional<uint64_t> fingerprint = ComputeFingerprint(access);
      const uint64_t version = access.result->version;
      if (!fingerprint || version == 0) continue;
      WrittenKey& key = keys.try_emplace(access.key, WrittenKey{access.key}).first->second;
      key.fingerprints[version] = *fingerprint;
      if ((may_be_partial && !is_forced(access)) || version < key.min_version) continue;
      key.min_version = version;
      key.min_version_writer = &call;
    }
  }
  std::vector<WrittenKey> key_list;
  key_list.reserve(keys.size());
  for (auto& [name, key] : keys) key_list.push_back(std::move(key));
  return key_list;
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

absl::Status CheckKeys(SimCluster& cluster, absl::Span<const WrittenKey> keys) {
  std::vector<Operation> reads;
  std::vector<Operation> writes;
  for (const WrittenKey& key : keys) {
    reads.push_back({.code = OpCode::kGet, .key = key.name});
    writes.push_back({.code = OpCode::kSet, .key = key.name, .value = "0"});
  }
  const std::optional<Result> read = CommitOperations(cluster, reads);
  const std::optional<Result> write = CommitOperations(cluster, writes);
  if (!read || !write) return absl::InternalError("no call commits after the forced recovery");
  for (size_t index = 0; const auto& [key, fingerprints, min_version, writer] : keys) {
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
    if (current.found && current.version < min_version) {
      return absl::InternalError(fmt::format("decreasing version\n{} has version={} after {}", key,
                                             current.version, checker::FormatTransaction(*writer)));
    }
    const uint64_t max_version = fingerprints.rbegin()->first;
    if (new_version <= max_version) {
      return absl::InternalError(fmt::format(
          "decreasing version\n{} got version={} after version={}", key, new_version, max_version));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckVersionsNeverRepeat(SimCluster& cluster, const checker::History& history,
                                      const std::set<BucketId>& forced_buckets) {
  const std::vector<WrittenKey> keys = ListWrittenKeys(history, [&](const checker::Access& access) {
    return forced_buckets.contains(ComputeBucket(access.key, cluster.options().bucket_count));
  });
  absl::Status status;
  const size_t key_count =
      cluster.options().randomizes_tuning ? kMaxKeysPerCallWithRandomTuning : kMaxKeysPerCall;
  for (size_t index = 0; index < keys.size() && status.ok(); index += key_count) {
    status = CheckKeys(cluster, absl::MakeConstSpan(keys).subspan(index, key_count));
  }
  return status;
}

}  // namespace pairkv
