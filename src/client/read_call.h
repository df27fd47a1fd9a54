// A transaction without writes. See journal/multi-key-reads.md.
#ifndef PAIRKV_CLIENT_READ_CALL_H_
#define PAIRKV_CLIENT_READ_CALL_H_

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/read_batch.h"
#include "client/transaction_call.h"
#include "protocol/bucket_groups.h"

namespace pairkv {

// Keys of one bucket take one request. Keys of several buckets are read in parallel passes, until
// each bucket has been confirmed unchanged after the values of all others had taken effect. One
// pass is enough for values that had done so before the call. After three passes it uses locks.
class ReadCall final : public TransactionCall,
                       private BucketRequest::Handler,
                       private ReadBatch::Handler {
 public:
  ReadCall(CallContext& context, std::vector<Operation> operations, const CallOptions& options,
           ClientCore::ResultCallback done)
      : TransactionCall(context, std::move(operations), options, std::move(done)),
        is_checked_later_(options.is_checked_later) {}

  bool Validate() override;
  void Start() override;
  void Abort(ErrorCode error) override;
  bool IsEvictable() const override { return !request_.is_in_flight(); }
  bool IsUnsent() const override { return request_.is_unsent(); }

 private:
  using PassNumber = uint8_t;  // From 1; 0 is the time before the first pass.

  struct Part;
  // Allocated only for a part that is not batched, which keeps a large read's parts in the cache.
  struct PartRequest final : BucketRequest::Handler {
    PartRequest(ReadCall& call, Part& part) : call(call), part(part) {}
    void OnReply(const Reply& reply) override { call.HandlePartReply(part, reply); }

    ReadCall& call;
    Part& part;
    BucketRequest request{*this};
  };

  // The operations of one bucket.
  struct Part {
    BucketId bucket = 0;
    uint32_t begin = 0;  // In Passes::order.
    uint32_t end = 0;
    std::string_view body;
    std::string_view probe_body;  // Asks for the stamp without values. Empty until it is needed.
    // The latest epoch, with an index up to which every write had taken effect by the end of
    // `effective_pass`: the settled index at the start, and later the reply's stamp.
    SettledIndex known;
    size_t result_bytes = 0;
    PassNumber effective_pass = 0;
    PassNumber confirmed_pass = 0;  // The last that found the stored results current.
    bool is_due = true;             // The current pass lacks its answer.
    bool is_probing = false;
    std::unique_ptr<PartRequest> own_request;
  };

  struct Passes {
    OperationOrder order;
    std::string bodies;
    std::string probe_bodies;
    std::vector<Part> parts;
    std::optional<ReadBatch> batch;  // Only with enough parts.
    std::vector<OperationResult> results;
    std::optional<Result> failure;  // The one with the lowest index.
    ReplyCode retry_code = ReplyCode::kOk;
    size_t pending_count = 0;  // Of the parts with their own request, plus 1 for the batch.
    size_t result_bytes = 0;
    PassNumber number = 1;
  };

  void OnReply(const Reply& reply) override;
  bool OnBatchedReply(uint32_t part_index, Epoch epoch, const Reply& reply) override;
  void OnBatchEnded(std::span<const uint32_t> failed_indexes) override;
  void CancelRequests() override;
  void Retry() override;

  void SubmitRead(BucketRequest& request, BucketId bucket, std::string_view body);
  void SubmitPart(Part& part);
  void SplitByBucket();
  std::span<const uint32_t> GetOperationIndexes(const Part& part) const {
    return {passes_->order.data() + part.begin, part.end - part.begin};
  }
  // Points `body` of each part at its request within `bodies`.
  void EncodeParts(bool is_probe, std::string& bodies, std::string_view Part::*body);
  void PrepareWhole(BucketId home);
  void HandlePartReply(Part& part, const Reply& reply);
  void EndPendingRequest();
  // Returns false if `reply` is malformed.
  bool StorePartResults(Part& part, Epoch epoch, const Reply& reply);
  // Returns a part with the greatest `effective_pass`.
  const Part& FindNewestPart() const;
  // Sets `is_due` of each part that needs another pass, and returns false if there is none.
  bool MarkDueParts();
  void CompletePass();

  BucketRequest request_{*this};
  bool is_checked_later_;
  BucketId home_ = 0;
  std::string body_;                // Empty until the transaction is sent whole.
  std::unique_ptr<Passes> passes_;  // Null for one bucket.
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_READ_CALL_H_
