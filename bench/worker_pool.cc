#include "bench/worker_pool.h"

#include <sched.h>

#include <future>

#include "bench/key_space.h"
#include "bench/task_queue.h"

namespace pairkv::bench {
namespace {

// Limits the full maps that one thread requests at once.
constexpr size_t kMaxConnectingCount = 8;

// With more threads than cores, nearly every wakeup would move a thread to a core that has none of
// its data. Two cores for each still let an idle one take a waiting thread.
void RestrictToCorePair(size_t thread_index, size_t thread_count) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return;
  const auto core_count = static_cast<size_t>(CPU_COUNT(&cores));
  const size_t pair_count = core_count / 2;
  if (thread_count < 2 * core_count || pair_count < 2) return;
  for (size_t core = 0, core_index = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && core_index++ / 2 % pair_count != thread_index % pair_count) {
      CPU_CLR(core, &cores);
    }
  }
  sched_setaffinity(0, sizeof(cores), &cores);
}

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
    worker.thread = std::thread([&worker, thread_count] {
      RestrictToCorePair(worker.index, thread_count);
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
