#include "resp/deletion_prober.h"

#include <algorithm>
#include <utility>

namespace pairkv::resp {
namespace {

constexpr int kMinProbingScore = 2;
constexpr int kMaxScore = 3;
// The rest of the timeout is left to the write.
constexpr int kProbeTimeoutDivisor = 16;

bool HasFoundNoKey(const Result& result) {
  return result.is_committed() && std::ranges::none_of(result.results, &OperationResult::found);
}

}  // namespace

bool DeletionProber::IsApplicable(const std::vector<Operation>& operations,
                                  const CallOptions& options) {
  // A read waits for locks, which a call without retries must not, unless it is a merged group.
  return operations.size() > 1 && options.token.empty() &&
         (options.retry_conflicts || options.single_attempt) &&
         std::ranges::all_of(operations,
                             [](const Operation& each) { return each.code == OpCode::kDelete; });
}

void DeletionProber::Execute(std::vector<Operation> operations, CallOptions options,
                             ClientCore::ResultCallback done) {
  if (absence_score_ == nullptr) absence_score_ = std::make_shared<int>(0);
  auto finish = [score = absence_score_, done = std::move(done)](Result result) mutable {
    *score = std::clamp(*score + (HasFoundNoKey(result) ? 1 : -1), 0, kMaxScore);
    done(std::move(result));
  };
  if (*absence_score_ < kMinProbingScore) {
    return client_.Execute(std::move(operations), std::move(options), std::move(finish));
  }
  // For an absent key, kGetType has the result of kDelete.
  std::vector<Operation> probes = operations;
  for (Operation& probe : probes) probe.code = OpCode::kGetType;
  CallOptions probe_options{.timeout = options.timeout / kProbeTimeoutDivisor,
                            .single_attempt = true};
  const Time deadline = runtime_.GetTime() + options.timeout;
  client_.Execute(
      std::move(probes), std::move(probe_options),
      [&runtime = runtime_, &client = client_, operations = std::move(operations),
       options = std::move(options), finish = std::move(finish), deadline](Result result) mutable {
        if (HasFoundNoKey(result)) {
          runtime.counters().Increment("resp_probed_deletions");
          return finish(std::move(result));
        }
        options.timeout = deadline - runtime.GetTime();
        if (options.timeout <= Duration::zero()) {
          return finish({.outcome = Outcome::kUnavailable});
        }
        client.Execute(std::move(operations), std::move(options), std::move(finish));
      });
}

}  // namespace pairkv::resp
