#include "runtime/thread_pool.h"

#include <utility>

namespace pairkv {

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void ThreadPool::Submit(Callback job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
    if (jobs_.size() > idle_thread_count_ && threads_.size() < max_thread_count_) {
      threads_.emplace_back([this] { RunJobs(); });
    }
  }
  condition_.notify_one();
}

void ThreadPool::RunJobs() {
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    condition_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    --idle_thread_count_;
    if (is_stopping_) return;
    Callback job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
  }
}

}  // namespace pairkv
