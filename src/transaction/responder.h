// What the transaction layer needs of the clients' channels.
#ifndef PAIRKV_TRANSACTION_RESPONDER_H_
#define PAIRKV_TRANSACTION_RESPONDER_H_

#include "protocol/keys.h"
#include "runtime/runtime.h"
#include "store/evaluator.h"

namespace pairkv {

// Identifies a client's request and the channel that awaits its reply.
struct Caller {
  uint64_t session_id = 0;
  uint64_t client_id = 0;
  uint64_t request_id = 0;
  Time arrival_time{};
  Time deadline = Time::max();  // See RequestDeadline.
};

class Responder {
 public:
  virtual ~Responder() = default;
  // Does nothing if the caller's channel has closed.
  virtual void Respond(const Caller& caller, const Verdict& verdict, std::string_view body,
                       const ReadPoint& read_point) = 0;
  // Returns the size of the large replies that all clients have yet to receive.
  virtual size_t GetUnsentReplyBytes() const = 0;
  // Follows a refusal for lack of memory. The channels of stalled clients close in later callbacks.
  virtual void RecordMemoryShortage() = 0;
  virtual bool IsConnected(const Caller& caller) const = 0;
  // From now on, MayPrepare is false for the one-round `attempt` and its client's earlier ones.
  virtual void Fence(const AttemptId& attempt) = 0;
  virtual bool MayPrepare(const Caller& caller, const AttemptId& attempt) const = 0;
};

// Ignores the cached time, which may be from before a pause of the process.
inline bool IsPastDeadline(const Caller& caller, const Runtime& runtime) {
  return caller.deadline != Time::max() && runtime.ReadPreciseTime() >= caller.deadline;
}

inline AttemptId MakeOneRoundId(const Caller& caller, BucketId home, uint64_t sequence) {
  return {.home = home, .sequence = sequence, .client_id = caller.client_id};
}

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_RESPONDER_H_
