#include "resp/reply_budget.h"

#include <algorithm>
#include <utility>

namespace pairkv::resp {

ReplyBudget::Account::Account(ReplyBudget& budget, Callback on_grant)
    : budget_(budget),
      on_grant_(std::move(on_grant)),
      value_bytes_(budget.tuning_.small_reply_bytes) {}

ReplyBudget::Account::~Account() {
  CancelRequest();
  budget_.RemoveCharge(running_);
}

bool ReplyBudget::Account::TryAdmit(size_t value_count) {
  requested_value_count_ = value_count;
  const size_t byte_count = std::min(value_count * value_bytes_, kMaxResultBytes);
  if (grant_ || budget_.HasRoom() || byte_count < budget_.tuning_.small_reply_bytes) {
    return true;
  }
  position_ = budget_.waiters_.emplace(budget_.virtual_time_ + byte_count, this);
  budget_.stall_timer_.Start(budget_.tuning_.stall_timeout);
  return false;
}

void ReplyBudget::Account::CancelRequest() {
  if (position_) budget_.waiters_.erase(*std::exchange(position_, std::nullopt));
  if (grant_) budget_.RemoveCharge(*std::exchange(grant_, std::nullopt));
}

// New connections often come in a burst and read alike, so their values are predicted from those of
// the previous ones. Their positions in the queue are not, so that a small first read passes a
// burst.
size_t ReplyBudget::Account::PredictValueBytes() const {
  return has_sample_ ? value_bytes_ : std::max(value_bytes_, budget_.PredictFirstValueBytes());
}

size_t ReplyBudget::Account::PredictBytes(size_t value_count) const {
  return std::min(value_count * PredictValueBytes(), kMaxResultBytes);
}

size_t ReplyBudget::Account::GetMaxGroupValueCount() const {
  const RespTuning& tuning = budget_.tuning_;
  return (budget_.HasRoom() ? tuning.max_group_reply_bytes : tuning.small_reply_bytes) /
         PredictValueBytes();
}

ReplyBudget::Charge ReplyBudget::Account::BeginCall(size_t value_count) {
  const Charge charge = budget_.AddCharge(PredictBytes(value_count));
  if (running_.generation != charge.generation) running_ = {.generation = charge.generation};
  running_.byte_count += charge.byte_count;
  CancelRequest();
  return charge;
}

void ReplyBudget::Account::EndCall(Charge charge, size_t value_count, Results results) {
  if (running_.generation == charge.generation) running_.byte_count -= charge.byte_count;
  if (value_count > 0 && !results.empty()) RecordSample(value_count, results);
  budget_.RemoveCharge(charge);
}

void ReplyBudget::Account::RecordSample(size_t value_count, Results results) {
  const size_t byte_count = CountValueBytes(results);
  // One small value among large ones says little.
  const bool had_sample = std::exchange(has_sample_, true);
  value_bytes_ = std::max(1 + byte_count / value_count, had_sample ? value_bytes_ / 2 : 0);
  if (had_sample) return;
  budget_.first_value_bytes_ = std::max(value_bytes_, budget_.PredictFirstValueBytes() / 2);
  budget_.first_value_expiry_ = budget_.runtime_.GetTime() + budget_.tuning_.stall_timeout;
}

// As in TCP's slow start, each small first reply halves it, and an idle period restores it.
size_t ReplyBudget::PredictFirstValueBytes() const {
  return runtime_.GetTime() < first_value_expiry_ ? first_value_bytes_
                                                  : tuning_.initial_value_bytes;
}

ReplyBudget::Charge ReplyBudget::AddCharge(size_t byte_count) {
  charged_bytes_ += byte_count;
  return {byte_count, generation_};
}

void ReplyBudget::RemoveCharge(Charge charge) {
  if (charge.generation == generation_) charged_bytes_ -= charge.byte_count;
  GrantRequests();
}

void ReplyBudget::ForgetCharges() {
  ++generation_;
  charged_bytes_ = 0;
  GrantRequests();
}

void ReplyBudget::GrantRequests() {
  while (!waiters_.empty() && charged_bytes_ < tuning_.reply_budget_bytes) {
    const auto waiter = waiters_.extract(waiters_.begin());
    virtual_time_ = waiter.key();
    Account& account = *waiter.mapped();
    account.position_.reset();
    account.grant_ = AddCharge(account.PredictBytes(account.requested_value_count_));
    account.on_grant_();
    stall_timer_.Stop();
  }
  if (!waiters_.empty()) stall_timer_.Start(tuning_.stall_timeout);
}

}  // namespace pairkv::resp
