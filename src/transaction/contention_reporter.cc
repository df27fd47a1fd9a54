#include "transaction/contention_reporter.h"

#include <utility>

namespace pairkv {
namespace {

// With fewer grants in one interval, even a slow node forms no queue.
constexpr uint32_t kMinGrantCount = 15;

}  // namespace

void ContentionReporter::RecordGrant(BucketId bucket) {
  ++grant_counts_[bucket];
  report_timer_.Start(ControlAgent::kReportInterval);
}

void ContentionReporter::SendReports() {
  for (const auto& [bucket_id, grant_count] : std::exchange(grant_counts_, {})) {
    const Bucket* bucket = node_.buckets.FindPrimary(bucket_id);
    if (bucket != nullptr && grant_count >= kMinGrantCount) {
      node_.agent.ReportContention(bucket_id, bucket->primary_epoch);
    }
  }
}

}  // namespace pairkv
