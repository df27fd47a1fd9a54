#include "tests/simulation/cluster/checked_workload.h"

#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/cluster/version_check.h"

namespace pairkv {
namespace {

constexpr Duration kLoadAfterRecovery = std::chrono::milliseconds(200);
constexpr int kMaxSendCount = 4;
constexpr Duration kStopTimeout = std::chrono::seconds(20);
constexpr Duration kFinalReadTimeout = std::chrono::seconds(15);
constexpr Duration kConvergenceTimeout = kResultRetention + std::chrono::seconds(20);

absl::Status AddPrefix(std::string_view prefix, const absl::Status& status) {
  return status.ok()
             ? status
             : absl::InternalError(fmt::format("{}: {}", prefix, std::string(status.message())));
}

}  // namespace

CheckedWorkload::CheckedWorkload(SimCluster& cluster, WorkloadOptions options, bool uses_resp)
    : cluster_(cluster) {
  std::vector<TransactionExecutor> executors;
  while (executors.size() < cluster.clients().size()) {
    executors.push_back(cluster.MakeExecutor(executors.size()));
  }
  options.first_fixed_node_executor = executors.size();
  for (const SimProgram* client : uses_resp ? cluster.clients() : std::vector<SimProgram*>()) {
    RespExecutor& executor =
        resp_executors_.emplace_back(cluster.driver(), GetRespAddress(*client), /*password=*/"");
    executors.emplace_back(std::bind_front(&RespExecutor::Execute, &executor));
  }
  options.seed = cluster.simulation().random().DrawBits();
  options.read_clock = [&cluster] { return cluster.simulation().now().count(); };
  workload_ = Workload::Create(cluster.driver(), std::move(executors), std::move(options));
}

absl::Status CheckedWorkload::FinishAndCheck(const checker::CheckOptions& options,
                                             bool allows_lost_buckets) {
  const absl::Status load_status = FinishLoad(allows_lost_buckets);
  // A wrong answer is the more important finding, so it is reported first.
  absl::Status status = CheckHistory(options);
  status.Update(load_status);
  if (status.ok() && has_lost_buckets_) status = RecoverLostBuckets();
  if (!status.ok()) return status;
  cluster_.RunFor(kResultRetention);
  return AddPrefix("no convergence",
                   WaitForCheck(cluster_, CheckConverged, kConvergenceTimeout - kResultRetention));
}

absl::Status CheckedWorkload::FinishLoad(bool allows_lost_buckets) {
  if (absl::Status status = WaitForCheck(cluster_, CheckServing, kRecoveryTimeout); !status.ok()) {
    const absl::StatusOr<ClusterStatus> reported = cluster_.FetchStatus();
    if (!reported.ok()) return AddPrefix("no controller", reported.status());
    has_lost_buckets_ = allows_lost_buckets && reported->lost_bucket_count > 0;
    if (!has_lost_buckets_) {
      std::string details = fmt::format("no recovery: {}", std::string(status.message()));
      for (const BucketRefusal& refusal : reported->refusals) {
        details += fmt::format("\nbucket {}: {}", refusal.bucket, refusal.reason);
      }
      return absl::InternalError(details);
    }
  }
  cluster_.RunFor(kLoadAfterRecovery);
  workload_->Stop([this] { has_stopped_ = true; });
  // Calls on a lost bucket use their whole timeout, and so does each resend of a token.
  const Duration stop_timeout =
      kStopTimeout + (has_lost_buckets_ ? kMaxSendCount : 0) * cluster_.options().client_timeout;
  if (!cluster_.RunUntil([this] { return has_stopped_; }, stop_timeout)) {
    return absl::InternalError("a call did not end");
  }
  if (has_lost_buckets_) return absl::OkStatus();
  cluster_.simulation().Trace("== final reads");
  workload_->RunFinalReads([this] { has_final_reads_ = true; });
  if (cluster_.RunUntil([this] { return has_final_reads_; },
                        cluster_.ScaleTimeout(kFinalReadTimeout))) {
    return absl::OkStatus();
  }
  return absl::InternalError(
      fmt::format("the final reads did not commit: {}", CheckConverged(cluster_).ToString()));
}

absl::Status CheckedWorkload::CheckHistory(const checker::CheckOptions& options) {
  const checker::CheckReport report = checker::CheckHistory(history(), options);
  Counters& counters = cluster_.simulation().counters();
  counters.Get("sim_calls") += report.call_count;
  counters.Get("sim_calls_committed") += report.committed_count;
  counters.Get("sim_calls_unknown") += report.unknown_count;
  if (report.ok()) return absl::OkStatus();
  return absl::InternalError(fmt::format(
      "history: {}\n{}", checker::GetAnomalyName(report.violations[0].anomaly), report.ToString()));
}

absl::Status CheckedWorkload::RecoverLostBuckets() {
  cluster_.simulation().Trace("== forced recovery");
  cluster_.simulation().counters().Increment("sim_runs_with_lost_buckets");
  const absl::StatusOr<ClusterStatus> reported = cluster_.FetchStatus();
  if (!reported.ok()) return AddPrefix("no controller", reported.status());
  if (!reported->confirmations.empty()) {
    bool has_result = false;
    cluster_.admin().Confirm(Confirmation::kStopped,
                             [&](const absl::Status&) { has_result = true; });
    cluster_.RunUntil([&] { return has_result; }, 2 * AdminOptions().timeout);
  }
  std::set<BucketId> forced_buckets;
  for (const BucketRefusal& refusal : reported->refusals) {
    forced_buckets.insert(refusal.bucket);
    // The check below fails if a command does.
    cluster_.admin().ForceRecoverBucket(refusal.bucket, [](const absl::Status&) {});
  }
  const absl::Status status = WaitForCheck(cluster_, CheckServing, kRecoveryTimeout);
  if (!status.ok()) return AddPrefix("no forced recovery", status);
  return CheckVersionsNeverRepeat(cluster_, history(), forced_buckets);
}

}  // namespace pairkv
