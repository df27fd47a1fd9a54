#include <functional>

#include "tests/simulation/cluster/background_check.h"

namespace pairkv {
namespace {

constexpr Duration kMaxCopyCheckInterval = std::chrono::milliseconds(300);

class CopyCheck final : public BackgroundCheck {
 public:
  explicit CopyCheck(SimCluster& cluster) : BackgroundCheck(cluster) { SendRequest(); }

 private:
  void SendRequest() {
    ScheduleStep(kMaxCopyCheckInterval, [this] { SendRequest(); });
    SimProgram* client = random_.DrawElement(cluster_.clients());
    if (!client->is_running()) return;
    const auto bucket = static_cast<BucketId>(random_.DrawIndex(cluster_.options().bucket_count));
    client->process->PostEvent([this, client, bucket] {
      client->client->QueryBucket(RequestKind::kVerify, bucket, {},
                                  std::bind_front(&CopyCheck::HandleReply, this, bucket));
    });
  }

  void HandleReply(BucketId bucket, const absl::StatusOr<std::string>& body) {
    if (!body.ok()) return;
    CountEvent("sim_verified_buckets");
    if (VerifyReport report; Decode(*body, report) && report.is_equal) return;
    ReportViolation(fmt::format("verify: unequal copies of bucket={}", bucket));
  }
};

}  // namespace

std::unique_ptr<BackgroundCheck> StartCopyCheck(SimCluster& cluster) {
  return std::make_unique<CopyCheck>(cluster);
}

}  // namespace pairkv
