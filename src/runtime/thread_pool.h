// Threads for blocking calls. They start on demand, so an unused pool costs nothing.
#ifndef PAIRKV_RUNTIME_THREAD_POOL_H_
#define PAIRKV_RUNTIME_THREAD_POOL_H_

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "common/types.h"

namespace pairkv {

class ThreadPool {
 public:
  explicit ThreadPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  // Waits for the running jobs and drops the queued ones.
  ~ThreadPool();

  void Submit(Callback job);

 private:
  void RunJobs();

  const size_t max_thread_count_;
  std::vector<std::thread> threads_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable condition_;
  std::deque<Callback> jobs_;
  size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_THREAD_POOL_H_
