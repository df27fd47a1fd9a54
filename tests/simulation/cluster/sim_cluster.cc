#include "tests/simulation/cluster/sim_cluster.h"

#include <algorithm>

#include "common/check.h"
#include "store/record_set.h"
#include "tests/simulation/cluster/trace.h"

namespace pairkv {
namespace {

constexpr Duration kRestartDelay = std::chrono::milliseconds(500);
constexpr Duration kAbandonedCallDelay = std::chrono::milliseconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(100);

bool IsRespTraffic(const SimFrame& frame) {
  return (frame.sender == "driver" && frame.receiver.starts_with("client")) ||
         (frame.receiver == "driver" && frame.sender.starts_with("client"));
}

}  // namespace

std::string GetNativeAddress(const SimProgram& program) {
  return fmt::format("{}:{}", program.host_name, 7000 + program.index);
}

std::vector<std::string> ListNativeAddresses(const std::vector<SimProgram*>& programs) {
  std::vector<std::string> addresses;
  addresses.reserve(programs.size());
  for (const SimProgram* program : programs) addresses.push_back(GetNativeAddress(*program));
  return addresses;
}

std::string GetRespAddress(const SimProgram& client) { return client.host_name + ":6379"; }

SimCluster::SimCluster(Simulation& simulation, const SimClusterOptions& options)
    : simulation_(simulation),
      options_(options),
      network_(simulation, options.network),
      config_(network_, options.config),
      driver_(network_, "driver") {
  RecordSet::uses_fixed_seed = true;
  set_frame_hook(nullptr);
  while (controllers_.size() < options.controller_count) AddProgram(SimProgram::Kind::kController);
  while (nodes_.size() < options.node_count) {
    AddProgram(SimProgram::Kind::kNode, nodes_.size() % options.host_count);
  }
  while (clients_.size() < options.client_count) AddProgram(SimProgram::Kind::kClient);
  for (SimProgram& program : programs_) StartProgram(program);
  admin_ =
      AdminClient::Create(driver_, {.controller_addresses = ListNativeAddresses(controllers_)});
}

SimCluster::~SimCluster() {
  network_.set_frame_hook(nullptr);
  for (SimProgram& program : programs_) KillProgram(program);
}

SimProgram& SimCluster::AddProgram(SimProgram::Kind kind, std::optional<size_t> node_host) {
  const bool is_node = kind == SimProgram::Kind::kNode;
  const bool is_client = kind == SimProgram::Kind::kClient;
  std::vector<SimProgram*>& group = is_node ? nodes_ : is_client ? clients_ : controllers_;
  SimProgram& program = programs_.emplace_back();
  program.kind = kind;
  program.index = static_cast<uint32_t>(group.size());
  program.name = fmt::format("{}{}",
                             is_node     ? "node"
                             : is_client ? "client"
                                         : "controller",
                             program.index);
  program.host_name =
      is_node ? fmt::format("host{}", node_host.value_or(program.index)) : program.name;
  program.host = network_.ResolveHost(program.host_name);
  if (!is_client && options_.zone_count > 0) {
    program.zone = fmt::format("zone{}", node_host.value_or(program.index) % options_.zone_count);
  }
  program.tuning = options_.randomizes_tuning
                       ? GenerateRandomTuning([this] { return simulation_.random().DrawBits(); })
                       : options_.tuning;
  if (is_node) program.storage = std::make_unique<SimStorage>(simulation_, options_.storage);
  group.push_back(&program);
  return program;
}

SimProgram& SimCluster::AddNode() {
  SimProgram& program = AddProgram(SimProgram::Kind::kNode);
  StartProgram(program);
  return program;
}

SimProgram& SimCluster::ReplaceNode(SimProgram& node) {
  SimProgram& successor = programs_.emplace_back();
  successor.index = node.index;
  successor.name = node.name + "+";
  successor.host_name = fmt::format("replacement{}", programs_.size());
  successor.host = network_.ResolveHost(successor.host_name);
  successor.zone = node.zone;
  successor.tuning = node.tuning;
  successor.storage = std::make_unique<SimStorage>(simulation_, options_.storage);
  successor.last_incarnation = std::max(
      node.last_incarnation, node.node != nullptr ? node.node->GetStatus().member.incarnation : 0);
  node.is_retired = true;
  nodes_[node.index] = &successor;
  StartProgram(successor);
  return successor;
}

void SimCluster::AllowLatestFormat() {
  options_.max_format_version = kMaxFormatVersion;
  for (SimProgram* program : controllers_) {
    if (!program->is_running()) continue;
    KillProgram(*program);
    StartProgram(*program);
  }
}

SimProgram* SimCluster::FindProgram(std::string_view name) {
  for (SimProgram& program : programs_) {
    if (program.name == name) return &program;
  }
  return nullptr;
}

SimProgram* SimCluster::FindActiveController() {
  for (SimProgram* program : controllers_) {
    if (program->is_running() && !program->process->is_paused() &&
        program->controller->IsActive()) {
      return program;
    }
  }
  return nullptr;
}

void SimCluster::StartProgram(SimProgram& program) {
  if (program.is_running() || program.is_retired || !network_.is_powered(program.host)) return;
  simulation_.Trace("== start {}", program.name);
  program.process = std::make_unique<SimProcess>(network_, program.host_name, program.name);
  if (const absl::Status status = CreateInstance(program); !status.ok()) {
    HandleExit(program, status);
  }
}

absl::Status SimCluster::CreateInstance(SimProgram& program) {
  SimProcess& process = *program.process;
  const std::string address = GetNativeAddress(program);
  if (program.kind == SimProgram::Kind::kClient) {
    program.client = ClientCore::Create(
        process,
        {.seed_addresses = ListNativeAddresses(nodes_),
         .timeout = options_.client_timeout,
         .min_load_for_parallel_confirmation =
             program.index == kParallelConfirmationClient || options_.confirms_all_reads_in_parallel
                 ? 0
                 : ClientCoreOptions().min_load_for_parallel_confirmation,
         .one_round = options_.one_round,
         .tuning = program.tuning});
    RespOptions resp_options = options_.resp;
    resp_options.tuning = program.tuning.resp;
    resp_options.listen_address = GetRespAddress(program);
    auto gateway = RespServer::Start(process, *program.client, std::move(resp_options));
    if (gateway.ok()) program.gateway = std::move(*gateway);
    return gateway.status();
  }
  if (program.kind == SimProgram::Kind::kController) {
    auto controller =
        Controller::Start(process, config_.OpenStore(process),
                          {.listen_address = address,
                           .advertise_address = address,
                           .bucket_count = options_.bucket_count,
                           .initial_node_count = static_cast<uint32_t>(options_.node_count),
                           .partner_count = options_.partner_count,
                           .max_format_version = options_.max_format_version,
                           .tuning = program.tuning});
    if (controller.ok()) program.controller = std::move(*controller);
    return controller.status();
  }
  auto on_fatal = [this, &program, handle = process.handle()](const absl::Status& reason) {
    simulation_.Schedule(Duration(0), [this, &program, handle, reason] {
      if (*handle != nullptr) HandleExit(program, reason);
    });
  };
  const auto get_memory_limit =
      [limit_bytes = program.memory_limit_bytes](const ClusterMap& /*map*/) { return limit_bytes; };
  program.has_unproven_restart |= program.HasUnprovenLog();
  auto node = Node::Start(process, program.storage->OpenDisk(process),
                          {.node = program.index,
                           .listen_address = address,
                           .advertise_address = address,
                           .host = program.host_name,
                           .zone = program.zone,
                           .controller_addresses = ListNativeAddresses(controllers_),
                           .log = options_.log,
                           .disk_origin = {.files_id = program.storage->files_id(),
                                           .synced_end = program.synced_end.value_or(LogEnd())},
                           .on_synced =
                               [&program](const LogEnd& end) {
                                 if (program.synced_end) program.synced_end = end;
                               },
                           .waits_for_all_controllers = options_.waits_for_all_controllers,
                           .tuning = program.tuning,
                           .get_memory_limit = get_memory_limit},
                          std::move(on_fatal));
  if (node.ok()) program.node = std::move(*node);
  return node.status();
}

void SimCluster::HandleExit(SimProgram& program, const absl::Status& reason) {
  simulation_.Trace("== {} exited: {}", program.name, reason.ToString());
  simulation_.counters().Increment("sim_program_exits");
  program.last_error = reason;
  KillProgram(program);
  simulation_.Schedule(kRestartDelay, [this, &program] { StartProgram(program); });
}

void SimCluster::KillProgram(SimProgram& program) {
  if (!program.is_running()) return;
  simulation_.Trace("== kill {}", program.name);
  GetMap();  // Keeps the map of a controller.
  if (program.node != nullptr) {
    program.last_incarnation =
        std::max(program.last_incarnation, program.node->GetStatus().member.incarnation);
  }
  program.process->Crash();
  program.node.reset();
  program.controller.reset();
  program.gateway.reset();
  program.client.reset();
  for (auto& [id, done] : std::exchange(program.pending_calls, {})) AbandonCall(std::move(done));
  program.process.reset();
}

void SimCluster::CutPower(HostIndex host) {
  network_.SetPower(host, false);
  for (SimProgram& program : programs_) {
    if (program.host != host) continue;
    KillProgram(program);
    if (program.synced_end) program.synced_end.emplace();
  }
}

void SimCluster::RestorePower(HostIndex host) {
  network_.SetPower(host, true);
  for (SimProgram& program : programs_) {
    if (program.host == host) StartProgram(program);
  }
}

const ClusterMap& SimCluster::GetMap() {
  for (const SimProgram* program : controllers_) {
    if (program->controller == nullptr) continue;
    const ClusterMap& map = program->controller->GetMap();
    if (map.version() <= map_.version()) continue;
    if (simulation_.is_tracing()) TraceMapDelta(simulation_, map.BuildDelta(map_.version()));
    map_ = map;
  }
  return map_;
}

TransactionExecutor SimCluster::MakeExecutor(size_t client_index) {
  return
      [this, &program = *clients_[client_index]](
          std::vector<Operation> operations, CallOptions options, ClientCore::ResultCallback done) {
        if (!program.is_running()) return AbandonCall(std::move(done));
        const uint64_t id = next_call_id_++;
        program.pending_calls[id] = std::move(done);
        // Posting the call keeps it from running while the client is paused.
        program.process->PostEvent([&program, id, operations = std::move(operations),
                                    options = std::move(options)]() mutable {
          program.client->Execute(std::move(operations), std::move(options),
                                  [&program, id](Result result) {
                                    program.pending_calls.extract(id).mapped()(std::move(result));
                                  });
        });
      };
}

void SimCluster::AbandonCall(ClientCore::ResultCallback done) {
  driver_.Schedule(kAbandonedCallDelay,
                   [done = std::move(done)]() mutable { done({.outcome = Outcome::kUnknown}); });
}

void SimCluster::set_frame_hook(SimNetwork::FrameHook hook) {
  if (!hook && !simulation_.is_tracing()) return network_.set_frame_hook(nullptr);
  network_.set_frame_hook([this, hook = std::move(hook)](const SimFrame& frame) mutable {
    if (IsRespTraffic(frame)) return FrameAction::kDeliver;
    const FrameAction action = hook ? hook(frame) : FrameAction::kDeliver;
    if (simulation_.is_tracing()) TraceFrame(simulation_, frame, action);
    return action;
  });
}

bool SimCluster::RunUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  return simulation_.RunUntil(
      [&] {
        if (simulation_.is_tracing()) GetMap();
        return condition();
      },
      timeout);
}

