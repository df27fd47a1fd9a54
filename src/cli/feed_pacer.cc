#include "cli/feed_pacer.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "cluster/status_macros.h"
#include "snapshot/feed_server.h"

namespace pairkv {
namespace {
// A chunk is as large again, and may go to one bucket. The other half remains for the clients.
constexpr uint64_t kMaxFeedUsedPercent = 25;
constexpr auto kFeedUsagePollInterval = std::chrono::milliseconds(25);
}  // namespace

absl::Status FeedPacer::WaitForCapacity() {
  const auto deadline = std::chrono::steady_clock::now() + timeout_;
  while (true) {
    const absl::StatusOr<uint64_t> used_percent = FetchUsedPercent();
    if (used_percent.ok() && *used_percent <= kMaxFeedUsedPercent) return absl::OkStatus();
    if (std::chrono::steady_clock::now() >= deadline) {
      if (!used_percent.ok()) return used_percent.status();
      return absl::UnavailableError(
          fmt::format("a node still uses {}% of the feed's retention, and more writes would cause "
                      "a gap; check the archiver",
                      *used_percent));
    }
    printer_.PrintLineIfDue("waiting for the {}", used_percent.ok() ? "archiver" : "nodes");
    std::this_thread::sleep_for(kFeedUsagePollInterval);
  }
}

absl::StatusOr<uint64_t> FeedPacer::FetchUsedPercent() {
  PAIRKV_TRY_VALUE(map, probe_.FetchMap());
  std::vector<std::string> addresses;
  for (const NodeInfo& node : map.nodes()) {
    if (node.is_up) addresses.push_back(node.address);
  }
  const std::vector<absl::StatusOr<NodeStatus>> statuses = probe_.FetchStatuses(addresses);
  if (std::ranges::all_of(
          statuses, [](const auto& status) { return absl::IsDeadlineExceeded(status.status()); })) {
    return absl::UnavailableError("no node has returned its status");
  }
  uint64_t used_percent = 0;
  std::optional<uint64_t> limit_bytes;
  for (const absl::StatusOr<NodeStatus>& status : statuses) {
    if (!status.ok() || GetMetric(status->gauges, "feed_buckets") == 0) continue;
    used_percent = std::max(used_percent, GetMetric(status->gauges, "feed_used_percent"));
    limit_bytes = std::min(limit_bytes.value_or(kMaxBucketChangeBytes),
                           GetMetric(status->gauges, "feed_limit_bytes"));
  }
  if (limit_bytes) chunk_bytes_ = std::max<size_t>(*limit_bytes * kMaxFeedUsedPercent / 100, 1);
  return used_percent;
}

}  // namespace pairkv
