// A transaction without writes. See journal/multi-key-reads.md.
#ifndef PAIRKV_CLIENT_READ_CALL_H_
#define PAIRKV_CLIENT_READ_CALL_H_

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "client/read_batch.h"
#include "client/transaction_call.h"
#include "protocol/bucket_groups.h"

namespace pairkv {

// The buckets are read in parallel passes, until each has been confirmed unchanged after the values
// of all others had taken effect. One pass is enough for one bucket, and for values that had taken
// effect before the call. After three passes, all operations become one part, which takes locks.
class ReadCall final : public TransactionCall, private ReadBatch::Handler {
 public:
  using TransactionCall::TransactionCall;

  bool Validate() override;
  void Start() override;
  void Abort(ErrorCode error) override;

 private:
  using PassNumber = uint8_t;  // From 1; 0 is the time before the first pass.

  // Allocated only for a part that is not batched, which keeps a large read's parts in the cache.
  struct PartRequest final : BucketRequest::Handler {
    PartRequest(ReadCall& call, uint32_t part_index) : call(call), part_index(part_index) {}
    void OnReply(const Reply& reply) override { call.HandlePartReply(part_index, reply); }

    ReadCall& call;
    uint32_t part_index;
    BucketRequest request{*this, &call};
  };

  // The operations of one request.
  struct Part {
    BucketId bucket = 0;
    uint32_t begin = 0;  // In `order_`.
    uint32_t end = 0;
    PassNumber effective_pass = 0;
    PassNumber confirmed_pass = 0;  // The last that found the stored results current.
    bool is_due = true;             // The current pass lacks its answer.
    bool has_failed = false;        // Its latest answer was a failed check or an error.
    bool omits_values = false;      // The current pass asks only for the read stamp.
    std::string_view body;
    // The latest source, with an index up to which every write had taken effect by the end of
    // `effective_pass`: the settled index at the start, and later the reply's stamp.
    SettledIndex known;
    size_t result_bytes = 0;
    // With NeedsTimes, the Unix times of the stored results and of the latest reply, on the clock
    // of the primary. 0 if it is a node of 0.2.0.
    uint64_t result_time_ms = 0;
    uint64_t confirmed_time_ms = 0;
    std::unique_ptr<PartRequest> own_request;
  };

  bool OnBatchedReply(uint32_t part_index, const ReplySource& source, const Reply& reply) override;
  void OnBatchEnded(std::span<const uint32_t> failed_indexes) override;
  void CancelRequests() override;
  // Sends the parts that are due.
  void Retry() override;

  std::span<const uint32_t> GetOperationIndexes(const Part& part) const {
    return {order_.data() + part.begin, part.end - part.begin};
  }
  // Discards all results, and calls Start after `delay`.
  void ScheduleRestart(Duration delay);
  // Returns false if results of `byte_count` exceed their share of the MemoryPool.
  bool ChargePartialResults(size_t byte_count);
  // Returns true if each part reports the time of its evaluation, in its last result.
  bool NeedsTimes() const { return reads_ttl_ && parts_.size() > 1; }
  // Returns true if the request of `part` ends with an additional kGetTtl for that purpose.
  bool HasTimeProbe(const Part& part) const;
  void EncodeParts();
  bool ShouldBatch() const;
  void SubmitPart(uint32_t part_index);
  void HandlePartReply(uint32_t part_index, const Reply& reply);
  // Returns false if `reply` is malformed.
  bool StorePartResults(Part& part, const ReplySource& source, const Reply& reply);
  void EndPendingRequest();
  // Returns true if every operation before that of `failure_` has been evaluated.
  bool IsFailureFirst() const;
  // Returns the bucket of `failure_`, if it must be repeated with that bucket as the home.
  std::optional<BucketId> FindConfirmingHome() const;
  // Makes all operations one part, which takes locks.
  void JoinParts(BucketId home);
  // Returns a part with the greatest `effective_pass`.
  const Part& FindNewestPart() const;
  // Sets `is_due` of each part that needs another pass, and returns false if there is none.
  bool MarkDueParts();
  void CompletePass();
  // Converts the results of kGetTtl to one time at which all parts were current.
  void AlignTtls();

  OperationOrder order_;
  absl::InlinedVector<Part, 1> parts_;
  std::string bodies_;
  std::unique_ptr<ReadBatch> batch_;
  std::vector<OperationResult> results_;
  std::unique_ptr<Result> failure_;  // The one with the lowest index.
  size_t pending_count_ = 0;         // Of the parts with their own request, plus 1 for the batch.
  size_t result_bytes_ = 0;
  size_t charged_bytes_ = 0;          // In CallContext::partial_results.
  uint64_t disconnection_count_ = 0;  // Of the client, at Start.
  bool must_restart_ = false;
  bool reads_ttl_ = false;
  ReplyCode retry_code_ = ReplyCode::kOk;
  PassNumber pass_ = 1;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_READ_CALL_H_
