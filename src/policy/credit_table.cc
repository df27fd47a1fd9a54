#include "policy/credit_table.h"

#include <algorithm>

namespace pairkv {
namespace {

using Seconds = std::chrono::duration<double>;

// A bucket holds this many tokens, plus those of kBurstDuration. Its debt is at most twice that.
constexpr double kMinBurstCount = 3;
constexpr Seconds kBurstDuration = std::chrono::milliseconds(5);
constexpr double kSurplusShare = 2.0 / 3;  // Of a full bucket.

}  // namespace

void CreditTable::ResetCredits(size_t node_count, Time now) {
  last_expiry_time_ = now + tuning_.lifetime;
  credits_.assign(node_count, {static_cast<double>(tuning_.initial_rate),
                               static_cast<double>(tuning_.initial_call_count - 1), now,
                               last_expiry_time_, /*is_initial=*/true});
}

void CreditTable::SetRate(NodeId node, uint32_t rate, Time now, double initial_debt) {
  if (node >= credits_.size()) credits_.resize(node + 1);
  Credit& credit = credits_[node];
  if (rate == 0) {
    credit = {};
    return;
  }
  const bool is_new = credit.is_initial || !HasLimit(node, now);
  last_expiry_time_ = now + tuning_.lifetime;
  credit = {static_cast<double>(rate), is_new ? -initial_debt : GetBalance(credit, now), now,
            last_expiry_time_};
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

Duration CreditTable::GetWaitDuration(NodeId node, Time now, bool needs_surplus) const {
  if (!HasLimit(node, now)) return Duration::zero();
  const Credit& credit = credits_[node];
  const double deficit =
      (needs_surplus ? kSurplusShare * GetMaxBalance(credit) : 0) - GetBalance(credit, now);
  return std::clamp(std::chrono::ceil<Duration>(Seconds(deficit / credit.rate)), Duration::zero(),
                    credit.expiry_time - now);
}

void CreditTable::ChargeCall(std::span<const NodeId> nodes, Time now, double token_count) {
  for (const NodeId node : nodes) {
    if (!HasLimit(node, now)) continue;
    Credit& credit = credits_[node];
    credit.balance = std::max(GetBalance(credit, now) - token_count, -2 * GetMaxBalance(credit));
    credit.update_time = now;
  }
}

double CreditTable::GetMaxBalance(const Credit& credit) const {
  return credit.is_initial ? static_cast<double>(tuning_.initial_call_count - 1)
                           : kMinBurstCount + credit.rate * kBurstDuration.count();
}

double CreditTable::GetBalance(const Credit& credit, Time now) const {
  return std::min(credit.balance + credit.rate * Seconds(now - credit.update_time).count(),
                  GetMaxBalance(credit));
}

}  // namespace pairkv
