#include "resp/unknown_writes.h"

#include <algorithm>

#include "protocol/keys.h"

namespace pairkv::resp {

absl::flat_hash_set<uint64_t> RefuseSuccessors(const Batch& batch, TaskQueue& queue) {
  const bool is_exclusive = batch[0]->task.ordering == Ordering::kConnection;
  absl::flat_hash_set<uint64_t> hashes;
  for (const QueuedTask* write : batch) {
    hashes.insert(write->moved_key_hashes.begin(), write->moved_key_hashes.end());
    for (const Operation& each : write->task.plan.operations) hashes.insert(HashBytes(each.key));
  }
  const auto has_written_key = [&](const Operation& operation) {
    return hashes.contains(HashBytes(operation.key));
  };
  for (QueuedTask& queued : queue.tasks()) {
    queued.is_refused = queued.is_refused || is_exclusive ||
                        queued.task.ordering == Ordering::kConnection ||
                        std::ranges::any_of(queued.task.plan.operations, has_written_key);
  }
  return hashes;
}

void UnknownWrites::AddWrites(const Batch& batch, TaskQueue& queue) {
  const absl::flat_hash_set<uint64_t> hashes = RefuseSuccessors(batch, queue);
  const PendingCount pending_count = batch[0]->pending_write_count;
  if (!pending_count) return;
  if (writes_.size() > cleanup_size_) {
    absl::erase_if(writes_, [this](const auto& entry) { return IsExpired(entry.second); });
    cleanup_size_ = 2 * writes_.size();
  }
  open_pipeline_time_ = runtime_.GetTime();
  pending_counts_.push_back(pending_count);
  for (const uint64_t hash : hashes) writes_[hash] = {pending_count, runtime_.GetTime()};
  has_exclusive_write_ |= batch[0]->task.ordering == Ordering::kConnection;
}

bool UnknownWrites::RefuseTask(const Task& task) {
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
