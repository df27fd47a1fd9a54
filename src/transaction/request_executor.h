// Runs clients' requests on the buckets of which this node is the primary.
#ifndef PAIRKV_TRANSACTION_REQUEST_EXECUTOR_H_
#define PAIRKV_TRANSACTION_REQUEST_EXECUTOR_H_

#include "transaction/bucket_reader.h"
#include "transaction/coordinator.h"
#include "transaction/key_scanner.h"
#include "transaction/parked_work.h"
#include "transaction/participant.h"

namespace pairkv {

class RequestExecutor {
 public:
  RequestExecutor(TransactionContext& context, ParkedWork& parked_work, LockWaiters& lock_waiters,
                  BucketReader& reader, Participant& participant, Coordinator& coordinator)
      : context_(context),
        parked_work_(parked_work),
        lock_waiters_(lock_waiters),
        reader_(reader),
        participant_(participant),
        coordinator_(coordinator) {}

  // Replies exactly once, unless the caller's channel closes first or `request` has no reply.
  void ExecuteRequest(const Caller& caller, const Request& request);

 private:
  // A request for one bucket, on its way through the waits for a route and for locks.
  struct Call {
    Caller caller;
    Request request;
    Time deadline{};
    LockWait lock_wait;
  };

  // Runs `call`, or parks it until this node may be its primary.
  void AdmitCall(Call call);
  void RunCall(const Call& call, Bucket& bucket);
  // Returns a callback that has its own copy of the body of `call`, and runs it again.
  LockWaiters::ResumeCallback SaveCall(const Call& call);
  void RunOperations(const Call& call, Bucket& bucket);
  // `operations` end with an OpCode::kRunScript, which this removes.
  void RunScript(const Call& call, Bucket& home, OperationList& operations);
  // `script` is null, or follows `operations`.
  void RunWrite(const Call& call, Bucket& bucket, OperationSpan operations,
                const OperationView* script = nullptr);
  void RunStandbyRequest(const Call& call, Bucket& bucket);
  void ResolveRequest(const Call& call, Bucket& bucket);
  void ScanKeys(const Call& call, Bucket& bucket);
  void VerifyCopies(const Caller& caller, Bucket& bucket);
  void WaitForOutcome(const Call& call, const Bucket& bucket, const PreparedWrite& owner);

  TransactionContext& context_;
  ParkedWork& parked_work_;
  LockWaiters& lock_waiters_;
  BucketReader& reader_;
  Participant& participant_;
  Coordinator& coordinator_;
  KeyScanner key_scanner_{context_};
  uint64_t& request_counter_ = context_.node.runtime.counters().Get("requests");
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_REQUEST_EXECUTOR_H_
