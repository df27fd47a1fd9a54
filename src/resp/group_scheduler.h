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
#include "resp/merge.h"

namespace pairkv::resp {

// A running group that writes several buckets claims its keys, and a group that needs them waits,
// unless they are in the home of both, which is never locked.
// Groups that are woken together run as one transaction if each would have to wait for each other.
class GroupScheduler {
 private:
  static constexpr BucketId kNoBucket = kMaxBucketCount;
  struct Key {
    uint64_t hash = 0;
    BucketId bucket = kNoBucket;  // Only of a hot key.
  };
  // Of a group's first plan, for which all its later ones wait.
  using FirstKeyHashes = absl::InlinedVector<uint64_t, 4>;

 public:
  static constexpr Duration kMaxWait = std::chrono::milliseconds(100);

  using ResultCallback = absl::AnyInvocable<void(Result result, bool is_shared)>;

  // The keys of a group that is being built.
  class Keys {
   public:
    // A key that the group only reads is claimed if it is locked. If it is validated, the claims of
    // others block it, and the group has no home among its keys.
    Keys(const GroupScheduler& scheduler, MergeGroup::ReadMode read_mode)
        : scheduler_(scheduler), read_mode_(read_mode) {}

    void AddPlan(const Plan& plan);
    // Returns true if the group cannot run beside the running ones.
    bool IsBlocked() const;
    // The number of plans before the first one with a claimed key.
    size_t unclaimed_plan_count() const { return unclaimed_plan_count_; }

   private:
    friend class GroupScheduler;

    bool validates_reads() const { return read_mode_ == MergeGroup::ReadMode::kValidate; }
    void AddKey(std::string_view name, bool needs_claim);
    void RecordHeat(BucketId bucket, uint8_t heat);
    // Returns the bucket that the client will choose as the home, if that is certain.
    BucketId GetHome() const { return max_heat_ > second_heat_ ? hottest_bucket_ : kNoBucket; }

    const GroupScheduler& scheduler_;
    const MergeGroup::ReadMode read_mode_;
    std::vector<Key> keys_to_claim_;
    std::vector<Key> validated_keys_;
    FirstKeyHashes first_key_hashes_;
    std::optional<Key> first_claimed_key_;
    bool needs_locked_key_ = false;
    BucketId hottest_bucket_ = kNoBucket;
    uint8_t max_heat_ = 0;
    uint8_t second_heat_ = 0;  // Of the other buckets.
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
    uint64_t key_hash_ = 0;
  };

  GroupScheduler(Runtime& runtime, ClientCore& client) : runtime_(runtime), client_(client) {}
  GroupScheduler(const GroupScheduler&) = delete;
  GroupScheduler& operator=(const GroupScheduler&) = delete;

  // Must precede Execute. Returns false if it had to start an earlier group that has some of
  // `keys`, which are then outdated.
  bool MakeRoom(const Keys& keys, Duration timeout);
  // As ClientCore::Execute for a single attempt. A failed operation of
  // another group in the same transaction is reported as kConflict.
  void Execute(const Keys& keys, std::vector<Operation> operations, CallOptions options,
               ResultCallback done);

 private:
  struct Claim {
    uint32_t operation_count = 0;
    uint32_t locked_count = 0;  // The operations outside their home.
    bool has_waiters = false;
  };
  struct Member {
    size_t operation_count = 0;
    ResultCallback done;
  };
  struct Transaction {
    bool IsLocked(const Key& key) const { return home == kNoBucket || key.bucket != home; }

    std::vector<Key> keys;
    BucketId home = kNoBucket;
    std::vector<Operation> operations;
    size_t byte_count = 0;
    CallOptions options;
    absl::InlinedVector<Member, 1> members;
  };

  struct OpenMember {
    explicit OpenMember(const Keys& keys);
    bool WouldWaitFor(const OpenMember& other) const;

    FirstKeyHashes first_key_hashes;
    absl::flat_hash_set<uint64_t> key_hashes;  // To claim.
  };

  bool OverlapsOpenTransaction(const Keys& keys) const;
  bool ConflictsWithEachOpenMember(const Keys& keys) const;
  void StartOpenTransaction();
  void StartTransaction(Transaction transaction);
  void ReleaseKeys(const Transaction& transaction);
  static void DistributeResult(Transaction& transaction, Result result);

  Runtime& runtime_;
  ClientCore& client_;
  absl::flat_hash_map<uint64_t, Claim> claims_;  // By key hash.
  std::vector<Waiter*> waiters_;                 // Oldest first.
  // It takes members while `start_timer_` runs, which is until the woken waiters have run.
  Transaction open_transaction_;
  std::vector<OpenMember> open_members_;
  Timer start_timer_{runtime_, [this] { StartOpenTransaction(); }};
  std::shared_ptr<GroupScheduler*> self_ = std::make_shared<GroupScheduler*>(this);
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_GROUP_SCHEDULER_H_
