// A client's token bucket for each node that limits it. See AdmissionController.
#ifndef PAIRKV_POLICY_CREDIT_TABLE_H_
#define PAIRKV_POLICY_CREDIT_TABLE_H_

#include <span>
#include <vector>

#include "policy/client_tuning.h"

namespace pairkv {

// One node decides on a call, and all of its nodes are charged, which may leave them in debt. A
// call that needed a token of each node would be admitted less often the more keys it has.
class CreditTable {
 public:
  // `tuning` outlives the table.
  explicit CreditTable(const CreditTuning& tuning) : tuning_(tuning) {}

  // Returns false if no node limits the client.
  bool MayHaveLimit(Time now) const { return now < last_expiry_time_; }
  // Gives each of `node_count` nodes the initial credit, until its SetRate.
  void ResetCredits(size_t node_count, Time now);
  // A `rate` of 0 ends the limit. A new limit starts with a debt of `initial_debt`, from 0 to 1,
  // so that the clients of a node do not all send at the same moments.
  void SetRate(NodeId node, uint32_t rate, Time now, double initial_debt);
  // Returns true if the limit of `node` is the initial one, or expires soon.
  bool NeedsRenewal(NodeId node, Time now) const {
    return credits_[node].is_initial || credits_[node].expiry_time - now < tuning_.lifetime / 2;
  }

  // Returns the one of `nodes` with the lowest rate, or kNoNode if none of them has a limit.
  NodeId FindLimitingNode(std::span<const NodeId> nodes, Time now) const;
  // Returns the time until `node` admits a call. With `needs_surplus`, that call leaves enough
  // tokens for the calls that arrive next.
  Duration GetWaitDuration(NodeId node, Time now, bool needs_surplus) const;
  void ChargeCall(std::span<const NodeId> nodes, Time now, double token_count);

 private:
  struct Credit {
    double rate = 0;     // Tokens per second.
    double balance = 0;  // At `update_time`. A call is admitted unless it is negative.
    Time update_time{};
    Time expiry_time = Time::min();
    bool is_initial = false;
  };

  bool HasLimit(NodeId node, Time now) const {
    return node < credits_.size() && now < credits_[node].expiry_time;
  }
  double GetMaxBalance(const Credit& credit) const;
  double GetBalance(const Credit& credit, Time now) const;

  const CreditTuning& tuning_;
  std::vector<Credit> credits_;  // By node ID.
  Time last_expiry_time_ = Time::min();
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_CREDIT_TABLE_H_
