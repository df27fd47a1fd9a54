// The client's protocol logic on one event loop: routing, retries and safe resends. The public
// pairkv::Client, the RESP front end, the benchmark and the simulator all use it.
#ifndef PAIRKV_CLIENT_CLIENT_CORE_H_
#define PAIRKV_CLIENT_CLIENT_CORE_H_

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "pairkv/operation.h"
#include "policy/tuning.h"
#include "protocol/client_messages.h"
#include "protocol/credentials.h"
#include "protocol/node_key_count.h"
#include "runtime/runtime.h"

namespace pairkv {

inline constexpr Duration kMaxCallTimeout = std::chrono::hours(24);

// Which transactions commit in one round. See journal/one-round-commit.md.
struct OneRoundOptions {
  // The limit on the client's requests in flight for each node; 0 for none of them. Above it the
  // messages share packets anyway, and a coordinator on a node takes less CPU time.
  size_t max_load = 16;
  // The limit on log2 of the writes per second of their keys, which stay locked while any of their
  // pairs fails over. Raising it saves a round on hot keys, but they then conflict, so it is 0.
  // Only tests raise it. See journal/one-round-commit.md.
  uint8_t max_log2_write_rate = 0;
};

// One copy of the cluster map for several ClientCores of one Runtime and one cluster.
struct SharedMap;
std::shared_ptr<SharedMap> CreateSharedMap();
// The sends with a token and an unknown outcome, for ClientCores of any threads of one process.
struct UnknownSendTable;
std::shared_ptr<UnknownSendTable> CreateUnknownSendTable();

struct ClientCoreOptions {
  std::vector<std::string> seed_addresses;  // Native addresses of any nodes.
  Password password;
  // Every call completes within this time.
  Duration timeout = std::chrono::milliseconds(2500);
  Duration token_retention = std::chrono::minutes(10);
  // Calls beyond this many unfinished ones fail at once with Outcome::kUnavailable.
  size_t max_pending_calls = 16'384;
  // With this many requests in flight for each node, a read of one key asks the backup for its
  // confirmation, instead of leaving that to the primary. See journal/read-confirmation.md.
  // A read of several buckets counts two requests for each, and then uses a ReadBatch.
  size_t min_load_for_parallel_confirmation = 2;
  OneRoundOptions one_round;
  // A call may wait this long for the credit of an overloaded node. See RefusalPolicy.
  Duration max_queue_delay = std::chrono::milliseconds(250);
  // Connects to every node as soon as the map names it, instead of on first use. It saves each
  // first request a handshake, and is off because an idle client would hold a socket on every
  // node. Turn it on in a client that uses all nodes. See journal/route-discovery.md.
  bool connect_eagerly = false;
  std::shared_ptr<SharedMap> shared_map;  // Null for a private map.
  // Clients that may get resends of each other's tokens must share it. Null for a private table.
  std::shared_ptr<UnknownSendTable> unknown_sends;
  Tuning tuning;
};

// What the commit of an OptimisticUpdate with a token needs to know of that update.
struct UpdateStep {
  uint64_t digest = 0;   // Identifies the request in place of its operations, which vary.
  size_t key_count = 0;  // A failure of one of this many leading checks is not final for the token.
  std::optional<Result> failure;  // If set, it is the result unless the token has one already.
  bool stores_failure = true;
};

// Consecutive operations of a call that have their own token.
struct TokenBlock {
  std::string token;
  size_t first_index = 0;
  size_t operation_count = 0;
  TokenOptions options;
};

// Shared by the calls that read versions and the later calls that start with checks of them. While
// the client has no channel, its cluster may be restored from a copy, after which versions repeat.
struct VersionOrigin {
  // Of the client, throughout the first read, or at the start of the first write.
  std::optional<uint64_t> disconnection_count;
  // The client has since lost all channels. The first check then fails, with any Result::current.
  bool is_outdated = false;
};

// Calls that count as one against ClientCoreOptions::max_pending_calls, and that get the credit of
// overloaded nodes all or not at all.
struct AdmissionGroup {
  std::optional<bool> is_admitted;  // The first call decides for all.
  std::optional<bool> has_credit;   // The first call that meets a limit decides for all.
  size_t unfinished_count = 0;
};

struct CallOptions {
  // If false, a lock conflict ends the call with Outcome::kConflict. Failovers are always retried.
  bool retry_conflicts = true;
  // If not empty, the transaction applies at most once for this token. Its first outcome other
  // than kUnknown is final, and a replay returns it.
  std::string token;
  TokenOptions token_options;
  // Ignores the operations, and returns what Client::GetTokenResult does.
  bool looks_up_token = false;
  Duration timeout{};  // 0 for ClientCoreOptions::timeout.
  // How long the request has waited before this call. An old one with a token is only replayed.
  Duration age{};
  // How long it may have waited, if that is longer. It only counts if the process stalled
  // meanwhile.
  Duration max_age{};
  // For speculative batches, which the caller splits on failure; not for calls with a token. The
  // call ends with kUnavailable instead of waiting for a failover, and with kConflict after a
  // failed validation. An attempt without a reply is still resolved, and `retry_conflicts` still
  // applies.
  bool single_attempt = false;
  // The operations are those of several independent calls. See kEndsMergedCalls.
  bool is_merged = false;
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
  // With `retries_failed_check`: the caller ignores the returned value, and reads its keys again.
  bool rereads_keys = false;
  // With a token: the caller ignores the value of a failed check. The token's record then omits a
  // large one, and a replay has ErrorCode::kResultTooLarge in its place.
  bool ignores_failed_value = false;
  // A transaction without writes runs as one with writes. It then queues for a contended key, and
  // its failure implies that the earlier checks held. It may end with kConflict or kUnknown.
  bool locks_keys = false;
  // For a call with `single_attempt` and without `token`: each of these blocks applies at most
  // once, as if it had its own call. A used token fails the call at the block's first operation,
  // and no failure is stored, so the caller then sends the blocks separately.
  std::vector<TokenBlock> token_blocks;
  // Each of these is one higher from a kUnknown result until no request of the call can apply any
  // more. The client keeps asking for that as long as one of them exists. Each write request
  // then carries a RequestDeadline.
  absl::InlinedVector<std::weak_ptr<size_t>, 1> pending_write_counts;
  std::shared_ptr<const UpdateStep> update;  // Only with a token.
  // With a token: applies nothing. Unless the token has an outcome already, it gets kCheckFailed,
  // with kImpossibleVersion as the current version.
  bool fails_unless_replayed = false;
  std::shared_ptr<VersionOrigin> version_origin;
  std::shared_ptr<AdmissionGroup> admission_group;
};

// Callbacks never run inside the call that takes them. The destructor drops pending callbacks,
// and may be called from a callback.
class ClientCore {
 public:
  using ResultCallback = absl::AnyInvocable<void(Result)>;
  using BodyCallback = absl::AnyInvocable<void(absl::StatusOr<std::string>)>;
  using KeyCountCallback = absl::AnyInvocable<void(KeyCount)>;
  using TotalCallback = absl::AnyInvocable<void(absl::StatusOr<uint64_t>)>;

