// The time that each task of one connection gets.
#ifndef PAIRKV_RESP_TASK_DEADLINES_H_
#define PAIRKV_RESP_TASK_DEADLINES_H_

#include <algorithm>

#include "resp/resp_server.h"
#include "resp/task_queue.h"

namespace pairkv::resp {

// A task's deadline is its arrival plus RespOptions::reply_timeout. Since a long pipeline can use
// up that time in a healthy cluster, a late task still gets RespTuning::late_call_timeout, until
// one call times out. From then on the queued tasks are refused that long after their deadlines.
class TaskDeadlines {
 public:
  TaskDeadlines(const Runtime& runtime, const RespOptions& options)
      : runtime_(runtime),
        reply_timeout_(options.reply_timeout),
        late_timeout_(options.tuning.late_call_timeout) {}

  void SetDeadline(QueuedTask& queued) const {
    queued.deadline = runtime_.GetTime() + reply_timeout_;
    queued.is_refused |= runtime_.GetTime() < refuse_input_until_;
  }

  // Returns 0 if `queued` is to be refused.
  Duration ComputeTimeout(const QueuedTask& queued) const {
    if (queued.is_refused) return {};
    const Duration remaining = queued.deadline - runtime_.GetTime();
    if (!queued.follows_timeout || remaining >= Duration::zero()) {
      return std::max(remaining, late_timeout_);
    }
    const Duration timeout = remaining + late_timeout_;
    return timeout < late_timeout_ / 8 ? Duration() : timeout;
  }

  bool IsNearDeadline(const QueuedTask& queued) const {
    return runtime_.GetTime() + late_timeout_ >= queued.deadline;
  }

  void RecordTimeout(TaskQueue& queue) {
    // The input that waits in the socket behind a full queue is as old as the queue.
    if (queue.IsFull()) refuse_input_until_ = runtime_.GetTime() + late_timeout_ / 2;
    for (QueuedTask& queued : queue.tasks()) queued.follows_timeout = true;
  }

 private:
  const Runtime& runtime_;
  const Duration reply_timeout_;
  const Duration late_timeout_;
  Time refuse_input_until_ = Time::min();
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_TASK_DEADLINES_H_
