#include "resp/unknown_writes.h"

#include <algorithm>

#include "protocol/keys.h"

namespace pairkv::resp {
namespace {

constexpr size_t kMaxOpenHashCount = 50'000;

void VisitKeyHashes(const QueuedTask& write, absl::FunctionRef<void(uint64_t)> visit) {
  for (const uint64_t hash : write.moved_key_hashes) visit(hash);
  for (const Operation& operation : write.task.plan.operations) visit(HashBytes(operation.key));
}

}  // namespace

void UnknownWrites::AddWrite(const QueuedTask& write, TaskQueue& queue) {
  const std::string& token = write.task.plan.token;
  AddOpenKeys(write);
  if (!token.empty()) {
    ++reply_count_;
    if (open_tokens_.size() < kMaxOpenHashCount) open_tokens_[HashBytes(token)] = reply_count_;
  }
  if (write.pending_write_count) AddPendingWrite(write);
  if (token.empty() || !write.follows_unknown_write) opening_token_ = token;
  // Otherwise the refusals of a busy connection would keep its pipeline open forever.
  if (write.follows_unknown_write) return;
  open_pipeline_time_ = runtime_.GetTime();
  has_exclusive_write_ |= write.task.ordering == Ordering::kConnection;
  for (QueuedTask& queued : queue.tasks()) {
    queued.is_resend = false;  // It may have been sent without knowing of this reply.
    RefuseIfSuccessor(queued);
  }
}

void UnknownWrites::OnTaskArrived(QueuedTask& queued) {
  const Plan& plan = queued.task.plan;
  // A lookup leaves its token open, because a resend may follow it.
  if (!open_tokens_.empty() && !plan.token.empty() && !plan.looks_up_token) RecordResend(queued);
  RefuseIfSuccessor(queued);
}

void UnknownWrites::RecordResend(QueuedTask& queued) {
  const std::string& token = queued.task.plan.token;
  const auto entry = open_tokens_.extract(HashBytes(token));
  if (entry.empty()) return;
  queued.is_resend = true;
  if (token == opening_token_) EndPipeline();
  read_reply_count_ = std::max(read_reply_count_, entry.mapped());
  if (read_reply_count_ < reply_count_) return;
  open_tokens_ = open_keys_ = ReplyNumbers();
  blocks_open_key_ = false;
}

void UnknownWrites::RefuseIfSuccessor(QueuedTask& queued) {
  if (queued.follows_unknown_write || queued.state == QueuedTask::State::kDone) return;
  if (!FollowsPendingWrite(queued.task) && (queued.is_resend || !FollowsOpenToken(queued.task)))
    return;
  queued.is_refused = queued.follows_unknown_write = true;
  AddOpenKeys(queued);
}

bool UnknownWrites::FollowsPendingWrite(const Task& task) {
  if (!HasPendingWrite() && !open_pipeline_time_) {
    if (!writes_.empty()) writes_.clear();
    has_exclusive_write_ = blocks_other_keys_ = false;
    return false;
  }
  if (std::ranges::any_of(task.plan.operations,
                          [this](const Operation& each) { return IsKeyRefused(each); })) {
    return true;
  }
  if (!has_exclusive_write_ && task.ordering == Ordering::kKey) return false;
  if (open_pipeline_time_) return true;
  blocks_other_keys_ |= task.plan.has_writes;
  return task.plan.has_writes;
}

bool UnknownWrites::FollowsOpenToken(const Task& task) {
  if (open_keys_.empty() || !task.plan.has_writes) return false;
  const auto is_open = [this](const Operation& operation) {
    const auto entry = open_keys_.find(HashBytes(operation.key));
    return entry != open_keys_.end() && entry->second > read_reply_count_;
  };
  const bool has_open_key =
      open_keys_.size() >= kMaxOpenHashCount || std::ranges::any_of(task.plan.operations, is_open);
  blocks_open_key_ |= has_open_key && !open_pipeline_time_;
  return has_open_key;
}

void UnknownWrites::AddPendingWrite(const QueuedTask& write) {
  if (writes_.size() > cleanup_size_) {
    absl::erase_if(writes_, [this](const auto& entry) { return IsExpired(entry.second); });
    cleanup_size_ = 2 * writes_.size();
  }
  pending_counts_.push_back(write.pending_write_count);
  VisitKeyHashes(write, [&](uint64_t hash) {
    writes_[hash] = {write.pending_write_count, runtime_.GetTime()};
  });
}

void UnknownWrites::AddOpenKeys(const QueuedTask& write) {
  if (write.task.plan.token.empty() || !write.task.plan.has_writes) return;
  VisitKeyHashes(write, [this](uint64_t hash) {
    if (open_keys_.size() < kMaxOpenHashCount) open_keys_[hash] = reply_count_ + 1;
  });
}

bool UnknownWrites::HasPendingWrite() {
  while (!pending_counts_.empty() && *pending_counts_.back() == 0) pending_counts_.pop_back();
  return !pending_counts_.empty();
}

bool UnknownWrites::IsExpired(const Write& write) const {
  return *write.pending_count == 0 &&
         (!open_pipeline_time_ || runtime_.GetTime() - write.reply_time >= max_pipeline_time_);
}

bool UnknownWrites::IsKeyRefused(const Operation& operation) {
  const auto entry = writes_.find(HashBytes(operation.key));
  if (entry == writes_.end()) return false;
  if (!IsExpired(entry->second)) return true;
  writes_.erase(entry);
  return false;
}

}  // namespace pairkv::resp
