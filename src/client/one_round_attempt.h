// An attempt that the client coordinates itself. See journal/one-round-commit.md.
#ifndef PAIRKV_CLIENT_ONE_ROUND_ATTEMPT_H_
#define PAIRKV_CLIENT_ONE_ROUND_ATTEMPT_H_

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "absl/container/fixed_array.h"
#include "client/write_request.h"
#include "protocol/bucket_groups.h"

namespace pairkv {

// Every bucket prepares at the same time, and the attempt has committed once all have. The nodes
// can find that out by themselves, so the client may abort only after a bucket has refused.
class OneRoundAttempt {
 public:
  // Sends the prepares. Returns null, having sent nothing, if the transaction does not qualify or
  // one of its nodes is not ready. `handler` gets one reply, as from a WriteRequest. `buckets` has
  // the bucket of each operation, and contains `home`. The bucket of a token must be `home`.
  static std::unique_ptr<OneRoundAttempt> TryStart(CallContext& context,
                                                   std::span<const Operation> operations,
                                                   std::span<const BucketId> buckets, BucketId home,
                                                   bool retries_failed_check, Time node_deadline,
                                                   BucketRequest::Handler& handler);

  // Returns false once a bucket has refused.
  bool may_commit() const { return !is_aborted_; }
  // `owner` does not name the client.
  bool MayOwnLock(const ConflictBody& owner) const {
    return owner.owner_home == home_ && owner.owner_sequence == EncodeToString(sequence_);
  }
  size_t CountRefusals() const;
  // Identifies the prepare of the home, without which the attempt cannot commit.
  UnknownSends::Send DescribeSend() const;
  // See WriteRequest::HasLostEpoch.
  bool HasLostEpoch() const;
  void CancelRequests();

 private:
  struct Group {
    BucketId bucket = 0;
    uint32_t begin = 0;
    uint32_t end = 0;
  };
  using Groups = absl::InlinedVector<Group, 4>;

  enum class Vote : uint8_t { kPending, kPrepared, kRefused, kUnknown };

  struct Part final : Group, BucketRequest::Handler {
    void OnReply(const Reply& reply) override { attempt->RecordVote(*this, reply); }

    OneRoundAttempt* attempt = nullptr;
    Vote vote = Vote::kPending;
    std::optional<WriteRequest> request;
    std::string results;
  };

  OneRoundAttempt(CallContext& context, BucketId home, OperationOrder order, const Groups& groups,
                  BucketRequest::Handler& handler);

  void SendPrepares(std::span<const Operation> operations, Time node_deadline);
  void RecordVote(Part& part, const Reply& reply);
  void RecordRefusal(Part& part, const Reply& reply);
  void SendOutcome(bool is_commit, std::string_view results = {});
  void ReplyIfDecided();

  CallContext& context_;
  BucketRequest::Handler& handler_;
  const BucketId home_;
  const uint64_t sequence_;
  const OperationOrder order_;
  absl::FixedArray<Part, 3> parts_;
  const Time start_time_ = context_.now();
  std::string result_sources_;         // See PrepareOperations.
  bool retries_failed_check_ = false;  // The caller retries after any kCheckFailed.
  bool is_aborted_ = false;
  Reply reply_;  // The refusal to report, with the index in the whole transaction.
  std::string reply_body_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_ONE_ROUND_ATTEMPT_H_
