#include "transaction/key_scanner.h"

#include <utility>

namespace pairkv {
namespace {
constexpr size_t kMaxJobCount = 256;
}  // namespace

void KeyScanner::StartScan(const Caller& caller, const Bucket& bucket, uint32_t min_hash) {
  if (jobs_.size() >= kMaxJobCount) return context_.Respond(caller, {ReplyCode::kOverloaded});
  Job job{caller, {bucket.id, bucket.primary_epoch}, min_hash};
  if (!AdvanceJob(job)) jobs_.push_back(std::move(job));
  if (!jobs_.empty() || expiry_budget_ < kExpiredKeysPerSlice) timer_.Start(Duration::zero());
}

bool KeyScanner::AdvanceJob(Job& job) {
  Bucket* bucket = context_.node.buckets.FindPrimary(job.bucket.bucket, job.bucket.epoch);
  if (bucket == nullptr) {
    context_.RefuseRoute(job.caller, job.bucket.bucket);
    return true;
  }
  const KeyTable& table = bucket->state.table();
  if (!job.builder && table.HasExpiredKeys(context_.node.GetUnixTimeMs())) {
    if (context_.replicator.IsOverloaded(*bucket)) {
      context_.Respond(job.caller, {ReplyCode::kOverloaded});
      return true;
    }
    expiry_budget_ -= context_.evaluator.DeleteExpiredKeys(*bucket, expiry_budget_);
    if (expiry_budget_ == 0) return false;
  }
  if (!job.builder) job.builder.emplace(table, job.min_hash);
  if (!job.builder->Advance(table)) return false;
  const std::string body = EncodeToString(job.builder->page());
  context_.RespondWhenCommitted(*bucket, job.caller, {{}, body}, /*has_written=*/false);
  return true;
}

void KeyScanner::RunSlice() {
  expiry_budget_ = kExpiredKeysPerSlice;
  if (jobs_.empty()) return;
  if (!AdvanceJob(jobs_.front())) jobs_.push_back(std::move(jobs_.front()));
  jobs_.pop_front();
  timer_.Start(Duration::zero());
}

}  // namespace pairkv
