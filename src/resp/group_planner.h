// Chooses the tasks of one connection's next call. See journal/resp-front-end.md.
#ifndef PAIRKV_RESP_GROUP_PLANNER_H_
#define PAIRKV_RESP_GROUP_PLANNER_H_

#include <optional>
#include <variant>
#include <vector>

#include "resp/command.h"
#include "resp/merge.h"
#include "resp/task_queue.h"

namespace pairkv::resp {

// A call carries as many tasks as MergeGroup allows. If it does not apply, they run again in
// smaller groups, and finally alone. Every choice here gives the same replies.
class GroupPlanner {
 public:
  struct RunAlone {};
  struct WaitForKeys {};
  struct RunGroup {
    Batch batch;
    std::vector<Operation> operations;
    CallOptions options;
    std::optional<GroupKeys> keys;  // If the call is for the GroupScheduler.
  };
  using Choice = std::variant<RunAlone, WaitForKeys, RunGroup>;

  // `on_wake` runs when a WaitForKeys ends, and must not call the planner.
  GroupPlanner(ServerState& server, TaskQueue& queue, Callback on_wake);

  // `first` is the queue's startable task. A group reads at most `max_value_count` values.
  Choice PlanCall(QueuedTask& first, Duration timeout, size_t max_task_count,
                  size_t max_value_count);
  bool is_waiting() const { return waiter_.is_waiting(); }
  // Returns whether a group has met the keys of another connection since the previous call.
  bool TakeHasWaited() { return std::exchange(has_waited_, false); }

  void RecordCommit(const Batch& batch);
  // Arranges how the tasks of a RunGroup that did not apply run again.
  void SplitBatch(const Batch& batch, const Result& result);

 private:
  struct Limits {
    Duration timeout;
    size_t task_count;
    size_t value_count;
  };

  // A cheap necessary condition for a group with MergeGroup::ReadMode::kValidate.
  bool HasAlternatingWrites(const QueuedTask& first);
  Choice PlanGroup(QueuedTask& first, MergeGroup::ReadMode read_mode, Limits limits);
  // Returns how many tasks run alone before the next group, or 0 if a smaller group may succeed.
  size_t DrawBackoffTaskCount(const Batch& batch, const Result& result);

  ServerState& server_;
  const RespTuning& tuning_ = server_.options.tuning;
  TaskQueue& queue_;
  GroupScheduler::Waiter waiter_;
  size_t max_task_count_ = server_.options.max_merged_command_count;
  bool has_waited_ = false;
  size_t hot_conflict_count_ = 0;  // Since the last commit of a group.
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_GROUP_PLANNER_H_
