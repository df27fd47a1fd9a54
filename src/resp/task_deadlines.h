// The time that each task of one connection gets.
#ifndef PAIRKV_RESP_TASK_DEADLINES_H_
#define PAIRKV_RESP_TASK_DEADLINES_H_

#include "resp/command.h"
#include "resp/task_queue.h"

namespace pairkv::resp {

// A task's deadline is its arrival plus RespOptions::reply_timeout. Since a long pipeline can use
// up that time in a healthy cluster, a late task still gets at least RespTuning::late_call_timeout,
// until one call times out. From then on the tasks that the same cause would probably stall are
// refused that long after their deadlines.
class TaskDeadlines {
 public:
  explicit TaskDeadlines(const ServerState& server) : server_(server) {}

  void SetDeadline(QueuedTask& queued, Time arrival_time) const;
  // Returns 0 if `queued` is to be refused.
  Duration ComputeTimeout(const QueuedTask& queued) const;
  // Returns how long `queued` may wait for the ReplyBudget.
  Duration ComputeMaxWait(const QueuedTask& queued) const;

  // For a call that has failed without an answer from its keys. Unless `is_final`, it is retried.
  bool HasTimedOut(const QueuedTask& first, bool is_final) const;
  void RecordTimeout(const QueuedTask& stalled, TaskQueue& queue);
  // A task has got an answer from the cluster.
  void RecordProgress() { progress_time_ = GetTime(); }
  // A wait for this server's core has ended. It says nothing about the cluster, so the timeout
  // starts again.
  void RecordGrant() { grant_time_ = GetTime(); }

 private:
  Time GetTime() const { return server_.runtime.GetTime(); }
  bool MayStall(const QueuedTask& queued) const;

  const ServerState& server_;
  const Duration reply_timeout_ = server_.options.reply_timeout;
  const Duration late_timeout_ = server_.options.tuning.late_call_timeout;
  Time progress_time_ = GetTime() - reply_timeout_;
  Time grant_time_ = progress_time_;
  Time late_input_end_time_ = Time::min();
  bool is_timeout_confined_ = false;  // The latest one says nothing about other, healthy keys.
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_TASK_DEADLINES_H_
