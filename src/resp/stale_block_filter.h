// Ends the blocks in a connection's backlog whose version checks can no longer hold. See
// journal/gateway-overload.md.
#ifndef PAIRKV_RESP_STALE_BLOCK_FILTER_H_
#define PAIRKV_RESP_STALE_BLOCK_FILTER_H_

#include <memory>

#include "resp/command.h"
#include "resp/task_queue.h"

namespace pairkv::resp {

// In the default ordering each failed block costs its connection several round trips, and a longer
// backlog has more of them. But versions only grow. So a block that starts by checking for an older
// version than the key has will fail at any position in the order, and has no effect on other
// commands. A *pass* finds such blocks with concurrent reads, and runs them concurrently.
class StaleBlockFilter {
 public:
  using FailureCallback = absl::AnyInvocable<void(QueuedTask& queued, const Result& result)>;

  // `on_failure` must finish its task. `on_end` runs after a pass, and must not use the filter.
  StaleBlockFilter(ServerState& server, TaskQueue& queue, FailureCallback on_failure,
                   Callback on_end)
      : server_(server),
        queue_(queue),
        on_failure_(std::move(on_failure)),
        on_end_(std::move(on_end)) {}

  // A group has failed a check.
  void RecordFailure() { remaining_pass_count_ = kMaxEmptyPassCount; }
  // Starts a pass if that is useful before a call of at most `max_task_count` tasks. `first` is the
  // startable task, has Ordering::kConnection, and has `timeout` left.
  bool TryStartPass(QueuedTask& first, Duration timeout, size_t max_task_count);
  // Meanwhile no task may start or finish, because the pass has pointers to them.
  bool is_running() const { return pass_ != nullptr; }

 private:
  static constexpr int kMaxEmptyPassCount = 2;

  void ReadVersions(QueuedTask& block, size_t check_count);
  void RunStaleBlock(QueuedTask& block);
  // `done` runs unless the pass has ended.
  void Execute(std::vector<Operation> operations, CallOptions options,
               ClientCore::ResultCallback done);
  void EndPass();

  ServerState& server_;
  TaskQueue& queue_;
  FailureCallback on_failure_;
  Callback on_end_;
  int remaining_pass_count_ = 0;
  std::shared_ptr<size_t> pass_;  // Its number of running calls.
  // A stalled key of a later task must not delay the earlier ones for long.
  Timer stall_timer_{server_.runtime, [this] { EndPass(); }};
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_STALE_BLOCK_FILTER_H_
