#include "transaction/contention_reporter.h"

#include <utility>

namespace pairkv {
namespace {

constexpr Duration kReportInterval = std::chrono::seconds(1);
// With fewer turns in one interval, even a slow node forms no queue.
constexpr uint32_t kMinTurnCount = 15;

}  // namespace

void ContentionReporter::RecordTurn(BucketId bucket) {
  ++turn_counts_[bucket];
  report_timer_.Start(kReportInterval);
}

void ContentionReporter::SendReports() {
  for (const auto& [bucket_id, turn_count] : std::exchange(turn_counts_, {})) {
    const Bucket* bucket = node_.buckets.FindPrimary(bucket_id);
    if (bucket != nullptr && turn_count >= kMinTurnCount) {
      node_.agent.ReportContention(bucket_id, bucket->primary_epoch);
    }
  }
}

}  // namespace pairkv
