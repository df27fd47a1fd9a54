// The client's protocol logic on one event loop: routing, retries and safe resends. The public
// pairkv::Client, the RESP front end, the benchmark and the simulator all use it.
#ifndef PAIRKV_CLIENT_CLIENT_CORE_H_
#define PAIRKV_CLIENT_CLIENT_CORE_H_

#include <memory>
#include <string>
#include <vector>

#include "pairkv/operation.h"
#include "protocol/client_messages.h"
#include "runtime/runtime.h"

namespace pairkv {

struct ClientCoreOptions {
  std::vector<std::string> seed_addresses;  // Native addresses of any nodes.
  std::string password;
  // Every call completes within this time.
  Duration timeout = std::chrono::milliseconds(2500);
  Duration token_retention = std::chrono::minutes(10);
  // Calls beyond this many unfinished ones fail at once with Outcome::kUnavailable.
  size_t max_pending_calls = 16'384;
};

struct CallOptions {
  // If false, a lock conflict ends the call with Outcome::kConflict. Failovers are always retried.
  bool retry_conflicts = true;
  // If not empty, the transaction applies at most once for this token. Its first outcome other
  // than kUnknown is final, and a replay returns it.
  std::string token;
  Duration timeout{};  // 0 for ClientCoreOptions::timeout.
};

// Callbacks never run inside the call that takes them. The destructor drops pending callbacks.
class ClientCore {
 public:
  using ResultCallback = absl::AnyInvocable<void(Result)>;
  using BodyCallback = absl::AnyInvocable<void(absl::StatusOr<std::string>)>;

  // Returns at once; calls wait for the first map.
  static std::unique_ptr<ClientCore> Create(Runtime& runtime, ClientCoreOptions options);
  virtual ~ClientCore() = default;

  // Runs `operations` as one atomic, strictly serializable transaction.
  virtual void Execute(std::vector<Operation> operations, CallOptions options,
                       ResultCallback done) = 0;

  // Sends a kListKeys, kCountKeys or kVerify request to the primary of `bucket`, with retries.
  virtual void QueryBucket(RequestKind kind, BucketId bucket, std::string body,
                           BodyCallback done) = 0;

  // Calls `done` once GetMap() has buckets, or with the reason after the timeout or a refusal.
  virtual void WaitForMap(absl::AnyInvocable<void(absl::Status)> done) = 0;
  virtual const ClusterMap& GetMap() const = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_CLIENT_CORE_H_
