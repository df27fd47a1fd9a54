#include "transaction/key_lister.h"

#include <utility>

namespace pairkv {
namespace {
constexpr size_t kMaxJobCount = 256;
}  // namespace

void KeyLister::ListKeys(const Caller& caller, Bucket& bucket, uint32_t min_hash) {
  if (jobs_.size() >= kMaxJobCount) return context_.Respond(caller, ReplyCode::kOverloaded);
  Job job{caller, {bucket.id, bucket.primary_epoch}, {bucket.state.table(), min_hash}};
  if (AdvanceJob(job)) return;
  jobs_.push_back(std::move(job));
  timer_.Start(Duration::zero());
}

bool KeyLister::AdvanceJob(Job& job) {
  Bucket* bucket = context_.node.buckets.FindPrimary(job.bucket.bucket, job.bucket.epoch);
  if (bucket == nullptr) {
    context_.responder.Respond(job.caller, {ReplyCode::kWrongRoute},
                               context_.EncodeRoute(job.bucket.bucket), 0);
    return true;
  }
  if (!job.builder.Advance(bucket->state.table())) return false;
  const std::string body = EncodeToString(job.builder.page());
  context_.RespondWhenCommitted(*bucket, job.caller, {{}, body}, false);
  return true;
}

void KeyLister::RunSlice() {
  if (AdvanceJob(jobs_.front())) jobs_.pop_front();
  if (!jobs_.empty()) timer_.Start(Duration::zero());
}

}  // namespace pairkv
