#include "client/request_monitor.h"

#include <algorithm>

namespace pairkv {
namespace {
// A request that waited for a lock or a failover counts as this many round trips.
constexpr int kMaxSampleFactor = 4;
constexpr int kAveragedSampleCount = 16;

// A primary sends the other replies on its own, so they do not show that its pair serves.
bool IsConfirmedByBackup(ExecuteMode mode, ReplyCode code) {
  if (code == ReplyCode::kOk) return mode != ExecuteMode::kUnconfirmed;
  return IsDefiniteFailure(code) && mode != ExecuteMode::kRetriesFailedCheck;
}
}  // namespace

RequestMonitor::RequestMonitor(Runtime& runtime, const ClientTuning& tuning, const ClusterMap& map,
                               LinkPool& links, RouteTracker& routes, AbandonCallback abandon)
    : runtime_(runtime),
      tuning_(tuning),
      links_(links),
      routes_(routes),
      paths_(runtime, tuning, map, links),
      abandon_(std::move(abandon)) {}

bool RequestMonitor::IsUnresponsive(const Route& route) const {
  const auto stall = stalls_.find({route.primary.node, route.backup.node});
  return stall != stalls_.end() &&
         runtime_.GetTime() - stall->second.last_reply_time > GetResponseTimeout();
}

void RequestMonitor::AddRequest(BucketRequest& request) {
  request.route_time_ = runtime_.GetTime();
  recent_.PushBack(request.monitor_hook_);
  if (!check_timer_.is_running()) ScheduleCheck(tuning_.overdue_age.ToDuration(round_trip_));
}

void RequestMonitor::MarkOverdue(BucketRequest& request) {
  if (request.content_.node != kNoNode || std::exchange(request.is_overdue_, true)) return;
  overdue_.PushBack(request.monitor_hook_);
  Stall& stall = stalls_[{request.primary_, request.backup_}];
  stall.bucket = request.content_.bucket;
  if (stall.request_count++ > 0) return;
  stall.start_time = stall.last_reply_time = request.route_time_;
  // The backup receives the reports, and usually becomes the next primary.
  if (NodeLink* backup = links_.GetLink(request.backup_)) backup->Connect();
  routes_.WatchForChange(stall.bucket, Duration::zero());
  if (stalls_.size() == 1) ScheduleCheck(GetCheckInterval());
}

void RequestMonitor::RecordReply(const BucketRequest& request, ReplyCode code) {
  const Time now = runtime_.GetTime();
  const Duration sample = std::clamp(now - request.send_time_, Duration(kAveragedSampleCount),
                                     kMaxSampleFactor * round_trip_);
  runtime_.RecordReply(sample);
  // Backoff by the length of a home's queue would starve the callers that are not in it.
  if (request.content_.mode != ExecuteMode::kFollowsConflict) {
    round_trip_ += (sample - round_trip_) / kAveragedSampleCount;
  }
  if (const auto stall = stalls_.find({request.primary_, request.backup_});
      stall != stalls_.end() && request.content_.node == kNoNode &&
      IsConfirmedByBackup(request.content_.mode, code)) {
    stall->second.last_reply_time = now;
  }
  // If many clients need a relay, a role swap is cheaper.
  if (request.link_->is_relayed() && request.content_.node == kNoNode) [[unlikely]] {
    ReportPrimary({request.primary_, request.backup_}, request.content_.bucket);
  }
}

void RequestMonitor::RemoveRequest(BucketRequest& request) {
  request.monitor_hook_.Unlink();
  if (!std::exchange(request.is_overdue_, false)) return;
  const auto stall = stalls_.find({request.primary_, request.backup_});
  if (--stall->second.request_count == 0) stalls_.erase(stall);
}

void RequestMonitor::ScheduleCheck(Duration delay) {
  check_time_ = runtime_.GetTime() + delay;
  check_timer_.Stop();
  check_timer_.Start(delay);
}

void RequestMonitor::CheckRequests() {
  const Time now = runtime_.GetTime();
  const Duration overdue_age = tuning_.overdue_age.ToDuration(round_trip_);
  // After a long loop iteration or a pause of this client, the replies have not been read yet.
  if (now - check_time_ > overdue_age) return ScheduleCheck(overdue_age);
  while (!recent_.empty() && now - recent_.front()->route_time_ >= overdue_age) {
    BucketRequest& request = *recent_.front();
    request.content_.node == kNoNode ? MarkOverdue(request) : abandon_(request);
  }
  for (auto& [pair, stall] : stalls_) CheckStall(pair, stall);
  if (!stalls_.empty()) {
    ScheduleCheck(GetCheckInterval());
  } else if (!recent_.empty()) {
    ScheduleCheck(std::max(recent_.front()->route_time_ + overdue_age - now, GetCheckInterval()));
  }
}

void RequestMonitor::CheckStall(const Pair& pair, const Stall& stall) {
  const Time now = runtime_.GetTime();
  routes_.WatchForChange(stall.bucket, now - stall.start_time);
  NodeLink* primary = links_.FindLink(pair.first);
  if (now - stall.last_reply_time < GetResponseTimeout() || primary == nullptr ||
      primary->CheckLiveness(GetResponseTimeout())) {
    return;
  }
  ReportPrimary(pair, stall.bucket);
  if (const Duration delay = tuning_.relay_delay.ToDuration(round_trip_);
      now - stall.last_reply_time >= delay) {
    paths_.ProbeRelay(*primary, delay);
  }
}

void RequestMonitor::ReportPrimary(const Pair& pair, BucketId bucket) {
  const Time now = runtime_.GetTime();
  if (const auto entry = next_report_times_.find(pair);
      entry != next_report_times_.end() && now < entry->second) {
    return;
  }
  std::erase_if(next_report_times_, [now](const auto& entry) { return entry.second <= now; });
  next_report_times_[pair] = now + tuning_.repeat_interval;
  // Also for an inactive route, which may have been activated since. The backup checks that.
  if (NodeLink* backup = links_.GetLink(pair.second)) backup->ReportUnreachablePrimary(bucket);
}

}  // namespace pairkv
