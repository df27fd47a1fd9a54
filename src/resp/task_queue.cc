#include "resp/task_queue.h"

#include <algorithm>

#include "common/check.h"
#include "protocol/keys.h"

namespace pairkv::resp {
namespace {

using State = QueuedTask::State;

// Two merged groups, so that the next one is parsed while one is in flight.
constexpr size_t kMaxTaskCount = 2048;
constexpr size_t kMaxQueuedBytes = size_t{16} << 20U;
constexpr size_t kMaxRunningCallCount = 256;

void ChangeState(QueuedTask& queued, State old_state, State new_state) {
  PAIRKV_CHECK(queued.state == old_state, "a task is in state {} instead of {}",
               static_cast<int>(queued.state), static_cast<int>(old_state));
  queued.state = new_state;
}

}  // namespace

QueuedTask& TaskQueue::AddTask(Task&& task) {
  QueuedTask& queued = tasks_.emplace_back(std::move(task));
  const Plan& plan = queued.task.plan;
  queued.byte_count = plan.byte_count + plan.operations.size() * sizeof(Operation);
  byte_count_ += queued.byte_count;
  queued.trace.RecordKeys(plan.operations);
  return queued;
}

void TaskQueue::AppendReply(std::string_view encoded_reply) {
  tasks_.back().task.encoded_reply.append(encoded_reply);
  tasks_.back().byte_count += encoded_reply.size();
  byte_count_ += encoded_reply.size();
  if (tasks_.back().state == State::kDone) reply_bytes_ += encoded_reply.size();
}

void TaskQueue::FlushReplies(absl::FunctionRef<ByteBuffer&()> get_output) {
  for (; !tasks_.empty() && tasks_.front().state == State::kDone; tasks_.pop_front()) {
    get_output().Append(tasks_.front().task.encoded_reply);
    byte_count_ -= tasks_.front().byte_count;
    reply_bytes_ -= tasks_.front().byte_count;
    if (admitted_count_ > 0) --admitted_count_;
  }
}

bool TaskQueue::IsFull() const {
  return tasks_.size() >= kMaxTaskCount || byte_count_ >= kMaxQueuedBytes;
}

bool TaskQueue::IsHalfFull() const { return tasks_.size() >= kMaxTaskCount / 2; }

QueuedTask* TaskQueue::FindStartableTask(size_t max_reply_bytes) {
  if (is_exclusive_call_running_) return nullptr;
  for (; admitted_count_ < tasks_.size(); ++admitted_count_) {
    QueuedTask& next = tasks_[admitted_count_];
    if (next.state == State::kDone) continue;
    if (next.task.ordering != Ordering::kKey || next.task.query) break;
    AdmitByKey(next);
  }
  if (!ready_tasks_.empty()) {
    if (reply_bytes_ > max_reply_bytes) {
      const auto oldest = std::ranges::find(ready_tasks_, &tasks_.front());
      if (oldest == ready_tasks_.end()) return nullptr;
      std::rotate(ready_tasks_.begin(), oldest, oldest + 1);
    }
    return running_call_count_ < kMaxRunningCallCount ? ready_tasks_.front() : nullptr;
  }
  const bool may_start = running_call_count_ == 0 && admitted_count_ < tasks_.size();
  return may_start ? &tasks_[admitted_count_] : nullptr;
}

void TaskQueue::AdmitByKey(QueuedTask& queued) {
  for (const Operation& operation : queued.task.plan.operations) {
    const uint64_t key_hash = HashBytes(operation.key);
    auto& key_queue = key_queues_[key_hash];
    if (!key_queue.empty() && key_queue.back() == &queued) continue;
    if (!key_queue.empty()) ++queued.blocked_key_count;
    key_queue.push_back(&queued);
    queued.key_hashes.push_back(key_hash);
  }
  if (queued.blocked_key_count == 0) ready_tasks_.push_back(&queued);
}

QueuedTask* TaskQueue::FindNextInGroup(const QueuedTask& first, size_t& position) {
  if (first.key_hashes.empty()) {
    while (admitted_count_ + ++position < tasks_.size()) {
      QueuedTask& queued = tasks_[admitted_count_ + position];
      if (queued.state != State::kDone) return queued.task.query ? nullptr : &queued;
    }
    return nullptr;
  }
  const auto& key_queue = key_queues_.at(first.key_hashes[0]);
  if (++position >= key_queue.size() || key_queue[position]->key_hashes.size() > 1) return nullptr;
  return key_queue[position];
}

void TaskQueue::BeginCall(const Batch& batch) {
  PAIRKV_CHECK(!is_exclusive_call_running_, "a call starts beside an exclusive one");
  for (QueuedTask* queued : batch) ChangeState(*queued, State::kWaiting, State::kRunning);
  is_exclusive_call_running_ = batch[0]->key_hashes.empty();
  if (is_exclusive_call_running_) {
    PAIRKV_CHECK(running_call_count_ == 0, "{} calls precede an exclusive one",
                 running_call_count_);
  } else {
    PAIRKV_CHECK(!ready_tasks_.empty() && ready_tasks_.front() == batch[0], "the task is blocked");
    ready_tasks_.pop_front();
  }
  ++running_call_count_;
}

void TaskQueue::EndCall(const Batch& batch) {
  for (QueuedTask* queued : batch) ChangeState(*queued, State::kRunning, State::kWaiting);
  --running_call_count_;
  is_exclusive_call_running_ = false;
  if (!batch[0]->key_hashes.empty()) ready_tasks_.push_front(batch[0]);
}

void TaskQueue::FinishTask(QueuedTask& queued, std::string encoded_reply) {
  ChangeState(queued, State::kWaiting, State::kDone);
  queued.task.plan.operations.clear();
  encoded_reply.append(queued.task.encoded_reply);
  byte_count_ += encoded_reply.size() - queued.byte_count;
  queued.byte_count = encoded_reply.size();
  reply_bytes_ += queued.byte_count;
  queued.task.encoded_reply = std::move(encoded_reply);
  if (queued.key_hashes.empty()) return;

  const auto position = std::ranges::find(ready_tasks_, &queued);
  PAIRKV_CHECK(position != ready_tasks_.end(), "a task ends before its predecessors");
  ready_tasks_.erase(position);
  for (const uint64_t key_hash : queued.key_hashes) {
    const auto iterator = key_queues_.find(key_hash);
    auto& key_queue = iterator->second;
    key_queue.erase(key_queue.begin());
    if (key_queue.empty()) {
      key_queues_.erase(iterator);
    } else if (--key_queue[0]->blocked_key_count == 0) {
      ready_tasks_.push_back(key_queue[0]);
    }
  }
}

}  // namespace pairkv::resp
