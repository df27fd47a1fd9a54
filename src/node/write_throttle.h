// Delays the writes of a bucket whose move they would otherwise outrun.
#ifndef PAIRKV_NODE_WRITE_THROTTLE_H_
#define PAIRKV_NODE_WRITE_THROTTLE_H_

#include <deque>
#include <map>
#include <string>

#include "protocol/client_messages.h"
#include "replication/replicator.h"
#include "transaction/responder.h"

namespace pairkv {

class WriteThrottle {
 public:
  using RunCallback = absl::AnyInvocable<void(const Caller&, const Request&)>;

  // `run` gets each delayed request.
  WriteThrottle(NodeContext& context, Replicator& replicator, RunCallback run)
      : context_(context), replicator_(replicator), run_(std::move(run)) {}

  // Returns false if `request` should run now.
  bool TryDelayRequest(const Caller& caller, const Request& request);
  void RunDelayedRequests(uint64_t session_id);

 private:
  struct DelayedRequest {
    Caller caller;
    Request request;
    std::string body;
    Time deadline{};
  };

  void RunDueRequests();
  void RunRequest(DelayedRequest delayed);

  NodeContext& context_;
  Replicator& replicator_;
  RunCallback run_;
  std::map<BucketId, std::deque<DelayedRequest>> queues_;
  size_t delayed_bytes_ = 0;
  Timer timer_{context_.runtime, [this] { RunDueRequests(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_WRITE_THROTTLE_H_
