#include "client/credit_queue.h"

#include <algorithm>
#include <utility>

#include "client/call.h"

namespace pairkv {
namespace {

constexpr Duration kMinServiceInterval = std::chrono::microseconds(500);
constexpr Duration kMaxServiceInterval = std::chrono::milliseconds(50);
// A call that has waited for longer is late.
constexpr Duration kMaxPromptWait = std::chrono::milliseconds(25);
// Shares of a call's timeout. From the first on it goes first, and from the second on it needs no
// credit, unless the node is overloaded: the callers of a closed loop gather in a few queues. A
// write whose reply misses the deadline would end with kUnknown, so none starts after the third.
constexpr double kStarvationShare = 0.68;
constexpr double kExemptionShare = 0.8;
constexpr double kMaxWaitShare = 0.875;
// In a constant backlog, the first one is also a share of this multiple of the mean latency.
constexpr int kMaxLatencyFactor = 4;
constexpr Duration kMinClosedLoopWait = std::chrono::milliseconds(400);
constexpr int kOldRefusalsPerNewRefusal = 2;

double GetElapsedShare(const Call& call, Time now) {
  return std::chrono::duration<double>(now - call.start_time()) /
         (call.deadline() - call.start_time());
}

bool IsPrompt(const Call& call, Time now) { return now - call.start_time() <= kMaxPromptWait; }

bool HasGroupDecision(const Call& call, bool has_credit) {
  const AdmissionGroup* group = call.GetAdmissionGroup();
  return group != nullptr && group->has_credit == has_credit;
}

}  // namespace

CreditQueue::CreditQueue(Runtime& runtime, const ClientCoreOptions& options, Handler& handler)
    : runtime_(runtime),
      handler_(handler),
      credits_(options.tuning.client.credit),
      refusals_(options.tuning.client.credit, options.max_queue_delay) {}

void CreditQueue::SetCredit(NodeId node, const Credit& credit) {
  const Time now = runtime_.GetTime();
  const double initial_debt =
      credit.calls_per_second == 0 ? 0 : static_cast<double>(runtime_.GenerateRandom() % 256) / 256;
  credits_.SetRate(node, credit.calls_per_second, credit.backlog, now, initial_debt);
  if (queues_.contains(node)) ScheduleService(credits_.GetWaitDuration(node, now, Priority::kLate));
}

void CreditQueue::AddCall(Call& call) {
  const Time now = runtime_.GetTime();
  if (!credits_.MayHaveLimit(now)) [[likely]] {
    return handler_.RunCall(call);
  }
  if (call.IsContinuation()) return GrantCredit(call, {}, Priority::kPrompt);
  if (HasGroupDecision(call, /*has_credit=*/false)) return handler_.RefuseCall(call);
  const Call::NodeList nodes = call.ListPrimaries();
  if (HasGroupDecision(call, /*has_credit=*/true))
    return GrantCredit(call, nodes, Priority::kPrompt);
  // The calls of a group arrive one after another, and wait together.
  if (const AdmissionGroup* group = call.GetAdmissionGroup()) {
    const Queue* queue = FindQueue(last_excess_node_);
    if (queue != nullptr && queue->rbegin()->second->GetAdmissionGroup() == group) {
      return EnqueueCall(call, last_excess_node_);
    }
  }
  const NodeId node = credits_.FindLimitingNode(nodes, now);
  node == kNoNode ? handler_.RunCall(call) : AddLimitedCall(call, node, nodes);
}

bool CreditQueue::IsLimited(const Call& call) const {
  return credits_.FindLimitingNode(call.ListPrimaries(), runtime_.GetTime()) != kNoNode;
}

void CreditQueue::RemoveCall(Call& call) {
  const Position position = std::exchange(call.entry().credit_position, {});
  if (position.node != kNoNode)
    queues_.at(position.node).erase({call.start_time(), position.sequence});
}

const CreditQueue::Queue* CreditQueue::FindQueue(NodeId node) const {
  const auto entry = queues_.find(node);
  return entry == queues_.end() || entry->second.empty() ? nullptr : &entry->second;
}

void CreditQueue::EnqueueCall(Call& call, NodeId node) {
  call.entry().credit_position = {node, ++last_sequence_};
  Queue& queue = queues_[node];
  queue.emplace_hint(queue.end(), std::pair(call.start_time(), last_sequence_), &call);
}

void CreditQueue::AddLimitedCall(Call& call, NodeId node, std::span<const NodeId> nodes) {
  const Time now = runtime_.GetTime();
  const Queue* queue = FindQueue(node);
  const Call* oldest = queue == nullptr ? nullptr : queue->begin()->second;
  const Duration wait = credits_.GetWaitDuration(node, now, Priority::kPrompt);
  if (wait == Duration::zero() && IsPrompt(call, now) &&
      (oldest == nullptr || !PrecedesNewCalls(*oldest, node))) {
    return GrantCredit(call, nodes, Priority::kPrompt);
  }
  last_excess_node_ = node;
  refusals_.RecordExcessCall(now, counter().GetCounts(now), handler_.CountUnfinishedCalls(),
                             oldest == nullptr ? Duration::zero() : now - oldest->start_time());
  if (IsRefusing(node)) {
    RefuseOldestCalls(node);
    return RefuseCall(call);
  }
  EnqueueCall(call, node);
  ScheduleService(std::min(wait, kMaxServiceInterval));
}

bool CreditQueue::PrecedesNewCalls(const Call& call, NodeId node) const {
  const Time now = runtime_.GetTime();
  return (credits_.counter().IsClosedLoop() && !IsPrompt(call, now)) ||
         (GetWaitShare(call, node) > kStarvationShare &&
          !credits_.GetBacklogState(node, now).is_overloaded);
}

double CreditQueue::GetWaitShare(const Call& call, NodeId node) const {
  const Time now = runtime_.GetTime();
  const double share = GetElapsedShare(call, now);
  const std::chrono::milliseconds latency(credits_.GetBacklogState(node, now).constant_latency_ms);
  if (latency == Duration::zero()) return share;
  const Duration max_wait = std::max<Duration>(kMaxLatencyFactor * latency, kMinClosedLoopWait);
  return std::max(share, std::chrono::duration<double>(now - call.start_time()) / max_wait);
}

void CreditQueue::GrantCredit(Call& call, std::span<const NodeId> nodes, Priority priority) {
  const Time now = runtime_.GetTime();
  if (AdmissionGroup* group = call.GetAdmissionGroup()) group->has_credit = true;
  for (const NodeId node : nodes) {
    // The discount drains the queues in which callers that switch clients have gathered.
    const double token_count =
        kStarvationShare / std::max(GetWaitShare(call, node), kStarvationShare);
    credits_.ChargeCall(node, now, token_count, priority, call.start_time() + kMaxPromptWait);
    if (const auto counts = credits_.TakeReport(node, now, handler_.CountUnfinishedCalls())) {
      handler_.SendLoadReport(node, *counts);
    }
  }
  handler_.RunCall(call);
}

void CreditQueue::RefuseCall(Call& call) {
  if (AdmissionGroup* group = call.GetAdmissionGroup()) group->has_credit = false;
  handler_.RefuseCall(call);
}

// Refusing a whole backlog at once would stall the client, and make its admitted calls late.
void CreditQueue::RefuseOldestCalls(NodeId node) {
  for (int count = 0; const Queue* queue = FindQueue(node);) {
    Call& call = *queue->begin()->second;
    if (HasGroupDecision(call, /*has_credit=*/true)) return;
    if (!HasGroupDecision(call, /*has_credit=*/false) && ++count > kOldRefusalsPerNewRefusal)
      return;
    RemoveCall(call);
    RefuseCall(call);
  }
}

void CreditQueue::ScheduleService(Duration delay) {
  const Time time = runtime_.GetTime() + delay;
  if (service_timer_.is_running() && service_time_ <= time + kMinServiceInterval) return;
  service_time_ = time;
  service_timer_.Stop();
  service_timer_.Start(delay);
}

void CreditQueue::ServeQueues() {
  for (auto& [node, queue] : queues_) ServeQueue(node, queue);
  std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
}

void CreditQueue::ServeQueue(NodeId node, Queue& queue) {
  const Time now = runtime_.GetTime();
  while (!queue.empty()) {
    Call* oldest = queue.begin()->second;
    const double share = GetElapsedShare(*oldest, now);
    if (HasGroupDecision(*oldest, /*has_credit=*/false) ||
        (share > kMaxWaitShare && !HasGroupDecision(*oldest, /*has_credit=*/true))) {
      RemoveCall(*oldest);
      RefuseCall(*oldest);
      continue;
    }
    const bool is_oldest_first = PrecedesNewCalls(*oldest, node);
    Call* newest = queue.rbegin()->second;
    const bool is_newest_next = HasGroupDecision(*newest, /*has_credit=*/true) ||
                                (IsPrompt(*newest, now) && !is_oldest_first &&
                                 !HasGroupDecision(*oldest, /*has_credit=*/true));
    Call& call = is_newest_next ? *newest : *oldest;
    const Priority priority =
        is_newest_next || is_oldest_first ? Priority::kPrompt : Priority::kLate;
    const Duration wait = credits_.GetWaitDuration(node, now, priority);
    if (wait > Duration::zero() && !HasGroupDecision(call, /*has_credit=*/true) &&
        !(is_oldest_first && share > kExemptionShare)) {
      if (credits_.NeedsRenewal(node, now)) handler_.RequestCredit(node);
      return ScheduleService(std::clamp(wait, kMinServiceInterval, kMaxServiceInterval));
    }
    RemoveCall(call);
    GrantCredit(call, call.ListPrimaries(), priority);
  }
}

}  // namespace pairkv
