// Keeps the merged groups of one server from conflicting with each other. It only saves failed
// attempts: the cluster's locks still isolate. See journal/pipelines-on-hot-keys.md.
#ifndef PAIRKV_RESP_GROUP_SCHEDULER_H_
#define PAIRKV_RESP_GROUP_SCHEDULER_H_

#include <memory>
#include <vector>

#include "resp/shared_transaction.h"

namespace pairkv::resp {

// A running group that writes several buckets claims its keys, and a group that needs them waits.
// Groups that are woken together run as one SharedTransaction if that admits them.
class GroupScheduler {
 public:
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
    bool TryWait(const GroupKeys& keys);

   private:
    friend class GroupScheduler;

    GroupScheduler& scheduler_;
    absl::AnyInvocable<void(bool has_timed_out)> on_wake_;
    Timer timer_;
    uint64_t key_hash_ = 0;
  };

  GroupScheduler(Runtime& runtime, ClientCore& client, Duration max_wait)
      : runtime_(runtime), client_(client), max_wait_(max_wait) {}
  GroupScheduler(const GroupScheduler&) = delete;
  GroupScheduler& operator=(const GroupScheduler&) = delete;

  const KeyClaims& claims() const { return claims_; }
  // Must precede ExecuteGroup. Starts the groups that have some of `keys` but cannot share their
  // transaction with it. Returns true if there were any; `keys` is then outdated.
  bool StartIncompatibleGroups(const GroupKeys& keys, Duration timeout);
  // As ClientCore::Execute for a single attempt.
  void ExecuteGroup(const GroupKeys& keys, std::vector<Operation> operations, CallOptions options,
                    SharedTransaction::ResultCallback done);

 private:
  void StartOpenTransaction();
  void StartTransaction(SharedTransaction transaction);
  void ReleaseKeys(const SharedTransaction& transaction);

  Runtime& runtime_;
  ClientCore& client_;
  const Duration max_wait_;
  KeyClaims claims_;
  std::vector<Waiter*> waiters_;  // Oldest first.
  // It takes members while `start_timer_` runs, which is until the woken waiters have run.
  SharedTransaction open_transaction_;
  Timer start_timer_{runtime_, [this] { StartOpenTransaction(); }};
  std::shared_ptr<GroupScheduler*> self_ = std::make_shared<GroupScheduler*>(this);
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_GROUP_SCHEDULER_H_
