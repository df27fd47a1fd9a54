#include "chaos/workload.h"

#include <deque>

#include "chaos/script_executor.h"
#include "chaos/transaction_generator.h"
#include "chaos/update_call.h"

namespace pairkv {
namespace {

constexpr Duration kFinalReadRetryDelay = std::chrono::milliseconds(50);
constexpr int kMaxTokenResendCount = 3;

class RecordingWorkload final : public Workload {
 public:
  RecordingWorkload(Runtime& runtime, std::vector<TransactionExecutor> executors,
                    WorkloadOptions options)
      : runtime_(runtime),
        executors_(std::move(executors)),
        options_(std::move(options)),
        generator_(options_) {
    for (size_t index = 0; index < options_.session_count; ++index) sessions_.emplace_back(*this);
  }

  void Start() override { StartSessions(Phase::kMixed); }

  void Stop(Callback done) override {
    on_idle_ = std::move(done);
    StartSessions(Phase::kStopping);
  }

  void RunFinalReads(Callback done) override {
    on_idle_ = std::move(done);
    final_reads_ = generator_.GenerateFinalReads();
    StartSessions(Phase::kFinalReads);
  }

  checker::History& GetHistory() override { return history_; }

 private:
  enum class Phase { kMixed, kStopping, kFinalReads };

  struct Session {
    explicit Session(RecordingWorkload& workload)
        : timer(workload.runtime_, [this, &workload] { workload.RunSession(*this); }) {}

    Timer timer;
    PlannedCall call;
    std::optional<UpdateCall> update;  // Set if `call` is one of its steps.
    int pending_count = 0;             // Sends of `call` without a result.
    int resend_count = 0;
  };

  int64_t ReadClock() const {
    return options_.read_clock ? options_.read_clock() : runtime_.GetTime().count();
  }

  void StartSessions(Phase phase) {
    phase_ = phase;
    for (Session& session : sessions_) {
      if (session.pending_count == 0) session.timer.Start({});
    }
  }

  void RunSession(Session& session) {
    session.update.reset();
    if (phase_ == Phase::kMixed) {
      session.call = GenerateFirstStep(session);
      session.resend_count = 0;
      Send(session);
      if (!session.call.options.token.empty() && generator_.Draw(4) == 0) Send(session);
    } else if (!final_reads_.empty()) {
      session.call = std::move(final_reads_.back());
      final_reads_.pop_back();
      Send(session);
    } else if (pending_count_ == 0 && on_idle_) {
      std::exchange(on_idle_, nullptr)();
    }
  }

  PlannedCall GenerateFirstStep(Session& session) {
    const int64_t generation = ReadClock() / options_.generation_period.count();
    if (generator_.Draw(100) < options_.update_percent) {
      return session.update.emplace(generator_.GenerateUpdate(generation)).BuildNextCall();
    }
    if (generator_.Draw(100) < options_.unconfirmed_read_percent) {
      return generator_.GenerateUnconfirmedRead(generation);
    }
    if (generator_.Draw(100) < options_.bulk_percent)
      return generator_.GenerateBulkCall(generation);
    PlannedCall call = generator_.GenerateCall(generation);
    call.runs_as_script = options_.script_percent > 0 && CanRunAsScript(call.operations) &&
                          generator_.Draw(100) < options_.script_percent;
    return call;
  }

  checker::Transaction DescribeCall(const PlannedCall& call) const {
    checker::Transaction record =
        checker::DescribeCall(call.operations, options_.clock_id, ReadClock());
    record.token = call.options.token;
    record.expected_sum = call.expected_sum;
    record.may_be_stale = call.options.is_checked_later;
    record.accepts_provisional_version = call.options.retries_failed_check;
    for (size_t index = 0; index < call.assumed_values.size(); ++index) {
      record.accesses[index].value = call.assumed_values[index];
    }
    return record;
  }

  // Replaces the call of `session` and returns true, if another call follows from `result`.
  bool PrepareNextStep(Session& session, const Result& result, checker::Transaction& record) {
    const bool continues_update = session.update && session.update->HandleResult(result);
    if (session.update && !continues_update) record.accepts_provisional_version = false;
    if (phase_ != Phase::kMixed) return false;
    if (continues_update) {
      session.call = session.update->BuildNextCall();
      return true;
    }
    if (std::optional<PlannedCall> retry = generator_.TakeDelayedRetry()) {
      session.update.reset();
      session.call = *std::move(retry);
      return true;
    }
    return !session.update && generator_.PrepareRetry(result, session.call);
  }

  void Send(Session& session) { Send(session, generator_.Draw(executors_.size())); }

  void Send(Session& session, size_t executor_index) {
    const PlannedCall& call = session.call;
    const size_t index = history_.transactions.size();
    checker::Transaction& record = history_.transactions.emplace_back(DescribeCall(call));
    record.can_fail_over = executor_index < options_.first_fixed_node_executor;
    ++session.pending_count;
    ++pending_count_;
    const TransactionExecutor& executor = executors_[executor_index];
    (call.runs_as_script ? MakeScriptExecutor(executor) : executor)(
        call.operations, call.options,
        [this, &session, index, executor_index](const Result& result) {
          checker::RecordResult(result, ReadClock(), history_.transactions[index]);
          generator_.LearnVersions(history_.transactions[index]);
          --pending_count_;
          if (--session.pending_count > 0) return;
          if (PrepareNextStep(session, result, history_.transactions[index])) {
            return Send(session, executor_index);
          }
          FinishCall(session, result.outcome);
        });
  }

  void FinishCall(Session& session, Outcome outcome) {
    if (phase_ == Phase::kFinalReads && outcome != Outcome::kCommitted) {
      final_reads_.push_back(session.call);
      return session.timer.Start(kFinalReadRetryDelay);
    }
    if (phase_ != Phase::kMixed) return session.timer.Start({});
    if (!session.call.options.token.empty() && session.resend_count++ < kMaxTokenResendCount &&
        (outcome == Outcome::kUnknown || generator_.Draw(3) == 0)) {
      return Send(session);
    }
    const auto max_delay_us = static_cast<uint64_t>(options_.max_think_time.count());
    session.timer.Start(Duration(generator_.Draw(max_delay_us + 1)));
  }

  Runtime& runtime_;
  std::vector<TransactionExecutor> executors_;
  const WorkloadOptions options_;
  TransactionGenerator generator_;
  checker::History history_;
  std::deque<Session> sessions_;
  Phase phase_ = Phase::kStopping;
  size_t pending_count_ = 0;
  std::vector<PlannedCall> final_reads_;
  Callback on_idle_;
};

}  // namespace

TransactionExecutor MakeNativeExecutor(ClientCore& client) {
  return [&client](std::vector<Operation> operations, CallOptions options,
                   ClientCore::ResultCallback done) {
    client.Execute(std::move(operations), std::move(options), std::move(done));
  };
}

std::unique_ptr<Workload> Workload::Create(Runtime& runtime,
                                           std::vector<TransactionExecutor> executors,
                                           WorkloadOptions options) {
  return std::make_unique<RecordingWorkload>(runtime, std::move(executors), std::move(options));
}

}  // namespace pairkv
