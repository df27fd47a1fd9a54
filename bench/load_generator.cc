#include "bench/load_generator.h"

#include <algorithm>

namespace pairkv::bench {
namespace {

// A generator that is behind still polls for replies after this many operations.
constexpr int kMaxBurstCount = 512;

}  // namespace

LoadGenerator::LoadGenerator(Runtime& runtime, const Backends& backends, HistoryRecorder& recorder,
                             GeneratorOptions options, Callback done)
    : runtime_(runtime),
      backends_(backends),
      options_(std::move(options)),
      done_(std::move(done)),
      workload_(options_.workload, options_.seed),
      format_(options_.workload, ~options_.seed),
      executor_(runtime, format_, recorder, backends.front()->HasOrderedVersions(),
                options_.timeout, violations_),
      timer_(runtime, [this] { options_.arrivals ? SendDueOperations() : StartClosedLoop(); }) {
  result_.duration_us = static_cast<uint64_t>(options_.duration.count());
  result_.timeline.resize(
      static_cast<size_t>((options_.duration - Duration(1)) / kTimelineBinWidth + 1));
  if (options_.arrivals) next_time_ = options_.arrivals->DrawNextTime();
  timer_.Start(std::max(Duration(0), -options_.warm_up - GetTimeSince(options_.origin)));
}

void LoadGenerator::SendDueOperations() {
  const Duration now = GetTimeSince(options_.origin);
  for (int count = 0; count < kMaxBurstCount && next_time_ && *next_time_ <= now; ++count) {
    const bool is_measured = FindBin(*next_time_) != nullptr;
    if (is_measured) result_.generator_lag.Record(now - *next_time_);
    if (pending_count_ < options_.concurrency) {
      SendOperation(*next_time_, ChooseBackend());
    } else {
      if (is_measured) ++result_.refused_count;
      RecordOperation(workload_.PlanOperation().kind, *next_time_, now, Outcome::kUnavailable);
    }
    next_time_ = options_.arrivals->DrawNextTime();
  }
  if (next_time_) timer_.Start(std::max(Duration(0), *next_time_ - now));
  FinishIfIdle();
}

void LoadGenerator::StartClosedLoop() {
  while (pending_count_ < options_.concurrency)
    SendOperation(GetTimeSince(options_.origin), ChooseBackend());
  FinishIfIdle();
}

Backend& LoadGenerator::ChooseBackend() {
  if (++next_backend_index_ >= backends_.size()) next_backend_index_ = 0;
  return *backends_[next_backend_index_];
}

void LoadGenerator::SendOperation(Duration intended_time, Backend& backend) {
  ++pending_count_;
  PlannedOperation planned = workload_.PlanOperation();
  const OperationKind kind = planned.kind;
  executor_.Execute(backend, std::move(planned),
                    [this, &backend, kind, intended_time](Outcome outcome, uint32_t retry_count) {
                      HandleCompletion(backend, kind, intended_time, outcome, retry_count);
                    });
}

void LoadGenerator::HandleCompletion(Backend& backend, OperationKind kind, Duration intended_time,
                                     Outcome outcome, uint32_t retry_count) {
  --pending_count_;
  const Duration now = GetTimeSince(options_.origin);
  RecordOperation(kind, intended_time, now, outcome);
  if (FindBin(intended_time) != nullptr) result_.trade_retry_count += retry_count;
  // A caller stays with its client. Otherwise each client would see an open loop.
  if (!options_.arrivals && now < options_.duration) SendOperation(now, backend);
  FinishIfIdle();
}

void LoadGenerator::RecordOperation(OperationKind kind, Duration intended_time, Duration now,
                                    Outcome outcome) {
  const bool is_committed = outcome == Outcome::kCommitted;
  const Duration latency =
      is_committed ? now - intended_time : std::max(now - intended_time, options_.timeout);
  const bool is_late = !is_committed || latency > kLateThreshold;
  const auto latency_us = static_cast<uint64_t>(latency.count());
  const TimelineBin sample{.operation_count = 1,
                           .late_operation_count = is_late ? 1U : 0U,
                           .trade_count = IsTrade(kind) ? 1U : 0U,
                           .late_trade_count = IsTrade(kind) && is_late ? 1U : 0U,
                           .max_latency_us = latency_us,
                           .max_single_key_latency_us = IsTrade(kind) ? 0 : latency_us};
  progress_.Merge(sample);
  if (is_committed) {
    ++progress_.committed_count;
    if (TimelineBin* bin = FindBin(now)) ++bin->committed_count;
  }
  TimelineBin* bin = FindBin(intended_time);
  if (bin == nullptr) return;
  bin->Merge(sample);
  KindStatistics& statistics = result_.kinds[static_cast<size_t>(kind)];
  statistics.latency.Record(latency);
  statistics.late_count += sample.late_operation_count;
  ++result_.outcome_counts[static_cast<size_t>(outcome)];
}

void LoadGenerator::FinishIfIdle() {
  if (pending_count_ > 0 || next_time_) return;
  result_.ledger = executor_.ledger();
  for (const auto& [name, value] : runtime_.counters().values()) {
    if (name.starts_with("client_")) result_.AddClientCounter({name, value});
  }
  done_();
}

TimelineBin* LoadGenerator::FindBin(Duration time) {
  if (time < Duration(0) || time >= options_.duration) return nullptr;
  return &result_.timeline[static_cast<size_t>(time / kTimelineBinWidth)];
}

}  // namespace pairkv::bench
