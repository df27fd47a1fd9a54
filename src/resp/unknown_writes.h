// The writes of one connection that may still apply, although they have their reply.
#ifndef PAIRKV_RESP_UNKNOWN_WRITES_H_
#define PAIRKV_RESP_UNKNOWN_WRITES_H_

#include <memory>
#include <optional>

#include "absl/container/flat_hash_set.h"
#include "resp/task_queue.h"

namespace pairkv::resp {

// Such a write would overtake the commands that its client sent without knowing of it, and RESP
// does not show which those are. So while one is pending, no write that is ordered after it runs on
// its connection, and no read of its keys. See journal/stock-clients.md.
class UnknownWrites {
 public:
  // For CallOptions::pending_write_counts.
  const std::shared_ptr<size_t>& pending_count() const { return pending_count_; }

  // `batch` has ended with an unknown outcome. Refuses its successors in `queue`.
  void AddWrites(const Batch& batch, TaskQueue& queue, Time now);
  // Returns true if `task`, which has just arrived, must be refused.
  bool RefuseTask(const Task& task);

  // When the latest pending write got its reply, until EndPipeline. Until then even the tasks that
  // could not be overtaken are refused, so that a pipeline has no successes behind the error.
  std::optional<Time> open_pipeline_time() const { return open_pipeline_time_; }
  void EndPipeline() { open_pipeline_time_.reset(); }
  // True if a write of other keys was refused after that. It could run on a new connection.
  bool blocks_other_keys() const { return blocks_other_keys_ && *pending_count_ > 0; }

 private:
  using KeyHashes = absl::flat_hash_set<uint64_t>;

  static bool HasAnyKey(const Task& task, const KeyHashes& key_hashes);

  std::shared_ptr<size_t> pending_count_ = std::make_shared<size_t>(0);
  KeyHashes key_hashes_;
  bool has_exclusive_write_ = false;  // One has Ordering::kConnection.
  bool blocks_other_keys_ = false;
  std::optional<Time> open_pipeline_time_;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_UNKNOWN_WRITES_H_