void SimCluster::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool SimCluster::PollUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  const Time deadline = simulation_.now() + timeout;
  while (!condition()) {
    if (simulation_.now() >= deadline) return false;
    RunFor(kPollInterval);
  }
  return true;
}

void SimCluster::StartDiskConfirmations() {
  admin_->GetStatus([this](const absl::StatusOr<ClusterStatus>& status) {
    driver_.Schedule(std::chrono::seconds(1), [this] { StartDiskConfirmations(); });
    if (!status.ok() || !status->awaited_nodes.empty() || status->confirmations.empty() ||
        status->confirmations[0].kind != Confirmation::kDisks) {
      return;
    }
    simulation_.Trace("== confirm disks");
    admin_->Confirm(Confirmation::kDisks, [](const absl::Status& /*result*/) {});
  });
}

absl::StatusOr<ClusterStatus> SimCluster::FetchStatus() {
  std::optional<absl::StatusOr<ClusterStatus>> result;
  admin_->GetStatus([&](absl::StatusOr<ClusterStatus> status) { result = std::move(status); });
  const bool has_ended = RunUntil([&] { return result.has_value(); }, 2 * AdminOptions().timeout);
  PAIRKV_CHECK(has_ended, "AdminClient::GetStatus outlasted its timeout");
  return std::move(*result);
}

}  // namespace pairkv
