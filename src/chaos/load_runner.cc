#include "chaos/load_runner.h"

#include <fmt/core.h>

#include "cluster/status_macros.h"
#include "policy/shared_timeouts.h"

namespace pairkv {
namespace {

constexpr size_t kMinClientCount = 4;
// Further calls use the native client, so that a paused node cannot hold every session.
constexpr size_t kMaxPendingRespCalls = 4;

template <typename Clock>
Duration ReadClock() {
  return std::chrono::duration_cast<Duration>(Clock::now().time_since_epoch());
}

}  // namespace

int64_t ReadHistoryClock() {
  static const Duration offset =
      ReadClock<std::chrono::system_clock>() - ReadClock<std::chrono::steady_clock>();
  return (offset + ReadClock<std::chrono::steady_clock>()).count();
}

absl::StatusOr<std::unique_ptr<LoadRunner>> LoadRunner::Create(
    const ConnectionSettings& settings, const std::vector<std::string>& resp_addresses,
    WorkloadOptions options) {
  PAIRKV_TRY_VALUE(loop, EventLoop::Create({.tls = settings.tls}));
  std::unique_ptr<LoadRunner> runner(new LoadRunner(std::move(loop)));
  runner->loop_->StopOnSignals();

  std::vector<TransactionExecutor> executors;
  while (executors.size() < std::max(kMinClientCount, resp_addresses.size())) {
    runner->clients_.push_back(ClientCore::Create(
        *runner->loop_,
        {.seed_addresses = settings.seed_addresses, .password = settings.password}));
    executors.push_back(MakeNativeExecutor(*runner->clients_.back()));
  }
  options.first_fixed_node_executor = executors.size();
  for (const std::string& address : resp_addresses) {
    RespExecutor& resp =
        runner->resp_executors_.emplace_back(*runner->loop_, address, settings.password);
    executors.emplace_back(
        [&resp, native = executors.front()](auto operations, auto call_options, auto done) {
          if (resp.CountPendingCalls() < kMaxPendingRespCalls) {
            resp.Execute(std::move(operations), call_options, std::move(done));
          } else {
            native(std::move(operations), std::move(call_options), std::move(done));
          }
        });
  }
  options.read_clock = ReadHistoryClock;
  runner->workload_ = Workload::Create(*runner->loop_, std::move(executors), std::move(options));

  std::optional<absl::Status> map_status;
  runner->clients_.front()->WaitForMap(
      [&](absl::Status status) { map_status = std::move(status); });
  PAIRKV_TRY(runner->RunUntil([&] { return map_status.has_value(); }));
  PAIRKV_TRY(*map_status);
  return runner;
}

absl::Status LoadRunner::RunUntil(absl::FunctionRef<bool()> is_done) {
  Timer poll_timer(*loop_, [this] { loop_->Stop(); });
  while (!is_done()) {
    poll_timer.Start(kRetryDelay);
    loop_->Run();
    if (poll_timer.is_running()) return absl::CancelledError("interrupted by a signal");
  }
  return absl::OkStatus();
}

absl::Status LoadRunner::RunPhase(void (Workload::*start)(Callback), std::string_view name) {
  is_phase_done_ = false;
  (workload_.get()->*start)([this] { is_phase_done_ = true; });
  const int64_t deadline_us = ReadHistoryClock() + kChaosRecoveryTimeout.count();
  PAIRKV_TRY(RunUntil([&] { return is_phase_done_ || ReadHistoryClock() > deadline_us; }));
  if (is_phase_done_) return absl::OkStatus();
  return absl::DeadlineExceededError(
      fmt::format("{} did not finish within {} ms", name, ToMilliseconds(kChaosRecoveryTimeout)));
}

absl::Status LoadRunner::RunLoad(absl::FunctionRef<bool()> is_done) {
  workload_->Start();
  PAIRKV_TRY(RunUntil(is_done));
  return RunPhase(&Workload::Stop, "the calls in flight");
}

absl::Status LoadRunner::RunFinalReads() {
  return RunPhase(&Workload::RunFinalReads, "the final reads");
}

}  // namespace pairkv
