// Runs clients' requests on the buckets of which this node is the primary.
#ifndef PAIRKV_TRANSACTION_REQUEST_EXECUTOR_H_
#define PAIRKV_TRANSACTION_REQUEST_EXECUTOR_H_

#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "transaction/coordinator.h"
#include "transaction/key_lister.h"
#include "transaction/participant.h"

namespace pairkv {

class RequestExecutor {
 public:
  RequestExecutor(TransactionContext& context, LockWaiters& lock_waiters, Participant& participant,
                  Coordinator& coordinator);

  // Replies exactly once, unless the caller's channel closes first.
  void Execute(const Caller& caller, const Request& request);
  // Runs or refuses the requests that were waiting for a new route of `bucket`.
  void OnRouteChanged(BucketId bucket);

 private:
  // When a request first ran. A request that may not wait for a lock again has index 0.
  struct Arrival {
    Time time{};
    LogIndex index = 0;
  };
  // A request with its own copy of the body.
  struct SavedRequest {
    Caller caller;
    Request header;
    std::string body;

    SavedRequest(const Caller& caller, const Request& request)
        : caller(caller), header(request), body(request.body) {}
    Request GetRequest() const {
      return {header.id, header.kind, header.bucket, header.epoch, body};
    }
  };
  struct ParkedRequest {
    SavedRequest saved;
    Time deadline{};
  };

  void Admit(const Caller& caller, const Request& request, Time deadline);
  void Run(const Caller& caller, const Request& request, Bucket& bucket, const Arrival& arrival);
  void RunOperations(const Caller& caller, const Request& request, Bucket& bucket,
                     const Arrival& arrival);
  void RunPrepare(const Caller& caller, const Request& request, Bucket& bucket,
                  const Arrival& arrival);
  void HandleWriteConflict(const Caller& caller, const Request& request, Bucket& bucket,
                           const Arrival& arrival, const LockConflict& conflict,
                           OperationSpan operations);
  void Resolve(const Caller& caller, const Request& request, Bucket& bucket);
  void Inspect(const Caller& caller, const Request& request, Bucket& bucket,
               const Arrival& arrival);
  void Verify(const Caller& caller, Bucket& bucket);
  void WaitForOutcome(const Caller& caller, const Request& request, Bucket& bucket,
                      const PreparedWrite& owner, const Arrival& arrival);
  void Resume(const SavedRequest& saved, const Arrival& arrival);
  void RefuseRoute(const Caller& caller, BucketId bucket);
  void RefuseMalformed(const Caller& caller);
  void ExpireParkedRequests();

  TransactionContext& context_;
  LockWaiters& lock_waiters_;
  Participant& participant_;
  Coordinator& coordinator_;
  // In order of arrival, so that a kResolve never overtakes the attempt that it asks about.
  std::map<BucketId, std::deque<ParkedRequest>> parked_requests_;
  size_t parked_bytes_ = 0;
  std::set<std::pair<uint64_t, uint64_t>> waiting_writes_;  // Client and request IDs.
  uint64_t& request_counter_;
  Timer expiry_timer_;
  KeyLister key_lister_{context_};
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_REQUEST_EXECUTOR_H_
