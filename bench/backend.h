// One client instance of the system under test.
#ifndef PAIRKV_BENCH_BACKEND_H_
#define PAIRKV_BENCH_BACKEND_H_

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "client/optimistic_update.h"
#include "common/types.h"
#include "pairkv/operation.h"

namespace pairkv::bench {

// Where a partition is, as far as one client knows.
struct Placement {
  uint32_t partition = 0;
  Epoch epoch = 0;
  NodeId primary = kNoNode;
  NodeId backup = kNoNode;
  bool is_serving = true;
};

// Belongs to one event loop. Every call completes within a timeout, and never before it returns.
class Backend {
 public:
  using ResultCallback = absl::AnyInvocable<void(Result)>;
  using StatusCallback = absl::AnyInvocable<void(absl::Status)>;

  virtual ~Backend() = default;

  // The other methods may be called once this has succeeded.
  virtual void WaitUntilReady(StatusCallback done) = 0;
  virtual void Execute(std::vector<Operation> operations, ResultCallback done) = 0;
  // Only pairkv has options.
  virtual void ExecuteWithOptions(CallRequest request, ResultCallback done) {
    Execute(std::move(request.operations), std::move(done));
  }

  // A partition is a bucket or a shard: a batch of keys within one is cheapest.
  virtual size_t GetPartitionCount() const = 0;
  virtual size_t GetPartition(std::string_view key) const = 0;
  virtual Placement GetPlacement(size_t /*partition*/) const { return {}; }
  // Returns the number of servers that one client instance connects to.
  virtual size_t GetServerCount() const = 0;
  // If false, versions only compare for equality, and writes do not return one.
  virtual bool HasOrderedVersions() const = 0;
  // If true, the servers give contending trades turns, so a retry must not back off.
  virtual bool HasReservations() const { return false; }
  // Reports absl::StatusCode::kDataLoss if the two copies of `partition` differ, and
  // kUnimplemented if the back end cannot compare them. Other errors are temporary.
  virtual void CompareCopies(size_t partition, StatusCallback done) = 0;
};

using Backends = std::vector<std::unique_ptr<Backend>>;

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_BACKEND_H_
