// Measures the round trip, and notices the pairs and nodes that leave requests unanswered.
#ifndef PAIRKV_CLIENT_REQUEST_MONITOR_H_
#define PAIRKV_CLIENT_REQUEST_MONITOR_H_

#include <map>
#include <utility>

#include "client/bucket_request.h"
#include "client/path_selector.h"
#include "client/route_tracker.h"

namespace pairkv {

// While a request is overdue, the monitor keeps long polls for a new route open. If its pair
// answers nothing at all, it pings the primary, and reports it if that is unanswered too. It then
// looks for a relay.
class RequestMonitor {
 public:
  using AbandonCallback = absl::AnyInvocable<void(BucketRequest&)>;

  // `abandon` receives each overdue request that has a Content::node, and must remove it. The other
  // arguments outlive the monitor.
  RequestMonitor(Runtime& runtime, const ClientTuning& tuning, const ClusterMap& map,
                 LinkPool& links, RouteTracker& routes, AbandonCallback abandon);

  Duration round_trip() const { return round_trip_; }
  // Returns true if the pair of `route` has an overdue request, and has stopped answering.
  bool IsUnresponsive(const Route& route) const;

  void AddRequest(BucketRequest& request);
  // For an added request that has met a failure. Does nothing the second time.
  void MarkOverdue(BucketRequest& request);
  void RecordReply(const BucketRequest& request, ReplyCode code);
  void RemoveRequest(BucketRequest& request);
  // `visit` must not add, mark or remove a request.
  void ForEachRequest(absl::FunctionRef<void(BucketRequest&)> visit) {
    overdue_.ForEach(visit);
    recent_.ForEach(visit);
  }

 private:
  using Pair = std::pair<NodeId, NodeId>;  // The primary and the backup.
  struct Stall {
    size_t request_count = 0;  // Of the overdue ones.
    BucketId bucket = 0;       // Of the latest of them.
    Time start_time{};
    Time last_reply_time{};
  };

  Duration GetResponseTimeout() const { return tuning_.response_timeout.ToDuration(round_trip_); }
  Duration GetCheckInterval() const { return tuning_.overdue_age.ToDuration(round_trip_) / 4; }
  void ScheduleCheck(Duration delay);
  void CheckRequests();
  void CheckStall(const Pair& pair, const Stall& stall);
  void ReportPrimary(const Pair& pair, BucketId bucket);

  Runtime& runtime_;
  const ClientTuning& tuning_;
  LinkPool& links_;
  RouteTracker& routes_;
  PathSelector paths_;
  AbandonCallback abandon_;
  Duration round_trip_ = std::chrono::milliseconds(1);
  IntrusiveList<BucketRequest> recent_;  // Oldest first.
  IntrusiveList<BucketRequest> overdue_;
  std::map<Pair, Stall> stalls_;
  std::map<Pair, Time> next_report_times_;
  Time check_time_{};
  Timer check_timer_{runtime_, [this] { CheckRequests(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_REQUEST_MONITOR_H_
