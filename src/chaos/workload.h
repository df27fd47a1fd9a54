// A deterministic mix of transactions that records a history for the checker. `pairkv chaos` runs
// it against real processes and the simulator against simulated ones. Link pairkv_chaos.
#ifndef PAIRKV_CHAOS_WORKLOAD_H_
#define PAIRKV_CHAOS_WORKLOAD_H_

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "checker/history.h"
#include "client/client_core.h"
#include "runtime/runtime.h"

namespace pairkv {

// Runs one transaction, like ClientCore::Execute. It must call `done` exactly once, and later.
using TransactionExecutor =
    std::function<void(std::vector<Operation>, CallOptions, ClientCore::ResultCallback done)>;

// `client` outlives the result.
TransactionExecutor MakeNativeExecutor(ClientCore& client);

struct WorkloadOptions {
  uint64_t seed = 1;
  // Workloads that share a cluster need the same `key_prefix` and distinct `clock_id`s. The prefix
  // must not have been used on the cluster before.
  std::string key_prefix = "w";
  uint32_t clock_id = 0;
  // Returns microseconds. The default is Runtime::GetTime().
  std::function<int64_t()> read_clock;
  // The executors from this index on reach one fixed node; see Transaction::can_fail_over.
  size_t first_fixed_node_executor = SIZE_MAX;
  size_t session_count = 8;    // Each session has one call in flight, apart from token resends.
  size_t keys_per_kind = 4;    // Of lists, registers, accounts, hashes and expiring keys.
  size_t update_percent = 15;  // The share of calls that start a Client::Update.
  size_t unconfirmed_read_percent = 5;  // The share of the other calls.
  // The share of the remaining calls, which grow one bucket to megabytes and thousands of keys.
  size_t bulk_percent = 0;
  // The share of the calls that run as a script with the same effect, if one has it.
  size_t script_percent = 0;
  Duration max_think_time = std::chrono::milliseconds(20);  // Between two calls of a session.
  // Fresh keys replace the current ones this often, which bounds the length of lists. The keys of
  // earlier generations are still read. The generation is the clock's value divided by this.
  Duration generation_period = std::chrono::seconds(5);
};

// Callbacks of `executors` must not run after the Workload is destroyed.
class Workload {
 public:
  // Each call goes to a random one of `executors`. `runtime` is only used for timers and the clock.
  static std::unique_ptr<Workload> Create(Runtime& runtime,
                                          std::vector<TransactionExecutor> executors,
                                          WorkloadOptions options);
  virtual ~Workload() = default;

  virtual void Start() = 0;
  // Starts no more calls, and runs `done` once those in flight have ended.
  virtual void Stop(Callback done) = 0;
  // After Stop: reads every key that the workload wrote, and runs `done` once all those reads have
  // committed. It retries without limit, so the caller needs its own timeout.
  virtual void RunFinalReads(Callback done) = 0;

  // Calls in flight appear with Outcome::kUnknown. The caller may add its FaultPeriods.
  virtual checker::History& GetHistory() = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CHAOS_WORKLOAD_H_
