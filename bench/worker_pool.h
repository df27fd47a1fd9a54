// The load threads, each with an event loop and its client instances.
#ifndef PAIRKV_BENCH_WORKER_POOL_H_
#define PAIRKV_BENCH_WORKER_POOL_H_

#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "bench/backend.h"
#include "runtime/event_loop.h"

namespace pairkv::bench {

struct Worker {
  size_t index = 0;
  std::unique_ptr<EventLoop> loop;
  Backends backends;
  std::thread thread;
};

class WorkerPool {
 public:
  using BackendFactory = std::function<std::unique_ptr<Backend>(Worker&)>;

  // Divides `client_count` instances among the threads, and waits until all are ready.
  static absl::StatusOr<std::unique_ptr<WorkerPool>> Create(size_t thread_count,
                                                            size_t client_count,
                                                            const EventLoopOptions& loop_options,
                                                            const BackendFactory& create_backend);
  ~WorkerPool();

  size_t size() const { return workers_.size(); }

  // Calls `function` on each worker's thread, and waits until all calls have returned.
  void CallOnEach(const std::function<void(Worker&)>& function);
  // Calls `start` on each worker's thread, and waits until each has called its `done` once.
  // Returns the first error.
  absl::Status RunOnEach(const std::function<void(Worker&, Backend::StatusCallback done)>& start);

 private:
  WorkerPool() = default;

  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_WORKER_POOL_H_
