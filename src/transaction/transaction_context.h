// What the coordinator, the participant and the request executor share.
#ifndef PAIRKV_TRANSACTION_TRANSACTION_CONTEXT_H_
#define PAIRKV_TRANSACTION_TRANSACTION_CONTEXT_H_

#include <string>
#include <vector>

#include "replication/copy_sender.h"
#include "replication/replicator.h"
#include "store/evaluator.h"
#include "transaction/committed_values.h"

namespace pairkv {

using OperationList = absl::InlinedVector<OperationView, 8>;

// Identifies a client's request and the channel that awaits its reply.
struct Caller {
  uint64_t session_id = 0;
  uint64_t client_id = 0;
  uint64_t request_id = 0;
};

class Responder {
 public:
  virtual ~Responder() = default;
  // Does nothing if the caller's channel has closed.
  virtual void Respond(const Caller& caller, const Verdict& verdict, std::string_view body,
                       uint64_t read_stamp) = 0;
  virtual bool IsConnected(const Caller& caller) const = 0;
  // From now on, MayPrepare is false for the one-round `attempt` and its client's earlier ones.
  virtual void Fence(const AttemptId& attempt) = 0;
  virtual bool MayPrepare(const Caller& caller, const AttemptId& attempt) const = 0;
};

// The first operation that names a locked key.
struct LockConflict {
  const PreparedWrite* owner = nullptr;  // Null without a conflict.
  uint32_t operation_index = 0;
};

inline AttemptId MakeOneRoundId(const Caller& caller, BucketId home, uint64_t sequence) {
  return {.home = home, .sequence = sequence, .client_id = caller.client_id};
}

bool HasWrites(OperationSpan operations);
// Returns the version that `check` expects. A provisional one of another epoch matches no key.
LogIndex ResolveCheckedVersion(const OperationView& check, const Bucket& bucket);

class TransactionContext {
 public:
  TransactionContext(NodeContext& node, PeerNetwork& peers, Replicator& replicator,
                     CopySender& copy_sender, Responder& responder)
      : node(node),
        peers(peers),
        replicator(replicator),
        copy_sender(copy_sender),
        responder(responder) {}

  LockConflict FindLockConflict(const Bucket& bucket, OperationSpan operations) const;
  // Deletes those keys of `operations` that have expired, then evaluates. No lock conflicts.
  Evaluation Evaluate(Bucket& bucket, OperationSpan operations);
  // Deletes up to `max_count` expired keys that are not locked, and returns their number.
  size_t DeleteExpiredKeys(Bucket& bucket, size_t max_count);
  // Appends a write and the result that its caller can later resolve.
  void AppendWrite(Bucket& bucket, const Caller& caller, std::string_view mutations,
                   std::string_view results, std::optional<CommitDecision> decision = {});
  StoredResult MakeResult(const Bucket& bucket, const Caller& caller,
                          std::string_view results) const;
  // Follows an entry with a result. It cannot precede it, because the results already name the
  // next index as their version.
  void LimitResultBytes(Bucket& bucket);
  // Drops stored results that are past their retention or their size limit.
  void TrimResults(Bucket& bucket);

  // Replies once what the reply has seen of `bucket` is committed and its epoch is confirmed.
  // `has_written` says whether the request appended a write.
  void RespondWhenCommitted(Bucket& bucket, const Caller& caller, const Evaluation& evaluation,
                            bool has_written);
  // The same for a read whose epoch needs no confirmation.
  void RespondUnconfirmed(Bucket& bucket, const Caller& caller, const Evaluation& evaluation);
  // Replies at once to an evaluation with one result, and returns the ProvisionalVersion that it
  // put there. Returns nullopt without a reply if the result has none.
  std::optional<uint64_t> RespondProvisionally(const Bucket& bucket, const Caller& caller,
                                               const Evaluation& evaluation);
  // Replies at once to a kGet of `key` with a value that CommittedValues has kept, if there is one.
  bool TryRespondWithKeptValue(const Bucket& bucket, const Caller& caller, std::string_view key);
  void Respond(const Caller& caller, ReplyCode code) { responder.Respond(caller, {code}, {}, 0); }
  // These two return the body of a ReplyCode::kWrongRoute and of a ReplyCode::kConflict.
  std::string EncodeRoute(BucketId bucket) const;
  std::string EncodePeerRoute(BucketId bucket) const;
  std::string EncodeConflict(const LockConflict& conflict, OperationSpan operations);

  template <typename Message>
  bool SendToPrimary(BucketId bucket, const Message& message,
                     Urgency urgency = Urgency::kImmediate) {
    const NodeId primary =
        bucket < node.map.bucket_count() ? node.map.GetPrimaryNode(bucket) : kNoNode;
    if (primary == kNoNode) return false;
    if (urgency == Urgency::kImmediate) return peers.Send(primary, message);
    peers.SendLazily(primary, message);
    return true;
  }

  // Returns true if the route of `bucket` names `peer` as its primary. A node sends a vote, an
  // acknowledgement or an outcome only in an epoch whose route names its incarnation.
  bool IsRoutedPrimary(NodeId peer, BucketId bucket) const {
    if (bucket < node.map.bucket_count() && node.map.GetPrimaryNode(bucket) == peer) return true;
    node.CountEvent("messages_from_replaced_members");
    return false;
  }

  // Follows a repeated message that the primary of `bucket` answers. Two nodes can commit in one
  // round while they are cut off from each other, so this reports a primary that stays silent.
  void ExpectAnswer(BucketId bucket);
  void ReportIfSilent(BucketId bucket);

  // Returns ResultView::heat.
  uint8_t GetHeat(std::string_view key) {
    return heat_tracker().Observe(key, /*is_write=*/false, node.GetUnixTimeMs());
  }
  HeatTracker& heat_tracker() { return evaluator_.heat_tracker(); }
  const HeatTracker& heat_tracker() const { return evaluator_.heat_tracker(); }

  NodeContext& node;
  PeerNetwork& peers;
  Replicator& replicator;
  CopySender& copy_sender;
  Responder& responder;
  CommittedValues committed_values{replicator};

 private:
  // Returns kNoNode if `bucket` is invalid or inactive.
  NodeId FindActivePrimary(BucketId bucket) const;
  // Returns the CommitCallback that sends the reply.
  auto MakeResponder(const Bucket& bucket, const Caller& caller, const Evaluation& evaluation,
                     bool has_written);
  void RespondWithResult(const Caller& caller, const Verdict& verdict, const ResultView& result);
  void AppendDeletions(Bucket& bucket, const ByteBuffer& deletions);

  Evaluator evaluator_;
  Time next_report_time_ = Time::min();
  ByteBuffer reply_body_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_TRANSACTION_CONTEXT_H_
