#include "client/credit_queue.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "client/call.h"

namespace pairkv {
namespace {

constexpr Duration kMinServiceInterval = std::chrono::microseconds(500);
constexpr Duration kMaxServiceInterval = std::chrono::milliseconds(50);
// A call that has waited for longer is probably late anyway.
constexpr Duration kMaxPromptWait = std::chrono::milliseconds(20);
// After this share of its timeout, a call goes first and costs less and less. That evens out the
// queues of a closed loop, whose callers gather at the node and the clients with the least credit.
constexpr double kStarvationShare = 0.35;
constexpr double kDiscountExponent = 4;
// A write whose reply misses the deadline would end with kUnknown.
constexpr double kMaxWaitShare = 0.875;

double GetElapsedShare(const Call& call, Time now) {
  return std::chrono::duration<double>(now - call.start_time()) /
         (call.deadline() - call.start_time());
}

bool HasGroupDecision(const Call& call, bool has_credit) {
  const AdmissionGroup* group = call.GetAdmissionGroup();
  return group != nullptr && group->has_credit == has_credit;
}

}  // namespace

CreditQueue::CreditQueue(Runtime& runtime, const ClientCoreOptions& options, Handler& handler)
    : runtime_(runtime),
      handler_(handler),
      credits_(options.tuning.client.credit),
      backlog_(options.tuning.client.credit, options.max_queue_delay) {}

void CreditQueue::SetCredit(NodeId node, uint32_t calls_per_second) {
  const Time now = runtime_.GetTime();
  const double initial_debt =
      calls_per_second == 0 ? 0 : static_cast<double>(runtime_.GenerateRandom() % 256) / 256;
  credits_.SetRate(node, calls_per_second, now, initial_debt);
  if (const auto queue = queues_.find(node); queue != queues_.end()) {
    ScheduleService(credits_.GetWaitDuration(node, now, PrefersNewCalls(queue->second)));
  }
}

void CreditQueue::AddCall(Call& call) {
  const Time now = runtime_.GetTime();
  if (!credits_.MayHaveLimit(now)) [[likely]] {
    return handler_.RunCall(call);
  }
  if (call.IsContinuation()) return GrantCredit(call, {});
  if (HasGroupDecision(call, /*has_credit=*/false)) return handler_.RefuseCall(call);
  const Call::NodeList nodes = call.ListPrimaries();
  if (HasGroupDecision(call, /*has_credit=*/true)) return GrantCredit(call, nodes);
  // The calls of a group arrive one after another, and wait together.
  const auto last_queue = queues_.find(last_queued_node_);
  if (const AdmissionGroup* group = call.GetAdmissionGroup();
      group != nullptr && last_queue != queues_.end() && !last_queue->second.empty() &&
      last_queue->second.back()->GetAdmissionGroup() == group) {
    ++waiting_count_;
    return last_queue->second.PushBack(call.entry().credit_hook);
  }
  const NodeId node = credits_.FindLimitingNode(nodes, now);
  node == kNoNode ? handler_.RunCall(call) : AddLimitedCall(call, node, nodes);
}

bool CreditQueue::IsLimited(const Call& call) const {
  return credits_.FindLimitingNode(call.ListPrimaries(), runtime_.GetTime()) != kNoNode;
}

void CreditQueue::RemoveCall(Call& call) {
  if (!call.entry().credit_hook.is_linked()) return;
  call.entry().credit_hook.Unlink();
  --waiting_count_;
}

void CreditQueue::RecordLostCall() {
  if (waiting_count_ > 0) backlog_.RecordLostCall(runtime_.GetTime());
  if (backlog_.is_refusing()) ScheduleService(Duration::zero());
}

void CreditQueue::AddLimitedCall(Call& call, NodeId node, std::span<const NodeId> nodes) {
  const Time now = runtime_.GetTime();
  UpdateBacklog();
  const auto existing = queues_.find(node);
  if ((existing == queues_.end() || existing->second.empty() ||
       PrefersNewCalls(existing->second)) &&
      credits_.GetWaitDuration(node, now, /*needs_surplus=*/false) == Duration::zero()) {
    return GrantCredit(call, nodes);
  }
  backlog_.RecordExcessCall(now);
  if (backlog_.is_refusing()) return RefuseCall(call);
  Queue& queue = queues_[node];
  // A call that a node has refused has waited before, and joins the end that is nearer in age.
  const bool is_old = !queue.empty() && call.start_time() - queue.front()->start_time() <
                                            queue.back()->start_time() - call.start_time();
  is_old ? queue.PushFront(call.entry().credit_hook) : queue.PushBack(call.entry().credit_hook);
  ++waiting_count_;
  last_queued_node_ = node;
  ScheduleService(credits_.GetWaitDuration(node, now, PrefersNewCalls(queue)));
}

bool CreditQueue::PrefersNewCalls(const Queue& queue) const {
  const Call* oldest = queue.front();
  if (oldest == nullptr || runtime_.GetTime() - oldest->start_time() <= kMaxPromptWait)
    return false;
  return IsGrowing(queue) || (!backlog_.is_constant() && !IsStarving(queue));
}

bool CreditQueue::IsGrowing(const Queue& queue) const {
  return backlog_.IsProbablyGrowing() || runtime_.GetTime() < queue.growth_end_time;
}

bool CreditQueue::IsStarving(const Queue& queue) const {
  return GetElapsedShare(*queue.front(), runtime_.GetTime()) > kStarvationShare &&
         !IsGrowing(queue);
}

double CreditQueue::ComputeTokenCount(const Queue& queue) const {
  // The discount of a call that a node has refused would sustain that node's queue.
  if (!IsStarving(queue) || queue.front()->entry().is_started) return 1;
  const double share = GetElapsedShare(*queue.front(), runtime_.GetTime());
  return std::pow(kStarvationShare / share, kDiscountExponent);
}

void CreditQueue::GrantCredit(Call& call, std::span<const NodeId> nodes, double token_count) {
  if (AdmissionGroup* group = call.GetAdmissionGroup()) group->has_credit = true;
  credits_.ChargeCall(nodes, runtime_.GetTime(), token_count);
  handler_.RunCall(call);
}

void CreditQueue::RefuseCall(Call& call) {
  if (AdmissionGroup* group = call.GetAdmissionGroup()) group->has_credit = false;
  handler_.RefuseCall(call);
}

void CreditQueue::UpdateBacklog() {
  const Time now = runtime_.GetTime();
  // The queues of an overload have similar ages.
  const auto queue = queues_.find(last_queued_node_);
  const Call* oldest = queue == queues_.end() ? nullptr : queue->second.front();
  backlog_.UpdateState(now, waiting_count_,
                       oldest == nullptr ? Duration::zero() : now - oldest->start_time());
  if (backlog_.is_refusing() && waiting_count_ > 0) ScheduleService(Duration::zero());
}

void CreditQueue::ScheduleService(Duration delay) {
  const Time time = runtime_.GetTime() + delay;
  if (service_timer_.is_running() && service_time_ <= time + kMinServiceInterval) return;
  service_time_ = time;
  service_timer_.Stop();
  service_timer_.Start(delay);
}

void CreditQueue::ServeQueues() {
  UpdateBacklog();
  for (auto& [node, queue] : queues_) ServeQueue(node, queue);
  std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
}

void CreditQueue::ServeQueue(NodeId node, Queue& queue) {
  const Time now = runtime_.GetTime();
  while (Call* call = queue.front()) {
    const bool has_credit = HasGroupDecision(*call, /*has_credit=*/true);
    if (!has_credit && (backlog_.is_refusing() || GetElapsedShare(*call, now) > kMaxWaitShare)) {
      queue.growth_end_time = now + (now - call->start_time());
      RemoveCall(*call);
      RefuseCall(*call);
      continue;
    }
    const Duration wait = credits_.GetWaitDuration(node, now, PrefersNewCalls(queue));
    if (!has_credit && wait > Duration::zero()) {
      if (credits_.NeedsRenewal(node, now)) handler_.RequestCredit(node);
      return ScheduleService(std::clamp(wait, kMinServiceInterval, kMaxServiceInterval));
    }
    const double token_count = ComputeTokenCount(queue);
    RemoveCall(*call);
    GrantCredit(*call, call->ListPrimaries(), token_count);
  }
}

}  // namespace pairkv
