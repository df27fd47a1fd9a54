#include "resp/session_balancer.h"

#include <algorithm>
#include <utility>

namespace pairkv::resp {

void SessionBalancer::BalanceSessions() {
  for (const uint64_t id : std::exchange(moving_ids_, {})) {
    if (const auto entry = sessions_.find(id); entry != sessions_.end())
      entry->second->CancelMove();
  }
  if (server_.client.GetMap().bucket_count() == 0) return;
  const double measured_share = MeasureBusyShare();
  // The BacklogScheduler may keep an overloaded loop just below saturation.
  const double busy_share = server_.backlog_scheduler.has_waiters() ? 1 : measured_share;
  const bool is_saturated = ServerGroup::IsSaturated(busy_share);
  uint64_t total_count = 0;
  std::vector<Candidate> candidates;
  if (is_saturated) candidates = ListCandidates(total_count);
  // In the first saturated interval the counts are also of earlier ones.
  const bool can_split =
      std::exchange(was_saturated_, is_saturated) &&
      std::ranges::any_of(candidates, [&](const Candidate& candidate) {
        return candidate.command_count > 0 && 4 * candidate.command_count < 3 * total_count;
      });
  const std::optional<ServerGroup::Transfer> transfer = server_.group.ReportLoad(
      server_.member_index, {server_.client.GetMap().cluster_id(), busy_share, can_split},
      server_.runtime.GetTime());
  if (!transfer) return;
  const bool moves_all = transfer->load_share == 1;
  if (moves_all) candidates = ListCandidates(total_count);
  // Spreads the choice evenly, because a pool uses its first connections most.
  double owed_count = 0;
  for (const auto& [session, command_count] : candidates) {
    const auto count = static_cast<double>(command_count);
    owed_count += transfer->load_share * count;
    if (!moves_all && (command_count == 0 || owed_count < count / 2)) continue;
    owed_count -= count;
    session->BeginMove(transfer->member_index);
    moving_ids_.push_back(session->id());
  }
}

double SessionBalancer::MeasureBusyShare() {
  const Time now = server_.runtime.GetTime();
  const Duration busy_time = server_.iterations.total_duration();
  const std::chrono::duration<double> elapsed = now - std::exchange(report_time_, now);
  return std::min(1.0, (busy_time - std::exchange(reported_busy_time_, busy_time)) / elapsed);
}

std::vector<SessionBalancer::Candidate> SessionBalancer::ListCandidates(
    uint64_t& total_command_count) {
  const Time now = server_.runtime.GetTime();
  std::vector<Candidate> candidates;
  for (const auto& [id, session] : sessions_) {
    const Session::Activity activity = session->TakeActivity();
    total_command_count += activity.command_count;
    // Only within one server can connections wait for each other's keys instead of conflicting.
    if (session->CanMove() && !activity.has_waited_for_keys &&
        !stalls_.HasRecentStall(now - session->GetSocketTime())) {
      candidates.push_back({session.get(), activity.command_count});
    }
  }
  return candidates;
}

}  // namespace pairkv::resp
