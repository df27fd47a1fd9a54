// Bounds the reply bytes that one server has asked the cluster for. See journal/large-replies.md.
#ifndef PAIRKV_RESP_REPLY_BUDGET_H_
#define PAIRKV_RESP_REPLY_BUDGET_H_

#include <map>
#include <optional>

#include "policy/resp_tuning.h"
#include "resp/task.h"
#include "runtime/runtime.h"

namespace pairkv::resp {

// The size of a value is unknown until it arrives, so each connection predicts it from its earlier
// replies. While the budget is used up, large reads wait, and each connection gets equal bytes.
class ReplyBudget {
 public:
  // The expected bytes of one call.
  struct Charge {
    size_t byte_count = 0;
    uint64_t generation = 0;
  };

  // One connection's use of the budget.
  class Account {
   public:
    // `on_grant` runs when a wait ends, and must not use the budget.
    Account(ReplyBudget& budget, Callback on_grant);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    // Returns false, and waits, if a call for `value_count` values may not start now.
    bool TryAdmit(size_t value_count);
    // Ends a wait, or returns a grant that no call has used.
    void CancelRequest();
    bool is_waiting() const { return position_.has_value(); }
    bool has_sample() const { return has_sample_; }
    size_t PredictBytes(size_t value_count) const;
    // The most values that a merged call should read.
    size_t GetMaxGroupValueCount() const;

    Charge BeginCall(size_t value_count);
    // `results` are empty unless the call has committed.
    void EndCall(Charge charge, size_t value_count, Results results);

   private:
    friend class ReplyBudget;

    size_t PredictValueBytes() const;
    void RecordSample(size_t value_count, Results results);

    ReplyBudget& budget_;
    Callback on_grant_;
    size_t value_bytes_;  // The expected size of a value.
    bool has_sample_ = false;
    std::optional<std::multimap<uint64_t, Account*>::iterator> position_;  // In `waiters_`.
    size_t requested_value_count_ = 0;
    std::optional<Charge> grant_;  // For the next call.
    Charge running_;               // The sum over this connection's calls.
  };

  ReplyBudget(Runtime& runtime, const RespTuning& tuning)
      : runtime_(runtime), tuning_(tuning), stall_timer_(runtime, [this] { ForgetCharges(); }) {}

 private:
  bool HasRoom() const { return waiters_.empty() && charged_bytes_ < tuning_.reply_budget_bytes; }
  size_t PredictFirstValueBytes() const;
  Charge AddCharge(size_t byte_count);
  void RemoveCharge(Charge charge);
  // The calls that wait for a failed node must not stop all large reads.
  void ForgetCharges();
  void GrantRequests();

  const Runtime& runtime_;
  const RespTuning& tuning_;
  Timer stall_timer_;
  size_t charged_bytes_ = 0;
  size_t first_value_bytes_ = 0;  // The size of a value in recent connections' first replies.
  Time first_value_expiry_ = Time::min();
  uint64_t generation_ = 0;  // Charges of earlier generations no longer count.
  // Self-clocked fair queuing: the key is `virtual_time_` at the request, plus its bytes.
  std::multimap<uint64_t, Account*> waiters_;
  uint64_t virtual_time_ = 0;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_REPLY_BUDGET_H_
