// Reads of single keys that the client confirms at the backups. See journal/multi-key-reads.md.
//
// A later epoch starts only after the primary or the backup has fenced this one. So if both answer,
// no later epoch had started when the read was sent. That is not enough for several keys of a
// bucket, because the primary may evaluate them after it has been replaced.
#ifndef PAIRKV_CLIENT_READ_BATCH_H_
#define PAIRKV_CLIENT_READ_BATCH_H_

#include <span>
#include <string>
#include <string_view>

#include "absl/container/fixed_array.h"
#include "absl/container/inlined_vector.h"
#include "client/call.h"

namespace pairkv {

// Each node gets one request, with its reads as a primary and its confirmations as a backup.
class ReadBatch {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // `reply` has the code kOk and a committed value, whose epoch may not be confirmed yet. Returns
    // false if it is malformed.
    virtual bool OnBatchedReply(uint32_t read_id, const ReplySource& source,
                                const Reply& reply) = 0;
    // The reads that are not in `failed_ids` were answered and confirmed. May destroy the batch.
    virtual void OnBatchEnded(std::span<const uint32_t> failed_ids) = 0;
  };

  struct Read {
    uint32_t id = 0;
    BucketId bucket = 0;
    std::string_view operations;  // An encoded sequence, all on one key.
    // The batch sets the rest.
    Epoch epoch = 0;
    uint16_t primary_index = 0;  // These two are indexes of node requests.
    uint16_t backup_index = 0;
    bool is_answered = false;
  };
  using Reads = absl::InlinedVector<Read, 1>;

  // Returns true if both members of the pair of `bucket` are expected to answer.
  static bool CanRead(CallContext& context, BucketId bucket);

  // Sends `reads`, of which there is at least one. CanRead is true of each.
  ReadBatch(CallContext& context, Handler& handler, Reads reads);
  void Cancel();

 private:
  struct NodeRequest final : BucketRequest::Handler {
    void OnReply(const Reply& reply) override { batch->HandleReply(*this, reply); }

    ReadBatch* batch = nullptr;
    BucketRequest::Content content;
    bool is_confirmed = false;
    std::string body;
    absl::InlinedVector<uint32_t, 4> read_indexes;  // Of which the node is the primary.
    BucketRequest request{*this, this};
  };

  // Sets the epoch and the indexes of each read, and returns the number of distinct nodes.
  size_t AssignNodes();
  void AddItem(NodeRequest& request, NodeId node, const Read& read, std::string_view operations);
  void HandleReply(NodeRequest& request, const Reply& reply);

  CallContext& context_;
  Handler& handler_;
  Reads reads_;
  absl::FixedArray<NodeRequest, 2> requests_;
  size_t pending_count_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_READ_BATCH_H_
