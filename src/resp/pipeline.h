// Runs the tasks of one connection and yields their replies in order.
#ifndef PAIRKV_RESP_PIPELINE_H_
#define PAIRKV_RESP_PIPELINE_H_

#include <memory>
#include <string>
#include <vector>

#include "resp/command.h"
#include "resp/connection_shedder.h"
#include "resp/group_planner.h"
#include "resp/keyspace_reader.h"
#include "resp/stale_block_filter.h"
#include "resp/task_deadlines.h"
#include "resp/unknown_writes.h"

namespace pairkv::resp {

class Pipeline {
 public:
  // `on_progress` reports that FlushReplies or StartTasks may have work; it must not call them.
  // `on_large_reply` must add the connection's new bytes to the BufferPool at once.
  Pipeline(ServerState& server, const SessionState& session, Connection& connection,
           Callback on_progress, Callback on_large_reply);

  void AddTask(Task&& task, Time arrival_time);
  // Starts every task whose predecessors have ended, or refuses it if `is_stopping`.
  void StartTasks(bool is_stopping);
  void FlushReplies();
  // Gives the queued tasks their whole timeout again, after the client itself has delayed them.
  void RestartDeadlines();
  // Lets no queued task start another call.
  void RefuseTasks();
  void RefuseWrites();

  // True until a write without a token, or a WATCH, has started, or a block is answered in parts.
  // Until then a client may repeat any of the commands on a new connection.
  bool is_repeatable() const { return is_repeatable_; }
  void set_repeatable(bool is_repeatable) { is_repeatable_ = is_repeatable; }
  GroupPlanner& planner() { return planner_; }
  UnknownWrites& unknown_writes() { return unknown_writes_; }
  ConnectionShedder& shedder() { return shedder_; }
  bool empty() const { return queue_.empty(); }
  bool has_running_call() const { return queue_.has_running_call(); }
  // The caller stops parsing while this holds.
  bool IsFull() const;
  size_t GetBufferedBytes() const {
    return block_replies_.size() + queue_.GetBufferedBytes() + unknown_writes_.GetBufferedBytes();
  }

 private:
  // Starts `first` with as many of the tasks after it as possible, refuses it, or begins to wait.
  // Returns false if it waits for the BacklogScheduler.
  bool StartTask(QueuedTask& first, bool is_stopping);
  void StartAdmittedTask(QueuedTask& first, Duration timeout, size_t max_task_count);
  void StartQuery(QueuedTask& queued, Duration timeout);
  void StartAlone(QueuedTask& queued, Duration timeout);
  void StartCall(GroupPlanner::RunGroup call);
  void HandleBudgetTimeout();
  // Returns the expected size of the reply if the BufferPool has no space for it, and otherwise 0.
  size_t GetShortageBytes(const QueuedTask& queued) const;
  void WaitForSpace(QueuedTask& queued, Duration timeout);
  void FlushBlockReplies();
  // Refuses the queued writes that turn out to be commands of a block whose start was lost.
  void RefuseBlockRemainder();

  void FilterFields(QueuedTask& queued, Result result);
  // Unless `is_final`, the tasks of a call that did not apply run again.
  void HandleResult(const Batch& batch, const Result& result, bool is_final);
  void HandleUnknownOutcome(const Batch& batch, ErrorCode error);
  void CommitBatch(const Batch& batch, Results results);
  void CommitTask(QueuedTask& queued, Results results);
  void FailTask(QueuedTask& queued, const Result& result);
  void FinishTask(QueuedTask& queued, Outcome outcome, std::string encoded_reply);

  ServerState& server_;
  const SessionState& session_;
  Connection& connection_;
  Callback on_progress_;
  Callback on_large_reply_;
  // The replies to MULTI and the commands after it, which precede `queue_`. If EXEC arrives with
  // them they wait for its reply, which saves a packet and a wakeup of the client.
  std::string block_replies_;
  TaskQueue queue_;
  ConnectionShedder shedder_{server_, queue_};
  TaskDeadlines deadlines_{server_};
  GroupPlanner planner_{server_, queue_, [this] { on_progress_(); }};
  StaleBlockFilter stale_blocks_{
      server_, queue_,
      [this](QueuedTask& queued, const Result& result) { FailTask(queued, result); },
      [this] {
        on_progress_();
        backlog_account_.EndCall();
      }};
  ReplyBudget::Account budget_{server_.reply_budget, [this] { on_progress_(); }};
  BacklogScheduler::Account backlog_account_{server_.backlog_scheduler, [this] {
                                               deadlines_.RecordGrant();
                                               on_progress_();
                                             }};
  Timer budget_timer_{server_.runtime, [this] { HandleBudgetTimeout(); }};
  Timer space_timer_{server_.runtime, [this] { on_progress_(); }};
  // The reply of the latest write with values predicts the next. Empty before the first.
  std::optional<size_t> write_reply_bytes_;
  UnknownWrites unknown_writes_{server_.runtime, 2 * server_.options.reply_timeout};
  bool is_repeatable_ = true;
  bool is_inside_block_ = false;  // Of the latest task.
  std::shared_ptr<void> running_query_;
  // Callbacks hold a weak pointer to it.
  std::shared_ptr<Pipeline*> self_ = std::make_shared<Pipeline*>(this);
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_PIPELINE_H_
