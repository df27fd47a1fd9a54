#include "tests/simulation/cluster/copy_verifier.h"

#include <functional>

namespace pairkv {
namespace {
constexpr Duration kMaxInterval = std::chrono::milliseconds(300);
}  // namespace

void CopyVerifier::Start() {
  is_running_ = true;
  ScheduleRequest();
}

void CopyVerifier::ScheduleRequest() {
  SimRandom& random = cluster_.simulation().random();
  SimProgram* client = random.DrawElement(cluster_.clients());
  const auto bucket = static_cast<BucketId>(random.DrawIndex(cluster_.options().bucket_count));
  const Duration delay = random.DrawDuration(kMaxInterval / 100, kMaxInterval);
  cluster_.simulation().Schedule(delay, [this, client, bucket] {
    if (!is_running_) return;
    ScheduleRequest();
    client->process->PostEvent([this, client, bucket] {
      client->client->QueryBucket(RequestKind::kVerify, bucket, {},
                                  std::bind_front(&CopyVerifier::HandleReply, this, bucket));
    });
  });
}

void CopyVerifier::HandleReply(BucketId bucket, const absl::StatusOr<std::string>& body) {
  if (!body.ok()) return;
  cluster_.simulation().counters().Increment("sim_verified_buckets");
  if (VerifyReport report; Decode(*body, report) && report.is_equal) return;
  status_.Update(
      absl::InternalError(fmt::format("verify: unequal copies of bucket={} at time_us={}", bucket,
                                      cluster_.simulation().now().count())));
}

}  // namespace pairkv
