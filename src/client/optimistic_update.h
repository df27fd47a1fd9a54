// The read-then-commit loop behind Client::Update and the benchmark's versioned trades.
#ifndef PAIRKV_CLIENT_OPTIMISTIC_UPDATE_H_
#define PAIRKV_CLIENT_OPTIMISTIC_UPDATE_H_

#include <optional>
#include <string>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "client/client_core.h"
#include "pairkv/client.h"

namespace pairkv {

struct CallRequest {
  std::vector<Operation> operations;
  CallOptions options;
};

// The values and versions of one update. Execute
// BuildRead for every key, then BuildCommit until RecordCommit returns nullopt.
class OptimisticUpdate {
 public:
  explicit OptimisticUpdate(std::vector<std::string> keys);

  const std::vector<std::string>& keys() const { return keys_; }
  // The latest known value of each key.
  const std::vector<OperationResult>& values() const { return values_; }
  // Returns the version that the commit checks for, which may be a ProvisionalVersion.
  uint64_t GetCheckedVersion(size_t index) const { return checked_versions_[index]; }

  // Separate reads take one round trip instead of two, and the commit validates them anyway.
  CallRequest BuildRead(size_t index) const;
  void RecordRead(size_t index, OperationResult value);

  // `changes` were computed from values().
  CallRequest BuildCommit(std::vector<Operation> changes) const;
  // Returns the index of the key that had changed, whose new value is now in values() unless
  // NeedsRead. Otherwise `result` is final, and its indexes are converted to those of the changes.
  std::optional<size_t> RecordCommit(Result& result);
  // Returns true if the key at `index`, which RecordCommit has just returned, must be read again
  // before its value is used. A failed check reports a hash like an empty string.
  bool NeedsRead(size_t index) const {
    return values_[index].found && values_[index].value.empty();
  }

 private:
  std::vector<std::string> keys_;
  std::vector<OperationResult> values_;
  absl::InlinedVector<uint64_t, 4> checked_versions_;
};

// One call of Client::Update. It makes no calls itself, so that both forms share it: execute all of
// BuildCalls, pass each result to RecordResult, and repeat until BuildCalls returns nothing.
class UpdateLoop {
 public:
  using Calls = absl::InlinedVector<CallRequest, 4>;

  // `timeout` is positive, and counts from `start_time`. `token` may be empty.
  UpdateLoop(std::vector<std::string> keys, std::string token, Time start_time, Duration timeout,
             TokenOptions token_options = {});

  // Returns the reads that are due, or else runs `update` and returns the commit. Calls that start
  // in one loop iteration are admitted together under overload.
  Calls BuildCalls(const Client::UpdateFunction& update, absl::FunctionRef<Time()> get_time);
  // For an `update` that does not block.
  Calls BuildCalls(const Client::UpdateFunction& update, Time now) {
    return BuildCalls(update, [now] { return now; });
  }
  // `call_index` is the index in the latest BuildCalls.
  void RecordResult(size_t call_index, Result result);
  // Valid once BuildCalls has returned nothing.
  Result TakeResult();

 private:
  // After the first failed read of a key, an update with a token reads the token's record.
  enum class ReplayState : uint8_t { kNotTried, kRunning, kEnded };

  // Sets `result_` instead if `update` has set a token.
  CallRequest BuildCommit(const Client::UpdateFunction& update);
  // Returns a call that applies nothing, and is unknown unless the token has an outcome.
  CallRequest BuildReplay() const;
  // Returns true if `result_` is set, which it does itself near the deadline.
  bool HasEnded(Time now);
  Outcome GetTimeoutOutcome() const;
  void RecordFailedCheck(size_t key_index);
  void RestartReads();
  void RecordReadFailure(Result result);

  OptimisticUpdate state_;
  const std::string token_;
  const TokenOptions token_options_;
  const Time start_time_;
  const Time deadline_;
  const Duration min_commit_timeout_;
  std::shared_ptr<UpdateStep> step_;  // Only with a token.
  ReplayState replay_state_ = token_.empty() ? ReplayState::kEnded : ReplayState::kNotTried;
  std::shared_ptr<VersionOrigin> version_origin_;
  absl::InlinedVector<size_t, 4> read_indexes_;  // Of the keys whose reads are due or running.
  size_t finished_read_count_ = 0;
  absl::btree_set<size_t> changed_indexes_;  // Of the keys whose checks have failed.
  std::shared_ptr<AdmissionGroup> admission_group_ = std::make_shared<AdmissionGroup>();
  bool may_commit_apply_ = false;  // The latest commit has a write or a token.
  // The function's operations exceed a limit. That is final if the values that it saw are current.
  std::optional<Result> violation_;
  std::optional<Result> result_;
};

// Runs an UpdateLoop on `client`, whose thread also runs `update` and `done`. `done` never runs
// inside this call, and not at all if `client` is destroyed first. `runtime` is that of `client`.
void StartUpdate(ClientCore& client, Runtime& runtime, UpdateLoop loop,
                 Client::UpdateFunction update, ClientCore::ResultCallback done);

// The same, but each call goes through `execute`, which has the contract of ClientCore::Execute.
using CallExecutor = absl::AnyInvocable<void(CallRequest, ClientCore::ResultCallback)>;
void StartUpdate(CallExecutor execute, Runtime& runtime, UpdateLoop loop,
                 Client::UpdateFunction update, ClientCore::ResultCallback done);

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_OPTIMISTIC_UPDATE_H_
