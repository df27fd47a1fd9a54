// How the components of the transaction layer reach clients and other nodes.
#ifndef PAIRKV_TRANSACTION_TRANSACTION_CONTEXT_H_
#define PAIRKV_TRANSACTION_TRANSACTION_CONTEXT_H_

#include <string>

#include "protocol/operation_traits.h"
#include "transaction/bucket_evaluator.h"
#include "transaction/script_runner.h"

namespace pairkv {

class TransactionContext {
 public:
  TransactionContext(NodeContext& node, PeerNetwork& peers, Replicator& replicator,
                     Responder& responder)
      : node(node), peers(peers), replicator(replicator), responder(responder) {}

  Time GetTime() const { return node.runtime.GetTime(); }

  void Respond(const Caller& caller, const Verdict& verdict, std::string_view body = {}) {
    responder.Respond(caller, verdict, body, {});
  }
  void RefuseRoute(const Caller& caller, BucketId bucket);
  void RefuseMalformed(const Caller& caller) {
    Respond(caller, {ReplyCode::kInvalid, ErrorCode::kInvalidOperation});
  }
  // Replies once what `evaluation` has seen of `bucket` is committed and its epoch is confirmed.
  // `has_written` says whether the request appended a write.
  void RespondWhenCommitted(Bucket& bucket, const Caller& caller, const Evaluation& evaluation,
                            bool has_written);
  // The same for a read, which does not wait for the syncs of other buckets.
  void RespondConfirmed(Bucket& bucket, const Caller& caller, const Evaluation& evaluation);
  // The same for a read whose epoch needs no confirmation.
  void RespondUnconfirmed(Bucket& bucket, const Caller& caller, const Evaluation& evaluation);
  // Replies at once to an `evaluation` with one result, and returns the ProvisionalVersion that it
  // put there. Returns nullopt without a reply if the result has none.
  std::optional<uint64_t> RespondProvisionally(const Bucket& bucket, const Caller& caller,
                                               const Evaluation& evaluation);

  // The result is valid until the next call.
  std::string_view EncodeTemporary(const auto& value) {
    buffer_.Reset(kMaxIdleBufferBytes);
    Encoder(buffer_).Write(value);
    return buffer_.view();
  }
  // These two return the body of a ReplyCode::kWrongRoute to a client, and of a kConflict.
  std::string EncodeRoute(BucketId bucket) const;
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
  bool IsRoutedPrimary(NodeId peer, BucketId bucket) const;

  // If not, the kUnknown of a write carries `results`; see RequestKind::kResolve.
  bool CanStoreResults(const Bucket& bucket, std::string_view results) const {
    return results.size() <= node.memory.GetResultLimitBytes(bucket);
  }
  // Precedes an entry of `bucket` with a token's results. The bucket keeps them twice: in the
  // token's record, and among its stored results.
  Verdict AdmitTokenResults(const Bucket& bucket, size_t result_bytes) const {
    return replicator.AdmitEntry(bucket, 2 * result_bytes);
  }
  // Follows a repeated message that the primary of `bucket` answers, perhaps lazily.
  void ExpectResponse(BucketId bucket);

  NodeContext& node;
  const TransactionTuning& tuning = node.tuning.transaction;
  PeerNetwork& peers;
  Replicator& replicator;
  Responder& responder;
  BucketEvaluator evaluator{node, peers, replicator, responder};
  ScriptRunner scripts{node, evaluator};
  MemoryAccount vote_memory{node.runtime.memory_pool()};  // Of the results that homes hold.

 private:
  // Returns the CommitCallback that sends the reply.
  auto MakeResponder(const Bucket& bucket, const Caller& caller, const Evaluation& evaluation,
                     bool has_written);

  ByteBuffer buffer_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_TRANSACTION_CONTEXT_H_
