// Load with an oracle of its own, for properties that the history checker does not model.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_BACKGROUND_CHECK_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_BACKGROUND_CHECK_H_

#include "tests/simulation/cluster/sim_cluster.h"

namespace pairkv {

// Runs from its construction. Must outlive the last event of the simulation.
class BackgroundCheck {
 public:
  virtual ~BackgroundCheck() = default;

  // Starts no more calls. Those in flight are still checked.
  void Stop() { is_running_ = false; }
  // Follows Stop and the convergence of the cluster. It may run the simulation.
  virtual void Finish() {}
  // The first violation.
  const absl::Status& status() const { return status_; }

 protected:
  explicit BackgroundCheck(SimCluster& cluster)
      : cluster_(cluster), random_(cluster.simulation().random()) {}

  // Runs `step` after a random delay of up to `max_delay`, unless Stop has been called by then.
  void ScheduleStep(Duration max_delay, Callback step) {
    cluster_.driver().Schedule(random_.DrawDuration(max_delay / 100, max_delay),
                               [this, step = std::move(step)]() mutable {
                                 if (is_running_) step();
                               });
  }
  void ReportViolation(std::string_view description) {
    status_.Update(absl::InternalError(
        fmt::format("{}\ntime_us={}", description, cluster_.simulation().now().count())));
  }
  bool is_running() const { return is_running_; }
  void CountEvent(std::string_view name) { cluster_.simulation().counters().Increment(name); }

  SimCluster& cluster_;
  SimRandom& random_;

 private:
  bool is_running_ = true;
  absl::Status status_;
};

// Runs the comparison of `pairkv verify` on random buckets. The copies must never differ.
std::unique_ptr<BackgroundCheck> StartCopyCheck(SimCluster& cluster);
// Reads and writes a few keys through every client, in an open loop. No call may return a version
// below one that was returned before its start.
std::unique_ptr<BackgroundCheck> StartStaleReadCheck(SimCluster& cluster);
// Runs the steps of Client::Update on keys that other calls turn into hashes and strings. An update
// must only replace the string that its function saw.
std::unique_ptr<BackgroundCheck> StartTypeChangeCheck(SimCluster& cluster);
// Sends RESP pipelines of increments, reads and MULTI blocks to a gateway. They must apply in order
// and at most once, and no write may succeed behind one whose outcome is unknown, unless the
// network stalled the pipeline. Long pipelines can overload a slow network.
std::unique_ptr<BackgroundCheck> StartPipelineCheck(SimCluster& cluster,
                                                    bool allows_long_pipelines);
// Takes backups into one directory during a LedgerLoad. Each must be a consistent cut. Needs a
// cluster that loses no bucket.
std::unique_ptr<BackgroundCheck> StartBackupCheck(SimCluster& cluster, bool uses_default_hold);

struct FeedCheckOptions {
  bool starts_on = false;  // Before the first write. Otherwise it is turned on and off at random.
  bool may_lose_buckets = false;
};
// Reads the feed during a LedgerLoad, with restarts of the reader. Its replay on each backup must
// be a serial order, and end in the cluster's keys, unless it reports a gap after that backup.
std::unique_ptr<BackgroundCheck> StartFeedCheck(SimCluster& cluster, FeedCheckOptions options);

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_BACKGROUND_CHECK_H_
