#include "policy/credit_table.h"

#include <algorithm>

namespace pairkv {
namespace {

using Seconds = std::chrono::duration<double>;

// A bucket holds this many tokens, plus those of kBurstDuration. Its debt is at most twice that.
constexpr double kMinBurstCount = 3;
constexpr Seconds kBurstDuration = std::chrono::milliseconds(5);
// What a prompt call takes from the bucket of the late ones.
constexpr double kPromptCallCost = 1.5;
// What a late call takes if prompt ones have overtaken it. The rate rises quickly while a node has
// room, and the backlog must not follow as quickly.
constexpr double kOvertakenCallCost = 4;
// The greatest debt of that bucket, as a multiple of its size.
constexpr double kMaxLateDebtFactor = 5;

}  // namespace

void CreditTable::ResetCredits(size_t node_count, Time now) {
  last_expiry_time_ = now + tuning_.lifetime;
  credits_.assign(node_count, {.rate = static_cast<double>(tuning_.initial_rate),
                               .balance = static_cast<double>(tuning_.initial_call_count - 1),
                               .update_time = now,
                               .expiry_time = last_expiry_time_,
                               .is_initial = true});
}

void CreditTable::SetRate(NodeId node, uint32_t rate, const BacklogState& backlog, Time now,
                          double initial_debt) {
  if (node >= credits_.size()) credits_.resize(node + 1);
  Credit& credit = credits_[node];
  if (rate == 0) {
    credit = {};
    return;
  }
  counter_.RecordLimit();
  if (credit.is_initial || !HasLimit(node, now)) {
    credit = {.balance = -initial_debt,
              .update_time = now,
              .report_time = now,
              .reported_counts = counter_.GetCounts(now)};
  }
  AddTokens(credit, now);
  credit.rate = rate;
  credit.backlog = backlog;
  credit.expiry_time = last_expiry_time_ = now + tuning_.lifetime;
}

NodeId CreditTable::FindLimitingNode(std::span<const NodeId> nodes, Time now) const {
  NodeId result = kNoNode;
  for (const NodeId node : nodes) {
    if (HasLimit(node, now) && (result == kNoNode || credits_[node].rate < credits_[result].rate)) {
      result = node;
    }
  }
  return result;
}

Duration CreditTable::GetWaitDuration(NodeId node, Time now, Priority priority) const {
  if (!HasLimit(node, now)) return Duration::zero();
  const Credit& credit = credits_[node];
  const double balance = priority == Priority::kPrompt
                             ? credit.balance
                             : std::min(credit.balance, credit.late_balance);
  const Time time =
      credit.update_time + std::chrono::ceil<Duration>(Seconds(-balance / credit.rate));
  return std::clamp(time, now, credit.expiry_time) - now;
}

void CreditTable::ChargeCall(NodeId node, Time now, double token_count, Priority priority,
                             Time late_time) {
  if (!HasLimit(node, now)) return;
  Credit& credit = credits_[node];
  AddTokens(credit, now);
  const double max_balance = GetMaxBalance(credit);
  credit.balance = std::max(credit.balance - token_count, -2 * max_balance);
  double cost = credit.prompt_time > late_time ? kOvertakenCallCost : 1;
  if (priority == Priority::kPrompt) {
    credit.prompt_time = now;
    cost = kPromptCallCost;
  }
  credit.late_balance = std::max(credit.late_balance - cost, -kMaxLateDebtFactor * max_balance);
}

std::optional<CallCounts> CreditTable::TakeReport(NodeId node, Time now, size_t unfinished_count) {
  if (!HasLimit(node, now)) return std::nullopt;
  Credit& credit = credits_[node];
  if (credit.is_initial || now - credit.report_time < tuning_.report_interval) return std::nullopt;
  const CallCounts counts = counter_.GetCounts(now);
  CallCounts report = counts - std::exchange(credit.reported_counts, counts);
  const Duration elapsed = now - std::exchange(credit.report_time, now);
  report.call_time_ms = static_cast<uint32_t>(
      std::min<int64_t>(ToMilliseconds(elapsed * unfinished_count), UINT32_MAX));
  return report;
}

double CreditTable::GetMaxBalance(const Credit& credit) const {
  return credit.is_initial ? static_cast<double>(tuning_.initial_call_count - 1)
                           : kMinBurstCount + credit.rate * kBurstDuration.count();
}

void CreditTable::AddTokens(Credit& credit, Time now) const {
  const double count = credit.rate * Seconds(now - std::exchange(credit.update_time, now)).count();
  credit.balance = std::min(credit.balance + count, GetMaxBalance(credit));
  credit.late_balance = std::min(credit.late_balance + count, GetMaxBalance(credit));
}

}  // namespace pairkv
