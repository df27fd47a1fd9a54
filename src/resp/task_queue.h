// The tasks of one connection, and the order in which they may take effect.
#ifndef PAIRKV_RESP_TASK_QUEUE_H_
#define PAIRKV_RESP_TASK_QUEUE_H_

#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "common/types.h"
#include "policy/load_shedder.h"
#include "resp/field_filter.h"
#include "resp/request_trace.h"
#include "resp/task.h"

namespace pairkv::resp {

struct QueuedTask {
  enum class State : uint8_t { kWaiting, kRunning, kDone };

  explicit QueuedTask(Task&& task) : task(std::move(task)) {}

  // `task.encoded_reply` ends with the replies of the following commands that need no call.
  Task task;
  State state = State::kWaiting;
  Time deadline{};
  Time call_time{};                // The start of the latest call that it was first in.
  bool is_outside_budget = false;  // That call is not charged to the ReplyBudget.
  bool must_run_alone = false;
  bool is_filtered = false;  // A pass of the StaleBlockFilter has included it.
  uint8_t conflict_count = 0;
  bool follows_timeout = false;  // A call of the connection timed out while this was queued.
  bool is_refused = false;
  bool follows_unknown_write = false;  // Implies `is_refused`.
  bool is_resend = false;              // Its token has got -UNKNOWN on this connection.
  LoadShedder::Ticket ticket = LoadShedder::kNoTicket;  // If its connection is multiplexed.
  Duration input_delay{};                               // Before `task.receive_time`.
  size_t byte_count = 0;
  size_t dropped_reply_bytes = 0;      // Of a read whose result did not fit into the BufferPool.
  std::optional<Time> space_deadline;  // Set when it first waits for the BufferPool.
  // With Ordering::kKey, once admitted: its distinct keys, and in how many of their queues it is
  // not yet first. A hash collision only adds a dependency.
  absl::InlinedVector<uint64_t, 2> key_hashes;
  size_t blocked_key_count = 0;
  // The keys of a write whose operations were moved into its call.
  absl::InlinedVector<uint64_t, 2> moved_key_hashes;
  // For CallOptions::pending_write_counts, in the first task of a call that may write, and in
  // all of them after an unknown outcome.
  std::shared_ptr<size_t> pending_write_count;
  std::unique_ptr<FieldFilter> field_filter;
  RequestTrace trace;
};

// The tasks of one call, in order.
using Batch = absl::InlinedVector<QueuedTask*, 1>;

// A task with Ordering::kConnection starts once all earlier ones are done, and no other starts
// while it runs. One with Ordering::kKey starts once it is first in the queue of each of its keys.
class TaskQueue {
 public:
  // The reference is valid until FlushReplies has taken the task's reply.
  QueuedTask& AddTask(Task&& task);
  // Appends to the reply of the last task.
  void AppendReply(std::string_view encoded_reply);
  // Moves the replies of the leading tasks that are done to the output.
  void FlushReplies(absl::FunctionRef<ByteBuffer&()> get_output);

  // Returns a task whose predecessors are done, or null. It is returned again until it starts.
  // While more than `max_reply_bytes` of replies wait for the oldest task, only that one may start.
  QueuedTask* FindStartableTask(size_t max_reply_bytes = SIZE_MAX);
  // Iterates over the tasks that may take effect directly after `first`, a startable task, in the
  // same call. `position` starts at 0.
  QueuedTask* FindNextInGroup(const QueuedTask& first, size_t& position);

  void BeginCall(const Batch& batch);
  // Makes the tasks of `batch` wait again. Those that are not finished next will start again.
  void EndCall(const Batch& batch);
  // `queued` waits. With Ordering::kKey, its predecessors are done.
  void FinishTask(QueuedTask& queued, std::string encoded_reply);

  std::deque<QueuedTask>& tasks() { return tasks_; }
  bool empty() const { return tasks_.empty(); }
  bool has_running_call() const { return running_call_count_ > 0; }
  bool IsFull() const;
  bool IsHalfFull() const;
  size_t GetBufferedBytes() const { return byte_count_ + tasks_.size() * sizeof(QueuedTask); }

 private:
  void AdmitByKey(QueuedTask& queued);

  std::deque<QueuedTask> tasks_;
  // Each of the first `admitted_count_` tasks is done, or is in the queues of its keys.
  size_t admitted_count_ = 0;
  size_t running_call_count_ = 0;
  bool is_exclusive_call_running_ = false;
  absl::flat_hash_map<uint64_t, absl::InlinedVector<QueuedTask*, 1>> key_queues_;
  std::deque<QueuedTask*> ready_tasks_;  // Waiting, and first in all their key queues.
  size_t byte_count_ = 0;
  size_t reply_bytes_ = 0;  // The part of `byte_count_` in tasks that are done.
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_TASK_QUEUE_H_
