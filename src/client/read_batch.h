// Reads of single keys in many buckets, with one request for each node. That request carries the
// node's reads as a primary and its confirmations as a backup. See journal/multi-key-reads.md.
#ifndef PAIRKV_CLIENT_READ_BATCH_H_
#define PAIRKV_CLIENT_READ_BATCH_H_

#include <span>
#include <string_view>

#include "absl/container/fixed_array.h"
#include "absl/container/inlined_vector.h"
#include "client/dispatcher.h"

namespace pairkv {

class ReadBatch {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // `reply` has the code kOk and a committed value, whose epoch may not be confirmed yet. Returns
    // false if it is malformed.
    virtual bool OnBatchedReply(uint32_t read_id, Epoch epoch, const Reply& reply) = 0;
    // The reads that are not in `failed_ids` were answered and confirmed. The batch is empty again.
    virtual void OnBatchEnded(std::span<const uint32_t> failed_ids) = 0;
  };

  ReadBatch(Dispatcher& dispatcher, Handler& handler);

  // `operations` is the encoded sequence of one operation. Returns false if the pair of `bucket`
  // is not expected to answer.
  bool TryAdd(uint32_t read_id, BucketId bucket, std::string_view operations);
  // Returns false if the batch is empty.
  bool Submit();
  void Cancel();

 private:
  struct Read {
    uint32_t id = 0;
    Epoch epoch = 0;
    NodeId backup = kNoNode;
    bool is_answered = false;
  };

  struct NodeRequest final : BucketRequest::Handler {
    void OnReply(const Reply& reply) override { batch->HandleReply(*this, reply); }

    ReadBatch* batch = nullptr;
    BucketId last_bucket = 0;  // The dispatcher follows its route.
    bool is_usable = false;
    bool is_confirmed = false;
    ByteBuffer body;
    absl::InlinedVector<Read, 8> reads;
    BucketRequest request{*this};
  };

  void AddItem(NodeRequest& node, const Route& route, std::string_view operations);
  void HandleReply(NodeRequest& node, const Reply& reply);
  void Finish();

  Dispatcher& dispatcher_;
  Handler& handler_;
  absl::FixedArray<NodeRequest, 0> nodes_;  // Indexed by node ID.
  size_t pending_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_READ_BATCH_H_