  // Returns at once; calls wait for the first map.
  static std::unique_ptr<ClientCore> Create(Runtime& runtime, ClientCoreOptions options);
  virtual ~ClientCore() = default;

  // Runs `operations` as one atomic, strictly serializable transaction.
  virtual void Execute(std::vector<Operation> operations, CallOptions options,
                       ResultCallback done) = 0;

  // Sends a kScanKeys, kVerify or kRestore request to the primary of `bucket`, with retries.
  virtual void QueryBucket(RequestKind kind, BucketId bucket, std::string body,
                           BodyCallback done) = 0;

  // Counts the buckets with at most `max_bucket_key_count` keys, each at some instant of the call.
  // The others come in ascending order, and are all buckets after a failure. Needs a map.
  virtual void CountKeys(uint64_t max_bucket_key_count, KeyCountCallback done) = 0;
  // Counts the keys of all buckets at one instant of the call. Fails with kUnimplemented if a
  // primary runs release 0.2.0.
  virtual void CountKeysAtomically(Duration timeout, TotalCallback done) = 0;

  // Calls `done` once GetMap() has buckets, or with the reason after the timeout or a refusal.
  virtual void WaitForMap(absl::AnyInvocable<void(absl::Status)> done) = 0;
  virtual const ClusterMap& GetMap() const = 0;
  // Of the writes per second; 0 for a cold key. By default, the bucket of a write's hottest key is
  // its home.
  virtual uint8_t GetKeyWriteRate(std::string_view key) const = 0;
  // Returns true if a call with `key` would probably wait for a failover.
  virtual bool IsKeySuspect(std::string_view /*key*/) const { return false; }
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_CLIENT_CORE_H_
