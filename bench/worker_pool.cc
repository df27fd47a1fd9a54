#include "bench/worker_pool.h"

#include <future>

#include "bench/key_space.h"
#include "bench/task_queue.h"

namespace pairkv::bench {
namespace {

// Limits the full maps that one thread requests at once.
constexpr size_t kMaxConnectingCount = 8;

void ConnectBackends(Worker& worker, size_t client_count,
                     const WorkerPool::BackendFactory& create_backend,
                     Backend::StatusCallback done) {
  worker.backends.resize(client_count);
  RunTasks(
      *worker.loop, {.task_count = client_count, .concurrency = kMaxConnectingCount},
      [&worker, &create_backend](size_t index, Backend::StatusCallback task_done) {
        worker.backends[index] = create_backend(worker);
        worker.backends[index]->WaitUntilReady(std::move(task_done));
      },
      std::move(done));
}

}  // namespace

absl::StatusOr<std::unique_ptr<WorkerPool>> WorkerPool::Create(
    size_t thread_count, size_t client_count, const EventLoopOptions& loop_options,
    const BackendFactory& create_backend) {
  std::unique_ptr<WorkerPool> pool(new WorkerPool());
  for (size_t index = 0; index < thread_count; ++index) {
    absl::StatusOr<std::unique_ptr<EventLoop>> loop = EventLoop::Create(loop_options);
    if (!loop.ok()) return loop.status();
    Worker& worker = *pool->workers_.emplace_back(std::make_unique<Worker>());
    worker.index = index;
    worker.loop = *std::move(loop);
    worker.thread = std::thread([&worker] {
      worker.loop->Run();
      worker.backends.clear();
    });
  }
  const absl::Status status = pool->RunOnEach([&](Worker& worker, Backend::StatusCallback done) {
    ConnectBackends(worker, DivideRange(client_count, worker.index, thread_count).size(),
                    create_backend, std::move(done));
  });
  if (!status.ok()) return status;
  return pool;
}

WorkerPool::~WorkerPool() {
  for (const auto& worker : workers_) {
    // Stopping from inside the loop also works if the thread has not entered Run yet.
    worker->loop->Post([loop = worker->loop.get()] { loop->Stop(); });
  }
  for (const auto& worker : workers_) worker->thread.join();
}

void WorkerPool::CallOnEach(const std::function<void(Worker&)>& function) {
  RunOnEach([&function](Worker& worker, Backend::StatusCallback done) {
    function(worker);
    done(absl::OkStatus());
  }).IgnoreError();
}

absl::Status WorkerPool::RunOnEach(
    const std::function<void(Worker&, Backend::StatusCallback done)>& start) {
  std::vector<std::future<absl::Status>> futures;
  for (const auto& worker : workers_) {
    std::promise<absl::Status> promise;
    futures.push_back(promise.get_future());
    worker->loop->Post([&start, &target = *worker, promise = std::move(promise)]() mutable {
      start(target, [&target, promise = std::move(promise)](absl::Status status) mutable {
        // The caller may destroy the task's state, so its stack frames must unwind first.
        target.loop->Defer([promise = std::move(promise), status = std::move(status)]() mutable {
          promise.set_value(std::move(status));
        });
      });
    });
  }
  absl::Status status;
  for (auto& future : futures) status.Update(future.get());
  return status;
}

}  // namespace pairkv::bench
