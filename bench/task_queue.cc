#include "bench/task_queue.h"

#include <memory>

namespace pairkv::bench {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

// Owned by the callbacks of its running tasks.
class TaskQueue : public std::enable_shared_from_this<TaskQueue> {
 public:
  TaskQueue(Runtime& runtime, TaskQueueOptions options, TaskFunction start_task,
            Backend::StatusCallback done)
      : runtime_(runtime),
        options_(options),
        start_task_(std::move(start_task)),
        done_(std::move(done)) {}

  void StartTasks() {
    while (status_.ok() && next_index_ < options_.task_count &&
           running_count_ < options_.concurrency) {
      ++running_count_;
      StartAttempt(next_index_++, runtime_.GetTime() + options_.retry_period);
    }
    if (running_count_ == 0) done_(status_);
  }

 private:
  void StartAttempt(size_t index, Time deadline) {
    start_task_(index, [self = shared_from_this(), index, deadline](const absl::Status& status) {
      if (absl::IsUnavailable(status) && self->status_.ok() &&
          self->runtime_.GetTime() < deadline) {
        self->runtime_.Schedule(kRetryDelay,
                                [self, index, deadline] { self->StartAttempt(index, deadline); });
        return;
      }
      self->status_.Update(status);
      --self->running_count_;
      self->StartTasks();
    });
  }

  Runtime& runtime_;
  TaskQueueOptions options_;
  TaskFunction start_task_;
  Backend::StatusCallback done_;
  size_t next_index_ = 0;
  size_t running_count_ = 0;
  absl::Status status_;
};

}  // namespace

void RunTasks(Runtime& runtime, TaskQueueOptions options, TaskFunction start_task,
              Backend::StatusCallback done) {
  std::make_shared<TaskQueue>(runtime, options, std::move(start_task), std::move(done))
      ->StartTasks();
}

}  // namespace pairkv::bench
