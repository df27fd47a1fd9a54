// The writes of one connection that may still apply, although they have their reply.
#ifndef PAIRKV_RESP_UNKNOWN_WRITES_H_
#define PAIRKV_RESP_UNKNOWN_WRITES_H_

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "protocol/keys.h"
#include "resp/task_queue.h"

namespace pairkv::resp {

// Such a write would overtake the commands that its client sent without knowing of it, so those are
// refused.
class UnknownWrites {
 public:
  void AddWrite(const QueuedTask& write) {
    key_hashes_.insert(write.key_hashes.begin(), write.key_hashes.end());
    has_exclusive_write_ |= write.key_hashes.empty();
  }

  // Returns true if `task` must take effect after one of the writes.
  bool PrecedeTask(const Task& task) const {
    if (has_exclusive_write_ || key_hashes_.empty()) return has_exclusive_write_;
    return task.ordering == Ordering::kConnection ||
           std::ranges::any_of(task.plan.operations, [this](const Operation& operation) {
             return key_hashes_.contains(HashBytes(operation.key));
           });
  }

 private:
  absl::flat_hash_set<uint64_t> key_hashes_;  // Of the writes with Ordering::kKey.
  bool has_exclusive_write_ = false;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_UNKNOWN_WRITES_H_
