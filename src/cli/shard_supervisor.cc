#include "cli/shard_supervisor.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>

#include "cluster/connection_options.h"
#include "cluster/process.h"
#include "monitoring/shard_responses.h"

namespace pairkv {
namespace {

constexpr Duration kShardRestartDelay = std::chrono::seconds(1);
constexpr Duration kShardStopTimeout = kFrontEndShutdownTimeout + std::chrono::seconds(15);

}  // namespace

ShardSupervisor::ShardSupervisor(EventLoop& loop, uint32_t shard_count) : loop_(loop) {
  for (uint32_t index = 0; index < shard_count; ++index) {
    shards_.emplace_back(loop, [this, index] { StartShard(index); }).restart_timer.Defer();
  }
}

void ShardSupervisor::StartShard(uint32_t index) {
  if (is_stopping_) return;
  absl::StatusOr<std::unique_ptr<ShardProcess>> process = ShardProcess::Start(
      loop_, index,
      {.on_message = [this, index](const ShardMessage& message) { OnMessage(index, message); },
       .on_exit = [this, index](int wait_status) { OnExit(index, wait_status); }});
  if (process.ok()) {
    shards_[index].process = *std::move(process);
    return;
  }
  spdlog::error("{}", std::string(process.status().message()));
  OnExit(index, W_EXITCODE(EXIT_FAILURE, 0));
}

void ShardSupervisor::OnExit(uint32_t index, int wait_status) {
  Shard& shard = shards_[index];
  shard.process.reset();
  const bool has_exited = WIFEXITED(wait_status);
  const std::string message =
      has_exited ? fmt::format("shard {} exited with code {}", index, WEXITSTATUS(wait_status))
                 : fmt::format("shard {} was ended by signal {}", index, WTERMSIG(wait_status));
  if (!is_stopping_ && (shard.has_started || !has_exited || wait_status == 0)) {
    spdlog::warn("{}; it starts again in {} ms", message, ToMilliseconds(kShardRestartDelay));
    shard.restart_timer.Start(kShardRestartDelay);
    return;
  }
  if (wait_status != 0) {
    const absl::Status failure = absl::AbortedError(message);
    const bool is_usage_error = has_exited && WEXITSTATUS(wait_status) == kUsageExitCode;
    first_failure_.Update(is_usage_error ? MarkUsageError(failure) : failure);
  }
  if (!is_stopping_ || !HasRunningShard()) loop_.Stop();
}

void ShardSupervisor::SignalShards(int signal_number) const {
  for (const Shard& shard : shards_) {
    if (shard.process != nullptr) shard.process->Signal(signal_number);
  }
}

bool ShardSupervisor::HasRunningShard() const {
  return std::ranges::any_of(shards_, [](const Shard& shard) { return shard.process != nullptr; });
}

absl::Status ShardSupervisor::StopShards() {
  is_stopping_ = true;
  for (const Shard& shard : shards_) {
    if (shard.process != nullptr) shard.process->RequestStop();
  }
  Timer kill_timer(loop_, [this] { SignalShards(SIGKILL); });
  kill_timer.Start(kShardStopTimeout);
  while (HasRunningShard()) {
    loop_.Run();  // Until the last exit, or another stop signal.
    SignalShards(kShardSecondStopSignal);
  }
  return first_failure_;
}

void ShardSupervisor::AddRoutes(HttpServer& http) {
  const auto add_route = [&](const std::string& path, Role role, const Password& password) {
    http.AddRoute(
        path, role,
        [this, path](HttpServer::Responder respond) { StartRequest(path, std::move(respond)); },
        password);
  };
  for (const char* path : {"/livez", "/readyz", "/readyz/replicated"})
    add_route(path, Role::kNone, {});
  add_route("/metrics", Role::kAdmin, http.credentials().metrics_password);
}

void ShardSupervisor::StartRequest(const std::string& path, HttpServer::Responder respond) {
  if (requests_.size() >= HttpServer::kMaxConnectionCount) {
    respond({503, "too many requests wait for the shards\n"});
    return;
  }
  const uint64_t request_id = ++last_request_id_;
  Request& request = requests_[request_id] = {path, std::move(respond)};
  request.responses.resize(shards_.size());
  for (const Shard& shard : shards_) {
    if (shard.process == nullptr) continue;
    shard.process->Send({.request_id = request_id, .text = path});
    ++request.pending_count;
  }
  loop_.Schedule(kShardResponseTimeout, [this, request_id] { FinishRequest(request_id); });
}

void ShardSupervisor::OnMessage(uint32_t index, const ShardMessage& message) {
  shards_[index].has_started = true;
  const auto request = requests_.find(message.request_id);
  if (request == requests_.end()) return;
  request->second.responses[index] = {message.status_code, message.text};
  if (--request->second.pending_count == 0) FinishRequest(message.request_id);
}

void ShardSupervisor::FinishRequest(uint64_t request_id) {
  const auto entry = requests_.extract(request_id);
  if (entry.empty()) return;
  const Request& request = entry.mapped();
  request.respond(request.path == "/metrics" ? MergeShardMetrics(request.responses)
                                             : MergeShardProbes(request.responses));
}

}  // namespace pairkv
