#include "client/optimistic_update.h"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <utility>

#include "client/operation_codec.h"
#include "common/planted_bug.h"
#include "protocol/keys.h"
#include "protocol/provisional_version.h"

namespace pairkv {
namespace {

struct RunningUpdate {
  CallExecutor execute;
  Runtime& runtime;
  UpdateLoop loop;
  Client::UpdateFunction update;
  ClientCore::ResultCallback done;
  size_t pending_count = 0;
};

// Returns false if the update has ended.
bool StartCalls(const std::shared_ptr<RunningUpdate>& running) {
  UpdateLoop::Calls calls = running->loop.BuildCalls(running->update, running->runtime.GetTime());
  running->pending_count = calls.size();
  for (size_t index = 0; index < calls.size(); ++index) {
    running->execute(std::move(calls[index]), [running, index](Result result) {
      running->loop.RecordResult(index, std::move(result));
      if (--running->pending_count > 0 || StartCalls(running)) return;
      running->done(running->loop.TakeResult());
    });
  }
  return !calls.empty();
}

}  // namespace

OptimisticUpdate::OptimisticUpdate(std::vector<std::string> keys)
    : keys_(std::move(keys)), values_(keys_.size()), checked_versions_(keys_.size()) {}

CallRequest OptimisticUpdate::BuildRead(size_t index) const {
  CallRequest read{.options = {.is_checked_later = true}};
  read.operations.push_back({.flags = kAcceptProvisional, .key = keys_[index]});
  return read;
}

// If the attempt commits, the index of a provisional version was the key's version.
void OptimisticUpdate::RecordRead(size_t index, OperationResult value) {
  checked_versions_[index] = value.version;
  value.version = RemoveEpoch(value.version);
  values_[index] = std::move(value);
}

CallRequest OptimisticUpdate::BuildCommit(std::vector<Operation> changes) const {
  CallRequest commit;
  // The failure of a version check among `changes` is final, so it must not be provisional.
  commit.options.retries_failed_check =
      IsPlanted(PlantedBug::kProvisionalFinalResult) ||
      std::none_of(changes.begin(), changes.end(),
                   [](const Operation& change) { return change.code == OpCode::kCheckVersion; });
  commit.operations.reserve(keys_.size() + changes.size());
  for (size_t index = 0; index < keys_.size(); ++index) {
    commit.operations.push_back({.code = OpCode::kCheckVersion,
                                 .key = keys_[index],
                                 .number = static_cast<int64_t>(checked_versions_[index])});
  }
  std::move(changes.begin(), changes.end(), std::back_inserter(commit.operations));
  return commit;
}

std::optional<size_t> OptimisticUpdate::RecordCommit(Result& result) {
  if (result.outcome == Outcome::kCheckFailed && result.failed_index < keys_.size()) {
    // The key may be listed more than once.
    std::optional<size_t> first_index;
    for (size_t index = 0; index < keys_.size(); ++index) {
      if (keys_[index] != keys_[result.failed_index]) continue;
      RecordRead(index, result.current);
      if (!first_index) first_index = index;
    }
    return first_index;
  }
  if (result.is_committed()) {
    result.results.erase(result.results.begin(), result.results.begin() + std::ssize(keys_));
  }
  result.failed_index -= std::min(result.failed_index, keys_.size());
  return std::nullopt;
}

UpdateLoop::UpdateLoop(std::vector<std::string> keys, std::string token, Time start_time,
                       Duration timeout, TokenOptions token_options)
    : state_(std::move(keys)),
      token_(std::move(token)),
      token_options_(token_options),
      start_time_(start_time),
      deadline_(start_time + timeout),
      min_commit_timeout_(timeout / 16) {
  RestartReads();
  if (token_.empty()) return;
  // The operations of another transaction start with their count, which is not this.
  const uint64_t digest = HashBytes(EncodeToString(kMaxOperationCount + 1, state_.keys()));
  step_ = std::make_shared<UpdateStep>(UpdateStep{digest, state_.keys().size()});
}

UpdateLoop::Calls UpdateLoop::BuildCalls(const Client::UpdateFunction& update,
                                         absl::FunctionRef<Time()> get_time) {
  if (HasEnded(get_time())) return {};
  Calls calls;
  for (const size_t index : read_indexes_) calls.push_back(state_.BuildRead(index));
  // The other half is for the replay.
  const int timeout_divisor = !calls.empty() && replay_state_ == ReplayState::kNotTried ? 2 : 1;
  if (calls.empty()) {
    calls.push_back(replay_state_ == ReplayState::kRunning ? BuildReplay() : BuildCommit(update));
  }
  const Time now = get_time();
  if (HasEnded(now)) return {};
  for (CallRequest& call : calls) {
    call.options.timeout = (deadline_ - now) / timeout_divisor;
    call.options.token_options = token_options_;
    call.options.age = now - start_time_;
    call.options.version_origin = version_origin_;
    call.options.admission_group = admission_group_;
  }
  return calls;
}

CallRequest UpdateLoop::BuildCommit(const Client::UpdateFunction& update) {
  Transaction changes;
  if (step_ == nullptr || !step_->failure) update(state_.values(), changes);
  // The token must not depend on the values.
  if (!changes.token().empty()) result_ = MakeInvalidResult(ErrorCode::kInvalidOperation);
  CallRequest commit = state_.BuildCommit(changes.TakeOperations());
  const size_t key_count = state_.keys().size();
  violation_ = FindViolation(commit.operations);
  if (violation_) {
    commit.operations.resize(key_count);
  } else {
    commit.options.token = token_;
    commit.options.update = step_;
  }
  may_commit_apply_ = !commit.options.token.empty() ||
                      std::ranges::any_of(commit.operations, IsWrite, &Operation::code);
  commit.options.locks_keys = commit.operations.size() > key_count || !changed_indexes_.empty();
  commit.options.rereads_keys = commit.options.retries_failed_check && changed_indexes_.size() > 1;
  return commit;
}

CallRequest UpdateLoop::BuildReplay() const {
  UpdateStep step = *step_;
  step.failure = {.outcome = Outcome::kUnknown};
  step.stores_failure = false;
  return {.options = {.token = token_, .update = std::make_shared<UpdateStep>(std::move(step))}};
}

// A commit that starts just before the deadline would end in kUnknown.
bool UpdateLoop::HasEnded(Time now) {
  if (!result_ && deadline_ - now <= min_commit_timeout_)
    result_ = {.outcome = GetTimeoutOutcome()};
  return result_.has_value();
}

Outcome UpdateLoop::GetTimeoutOutcome() const {
  if (!token_.empty()) return Outcome::kUnknown;
  return changed_indexes_.empty() ? Outcome::kUnavailable : Outcome::kConflict;
}

void UpdateLoop::RecordResult(size_t call_index, Result result) {
  if (!read_indexes_.empty()) {
    if (result.is_committed()) {
      state_.RecordRead(read_indexes_[call_index], std::move(result.results.front()));
    } else {
      RecordReadFailure(std::move(result));
    }
    if (++finished_read_count_ < read_indexes_.size()) return;
    finished_read_count_ = 0;
    return read_indexes_.clear();
  }
  if (replay_state_ == ReplayState::kRunning) {
    replay_state_ = ReplayState::kEnded;
    violation_.reset();
    if (result.is_unknown()) return RestartReads();
  }
  if (violation_ && result.is_committed()) {
    result = *std::exchange(violation_, std::nullopt);
    if (step_ != nullptr) {
      step_->failure = std::move(result);
      step_->stores_failure = false;
      return;
    }
  }
  if (const std::optional<size_t> changed_index = state_.RecordCommit(result)) {
    return RecordFailedCheck(*changed_index);
  }
  if (result.is_unknown() && !may_commit_apply_) result = {GetTimeoutOutcome()};
  result_ = std::move(result);
}

// A failed check returns the value of one key. Other contended keys have probably changed too.
void UpdateLoop::RecordFailedCheck(size_t key_index) {
  changed_indexes_.insert(key_index);
  if (version_origin_->is_outdated) return RestartReads();
  for (const size_t index : changed_indexes_) {
    if (index != key_index || state_.NeedsRead(index)) read_indexes_.push_back(index);
  }
}

Result UpdateLoop::TakeResult() { return std::exchange(result_, {}).value_or(Result{}); }

void UpdateLoop::RestartReads() {
  version_origin_ = std::make_shared<VersionOrigin>();
  read_indexes_.resize(state_.keys().size());
  std::iota(read_indexes_.begin(), read_indexes_.end(), 0);
}

// An earlier call with the token may have applied, and may have changed the key's type itself.
void UpdateLoop::RecordReadFailure(Result result) {
  if (step_ != nullptr && result.error == ErrorCode::kWrongType) {
    step_->failure = MakeInvalidResult(result.error);
  } else if (replay_state_ != ReplayState::kEnded && result.outcome != Outcome::kInvalid) {
    replay_state_ = ReplayState::kRunning;
  } else if (step_ != nullptr && result.outcome != Outcome::kInvalid) {
    result_ = {.outcome = Outcome::kUnknown};
  } else {
    result_ = std::move(result);
  }
}

void StartUpdate(ClientCore& client, Runtime& runtime, UpdateLoop loop,
                 Client::UpdateFunction update, ClientCore::ResultCallback done) {
  const auto execute = [&client](CallRequest call, ClientCore::ResultCallback call_done) {
    client.Execute(std::move(call.operations), std::move(call.options), std::move(call_done));
  };
  StartUpdate(execute, runtime, std::move(loop), std::move(update), std::move(done));
}

void StartUpdate(CallExecutor execute, Runtime& runtime, UpdateLoop loop,
                 Client::UpdateFunction update, ClientCore::ResultCallback done) {
  const auto running = std::make_shared<RunningUpdate>(RunningUpdate{
      std::move(execute), runtime, std::move(loop), std::move(update), std::move(done)});
  if (StartCalls(running)) return;
  // An empty transaction delays the callback as any other call does.
  running->execute({}, [running](const Result&) { running->done(running->loop.TakeResult()); });
}

}  // namespace pairkv
