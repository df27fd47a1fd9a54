// The part of Coordinator that ends attempts on timeouts, resets and route changes.
#include <vector>

#include "transaction/coordinator.h"

namespace pairkv {
namespace {

using Part = Attempt::Part;
using Phase = Attempt::Phase;

constexpr Duration kSuspectSilence = std::chrono::milliseconds(100);

}  // namespace

void Coordinator::OnPeerReset(NodeId peer) {
  VisitAttempts([&](Attempt& attempt) {
    RefuseIfStranded(attempt, [peer](const Part& part) { return part.node == peer; });
  });
}

void Coordinator::VisitAttempts(absl::FunctionRef<void(Attempt&)> visit) {
  std::vector<AttemptId> ids;
  ids.reserve(attempts_.size());
  for (const auto& [id, attempt] : attempts_) ids.push_back(id);
  for (const AttemptId& id : ids) {
    if (Attempt* attempt = FindAttempt(id)) visit(*attempt);
  }
}

// `is_stranded` is asked about each part that has not voted.
void Coordinator::RefuseIfStranded(Attempt& attempt,
                                   absl::FunctionRef<bool(const Part&)> is_stranded) {
  if (attempt.is_released) return;  // It awaits no vote.
  for (const Part& part : attempt.parts) {
    if (part.has_voted || !is_stranded(part)) continue;
    context_.node.CountEvent("attempts_without_vote");
    return Refuse(attempt,
                  {ReplyCode::kUnavailable, ErrorCode::kNone, attempt.GetRequestIndex(part)});
  }
}

void Coordinator::SuperviseAttempts() {
  const NodeContext& node = context_.node;
  VisitAttempts([&](Attempt& attempt) {
    const bool is_over = node.runtime.GetTime() >= attempt.deadline ||
                         node.buckets.FindPrimary(attempt.id.home, attempt.id.epoch) == nullptr;
    if (attempt.phase == Phase::kVoting) {
      RefuseIfStranded(attempt, [&](const Part& part) {
        // Two nodes that share no pair have no other way to notice that they are cut off.
        if (const Duration silence = context_.peers.GetSilence(part.node);
            silence >= kSuspectSilence) {
          node.agent.ReportSuspect(part.node, silence);
        }
        return is_over || node.map.GetPrimaryNode(part.bucket) != part.node;
      });
    } else if (is_over && attempt.phase == Phase::kIdle) {
      node.CountEvent("reservations_unused");
      Abort(attempt);
    } else if (is_over && reservations_.FindHolder(*attempt.contended_key) != &attempt) {
      node.CountEvent("reservation_timeouts");
      attempt.will_retry = false;
      LeaveQueue(attempt);
      Decide(AttemptId(attempt.id), true);
    }
  });
  if (!attempts_.empty()) supervision_timer_.Start(kSupervisionInterval);
}

}  // namespace pairkv
