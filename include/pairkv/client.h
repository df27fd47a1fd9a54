// The pairkv client. See docs/client.md.
#ifndef PAIRKV_CLIENT_H_
#define PAIRKV_CLIENT_H_

#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "pairkv/operation.h"
#include "pairkv/script_reply.h"
#include "pairkv/transaction.h"

namespace pairkv {

struct ClientOptions {
  std::vector<std::string> seed_addresses;  // "host:port" of the native port of any nodes.
  std::string password;
  // A PEM file. If set, connections use TLS and verify each node's certificate and name.
  std::string tls_ca_file;
  // Every call, including Connect, completes within this time.
  std::chrono::milliseconds timeout{2500};
  std::chrono::milliseconds token_retention = std::chrono::minutes(10);
  // Calls beyond this many unfinished ones fail at once with Outcome::kUnavailable. An update
  // counts once. Here and below, a call with a token gets Outcome::kUnknown instead.
  size_t max_pending_calls = 16'384;
  // A call waits for the credit of an overloaded node. Once calls have waited for longer than this
  // and their number keeps growing, those without credit fail with Outcome::kUnavailable.
  std::chrono::milliseconds max_queue_delay{250};
  // Connects to every node at the start, which saves the first request to each a handshake. It is
  // off because an idle client would hold a socket on every node. Turn it on if the client uses all
  // nodes. See journal/route-discovery.md.
  bool connect_eagerly = false;
};

struct UpdateOptions {
  // If not empty, the update applies at most once among all calls with this token, as with
  // Transaction::SetToken. A later call returns the first final result, whatever its function adds.
  // Other keys under the same token fail with ErrorCode::kTokenReused.
  std::string token;
  // For all reads and attempts together, at most 24 hours. 0 for ClientOptions::timeout.
  std::chrono::milliseconds timeout{};
  TokenOptions token_options;
};

// Thread-safe; one instance serves a whole process. Transactions are atomic and strictly
// serializable. The client follows failovers and resends by itself, and never applies a call twice.
// Calls that overlap in time may apply in any order.
class Client {
 public:
  // Runs exactly once, on the client's thread. It must not block, throw or destroy the client, and
  // may start asynchronous calls. A blocking call made from it fails with kInvalidOperation.
  using ResultCallback = std::function<void(Result)>;
  // Receives the value and version of each key, and adds the operations to commit.
  using UpdateFunction =
      std::function<void(const std::vector<OperationResult>& values, Transaction& transaction)>;

  // Blocks until a seed has returned the cluster map. On failure, returns null and sets `error`.
  static std::unique_ptr<Client> Connect(const ClientOptions& options, std::string& error);
  // Waits for unfinished calls and their callbacks.
  virtual ~Client() = default;

  // Retries lock conflicts with backoff until the timeout.
  [[nodiscard]] virtual Result Commit(Transaction transaction) = 0;
  virtual void CommitAsync(Transaction transaction, ResultCallback done) = 0;

  // Does not retry a conflict with a running transaction: is_committed() is false and the outcome
  // is kConflict. It does wait for a failover, and for the lock of a transaction that may have
  // ended. Check is_unknown() before treating a result that is not committed as "did not apply".
  [[nodiscard]] virtual Result TryCommit(Transaction transaction) = 0;
  virtual void TryCommitAsync(Transaction transaction, ResultCallback done) = 0;

  // Reads the string `keys`, and commits what `update` adds if none of them has changed since.
  // Otherwise calls `update` again with the value that the failed check returned, and ends with
  // kConflict at the timeout (kUnknown with a token). Only the `values` of a call that commits are
  // known to be current and consistent, so `update` must have no lasting side effects and must not
  // keep their versions. It runs on the calling thread, and may not set a token. The result's
  // indexes refer to the operations that `update` added. A key that holds a hash gives
  // ErrorCode::kWrongType.
  [[nodiscard]] virtual Result Update(const std::vector<std::string>& keys,
                                      const UpdateFunction& update, UpdateOptions options) = 0;
  [[nodiscard]] Result Update(const std::vector<std::string>& keys, const UpdateFunction& update) {
    return Update(keys, update, {});
  }
  // Here `update` runs on the client's thread, under the rules of a ResultCallback.
  virtual void UpdateAsync(std::vector<std::string> keys, UpdateFunction update,
                           ResultCallback done, UpdateOptions options) = 0;
  void UpdateAsync(std::vector<std::string> keys, UpdateFunction update, ResultCallback done) {
    UpdateAsync(std::move(keys), std::move(update), std::move(done), {});
  }

  // Returns the final outcome of `token` without its `results`, and applies nothing. If it has
  // none, the outcome is kUnknown, with ErrorCode::kTokenNotFound or kTokenExpired unless the call
  // failed.
  [[nodiscard]] virtual Result GetTokenResult(std::string token, TokenOptions options) = 0;
  [[nodiscard]] Result GetTokenResult(std::string token) {
    return GetTokenResult(std::move(token), {});
  }
  virtual void GetTokenResultAsync(std::string token, TokenOptions options,
                                   ResultCallback done) = 0;

  // With kCommitted, results[0] has `found`, `value` and `version`.
  [[nodiscard]] Result Get(std::string key) {
    return Commit(std::move(Transaction().Get(std::move(key))));
  }
  [[nodiscard]] Result Set(std::string key, std::string value) {
    return Commit(std::move(Transaction().Set(std::move(key), std::move(value))));
  }
};

// These return a name in snake_case, such as "check_failed".
std::string_view GetOutcomeName(Outcome outcome);
std::string_view GetErrorName(ErrorCode error);

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_H_
