// The results of a bucket's recent writes, kept so that a client can learn the fate of an attempt
// whose reply it lost.
#ifndef PAIRKV_STORE_RESULT_LOG_H_
#define PAIRKV_STORE_RESULT_LOG_H_

#include <optional>
#include <string_view>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "store/log_entry.h"

namespace pairkv {

// A packed queue without an index: every write appends, and only a lost reply searches.
class ResultLog {
 public:
  size_t size() const { return result_count_; }
  size_t byte_count() const { return byte_count_; }

  void PrefetchEnd() const {
    if (!blocks_.empty()) blocks_.back().PrefetchSpace(kCacheLineBytes);
  }
  void Append(const StoredResult& result);
  // Searches the results stamped at or after `earliest`.
  std::optional<std::string_view> Find(uint64_t client_id, uint64_t request_id,
                                       ResultStamp earliest) const;
  // Of the newest result, even if that has been dropped.
  ResultStamp GetNewestStamp() const;
  // Returns true if no result stamped at or after `earliest` has been dropped.
  bool IsCompleteSince(ResultStamp earliest) const { return horizon_ < earliest; }

  // Counts the oldest results that are more than `retention_ms` away from `node_time_ms`, that
  // must go to leave at most `max_bytes`, or that are from before `min_epoch`.
  size_t CountDroppable(uint64_t node_time_ms, uint64_t retention_ms, size_t max_bytes,
                        Epoch min_epoch = 0) const;
  void DropOldest(size_t result_count);
  void DropNewest();  // Requires size() > 0.
  // Returns the records that DropOldest(result_count) would drop, in runs from the oldest on.
  // PrependEncoded restores one run, or returns false if `records` are malformed.
  std::vector<std::string_view> GetOldestBytes(size_t result_count) const;
  bool PrependEncoded(std::string_view records);
  // Records that any result before `epoch` may have been lost.
  void MarkIncompleteBefore(Epoch epoch) { horizon_ = {epoch, 0}; }

  // An image holds the horizon, and the bytes as a string.
  ResultStamp horizon() const { return horizon_; }
  void set_horizon(ResultStamp horizon) { horizon_ = horizon; }
  // Returns one or more bytes from `offset` on, which is below byte_count().
  std::string_view GetBytes(size_t offset) const;
  // Appends the first record of `records`. Returns its size, or 0 if there is no valid one.
  size_t AppendEncoded(std::string_view records);

 private:
  // Each record is a StoredResult followed by its size as 4 bytes, for the search from the end.
  // A block holds one or more whole records, so that a change copies no more than one block.
  absl::InlinedVector<ByteBuffer, 1> blocks_;
  size_t byte_count_ = 0;
  size_t result_count_ = 0;
  ResultStamp horizon_;  // Of the last dropped result.
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_RESULT_LOG_H_
