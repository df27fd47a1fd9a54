#include "transaction/transaction_context.h"

#include "common/check.h"
#include "common/planted_bug.h"
#include "protocol/provisional_version.h"

namespace pairkv {

void TransactionContext::RefuseRoute(const Caller& caller, BucketId bucket) {
  node.CountEvent("requests_refused_wrong_route");
  Respond(caller, {ReplyCode::kWrongRoute}, EncodeRoute(bucket));
}

auto TransactionContext::MakeResponder(const Bucket& bucket, const Caller& caller,
                                       const Evaluation& evaluation, bool has_written) {
  const bool are_results_stored = !has_written || CanStoreResults(bucket, evaluation.body);
  return [this, caller, are_results_stored, read_point = evaluation.GetReadPoint(),
          verdict = evaluation.verdict, bucket_id = bucket.id,
          has_written](CommitStatus status, std::string_view body) {
    if (status != CommitStatus::kEpochEnded) {
      responder.Respond(caller, verdict, body, read_point);
    } else if (has_written) {
      node.CountEvent("writes_left_unknown");
      Respond(caller, {ReplyCode::kUnknown}, are_results_stored ? "" : body);
    } else {
      RefuseRoute(caller, bucket_id);
    }
  };
}

void TransactionContext::RespondWhenCommitted(Bucket& bucket, const Caller& caller,
                                              const Evaluation& evaluation, bool has_written) {
  if (IsPlanted(PlantedBug::kNoReadConfirmation) && replicator.IsCommitted(bucket)) {
    responder.Respond(caller, evaluation.verdict, evaluation.body, evaluation.GetReadPoint());
    return;
  }
  replicator.WhenCommitted(bucket, evaluation.body,
                           MakeResponder(bucket, caller, evaluation, has_written));
}

void TransactionContext::RespondConfirmed(Bucket& bucket, const Caller& caller,
                                          const Evaluation& evaluation) {
  if (IsPlanted(PlantedBug::kNoReadConfirmation)) {
    return RespondWhenCommitted(bucket, caller, evaluation, /*has_written=*/false);
  }
  replicator.WhenReadConfirmed(bucket, evaluation.body,
                               MakeResponder(bucket, caller, evaluation, /*has_written=*/false));
}

void TransactionContext::RespondUnconfirmed(Bucket& bucket, const Caller& caller,
                                            const Evaluation& evaluation) {
  if (replicator.IsCommitted(bucket) || IsPlanted(PlantedBug::kUnconfirmedUncommittedRead)) {
    responder.Respond(caller, evaluation.verdict, evaluation.body, evaluation.GetReadPoint());
    return;
  }
  replicator.WhenEntriesCommitted(bucket, evaluation.body,
                                  MakeResponder(bucket, caller, evaluation, /*has_written=*/false));
}

std::optional<uint64_t> TransactionContext::RespondProvisionally(const Bucket& bucket,
                                                                 const Caller& caller,
                                                                 const Evaluation& evaluation) {
  ResultView result;
  PAIRKV_CHECK(Decode(evaluation.body, result), "expected one result in bucket={}", bucket.id);
  const std::optional<uint64_t> version =
      ProvisionalVersion{bucket.primary_epoch, result.version}.Encode();
  if (version) {
    result.version = *version;
    Respond(caller, evaluation.verdict, EncodeTemporary(result));
  }
  return version;
}

std::string TransactionContext::EncodeRoute(BucketId bucket) const {
  return bucket < node.map.bucket_count() ? EncodeToString(node.map.GetRoute(bucket).RemoveBase())
                                          : "";
}

std::string TransactionContext::EncodeConflict(const LockConflict& conflict,
                                               OperationSpan operations) {
  node.CountEvent("lock_conflicts");
  const AttemptId& owner = conflict.owner->entry.attempt;
  const std::string_view key = operations[conflict.operation_index].key;
  evaluator.key_sampler().RecordConflict(key, node.GetUnixTimeMs());
  return EncodeToString(
      ConflictBody{.log2_write_rate = evaluator.GetWriteRate(key, /*is_write=*/true),
                   .owner_epoch = owner.epoch,
                   .owner_home = owner.home,
                   .owner_sequence = owner.is_one_round() ? EncodeToString(owner.sequence) : ""});
}

bool TransactionContext::IsRoutedPrimary(NodeId peer, BucketId bucket) const {
  if (bucket < node.map.bucket_count() && peers.IsSender(peer, node.map.GetRoute(bucket).primary)) {
    return true;
  }
  node.CountEvent("messages_from_replaced_members");
  return false;
}

void TransactionContext::ExpectResponse(BucketId bucket) {
  if (node.map.IsActive(bucket)) peers.ExpectAnswer(node.map.GetPrimaryNode(bucket));
}

}  // namespace pairkv
