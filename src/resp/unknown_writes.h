// The writes of one connection that may still apply, although they have their reply.
#ifndef PAIRKV_RESP_UNKNOWN_WRITES_H_
#define PAIRKV_RESP_UNKNOWN_WRITES_H_

#include <memory>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "resp/task_queue.h"

namespace pairkv::resp {

// Refuses the tasks of `queue` that are ordered after `batch`. Returns the hashes of its keys.
absl::flat_hash_set<uint64_t> RefuseSuccessors(const Batch& batch, TaskQueue& queue);

// Such a write would overtake the commands that its client sent without knowing of it, and RESP
// does not show which those are. So while one is pending, no write that is ordered after it runs on
// its connection, and no read of its keys. See journal/stock-clients.md.
class UnknownWrites {
 public:
  // With key ordering, a pipeline counts as ended at most `max_pipeline_time` after such a reply.
  UnknownWrites(const Runtime& runtime, Duration max_pipeline_time)
      : runtime_(runtime), max_pipeline_time_(max_pipeline_time) {}

  // `batch` has ended with an unknown outcome. Refuses its successors in `queue`.
  void AddWrites(const Batch& batch, TaskQueue& queue);
  // Returns true if `task`, which has just arrived, must be refused.
  bool RefuseTask(const Task& task);

  // When the latest pending write got its reply, until EndPipeline. Until then even the tasks that
  // could not be overtaken are refused, so that a pipeline has no successes behind the error.
  std::optional<Time> open_pipeline_time() const { return open_pipeline_time_; }
  void EndPipeline() { open_pipeline_time_.reset(); }
  // True if a write of other keys was refused after that. It could run on a new connection.
  bool blocks_other_keys() { return blocks_other_keys_ && HasPendingWrite(); }
  size_t key_count() const { return writes_.size(); }

 private:
  using PendingCount = std::shared_ptr<const size_t>;

  struct Write {
    PendingCount pending_count;
    Time reply_time{};
  };

  bool HasPendingWrite();
  bool IsExpired(const Write& write) const;
  bool IsKeyRefused(const Operation& operation);

  const Runtime& runtime_;
  const Duration max_pipeline_time_;
  std::vector<PendingCount> pending_counts_;
  // By key hash. A key has one at most, because it is refused while that is pending.
  absl::flat_hash_map<uint64_t, Write> writes_;
  size_t cleanup_size_ = 0;  // Above this size, the expired entries of `writes_` are removed.
  bool has_exclusive_write_ = false;  // One has Ordering::kConnection.
  bool blocks_other_keys_ = false;
  std::optional<Time> open_pipeline_time_;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_UNKNOWN_WRITES_H_
