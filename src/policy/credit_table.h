// A client's token buckets for each node that limits it. See AdmissionController.
#ifndef PAIRKV_POLICY_CREDIT_TABLE_H_
#define PAIRKV_POLICY_CREDIT_TABLE_H_

#include <optional>
#include <span>
#include <vector>

#include "policy/backlog_monitor.h"
#include "policy/call_counter.h"
#include "policy/client_tuning.h"

namespace pairkv {

// One node decides on a call, and all of its nodes are charged, which may leave them in debt. A
// call that needed a token of each node would be admitted less often the more keys it has.
class CreditTable {
 public:
  // A token that one client does not need at the moment is no spare capacity: the node has counted
  // on it for the random bursts of the others. So a late call needs a token of a second bucket too,
  // which fills only while the rate is well above that of the prompt calls.
  enum class Priority : uint8_t { kPrompt, kLate };

  // `tuning` outlives the table.
  explicit CreditTable(const CreditTuning& tuning) : tuning_(tuning) {}

  CallCounter& counter() { return counter_; }
  const CallCounter& counter() const { return counter_; }
  // Returns false if no node limits the client.
  bool MayHaveLimit(Time now) const { return now < last_expiry_time_; }
  // Gives each of `node_count` nodes the initial credit, until its SetRate.
  void ResetCredits(size_t node_count, Time now);
  // A rate of 0 ends the limit. A new limit starts with a debt of `initial_debt`, from 0 to 1,
  // so that the clients of a node do not all send at the same moments.
  void SetRate(NodeId node, uint32_t rate, const BacklogState& backlog, Time now,
               double initial_debt);
  BacklogState GetBacklogState(NodeId node, Time now) const {
    return HasLimit(node, now) ? credits_[node].backlog : BacklogState{};
  }
  // Returns true if the limit of `node` is the initial one, or expires soon.
  bool NeedsRenewal(NodeId node, Time now) const {
    return credits_[node].is_initial || credits_[node].expiry_time - now < tuning_.lifetime / 2;
  }

  // Returns the one of `nodes` with the lowest rate, or kNoNode if none of them has a limit.
  NodeId FindLimitingNode(std::span<const NodeId> nodes, Time now) const;
  // Returns the time until `node` admits a call.
  Duration GetWaitDuration(NodeId node, Time now, Priority priority) const;
  // `late_time` is when the call has become late, or would.
  void ChargeCall(NodeId node, Time now, double token_count, Priority priority, Time late_time);
  // Returns the counts since the last report to `node`, if the next one is due.
  std::optional<CallCounts> TakeReport(NodeId node, Time now, size_t unfinished_count);

 private:
  struct Credit {
    double rate = 0;  // Tokens per second.
    // Both are as of `update_time`. A bucket admits a call unless its balance is negative.
    double balance = 0;
    double late_balance = 0;
    Time update_time{};
    Time expiry_time = Time::min();
    Time prompt_time{};  // Of the last prompt call.
    Time report_time{};
    CallCounts reported_counts;  // As of `report_time`.
    bool is_initial = false;
    BacklogState backlog;
  };

  bool HasLimit(NodeId node, Time now) const {
    return node < credits_.size() && now < credits_[node].expiry_time;
  }
  double GetMaxBalance(const Credit& credit) const;
  void AddTokens(Credit& credit, Time now) const;

  const CreditTuning& tuning_;
  CallCounter counter_;
  std::vector<Credit> credits_;  // By node ID.
  Time last_expiry_time_ = Time::min();
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_CREDIT_TABLE_H_
