// The client's protocol logic on one event loop: routing, retries and safe resends. The public
// pairkv::Client, the RESP front end, the benchmark and the simulator all use it.
#ifndef PAIRKV_CLIENT_CLIENT_CORE_H_
#define PAIRKV_CLIENT_CLIENT_CORE_H_

#include <memory>
#include <string>
#include <vector>

#include "pairkv/operation.h"
#include "policy/tuning.h"
#include "protocol/client_messages.h"
#include "protocol/credentials.h"
#include "protocol/node_key_count.h"
#include "runtime/runtime.h"

namespace pairkv {

// Which bucket coordinates a transaction. See journal/home-selection.md.
enum class HomePolicy : uint8_t {
  kHottestKey,
  // Off by default: it locks a hot key across a round trip whenever that key is not written first.
  // It saves the heat lookups; turn it on only if the application orders its keys itself.
  kFirstKey,
};

// The delay before a conflicting write is retried. See journal/conflict-backoff.md.
enum class BackoffPolicy : uint8_t {
  kRoundTrip,  // Uniform up to the observed round trip, doubling to 8 times that.
  // Retries at once. Off: it causes up to 7 times the conflicts. For idle clusters only.
  kNone,
  // Uniform up to 1 ms, doubling to 128 ms. Off: slightly fewer conflicts, but old trades wait
  // longest. For clients whose server load matters more than their worst latency.
  kExponential,
  // Reads the conflicting key, which waits for its lock. Off: no measured gain for the extra
  // request. For locks that are held for many round trips.
  kWaitForUnlock,
};

// Which calls start while the cluster is overloaded. See journal/overload.md.
enum class OverloadPolicy : uint8_t {
  kNewestFirst,
  // Starts calls in their order of arrival. Off: every call then waits for max_queue_delay, so
  // goodput is near 0. For clients without a latency objective.
  kOldestFirst,
  // Starts every call at once. Off: larger batches raise throughput, but goodput is near 0. For
  // clients that only need throughput.
  kUnlimited,
};

// Which transactions commit in one round. See journal/one-round-commit.md.
struct OneRoundOptions {
  // The limit on the client's requests in flight for each node; 0 for none of them. Above it the
  // messages share packets anyway, and a coordinator on a node takes less CPU time.
  size_t max_load = 16;
  // The limit on the heat of their keys, which stay locked while any of their pairs fails over.
  uint8_t max_heat = 0;
};

// One copy of the cluster map for several ClientCores of one Runtime and one cluster.
struct SharedMap;
std::shared_ptr<SharedMap> CreateSharedMap();

struct ClientCoreOptions {
  std::vector<std::string> seed_addresses;  // Native addresses of any nodes.
  Password password;
  // Every call completes within this time.
  Duration timeout = std::chrono::milliseconds(2500);
  Duration token_retention = std::chrono::minutes(10);
  // Calls beyond this many unfinished ones fail at once with Outcome::kUnavailable.
  size_t max_pending_calls = 16'384;
  // The most requests in flight to one (primary, backup) pair; further ones queue in the client.
  // Two-phase commits that later ones have overtaken do not count.
  size_t max_requests_per_pair = 256;
  // With this many requests in flight for each node, a read of one key asks the backup for its
  // confirmation, instead of leaving that to the primary. See journal/read-confirmation.md.
  // A read of several buckets counts two requests for each, and then uses a ReadBatch.
  size_t min_load_for_parallel_confirmation = 2;
  OneRoundOptions one_round;
  // Under sustained overload, a call that has not started after this time is refused. So is a new
  // call to one responsive pair whose queue is older than four times this.
  Duration max_queue_delay = std::chrono::milliseconds(250);
  // Connects to every node as soon as the map names it, instead of on first use. It saves each
  // first request a handshake, and is off because an idle client would hold a socket on every
  // node. Turn it on in a client that uses all nodes. See journal/route-discovery.md.
  bool connect_eagerly = false;
  HomePolicy home_policy = HomePolicy::kHottestKey;
  BackoffPolicy backoff_policy = BackoffPolicy::kRoundTrip;
  OverloadPolicy overload_policy = OverloadPolicy::kNewestFirst;
  std::shared_ptr<SharedMap> shared_map;  // Null for a private map.
  Tuning tuning;
};

struct CallOptions {
  // If false, a lock conflict ends the call with Outcome::kConflict. Failovers are always retried.
  bool retry_conflicts = true;
  // If not empty, the transaction applies at most once for this token. Its first outcome other
  // than kUnknown is final, and a replay returns it.
  std::string token;
  Duration timeout{};  // 0 for ClientCoreOptions::timeout.
  // For speculative batches, which the caller splits on failure; not for calls with a token. The
  // call ends with kConflict or kUnavailable instead of waiting for a failover or sending again.
  // An attempt without a reply is still resolved. A read that fails validation is kConflict.
  bool single_attempt = false;
  // The caller will answer a failed kCheckVersion at once with a new call that checks for the
  // returned version. The home then reserves the key for that call; see journal/reservations.md.
  // The returned value may be uncommitted, and is only valid as input to that call: its version is
  // then a ProvisionalVersion. Of several failed version checks, any may be the one reported.
  bool retries_failed_check = false;
  // Keys that the transaction does not write are validated instead of locked, so their
  // writers never conflict with it. That costs a round trip, and if one of them changes, the next
  // attempt locks them. Ignored with a token. See journal/unlocked-reads.md.
  bool validates_reads = false;
  // For a read of one bucket: the caller relies on the result only through a later kCheckVersion.
  // It saves the backup's confirmation, and may be stale; see journal/cpu-per-operation.md.
  bool is_checked_later = false;
};

// Callbacks never run inside the call that takes them. The destructor drops pending callbacks,
// and may be called from a callback.
class ClientCore {
 public:
  using ResultCallback = absl::AnyInvocable<void(Result)>;
  using BodyCallback = absl::AnyInvocable<void(absl::StatusOr<std::string>)>;
  using KeyCountCallback = absl::AnyInvocable<void(KeyCount)>;

  // Returns at once; calls wait for the first map.
  static std::unique_ptr<ClientCore> Create(Runtime& runtime, ClientCoreOptions options);
  virtual ~ClientCore() = default;

  // Runs `operations` as one atomic, strictly serializable transaction.
  virtual void Execute(std::vector<Operation> operations, CallOptions options,
                       ResultCallback done) = 0;

  // Sends a kListKeys, kCountKeys or kVerify request to the primary of `bucket`, with retries.
  virtual void QueryBucket(RequestKind kind, BucketId bucket, std::string body,
                           BodyCallback done) = 0;

  // Counts the buckets with at most `max_bucket_key_count` keys, each at some instant of the call.
  // The others come in ascending order, and are all buckets after a failure. Needs a map.
  virtual void CountKeys(uint64_t max_bucket_key_count, KeyCountCallback done) = 0;

  // Calls `done` once GetMap() has buckets, or with the reason after the timeout or a refusal.
  virtual void WaitForMap(absl::AnyInvocable<void(absl::Status)> done) = 0;
  virtual const ClusterMap& GetMap() const = 0;
  // Returns 0 for a cold key. By default, the bucket of a write's hottest key is its home.
  virtual uint8_t GetKeyHeat(std::string_view key) const = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_CLIENT_CORE_H_
