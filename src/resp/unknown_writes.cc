#include "resp/unknown_writes.h"

#include <algorithm>

#include "protocol/keys.h"

namespace pairkv::resp {

void UnknownWrites::AddWrites(const Batch& batch, TaskQueue& queue, Time now) {
  const bool is_exclusive = batch[0]->task.ordering == Ordering::kConnection;
  KeyHashes hashes;
  for (const QueuedTask* write : batch) {
    hashes.insert(write->moved_key_hashes.begin(), write->moved_key_hashes.end());
    for (const Operation& each : write->task.plan.operations) hashes.insert(HashBytes(each.key));
  }
  for (QueuedTask& queued : queue.tasks()) {
    queued.is_refused |= is_exclusive || queued.task.ordering == Ordering::kConnection ||
                         HasAnyKey(queued.task, hashes);
  }
  // A block with a token is also unknown if it was never sent.
  if (*pending_count_ == 0 && !batch[0]->task.plan.token.empty()) return;
  key_hashes_.merge(hashes);
  has_exclusive_write_ |= is_exclusive;
  open_pipeline_time_ = now;
}

bool UnknownWrites::RefuseTask(const Task& task) {
  if (*pending_count_ == 0 && !open_pipeline_time_) {
    if (!key_hashes_.empty()) key_hashes_.clear();
    has_exclusive_write_ = blocks_other_keys_ = false;
    return false;
  }
  if (HasAnyKey(task, key_hashes_)) return true;
  if (!has_exclusive_write_ && task.ordering == Ordering::kKey) return false;
  if (open_pipeline_time_) return true;
  blocks_other_keys_ |= task.plan.has_writes;
  return task.plan.has_writes;
}

bool UnknownWrites::HasAnyKey(const Task& task, const KeyHashes& key_hashes) {
  return std::ranges::any_of(task.plan.operations, [&](const Operation& operation) {
    return key_hashes.contains(HashBytes(operation.key));
  });
}

}  // namespace pairkv::resp
