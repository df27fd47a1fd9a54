#include "resp/pipeline.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "protocol/keys.h"

namespace pairkv::resp {
namespace {

// Two merged groups, so that the next one is parsed while one is in flight.
constexpr size_t kMaxEntryCount = 2048;
constexpr size_t kMaxBufferedBytes = size_t{16} << 20U;
constexpr size_t kMaxRunningCount = 256;
constexpr Duration kMinTimeout = std::chrono::milliseconds(20);
// The time to read the input that has waited in the socket behind a full pipeline.
constexpr Duration kBacklogDrainTime = std::chrono::milliseconds(150);

}  // namespace

Pipeline::Pipeline(ServerState& server, Connection& connection, Callback on_progress)
    : server_(server),
      connection_(connection),
      on_progress_(std::move(on_progress)),
      merge_limit_(server.options.max_merged_command_count),
      waiter_(server.group_scheduler,
              [this](bool has_timed_out) {
                if (has_timed_out) entries_[admitted_count_].must_run_alone = true;
                on_progress_();
              }),
      self_(std::make_shared<Pipeline*>(this)) {}

bool Pipeline::IsFull() const {
  return entries_.size() >= kMaxEntryCount || buffered_bytes_ >= kMaxBufferedBytes;
}

void Pipeline::AddTask(Task task) {
  if (task.plan.operations.empty() && !task.query) return AddReply(task.encoded_reply);
  const Time now = server_.runtime.GetTime();
  Entry& entry = entries_.emplace_back(std::move(task));
  const Plan& plan = entry.task.plan;
  entry.deadline = now + server_.options.reply_timeout;
  entry.byte_count = plan.byte_count + plan.operations.size() * sizeof(Operation);
  entry.is_refused = now < refuse_input_until_ || FollowsUnknownWrite(entry.task);
  buffered_bytes_ += entry.byte_count;
}

void Pipeline::AddReply(std::string_view encoded_reply) {
  if (entries_.empty()) return connection_.GetOutput().Append(encoded_reply);
  entries_.back().task.encoded_reply.append(encoded_reply);
  entries_.back().byte_count += encoded_reply.size();
  buffered_bytes_ += encoded_reply.size();
}

void Pipeline::FlushReplies() {
  for (; !entries_.empty() && entries_.front().state == State::kDone; entries_.pop_front()) {
    connection_.GetOutput().Append(entries_.front().task.encoded_reply);
    buffered_bytes_ -= entries_.front().byte_count;
    if (admitted_count_ > 0) --admitted_count_;
  }
}

void Pipeline::Dispatch() {
  while (!is_exclusive_call_running_ && !waiter_.is_waiting()) {
    Entry* const next = admitted_count_ < entries_.size() ? &entries_[admitted_count_] : nullptr;
    if (next != nullptr && next->state == State::kDone) {
      ++admitted_count_;
    } else if (next != nullptr && next->task.ordering == Ordering::kKey && !next->task.query) {
      AdmitByKey(*next);
      ++admitted_count_;
    } else if (!ready_entries_.empty() && running_count_ < kMaxRunningCount) {
      Entry& ready = *ready_entries_.front();
      ready_entries_.pop_front();
      StartEntry(ready);
    } else if (next != nullptr && running_count_ == 0) {
      StartEntry(*next);
      is_exclusive_call_running_ = running_count_ > 0;
    } else {
      return;
    }
  }
}

void Pipeline::AdmitByKey(Entry& entry) {
  for (const Operation& operation : entry.task.plan.operations) {
    const uint64_t key_hash = HashBytes(operation.key);
    KeyQueue& queue = key_queues_[key_hash];
    if (!queue.empty() && queue.back() == &entry) continue;
    if (!queue.empty()) ++entry.blocked_key_count;
    queue.push_back(&entry);
    entry.key_hashes.push_back(key_hash);
  }
  if (entry.blocked_key_count == 0) ready_entries_.push_back(&entry);
}

Duration Pipeline::ComputeTimeout(const Entry& entry) const {
  if (entry.is_refused || server_.is_stopping) return {};
  const Duration remaining = entry.deadline - server_.runtime.GetTime();
  const Duration late_timeout = entry.follows_timeout
                                    ? std::min(kLateTaskTimeout, remaining + kLateTaskTimeout)
                                    : kLateTaskTimeout;
  const Duration timeout = std::max(remaining, late_timeout);
  return timeout < kMinTimeout ? Duration() : timeout;
}

void Pipeline::StartEntry(Entry& first) {
  Plan& plan = first.task.plan;
  if (plan.GetWatchCheckCount() > 0 && plan.watch_list->has_failed && plan.token.empty()) {
    return FailEntry(first, {.outcome = Outcome::kCheckFailed});
  }
  const Duration timeout = ComputeTimeout(first);
  if (timeout == Duration()) {
    server_.runtime.counters().Increment("resp_refused_commands");
    // An earlier send of the same token may have applied.
    return FailEntry(first,
                     {.outcome = plan.token.empty() ? Outcome::kUnavailable : Outcome::kUnknown});
  }
  if (first.task.query) return StartQuery(first, timeout);
  if (TryStartGroup(first, timeout)) return;
  for (size_t index = 0; index < plan.GetWatchCheckCount(); ++index) {
    // No key has this version. With a token the cluster must decide, in case of a replay.
    constexpr int64_t kImpossibleVersion = std::numeric_limits<int64_t>::max();
    plan.operations[index].number = plan.watch_list->has_failed
                                        ? kImpossibleVersion
                                        : static_cast<int64_t>(plan.watch_list->versions[index]);
  }
  Execute({&first}, std::move(plan.operations),
          {.retry_conflicts = plan.retry_conflicts, .token = plan.token, .timeout = timeout});
}

void Pipeline::StartQuery(Entry& entry, Duration timeout) {
  entry.state = State::kRunning;
  ++running_count_;
  keyspace_reader_ =
      KeyspaceReader::Start(server_, std::move(*entry.task.query), timeout,
                            [this, &entry](std::string encoded_reply, bool has_timed_out) {
                              --running_count_;
                              is_exclusive_call_running_ = false;
                              if (has_timed_out) HandleTimeout();
                              FinishEntry(entry, std::move(encoded_reply));
                              keyspace_reader_.reset();
                              on_progress_();
                            });
}

void Pipeline::Execute(Batch batch, std::vector<Operation> operations, CallOptions options,
                       const GroupScheduler::Keys* keys) {
  for (Entry* entry : batch) entry->state = State::kRunning;
  ++running_count_;
  auto done = [weak_self = std::weak_ptr(self_), batch = std::move(batch),
               is_speculative = options.single_attempt](const Result& result,
                                                        bool is_shared = false) {
    // An operation's failure may depend on the other tasks of its transaction.
    const bool is_final =
        !is_speculative || (batch.size() == 1 && !is_shared && HasFailedIndex(result));
    if (const auto self = weak_self.lock()) (*self)->HandleResult(batch, result, is_final);
  };
  if (DeletionProber::IsApplicable(operations, options)) {
    deletion_prober_.Execute(std::move(operations), std::move(options), std::move(done));
  } else if (keys != nullptr) {
    server_.group_scheduler.Execute(*keys, std::move(operations), std::move(options),
                                    std::move(done));
  } else {
    server_.client.Execute(std::move(operations), std::move(options), std::move(done));
  }
}

void Pipeline::HandleResult(const Batch& batch, const Result& result, bool is_final) {
  --running_count_;
  is_exclusive_call_running_ = false;
  on_progress_();
  const bool is_conflict_retried = is_final && batch[0]->task.plan.retry_conflicts;
  const bool is_stalled = result.outcome == Outcome::kUnavailable ||
                          result.outcome == Outcome::kUnknown ||
                          (result.outcome == Outcome::kConflict && is_conflict_retried);
  const bool has_timed_out =
      is_stalled && server_.runtime.GetTime() + kLateTaskTimeout >= batch[0]->deadline;
  if (has_timed_out) HandleTimeout();

  if (result.outcome == Outcome::kCommitted) {
    if (batch.size() > 1) hot_conflict_count_ = 0;
    Results results = result.results;
    for (Entry* entry : batch) {
      const size_t count = batch.size() == 1 ? results.size() : entry->task.plan.operations.size();
      CommitEntry(*entry, results.first(count));
      results.remove_prefix(count);
    }
    merge_limit_ =
        std::min(merge_limit_ + 1 + batch.size() / 4, server_.options.max_merged_command_count);
  } else if (result.outcome == Outcome::kUnknown) {
    RefuseSuccessors(*batch[0], has_timed_out);
    for (Entry* entry : batch) {
      const Plan& plan = entry->task.plan;
      const bool may_apply = plan.has_writes || !plan.token.empty();
      FailEntry(*entry, {.outcome = may_apply ? Outcome::kUnknown : Outcome::kUnavailable});
    }
  } else if (is_final) {
    FailEntry(*batch[0], result);
  } else {
    SplitBatch(batch, result);
  }
}

void Pipeline::HandleTimeout() {
  if (IsFull()) refuse_input_until_ = server_.runtime.GetTime() + kBacklogDrainTime;
  for (Entry& entry : entries_) entry.follows_timeout = true;
}

// The write may still apply, and would then overtake the commands that the client sent before it
// could know. Refusing them keeps the order.
void Pipeline::RefuseSuccessors(const Entry& unknown_write, bool has_timed_out) {
  // A call that ends before its timeout has no request in flight.
  if (has_timed_out) {
    unknown_write_time_ = server_.runtime.GetTime();
    unknown_key_hashes_.insert(unknown_write.key_hashes.begin(), unknown_write.key_hashes.end());
    has_exclusive_unknown_write_ |= unknown_write.key_hashes.empty();
  }
  for (const uint64_t key_hash : unknown_write.key_hashes) {
    for (Entry* entry : key_queues_[key_hash]) entry->is_refused = true;
  }
  for (size_t index = admitted_count_; index < entries_.size(); ++index) {
    entries_[index].is_refused = true;
  }
}

bool Pipeline::FollowsUnknownWrite(const Task& task) const {
  if (!unknown_write_time_) return false;
  return has_exclusive_unknown_write_ || task.ordering == Ordering::kConnection ||
         std::ranges::any_of(task.plan.operations, [this](const Operation& operation) {
           return unknown_key_hashes_.contains(HashBytes(operation.key));
         });
}

void Pipeline::ForgetUnknownWrites() {
  unknown_write_time_.reset();
  unknown_key_hashes_.clear();
  has_exclusive_unknown_write_ = false;
}

void Pipeline::CommitEntry(Entry& entry, Results results) {
  const Plan& plan = entry.task.plan;
  if (plan.watch_list && !plan.is_multi) {
    for (size_t index = 0; index < results.size(); ++index) {
      plan.watch_list->versions[plan.watch_offset + index] = results[index].version;
    }
  }
  // The next reply in order skips the scratch buffer, which saves two copies and an allocation.
  FlushReplies();
  ReplyWriter writer(&entry == &entries_.front() ? connection_.GetOutput() : server_.scratch,
                     entry.task.protocol);
  WriteCommittedReply(plan, results, writer);
  FinishEntry(entry, server_.TakeScratch());
}

void Pipeline::FailEntry(Entry& entry, const Result& result) {
  const Plan& plan = entry.task.plan;
  if (plan.watch_list) plan.watch_list->has_failed = true;
  ReplyWriter writer(server_.scratch, entry.task.protocol);
  WriteFailedReply(plan, result, writer);
  FinishEntry(entry, server_.TakeScratch());
  on_progress_();
}

void Pipeline::FinishEntry(Entry& entry, std::string encoded_reply) {
  entry.state = State::kDone;
  entry.task.plan.operations.clear();
  encoded_reply.append(entry.task.encoded_reply);
  buffered_bytes_ += encoded_reply.size() - entry.byte_count;
  entry.byte_count = encoded_reply.size();
  entry.task.encoded_reply = std::move(encoded_reply);
  for (const uint64_t key_hash : entry.key_hashes) {
    const auto iterator = key_queues_.find(key_hash);
    KeyQueue& queue = iterator->second;
    queue.erase(queue.begin());
    if (queue.empty()) {
      key_queues_.erase(iterator);
    } else if (--queue[0]->blocked_key_count == 0 && queue[0]->state == State::kWaiting) {
      ready_entries_.push_back(queue[0]);
    }
  }
}

}  // namespace pairkv::resp
