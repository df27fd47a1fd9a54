#include "transaction/parked_work.h"

#include <utility>
#include <vector>

namespace pairkv {
namespace {
constexpr size_t kItemOverheadBytes = 256;
}  // namespace

bool ParkedWork::TryPark(BucketId bucket, Time deadline, size_t retained_bytes, Callback resume) {
  if (bucket >= context_.node.map.bucket_count() || context_.GetTime() >= deadline ||
      account_.ExceedsShare()) {
    return false;
  }
  copy_sender_.Prioritize(bucket);
  items_[bucket].push_back({deadline, retained_bytes + kItemOverheadBytes, std::move(resume)});
  account_.AddBytes(retained_bytes + kItemOverheadBytes);
  timer_.Start(context_.tuning.response_timeout);
  return true;
}

void ParkedWork::ResumeWork(BucketId bucket) {
  const auto items = items_.extract(bucket);
  if (items.empty()) return;
  for (Item& item : items.mapped()) {
    account_.RemoveBytes(item.retained_bytes);
    item.resume();
  }
}

void ParkedWork::ResumeOverdueWork() {
  std::vector<BucketId> buckets;
  for (const auto& [bucket, items] : items_) {
    if (items.front().deadline <= context_.GetTime()) buckets.push_back(bucket);
  }
  for (const BucketId bucket : buckets) ResumeWork(bucket);
  if (!items_.empty()) timer_.Start(context_.tuning.response_timeout);
}

}  // namespace pairkv
