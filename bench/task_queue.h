// Runs numbered asynchronous tasks with bounded concurrency and retries.
#ifndef PAIRKV_BENCH_TASK_QUEUE_H_
#define PAIRKV_BENCH_TASK_QUEUE_H_

#include "bench/backend.h"
#include "runtime/runtime.h"

namespace pairkv::bench {

struct TaskQueueOptions {
  size_t task_count = 0;
  size_t concurrency = 1;
  // A task that fails with absl::StatusCode::kUnavailable is retried for this long.
  Duration retry_period{};
};

// Starts task `index`, which calls `done` exactly once, and not before this returns.
using TaskFunction = absl::AnyInvocable<void(size_t index, Backend::StatusCallback done)>;

// Starts no task after the first error. Calls `done` with that error once none is running.
void RunTasks(Runtime& runtime, TaskQueueOptions options, TaskFunction start_task,
              Backend::StatusCallback done);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_TASK_QUEUE_H_
