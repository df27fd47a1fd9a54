// Runs the tasks of one connection and yields their replies in order.
#ifndef PAIRKV_RESP_PIPELINE_H_
#define PAIRKV_RESP_PIPELINE_H_

#include <deque>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "resp/command.h"
#include "resp/deletion_prober.h"
#include "resp/keyspace_reader.h"
#include "resp/merge.h"

namespace pairkv::resp {

// With Ordering::kConnection one call is in flight at a time. With Ordering::kKey a task starts
// once it is first in the queue of each of its keys. Either way a call carries as many of the
// following tasks as MergeGroup allows; if it does not apply, they run again in smaller groups.
//
// A task's deadline is its arrival plus RespOptions::reply_timeout. Since a long pipeline can use
// up that time in a healthy cluster, a late task still gets 300 ms, until one call times out.
// From then on the queued tasks are refused 300 ms after their deadlines.
class Pipeline {
 public:
  // `on_progress` reports that FlushReplies or Dispatch may have work; it must not call them.
  Pipeline(ServerState& server, Connection& connection, Callback on_progress);

  void AddTask(Task task);
  // Starts every task whose predecessors have ended.
  void Dispatch();
  void FlushReplies();

  // After a write has timed out with an unknown outcome, the commands that are ordered after it are
  // refused, because it could overtake them. This is the time of the latest such write.
  std::optional<Time> unknown_write_time() const { return unknown_write_time_; }
  // For the moment at which the client knows of those writes.
  void ForgetUnknownWrites();

  bool empty() const { return entries_.empty(); }
  // The caller stops reading while this holds.
  bool IsFull() const;
  size_t buffered_bytes() const { return buffered_bytes_ + entries_.size() * sizeof(Entry); }

 private:
  static constexpr Duration kLateTaskTimeout = std::chrono::milliseconds(300);

  enum class State : uint8_t { kWaiting, kRunning, kDone };

  struct Entry {
    explicit Entry(Task&& task) : task(std::move(task)) {}

    // Its `encoded_reply` ends with the replies of the following commands that need no call.
    Task task;
    Time deadline{};
    State state = State::kWaiting;
    size_t byte_count = 0;
    uint8_t conflict_count = 0;  // Of its groups without other tasks.
    bool must_run_alone = false;
    bool follows_timeout = false;
    bool is_refused = false;
    // With Ordering::kKey, once admitted: its distinct keys, and in how many of their queues it is
    // not yet first. A hash collision only adds a dependency.
    absl::InlinedVector<uint64_t, 2> key_hashes;
    size_t blocked_key_count = 0;
  };
  using Batch = absl::InlinedVector<Entry*, 1>;
  using KeyQueue = absl::InlinedVector<Entry*, 1>;

  void AddReply(std::string_view encoded_reply);
  void AdmitByKey(Entry& entry);
  // Starts `first`, together with as many of the tasks after it as possible.
  void StartEntry(Entry& first);
  void StartQuery(Entry& entry, Duration timeout);
  // `keys` is null unless the call is for the GroupScheduler.
  void Execute(Batch batch, std::vector<Operation> operations, CallOptions options,
               const GroupScheduler::Keys* keys = nullptr);
  // Returns 0 if `entry` is to be refused.
  Duration ComputeTimeout(const Entry& entry) const;

  // Unless `is_final`, the tasks of a call that did not apply run again.
  void HandleResult(const Batch& batch, const Result& result, bool is_final);
  void HandleTimeout();
  void RefuseSuccessors(const Entry& unknown_write, bool has_timed_out);
  bool FollowsUnknownWrite(const Task& task) const;
  void CommitEntry(Entry& entry, Results results);
  void FailEntry(Entry& entry, const Result& result);
  void FinishEntry(Entry& entry, std::string encoded_reply);

  // In pipeline_groups.cc.
  // Returns false if `first` is to run alone.
  bool TryStartGroup(Entry& first, Duration timeout);
  // Iterates over the tasks that may take effect directly after `first`; `position` starts at 0.
  Entry* FindMergeCandidate(const Entry& first, size_t& position);
  // A cheap necessary condition for a group with MergeGroup::ReadMode::kValidate.
  bool HasAlternatingWrites(const Entry& first);
  // Returns true if it has started a group of at most `max_count` tasks, or waits for its turn.
  bool StartMerged(Entry& first, Duration timeout, MergeGroup::ReadMode read_mode,
                   size_t max_count);
  void SplitBatch(const Batch& batch, const Result& result);
  // Returns how many tasks run alone before the next group, or 0 if a smaller group may succeed.
  size_t DrawBackoffTaskCount(const Batch& batch, const Result& result);
  // Returns the entry of an operation of `batch`, and makes `operation_index` relative to it.
  static Entry* FindOwner(const Batch& batch, size_t& operation_index);

  ServerState& server_;
  Connection& connection_;
  Callback on_progress_;
  std::deque<Entry> entries_;
  // Each of the first `admitted_count_` entries is done, or is in the queues of its keys.
  size_t admitted_count_ = 0;
  size_t running_count_ = 0;
  bool is_exclusive_call_running_ = false;
  absl::flat_hash_map<uint64_t, KeyQueue> key_queues_;
  std::deque<Entry*> ready_entries_;  // Waiting, and first in all their key queues.
  size_t merge_limit_;
  uint32_t hot_conflict_count_ = 0;  // Since the last commit of a group.
  size_t buffered_bytes_ = 0;
  Time refuse_input_until_ = Time::min();
  std::optional<Time> unknown_write_time_;
  absl::flat_hash_set<uint64_t> unknown_key_hashes_;  // Of those writes with Ordering::kKey.
  bool has_exclusive_unknown_write_ = false;
  GroupScheduler::Waiter waiter_;
  DeletionProber deletion_prober_{server_.runtime, server_.client};
  std::shared_ptr<KeyspaceReader> keyspace_reader_;
  std::shared_ptr<Pipeline*> self_;  // Callbacks hold a weak pointer to it.
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_PIPELINE_H_
