// Runs the workload against a real cluster, through the native client and RESP.
#ifndef PAIRKV_CHAOS_LOAD_RUNNER_H_
#define PAIRKV_CHAOS_LOAD_RUNNER_H_

#include <list>

#include "chaos/resp_executor.h"
#include "chaos/workload.h"
#include "cluster/connection_options.h"

namespace pairkv {

// Unix time in microseconds as of the first call; monotonic from then on.
int64_t ReadHistoryClock();

// SIGINT and SIGTERM make the running method return absl::StatusCode::kCancelled.
class LoadRunner {
 public:
  static absl::StatusOr<std::unique_ptr<LoadRunner>> Create(
      const ConnectionSettings& settings, const std::vector<std::string>& resp_addresses,
      WorkloadOptions options);

  // Generates load until `is_done` returns true, then waits for the calls in flight.
  absl::Status RunLoad(absl::FunctionRef<bool()> is_done);
  absl::Status RunFinalReads();
  checker::History& GetHistory() { return workload_->GetHistory(); }

 private:
  explicit LoadRunner(std::unique_ptr<EventLoop> loop) : loop_(std::move(loop)) {}

  absl::Status RunUntil(absl::FunctionRef<bool()> is_done);
  absl::Status RunPhase(void (Workload::*start)(Callback), std::string_view name);

  std::unique_ptr<EventLoop> loop_;
  std::vector<std::unique_ptr<ClientCore>> clients_;
  std::list<RespExecutor> resp_executors_;
  std::unique_ptr<Workload> workload_;
  bool is_phase_done_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_CHAOS_LOAD_RUNNER_H_
