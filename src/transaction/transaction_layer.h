// The components that execute requests and commit transactions, and the events that reach them.
#ifndef PAIRKV_TRANSACTION_TRANSACTION_LAYER_H_
#define PAIRKV_TRANSACTION_TRANSACTION_LAYER_H_

#include <span>

#include "transaction/bucket_sweeper.h"
#include "transaction/one_round_recovery.h"
#include "transaction/request_executor.h"

namespace pairkv {

class TransactionLayer {
 public:
  TransactionLayer(NodeContext& node, PeerNetwork& peers, Replicator& replicator,
                   const Backup& backup, CopySender& copy_sender, Responder& responder)
      : context_(node, peers, replicator, responder),
        parked_work_(context_, copy_sender),
        reader_(context_, backup, retries_) {}

  void OnRequest(const Caller& caller, const Request& request) {
    executor_.ExecuteRequest(caller, request);
  }
  // Returns false if the message is malformed, or is not one of transaction/messages.h.
  bool OnPeerMessage(NodeId peer, MessageType type, std::string_view payload);
  void OnPeerReset(NodeId peer);
  // Follows the changes of this node's roles in `buckets`.
  void OnRoutesChanged(std::span<const BucketId> buckets);
  void OnPrimaryStarted(Bucket& bucket);
  void OnPrimaryEnded(BucketId bucket);
  // The backup of `bucket` has just logged `entry`, an encoded PrepareEntry with its type.
  void OnBackupPrepared(BucketId bucket, std::string_view entry) {
    partial_voter_.VoteAsBackup(bucket, entry);
  }
  void OnDurable() { partial_voter_.OnDurable(); }

  const OutcomeAnnouncer& announcer() const { return announcer_; }
  const Coordinator& coordinator() const { return coordinator_; }
  WriteRateTracker& write_rate_tracker() { return context_.evaluator.write_rate_tracker(); }
  const WriteRateTracker& write_rate_tracker() const {
    return context_.evaluator.write_rate_tracker();
  }
  KeySampler& key_sampler() { return context_.evaluator.key_sampler(); }
  Duration GetOldestLockAge() const { return lock_monitor_.GetOldestLockAge(); }

 private:
  // Delivers a message for the primary of one bucket. It may be parked until `deadline`.
  template <typename Message>
  bool DeliverToPrimary(NodeId peer, std::string_view payload, Time deadline);
  void HandleMessage(NodeId peer, Bucket& bucket, const Decision& decision);
  void HandleMessage(NodeId peer, Bucket& home, const DecisionQuery& query);
  void HandleMessage(NodeId peer, Bucket& bucket, const VoteQuery& query);

  TransactionContext context_;
  ParkedWork parked_work_;
  LockWaiters lock_waiters_{context_};
  LockMonitor lock_monitor_{context_, lock_waiters_};
  OutcomeAnnouncer announcer_{context_};
  PartialVoter partial_voter_{context_};
  Participant participant_{context_, lock_waiters_, lock_monitor_, announcer_, partial_voter_};
  OneRoundRecovery recovery_{context_, announcer_};
  RetryScheduler retries_{context_};
  Coordinator coordinator_{context_, lock_waiters_, announcer_, retries_, participant_};
  BucketReader reader_;
  RequestExecutor executor_{context_, parked_work_, lock_waiters_,
                            reader_,  participant_, coordinator_};
  BucketSweeper sweeper_{context_, announcer_};
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_TRANSACTION_LAYER_H_
