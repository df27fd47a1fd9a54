#include "bench/load_generator.h"

#include <algorithm>

namespace pairkv::bench {
namespace {

// A generator that is behind still polls for replies after this many operations.
constexpr int kMaxBurstCount = 512;
constexpr Duration kRoundTripInterval = std::chrono::milliseconds(100);
constexpr size_t kMaxSlowLogBytes = size_t{64} << 20U;

bool IsLate(Duration latency, Outcome outcome) {
  return outcome != Outcome::kCommitted || latency > kLateThreshold;
}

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
      timer_(runtime, [this] { options_.arrivals ? SendDueOperations() : StartClosedLoop(); }),
      round_trip_timer_(runtime, [this] { MeasureRoundTrip(); }) {
  result_.duration_us = static_cast<uint64_t>(options_.duration.count());
  result_.timeline.resize(
      static_cast<size_t>((options_.duration - Duration(1)) / kTimelineBinWidth + 1));
  if (options_.arrivals) next_time_ = options_.arrivals->DrawNextTime();
  timer_.Start(std::max(Duration(0), -options_.warm_up - GetTimeSince(options_.origin)));
  if (options_.arrivals) {
    round_trip_timer_.Start(std::max(Duration(0), -GetTimeSince(options_.origin)));
  }
}

void LoadGenerator::SendDueOperations() {
  const Duration now = GetTimeSince(options_.origin);
  for (int count = 0; count < kMaxBurstCount && next_time_ && *next_time_ <= now; ++count) {
    const bool is_measured = FindBin(*next_time_) != nullptr;
    if (is_measured) result_.generator_lag.Record(now - *next_time_);
    if (pending_count_ < options_.concurrency) {
      SendAttributedOperation(*next_time_, now, ChooseBackend());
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
  while (pending_count_ < options_.concurrency) SendOperation(GetTimeSince(options_.origin));
  FinishIfIdle();
}

Backend& LoadGenerator::ChooseBackend() {
  if (++next_backend_index_ >= backends_.size()) next_backend_index_ = 0;
  return *backends_[next_backend_index_];
}

void LoadGenerator::SendOperation(Duration intended_time) {
  ++pending_count_;
  PlannedOperation planned = workload_.PlanOperation();
  const OperationKind kind = planned.kind;
  executor_.Execute(ChooseBackend(), std::move(planned),
                    [this, kind, intended_time](Outcome outcome, uint32_t retry_count) {
                      HandleCompletion(kind, intended_time, outcome, retry_count);
                    });
}

void LoadGenerator::SendAttributedOperation(Duration intended_time, Duration now,
                                            Backend& backend) {
  ++pending_count_;
  PlannedOperation planned = workload_.PlanOperation();
  FinishedOperation operation{.kind = planned.kind,
                              .intended_time = intended_time,
                              .generator_lag = now - intended_time,
                              .placements = LocateKeys(backend, format_.keys(), planned)};
  auto done = [this, &backend, operation = std::move(operation)](Outcome outcome,
                                                                 uint32_t retry_count) mutable {
    if (TimelineBin* bin = FindBin(operation.intended_time)) {
      if (outcome == Outcome::kUnavailable || outcome == Outcome::kUnknown) {
        const Duration latency =
            GetTimeSince(options_.origin) - operation.intended_time - operation.generator_lag;
        result_.refusal_latency.Record(latency);
        ++bin->refusal_count;
        bin->slow_refusal_count += latency > kSlowRefusalThreshold ? 1 : 0;
      }
      operation.latency =
          ComputeLatency(operation.intended_time, GetTimeSince(options_.origin), outcome);
      operation.is_late = IsLate(operation.latency, outcome);
      operation.retry_count = retry_count;
      operation.has_route_changed = HasRouteChanged(backend, operation.placements);
      AttributeOperation(operation, result_.attribution);
      if (operation.latency > options_.slow_log_threshold.value_or(Duration::max()) &&
          slow_log_.size() < kMaxSlowLogBytes) {
        AppendSlowLogLine(operation, slow_log_);
      }
    }
    HandleCompletion(operation.kind, operation.intended_time, outcome, retry_count);
  };
  executor_.Execute(backend, std::move(planned), std::move(done));
}

void LoadGenerator::MeasureRoundTrip() {
  const Duration start_time = GetTimeSince(options_.origin);
  if (start_time >= options_.duration) return;
  ++pending_count_;
  const KeyId wallet = KeySpace::GetAccountKey(
      runtime_.GenerateRandom() % format_.keys().account_count(), Asset::kCoins);
  Backend& backend = *backends_[runtime_.GenerateRandom() % backends_.size()];
  CallRequest read = OptimisticUpdate({format_.keys().FormatKey(wallet)}).BuildRead(0);
  backend.ExecuteWithOptions(std::move(read), [this, start_time](const Result& result) {
    if (result.is_committed()) {
      result_.round_trip.Record(GetTimeSince(options_.origin) - start_time);
    }
    --pending_count_;
    FinishIfIdle();
  });
  round_trip_timer_.Start(kRoundTripInterval);
}

Duration LoadGenerator::ComputeLatency(Duration intended_time, Duration now,
                                       Outcome outcome) const {
  const Duration elapsed = now - intended_time;
  return outcome == Outcome::kCommitted ? elapsed : std::max(elapsed, options_.timeout);
}

void LoadGenerator::HandleCompletion(OperationKind kind, Duration intended_time, Outcome outcome,
                                     uint32_t retry_count) {
  --pending_count_;
  const Duration now = GetTimeSince(options_.origin);
  RecordOperation(kind, intended_time, now, outcome);
  if (FindBin(intended_time) != nullptr) result_.trade_retry_count += retry_count;
  if (!options_.arrivals && now < options_.duration) SendOperation(now);
  FinishIfIdle();
}

void LoadGenerator::RecordOperation(OperationKind kind, Duration intended_time, Duration now,
                                    Outcome outcome) {
  const bool is_committed = outcome == Outcome::kCommitted;
  const Duration latency = ComputeLatency(intended_time, now, outcome);
  const bool is_late = IsLate(latency, outcome);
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
  round_trip_timer_.Stop();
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
