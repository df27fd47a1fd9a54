// Serves the change logs of a node's primaries, and keeps them within the retention.
#ifndef PAIRKV_SNAPSHOT_FEED_SERVER_H_
#define PAIRKV_SNAPSHOT_FEED_SERVER_H_

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "replication/replicator.h"
#include "snapshot/feed_backlog.h"
#include "snapshot/feed_messages.h"

namespace pairkv {

// With this much, the image of a full bucket is still copyable.
inline constexpr size_t kMaxBucketChangeBytes = size_t{64} << 20U;

// The change logs of a node's primaries.
struct FeedUsage {
  FeedSettings settings;  // The newest ones.
  size_t on_bucket_count = 0;
  size_t byte_count = 0;
  size_t max_bucket_bytes = 0;
  size_t limit_bytes = 0;  // The retention, unless the node has too little free memory for it.
};
FeedUsage MeasureFeedUsage(const BucketTable& buckets, const MemoryPool& pool);
// Returns true if bulk writes to `bucket` should wait for the feed's reader.
bool HasFeedBacklog(const NodeContext& context, const Bucket& bucket);
void AddFeedGauges(const BucketTable& buckets, Runtime& runtime,
                   std::map<std::string, uint64_t>& gauges);

class FeedServer {
 public:
  FeedServer(NodeContext& context, Replicator& replicator)
      : context_(context), replicator_(replicator) {}

  // A request replaces an unanswered one of its channel.
  void OnRequest(Channel& channel, const FeedRequest& request);
  void OnClose(const Channel& channel);
  void OnDurable() {
    if (context_.buckets.change_bytes() != 0) retention_timer_.Start(kRetentionCheckInterval);
  }

 private:
  static constexpr Duration kRetentionCheckInterval = std::chrono::milliseconds(50);

  // A bucket whose state the reply reveals.
  struct Answer {
    BucketId bucket = 0;
    size_t chunk_bytes = 0;  // 0 if it is for FeedReply::configured_buckets.
    bool is_valid = true;    // Its epoch has not ended before its commit.
  };
  struct PendingReply {
    Channel* channel = nullptr;
    FeedReply reply;
    std::vector<Answer> answers;
    ByteBuffer chunks;  // In the order of `answers`.
    size_t awaited_count = 0;
  };
  using PendingReplies = std::map<uint64_t, PendingReply>;

  void DropReply(const Channel& channel);
  void AdoptSettings(const FeedSettings& settings);
  void DescribeNode(const FeedRequest& request, FeedReply& reply) const;
  void ReadItems(const FeedRequest& request, PendingReplies::iterator pending);
  // Returns false if the cursor of `item` is from another history of `log`.
  bool VerifyCursor(const ChangeLog& log, const FeedRequest::Item& item);
  void AddRewindChunk(PendingReplies::iterator pending, Bucket& bucket, const FeedCursor& cursor);
  // Returns false if the primary must confirm its epoch, because the chunk says what it lacks.
  static bool AppendChunk(const Bucket& bucket, const FeedRequest::Item& item,
                          const BacklogRead& read, ByteBuffer& chunks);
  void AddAnswer(PendingReplies::iterator pending, Bucket& bucket, size_t chunk_bytes,
                 bool needs_confirmation);
  void OnCommitted(uint64_t reply_number, size_t answer_index, CommitStatus status);
  void SendReply(PendingReplies::iterator pending);
  // Takes from `due_trims_` until it has dropped `slice_bytes`, and schedules the rest.
  void TrimAcknowledged(size_t slice_bytes);
  void TrimNextSlice();
  // Drops the records that begin within `byte_count` bytes, and returns their size.
  size_t TrimChanges(Bucket& bucket, size_t byte_count);
  void EnforceRetention();

  NodeContext& context_;
  Replicator& replicator_;
  PendingReplies pending_replies_;  // At most one for each channel.
  uint64_t last_reply_number_ = 0;
  MemoryAccount account_{context_.runtime.memory_pool()};  // Of the pending chunks.
  FeedSettings checked_settings_;  // Of the last FeedUsage. They make most checks unnecessary.
  // The buckets whose records matched a cursor from that channel. A return to a copy of the files
  // ends every channel, so one scan for each is enough.
  const Channel* verified_channel_ = nullptr;
  std::vector<bool> is_verified_;
  // The acknowledged cursors of the last request. The next one repeats those that remain.
  std::vector<std::pair<BucketId, FeedCursor>> due_trims_;
  Timer trim_timer_{context_.runtime, [this] { TrimNextSlice(); }};
  Timer retention_timer_{context_.runtime, [this] { EnforceRetention(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_FEED_SERVER_H_
