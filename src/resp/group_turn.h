// Lets the merged groups of one server take turns on the keys that they would conflict on.
// It only saves failed attempts: the cluster's locks still isolate. See journal/resp-front-end.md.
#ifndef PAIRKV_RESP_GROUP_TURN_H_
#define PAIRKV_RESP_GROUP_TURN_H_

#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "resp/task.h"
#include "runtime/runtime.h"

namespace pairkv::resp {

class GroupTurn;

// The keys of the running groups that write several buckets, and the connections that wait.
struct ClaimTable {
  struct Claim {
    uint32_t operation_count = 0;
    bool has_waiters = false;
  };
  absl::flat_hash_map<uint64_t, Claim> claims;  // By key hash.
  std::vector<GroupTurn*> waiters;              // Oldest first.
};

// One connection's use of the table: it builds a group, and then either claims its keys or waits.
class GroupTurn {
 public:
  static constexpr Duration kMaxWait = std::chrono::milliseconds(100);
  using WakeCallback = absl::AnyInvocable<void(bool has_timed_out)>;

  // `on_wake` must not use this table.
  GroupTurn(Runtime& runtime, ClaimTable& table, WakeCallback on_wake);
  GroupTurn(const GroupTurn&) = delete;
  GroupTurn& operator=(const GroupTurn&) = delete;
  ~GroupTurn();

  bool is_waiting() const { return wait_timer_.is_running(); }

  // `has_unlocked_home` is false if the group will lock every key that it writes.
  void BeginGroup(size_t bucket_count, bool has_unlocked_home);
  // Returns false once the group cannot run beside the others. It may share its home with them.
  bool AddPlan(const Plan& plan);
  // The number of plans before the first one with a claimed key.
  size_t unclaimed_plan_count() const { return unclaimed_plan_count_; }

  void ClaimKeys();
  // Does nothing unless keys are claimed.
  void ReleaseKeys();
  // Waits for a release of the group's first claimed key. Returns false instead if `plan_count`
  // plans are sooner done one by one than after the groups of all other waiters.
  bool TryWait(size_t plan_count);

 private:
  struct ClaimedKey {
    uint64_t hash = 0;
    BucketId bucket = 0;
  };

  ClaimTable& table_;
  WakeCallback on_wake_;
  Timer wait_timer_;
  size_t bucket_count_ = 0;
  bool has_unlocked_home_ = false;
  bool has_claims_ = false;
  std::vector<uint64_t> key_hashes_;
  std::optional<ClaimedKey> first_claimed_key_;
  size_t unclaimed_plan_count_ = 0;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_GROUP_TURN_H_
