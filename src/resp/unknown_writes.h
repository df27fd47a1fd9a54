// The writes of one connection that got -UNKNOWN, and the later commands that must not pass them.
#ifndef PAIRKV_RESP_UNKNOWN_WRITES_H_
#define PAIRKV_RESP_UNKNOWN_WRITES_H_

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "resp/task_queue.h"

namespace pairkv::resp {

// Such a write can apply late in two ways, and RESP does not show which commands were sent without
// knowing of it. While its request is *pending*, no write that is ordered after it runs, and no
// read of its keys. While its token is *open*, so that a resend may apply it, no other write of its
// keys runs. See journal/tokens-by-default.md.
class UnknownWrites {
 public:
  // With key ordering, a pipeline counts as ended at most `max_pipeline_time` after such a reply.
  UnknownWrites(const Runtime& runtime, Duration max_pipeline_time)
      : runtime_(runtime), max_pipeline_time_(max_pipeline_time) {}

  // `write` gets -UNKNOWN, whether it was sent or not. Refuses its successors in `queue`.
  void AddWrite(const QueuedTask& write, TaskQueue& queue);
  // Refuses `queued`, which has just arrived, if it could pass such a write.
  void OnTaskArrived(QueuedTask& queued);

  // When the latest such write got its reply, until EndPipeline. Until then even the tasks that
  // could not be overtaken are refused, so that a pipeline has no successes behind the error.
  std::optional<Time> open_pipeline_time() const { return open_pipeline_time_; }
  void EndPipeline() { open_pipeline_time_.reset(); }
  // True if a write was refused after that, and could run on a new connection.
  bool IsConnectionBlocked() {
    return blocks_open_key_ || (blocks_other_keys_ && HasPendingWrite());
  }
  // True if no task would be refused.
  bool IsClear() { return !open_pipeline_time_ && open_tokens_.empty() && !HasPendingWrite(); }
  size_t key_count() const { return writes_.size(); }
  size_t GetBufferedBytes() const {
    return (open_keys_.capacity() + open_tokens_.capacity()) * sizeof(ReplyNumbers::value_type);
  }

 private:
  using PendingCount = std::shared_ptr<const size_t>;
  using ReplyNumbers = absl::flat_hash_map<uint64_t, uint64_t>;  // By the hash of a key or token.

  struct Write {
    PendingCount pending_count;
    Time reply_time{};
  };

  void RefuseIfSuccessor(QueuedTask& queued);
  void RecordResend(QueuedTask& queued);
  bool FollowsPendingWrite(const Task& task);
  bool FollowsOpenToken(const Task& task);
  void AddPendingWrite(const QueuedTask& write);
  void AddOpenKeys(const QueuedTask& write);
  bool HasPendingWrite();
  bool IsExpired(const Write& write) const;
  bool IsKeyRefused(const Operation& operation);

  const Runtime& runtime_;
  const Duration max_pipeline_time_;
  std::vector<PendingCount> pending_counts_;
  // By key hash. A key has one at most, because it is refused while that is pending.
  absl::flat_hash_map<uint64_t, Write> writes_;
  size_t cleanup_size_ = 0;  // Above this size, the expired entries of `writes_` are removed.
  // The -UNKNOWN replies of tokens are numbered. No library resends on the same connection, so a
  // resend shows that the application has read its token's reply, and all before it.
  uint64_t reply_count_ = 0;
  uint64_t read_reply_count_ = 0;  // At most `reply_count_`.
  ReplyNumbers open_tokens_;
  ReplyNumbers open_keys_;            // Once it is full, it stands for all keys.
  std::string opening_token_;         // Its resend ends the open pipeline.
  bool has_exclusive_write_ = false;  // One has Ordering::kConnection.
  bool blocks_other_keys_ = false;
  bool blocks_open_key_ = false;
  std::optional<Time> open_pipeline_time_;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_UNKNOWN_WRITES_H_
