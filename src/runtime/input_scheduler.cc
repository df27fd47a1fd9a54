#include "runtime/input_scheduler.h"

namespace pairkv {

void InputScheduler::StartBudget() {
  budget_end_time_ = runtime_.GetTime() + tuning_.input_budget;
  slice_end_time_ = runtime_.GetTime() + tuning_.input_slice;
}

bool InputScheduler::TryStartSlice() {
  const Time now = runtime_.ReadPreciseTime();
  if (now >= budget_end_time_) return false;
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
  // A task that joins again waits for the next iteration.
  for (size_t count = backlog_.size(); count > 0 && !backlog_.empty() && TryStartSlice(); --count) {
    Task* task = backlog_.front();
    backlog_.pop_front();
    task->RunSlice();
  }
  if (!backlog_.empty()) backlog_timer_.Start(Duration::zero());
}

}  // namespace pairkv
