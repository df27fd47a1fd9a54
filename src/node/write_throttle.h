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

  // Returns true if the write `request` runs although its bucket's move is behind.
  bool TryExemptWrite(const Request& request);
  void RunDueRequests();
  void RunRequest(DelayedRequest delayed);

  NodeContext& context_;
  Replicator& replicator_;
  RunCallback run_;
  std::map<BucketId, std::deque<DelayedRequest>> queues_;
  MemoryAccount account_{context_.runtime.memory_pool()};
  size_t exempt_bytes_ = 0;  // In the interval that ends at `exemption_end_time_`.
  Time exemption_end_time_ = Time::min();
  Timer timer_{context_.runtime, [this] { RunDueRequests(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_WRITE_THROTTLE_H_
