// Answers SCAN and DBSIZE by querying buckets.
#ifndef PAIRKV_RESP_KEYSPACE_READER_H_
#define PAIRKV_RESP_KEYSPACE_READER_H_

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "commands/glob.h"
#include "resp/command.h"

namespace pairkv::resp {

// Queries buckets in ascending order, in parallel rounds. A SCAN that finds few keys
// skips the buckets that ClientCore::CountKeys finds empty. A SCAN cursor is (bucket << 32) | key
// hash, so it stays valid on every node and across failovers.
class KeyspaceReader : public std::enable_shared_from_this<KeyspaceReader> {
 public:
  using ReplyCallback = absl::AnyInvocable<void(std::string encoded_reply, bool has_timed_out)>;

  // Calls `done` once, within `timeout`, unless the reader is destroyed first.
  static std::shared_ptr<KeyspaceReader> Start(ServerState& server, KeyspaceQuery query,
                                               Duration timeout, ReplyCallback done);

  KeyspaceReader(ServerState& server, KeyspaceQuery query, ReplyCallback done);
  KeyspaceReader(const KeyspaceReader&) = delete;
  KeyspaceReader& operator=(const KeyspaceReader&) = delete;
  ~KeyspaceReader() { server_.runtime.Cancel(timeout_timer_); }

 private:
  void CountKeysAtomically(Duration timeout);
  bool ShouldCountKeys() const;
  void CountKeys();
  // Returns the first bucket from `bucket` on that needs a query, or the bucket count.
  size_t FindQueriedBucket(size_t bucket) const;
  void StartRound();
  void FinishRound();
  // Advances the cursor past `body`. Returns false if it is malformed.
  bool ConsumeBody(std::string_view body);
  void Finish(bool is_available);

  ServerState& server_;
  KeyspaceQuery query_;
  std::optional<commands::GlobPattern> pattern_;
  ReplyCallback done_;
  Time start_time_;
  Runtime::TimerId timeout_timer_ = 0;
  const size_t first_bucket_;
  size_t bucket_ = first_bucket_;
  uint32_t min_hash_;
  size_t round_bucket_count_;
  size_t pending_count_ = 0;
  std::vector<absl::StatusOr<std::string>> bodies_;
  size_t consumed_count_ = 0;  // Of `bodies_`.
  std::optional<std::vector<BucketId>> uncounted_buckets_;
  size_t examined_key_count_ = 0;
  std::vector<std::string> keys_;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_KEYSPACE_READER_H_
