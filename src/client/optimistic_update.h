// The read-then-commit loop behind Client::Update and the benchmark's versioned trades.
#ifndef PAIRKV_CLIENT_OPTIMISTIC_UPDATE_H_
#define PAIRKV_CLIENT_OPTIMISTIC_UPDATE_H_

#include <optional>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "client/client_core.h"
#include "pairkv/client.h"

namespace pairkv {

struct CallRequest {
  std::vector<Operation> operations;
  CallOptions options;
};

// The state of one update. It makes no calls, so that blocking and asynchronous callers share it:
// execute BuildRead for every key, then BuildCommit until RecordCommit returns nullopt.
class OptimisticUpdate {
 public:
  explicit OptimisticUpdate(std::vector<std::string> keys);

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

// `state` has every read. `execute` returns nullopt once the time is up.
Result RunOptimisticUpdate(OptimisticUpdate& state, const Client::UpdateFunction& update,
                           absl::FunctionRef<std::optional<Result>(CallRequest)> execute);

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_OPTIMISTIC_UPDATE_H_
