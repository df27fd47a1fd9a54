// A transaction without writes. See journal/multi-key-reads.md.
#ifndef PAIRKV_CLIENT_READ_CALL_H_
#define PAIRKV_CLIENT_READ_CALL_H_

#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/transaction_call.h"

namespace pairkv {

// Keys of one bucket take one request. Keys of several buckets are read in parallel passes until
// two consecutive passes agree; after two disagreements they are read under locks.
class ReadCall final : public TransactionCall, private BucketRequest::Handler {
 public:
  ReadCall(CallContext& context, std::vector<Operation> operations, const CallOptions& options,
           ClientCore::ResultCallback done)
      : TransactionCall(context, std::move(operations), options, std::move(done)),
        is_checked_later_(options.is_checked_later) {}

  bool Validate() override;
  void Start() override;
  void Abort(ErrorCode error) override;
  bool IsEvictable() const override { return !request_.is_in_flight(); }

 private:
  // The operations of one bucket.
  struct Part final : BucketRequest::Handler {
    Part(ReadCall& owner, BucketId part_bucket) : call(owner), bucket(part_bucket) {}
    void OnReply(const Reply& reply) override { call.HandlePartReply(*this, reply); }

    ReadCall& call;
    BucketId bucket;
    std::vector<size_t> indexes;
    std::string body;
    BucketRequest request{*this};
    bool has_answer = false;  // In the current pass.
    Epoch epoch = 0;
    uint64_t read_stamp = 0;
  };

  struct Passes {
    std::list<Part> parts;
    std::vector<OperationResult> results;
    std::optional<Result> failure;        // The one with the lowest index.
    std::optional<size_t> changed_index;  // An operation whose bucket differs from the last pass.
    ReplyCode retry_code = ReplyCode::kOk;
    size_t pending_count = 0;
    size_t result_bytes = 0;
    uint32_t completed_count = 0;
  };

  void OnReply(const Reply& reply) override;
  void CancelRequests() override;
  void Retry() override;

  void SubmitRead(BucketRequest& request, BucketId bucket, std::string_view body);
  void SplitByBucket();
  void PrepareWhole(BucketId home);
  void HandlePartReply(Part& part, const Reply& reply);
  bool StorePartResults(Part& part, const Reply& reply);
  void CompletePass();

  BucketRequest request_{*this};
  bool is_checked_later_;
  BucketId home_ = 0;
  std::string body_;                // Empty until the transaction is sent whole.
  std::unique_ptr<Passes> passes_;  // Null for one bucket.
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_READ_CALL_H_
