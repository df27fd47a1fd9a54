// Delays a large write while it commits the values in parts. The write's own entry is then short,
// so no batch, sync or loop iteration holds a whole value. See journal/large-values.md.
#ifndef PAIRKV_NODE_VALUE_UPLOADER_H_
#define PAIRKV_NODE_VALUE_UPLOADER_H_

#include <deque>
#include <list>
#include <map>

#include "replication/replicator.h"

namespace pairkv {

// To the code that runs it, a delayed message is one that was slow in the network. That code checks
// the route afterwards, and its entry is correct whether or not the bucket has the uploads.
class ValueUploader {
 public:
  using RunCallback = absl::AnyInvocable<void(std::string_view message)>;

  ValueUploader(NodeContext& context, Replicator& replicator)
      : context_(context), replicator_(replicator) {}

  bool IsLarge(std::string_view operations) const { return operations.size() > max_small_bytes_; }
  // Calls `run`, now or later, with `message` or a copy of it. `operations` is a part of `message`
  // with a sequence of OperationView, of which those in `bucket` count. `session_id` is 0 for a
  // node's message.
  void RunAfterUpload(BucketId bucket, std::string_view operations, std::string_view message,
                      uint64_t session_id, RunCallback run);
  // Runs the delayed messages of `session_id` now.
  void RunDelayedMessages(uint64_t session_id);

 private:
  struct DelayedMessage {
    BucketEpoch bucket;
    uint64_t session_id = 0;
    RunCallback run;
    ByteBuffer bytes;
    std::deque<std::string_view> values;  // That are not uploaded yet. They borrow from `bytes`.
    size_t min_round_bytes = 0;
    UploadId upload_id = 0;     // Of the first value.
    size_t uploaded_bytes = 0;  // Likewise.
  };
  // The messages for the buckets with one backup. One round of parts commits at a time.
  struct Link {
    std::list<DelayedMessage> messages;
    bool is_committing = false;
    size_t round_bytes = 0;
    Duration min_round_duration = Duration::max();
  };
  struct EndedUpload {
    BucketEpoch bucket;
    UploadId id = 0;
    size_t value_bytes = 0;
    Time expiry_time{};
  };

  std::deque<std::string_view> ListLargeValues(BucketId bucket, std::string_view operations) const;
  void StartRounds();
  // Appends the next parts of the first message of `link`, whose bucket is `bucket`.
  void StartRound(Link& link, Bucket& bucket);
  // Sizes the next round by the `duration` of this one, unless `byte_count` is 0.
  void FinishRound(Link& link, size_t byte_count, Duration duration);
  // Returns the size of the part.
  size_t AppendPart(Bucket& bucket, DelayedMessage& message, size_t max_bytes);
  void RunMessage(DelayedMessage message);
  // Leaves the upload of the first value of `message`, complete or not, to DropUnusedUploads.
  void EndUpload(DelayedMessage& message);
  // Drops the uploads that no write has used, once they are too old or too large in total.
  void DropUnusedUploads();

  NodeContext& context_;
  Replicator& replicator_;
  const size_t max_small_bytes_ = context_.runtime.GetTransportTuning().max_small_frame_bytes;
  std::map<NodeId, Link> links_;
  MemoryAccount account_{context_.runtime.memory_pool()};
  std::deque<EndedUpload> ended_uploads_;  // Oldest first.
  Timer round_timer_{context_.runtime, [this] { StartRounds(); }};
  Timer expiry_timer_{context_.runtime, [this] { DropUnusedUploads(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_VALUE_UPLOADER_H_
