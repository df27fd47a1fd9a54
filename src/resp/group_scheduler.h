// Keeps the merged groups of one server from conflicting with each other. It only saves failed
// attempts: the cluster's locks still isolate. See journal/pipelines-on-hot-keys.md.
#ifndef PAIRKV_RESP_GROUP_SCHEDULER_H_
#define PAIRKV_RESP_GROUP_SCHEDULER_H_

#include <memory>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "client/client_core.h"
#include "resp/task.h"

namespace pairkv::resp {

// A running group that writes several buckets claims its keys, and a group that needs them waits.
// Groups that are woken together, and have a key in common, run as one transaction.
class GroupScheduler {
 public:
  static constexpr Duration kMaxWait = std::chrono::milliseconds(100);

  // The written keys of a group that is being built.
  class Keys {
   public:
    // With `may_share_home`, one bucket with claimed keys is taken for the home of both groups,
    // which is never locked.
    Keys(const GroupScheduler& scheduler, bool may_share_home)
        : scheduler_(scheduler), may_share_home_(may_share_home) {}

    void AddPlan(const Plan& plan);
    // True once the group cannot run beside the running ones.
    bool is_blocked() const { return is_blocked_; }
    bool has_claimed_key() const { return first_claimed_key_.has_value(); }
    // The number of plans before the first one with a claimed key.
    size_t unclaimed_plan_count() const { return unclaimed_plan_count_; }

   private:
    friend class GroupScheduler;
    struct ClaimedKey {
      uint64_t hash = 0;
      BucketId bucket = 0;
    };

    const GroupScheduler& scheduler_;
    bool may_share_home_;
    bool is_blocked_ = false;
    std::vector<uint64_t> hashes_;
    std::optional<ClaimedKey> first_claimed_key_;
    size_t unclaimed_plan_count_ = 0;
    size_t operation_count_ = 0;
    size_t byte_count_ = 0;
  };

  // One connection's position in the queue.
  class Waiter {
   public:
    // `on_wake` must not use the scheduler.
    Waiter(GroupScheduler& scheduler, absl::AnyInvocable<void(bool has_timed_out)> on_wake);
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter();

    bool is_waiting() const { return timer_.is_running(); }
    // Waits for a release of the first claimed one of `keys`, unless the queue is full.
    bool TryWait(const Keys& keys);

   private:
    friend class GroupScheduler;

    GroupScheduler& scheduler_;
    absl::AnyInvocable<void(bool has_timed_out)> on_wake_;
    Timer timer_;
  };

  GroupScheduler(Runtime& runtime, ClientCore& client) : runtime_(runtime), client_(client) {}
  GroupScheduler(const GroupScheduler&) = delete;
  GroupScheduler& operator=(const GroupScheduler&) = delete;

  // Must precede Execute. Returns false if it had to start an earlier group that has some of
  // `keys`, which are then outdated.
  bool MakeRoom(const Keys& keys, Duration timeout);
  // As ClientCore::Execute for a single attempt without validated reads. A failed operation of
  // another group in the same transaction is reported as kConflict.
  void Execute(const Keys& keys, std::vector<Operation> operations, CallOptions options,
               ClientCore::ResultCallback done);

 private:
  struct Claim {
    uint32_t operation_count = 0;
    bool has_waiters = false;
  };
  struct Member {
    size_t operation_count = 0;
    ClientCore::ResultCallback done;
  };
  struct Transaction {
    std::vector<uint64_t> key_hashes;
    std::vector<Operation> operations;
    size_t byte_count = 0;
    CallOptions options;
    absl::InlinedVector<Member, 1> members;
  };

  bool OverlapsOpenTransaction(const Keys& keys) const;
  void StartOpenTransaction();
  void StartTransaction(Transaction transaction);
  void ReleaseKeys(const std::vector<uint64_t>& key_hashes);
  static void DistributeResult(Transaction& transaction, Result result);

  Runtime& runtime_;
  ClientCore& client_;
  absl::flat_hash_map<uint64_t, Claim> claims_;  // By key hash.
  std::vector<Waiter*> waiters_;                 // Oldest first.
  // It takes members while `start_timer_` runs, which is until the woken waiters have run.
  Transaction open_transaction_;
  absl::flat_hash_set<uint64_t> open_key_hashes_;
  Timer start_timer_{runtime_, [this] { StartOpenTransaction(); }};
  std::shared_ptr<GroupScheduler*> self_ = std::make_shared<GroupScheduler*>(this);
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_GROUP_SCHEDULER_H_
