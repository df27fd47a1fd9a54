#include "runtime/input_scheduler.h"

#include "common/prefetch.h"
#include "runtime/preview_run.h"

namespace pairkv {
namespace {

// With more, the first prefetched lines would leave the cache before they are used.
constexpr size_t kMaxGroupTaskCount = 8;
constexpr size_t kMaxGroupInputBytes = size_t{8} << 10U;

}  // namespace

void InputScheduler::StartBudget() {
  is_budget_spent_ = false;
  budget_end_time_ = runtime_.GetTime() + tuning_.input_budget;
  slice_end_time_ = runtime_.GetTime() + tuning_.input_slice;
}

bool InputScheduler::TryStartSlice() {
  const Time now = runtime_.ReadPreciseTime();
  is_budget_spent_ = now >= budget_end_time_;
  if (is_budget_spent_) return false;
  slice_end_time_ = now + tuning_.input_slice;
  return true;
}

void InputScheduler::AddToBacklog(Task& task) {
  ++postponed_count_;
  backlog_.push_back(&task);
  backlog_timer_.Start(Duration::zero());
}

void InputScheduler::RemoveFromBacklog(Task& task) { std::erase(backlog_, &task); }

void InputScheduler::RunBacklog() {
  budget_end_time_ = runtime_.ReadPreciseTime() + tuning_.input_budget;
  size_t prefetched_count = 0;
  // A task that joins again waits for the next iteration.
  for (size_t count = backlog_.size(); count > 0 && !backlog_.empty() && TryStartSlice(); --count) {
    if (prefetched_count == 0) prefetched_count = PrefetchGroup();
    --prefetched_count;
    Task* task = backlog_.front();
    backlog_.pop_front();
    task->RunSlice();
  }
  if (!backlog_.empty()) backlog_timer_.Start(Duration::zero());
}

size_t InputScheduler::PrefetchGroup() {
  const size_t max_count = std::min(backlog_.size(), kMaxGroupTaskCount);
  for (size_t index = 0; index < max_count; ++index) {
    PrefetchBytes(backlog_[index], 3 * kCacheLineBytes);
  }
  size_t count = 0;
  for (size_t byte_count = 0; count < max_count && byte_count < kMaxGroupInputBytes; ++count) {
    byte_count += backlog_[count]->PrefetchSlice();
  }
  PreviewRun run;
  for (size_t index = 0; index < count; ++index) run.AddPreviewer(backlog_[index]->PreviewSlice());
  run.Finish();
  return count;
}

}  // namespace pairkv
