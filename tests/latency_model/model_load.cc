#include "tests/latency_model/model_load.h"

#include <algorithm>
#include <utility>

#include "bench/gateway_backend.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {
constexpr Duration kOutagePollInterval = std::chrono::milliseconds(1);
}  // namespace

struct ModelLoad::Task {
  bench::OperationKind kind;
  Time start_time;
  size_t client_index;
  std::vector<std::string> keys;
  OptimisticUpdate update;
  size_t pending_read_count = 0;
  Outcome read_outcome = Outcome::kCommitted;
};

ModelLoad::ModelLoad(SimCluster& cluster, const bench::WorkloadOptions& workload,
                     bench::RateStep load, Duration warm_up, uint64_t seed)
    : cluster_(cluster),
      simulation_(cluster.simulation()),
      trade_style_(workload.trade_style),
      keys_(workload.account_count, workload.bank_count),
      workload_(workload, seed),
      arrivals_({load}, warm_up, /*share=*/1, bench::ArrivalKind::kPoisson, seed),
      random_(seed + 1),
      origin_(simulation_.now() + warm_up),
      last_outage_times_(cluster.options().bucket_count) {
  ScheduleArrival();
  WatchOutages();
  simulation_.Schedule(warm_up / 2, [this] { ReadAllBanks(); });
}

void ModelLoad::ConnectGateways(bool uses_provisional_values) {
  for (const SimProgram* client : cluster_.clients()) {
    gateways_.push_back(bench::CreateGatewayBackend(*client->process, GetRespAddress(*client), "",
                                                    uses_provisional_values, nullptr));
  }
}

void ModelLoad::RecordFault(NodeId node) {
  failed_member_ = {node, cluster_.GetMap().FindNode(node)->incarnation};
  fault_time_ = simulation_.now();
}

void ModelLoad::WatchOutages() {
  for (const Route& route : cluster_.GetMap().routes()) {
    const bool has_failed =
        route.first_holder == failed_member_ || route.second_holder == failed_member_;
    if (has_failed) max_outage_ = std::max(max_outage_, simulation_.now() - fault_time_);
    if (has_failed || !route.is_active) last_outage_times_[route.bucket] = simulation_.now();
  }
  simulation_.Schedule(kOutagePollInterval, [this] { WatchOutages(); });
}

void ModelLoad::ReadAllBanks() {
  for (size_t client_index = 0; client_index < cluster_.clients().size(); ++client_index) {
    for (uint64_t bank = 0; bank < keys_.bank_count(); ++bank) {
      cluster_.MakeExecutor(client_index)({{.key = keys_.FormatKey(keys_.GetBankKey(bank))}}, {},
                                          [](const Result&) {});
    }
  }
}

void ModelLoad::ScheduleArrival() {
  const std::optional<Duration> time = arrivals_.DrawNextTime();
  has_arrivals_ = time.has_value();
  if (!time) return;
  simulation_.Schedule(origin_ + *time - simulation_.now(), [this] {
    StartOperation();
    ScheduleArrival();
  });
}

void ModelLoad::StartOperation() {
  const bench::PlannedOperation planned = workload_.PlanOperation();
  std::vector<std::string> keys;
  for (const bench::Transfer& transfer : planned.transfers) {
    keys.push_back(keys_.FormatKey(transfer.key));
  }
  const auto task = std::make_shared<Task>(Task{planned.kind, simulation_.now(),
                                                random_.DrawIndex(cluster_.clients().size()), keys,
                                                OptimisticUpdate(keys)});
  ++pending_count_;
  if (!IsTrade(planned.kind) || trade_style_ == bench::TradeStyle::kGuarded) {
    CallRequest request;
    const bool is_read = planned.kind == bench::OperationKind::kRead;
    for (const std::string& key : keys) {
      request.operations.push_back(
          {.code = is_read ? OpCode::kGet : OpCode::kIncrement, .key = key});
    }
    return Execute(task, std::move(request),
                   [this, task](const Result& result) { FinishOperation(*task, result.outcome); });
  }
  for (size_t index = 0; index < keys.size(); ++index) ReadTradeKey(task, index);
}

void ModelLoad::ReadTradeKey(const TaskPointer& task, size_t index) {
  ++task->pending_read_count;
  Execute(task, task->update.BuildRead(index), [this, task, index](Result result) {
    if (result.is_committed()) {
      task->update.RecordRead(index, std::move(result.results.front()));
    } else {
      task->read_outcome = result.outcome;
    }
    if (--task->pending_read_count > 0) return;
    if (task->read_outcome == Outcome::kCommitted) return CommitVersionedTrade(task);
    FinishOperation(*task, task->read_outcome);
  });
}

void ModelLoad::Execute(const TaskPointer& task, CallRequest request,
                        ClientCore::ResultCallback done) {
  if (!gateways_.empty()) {
    return gateways_[task->client_index]->ExecuteWithOptions(std::move(request), std::move(done));
  }
  cluster_.MakeExecutor(task->client_index)(std::move(request.operations),
                                            std::move(request.options), std::move(done));
}

void ModelLoad::CommitVersionedTrade(const TaskPointer& task) {
  std::vector<Operation> changes;
  for (size_t index = 0; index < task->keys.size(); ++index) {
    changes.push_back({.code = OpCode::kSet,
                       .key = task->keys[index],
                       .value = std::to_string(task->update.values()[index].version)});
  }
  Execute(task, task->update.BuildCommit(std::move(changes)), [this, task](Result result) {
    const std::optional<size_t> changed_index = task->update.RecordCommit(result);
    if (!changed_index ||
        simulation_.now() - task->start_time >= cluster_.options().client_timeout) {
      return FinishOperation(*task, result.outcome);
    }
    if (task->start_time >= origin_) ++statistics_.retry_count;
    if (task->update.NeedsRead(*changed_index)) return ReadTradeKey(task, *changed_index);
    CommitVersionedTrade(task);
  });
}

void ModelLoad::FinishOperation(const Task& task, Outcome outcome) {
  --pending_count_;
  if (task.start_time < origin_) return;
  Duration latency = simulation_.now() - task.start_time;
  if (outcome != Outcome::kCommitted)
    latency = std::max(latency, cluster_.options().client_timeout);
  const bool is_late = latency > bench::kLateThreshold;
  Time outage_end_time{};
  for (const std::string& key : task.keys) {
    outage_end_time = std::max(outage_end_time,
                               last_outage_times_[ComputeBucket(key, last_outage_times_.size())]);
  }
  if (outage_end_time < task.start_time) {
    bench::KindStatistics& statistics = statistics_.kinds[static_cast<size_t>(task.kind)];
    statistics.latency.Record(latency);
    statistics.late_count += is_late ? 1 : 0;
  } else if (IsTrade(task.kind)) {
    ++statistics_.outage_trade_count;
    if (outage_end_time + 2 * kOutagePollInterval < simulation_.now()) {
      statistics_.resumed_trades.latency.Record(simulation_.now() - outage_end_time);
    }
    statistics_.late_outage_trade_count += is_late ? 1 : 0;
  }
}

}  // namespace pairkv
