// Protocol bugs that the simulator enables one at a time to show that its checks can fail.
// Without PAIRKV_PLANTED_BUGS, IsPlanted is constant false and the bugs are compiled out.
#ifndef PAIRKV_COMMON_PLANTED_BUG_H_
#define PAIRKV_COMMON_PLANTED_BUG_H_

namespace pairkv {

enum class PlantedBug {
  kNone,
  kNoReadConfirmation,          // The primary answers reads by itself.
  kNoSealing,                   // A backup keeps accepting an epoch that it has left.
  kAcknowledgeOneCopy,          // The primary does not wait for the backup.
  kAcknowledgeBeforeSync,       // Neither member waits for its disk.
  kUnlockOnTimer,               // A participant aborts a prepared write on a timeout.
  kTrustRestartedNode,          // The controller picks a restarted holder without comparing.
  kDropOutcomeEarly,            // The home forgets a decision before the participants have it.
  kCommitBeforeDecisionSync,    // The home announces a decision that is not replicated yet.
  kReadIgnoresLocks,            // A read does not wait for a prepared key.
  kImageOmitsLocks,             // A bucket image leaves out prepared writes.
  kUploadMatchesBySize,         // A write refers to an upload without comparing its bytes.
  kImageOmitsResults,           // A bucket image leaves out request results.
  kSkipReadValidation,          // A multi-bucket read has no second pass.
  kResendWithoutResolve,        // The client retries an unknown attempt as a new one.
  kBucketWideLocks,             // One lock conflicts with every key of its bucket.
  kSkipUnlockedReadValidation,  // A write does not read its unlocked keys a second time.
  kProvisionalIgnoresEpoch,     // A provisional version passes its check in any epoch.
  kProvisionalFinalResult,      // Update treats its function's version checks as retried ones.
  kReuseChangedVotes,           // A retry takes the votes for other operations.
  kUnconfirmedUncommittedRead,  // An unconfirmed read returns a value that is not committed.
  kUnconfirmedFailure,          // An unconfirmed read also reports a failure without confirmation.
  kTrustCopiedFiles,            // The controller judges a restarted node by its log position alone.
  kTrustLoneDisk,              // A disk without a proven log serves although the other one is lost.
  kSettlePreparedWrites,       // A bucket reports a settled index that covers a prepared write.
  kReadIgnoresAbortEntry,      // An unconfirmed read does not wait for an abort entry.
  kPrepareIgnoresFence,        // A one-round prepare runs after its bucket has voted no.
  kVoteIgnoresOutcome,         // A bucket that has committed votes no.
  kAbortOnLostReply,           // The client takes a lost reply to a prepare for a refusal.
  kAnnounceUnsyncedOutcome,    // The home lets a bucket forget before its own entry is durable.
  kUnconfirmedRecoveryAnswer,  // A primary votes or answers "abort" without its backup.
  kUnconfirmedAbortDecision,   // The home aborts on a no vote without confirming its epoch.
  kUnconfirmedDecisionAck,     // A primary with nothing to resolve acknowledges at once.
  kForcedEpochKeepsVersions,   // Keys keep their versions in a forced recovery.
  kUnconfirmedLazyCommit,      // A lazy entry counts as synced by any run of the backup's process.
  kCutWithoutHold,             // A node commits writes while others have not taken their snapshot.
  kCutIgnoresHoldTimeout,      // A snapshot counts although its hold had timed out.
  kCutReleasedEarly,           // A backup releases a node before every bucket has a snapshot.
  kUnconfirmedSnapshot,        // A snapshot counts without being committed in its epoch.
  kSnapshotSeesLaterWrites,    // A snapshot does not preserve a record that changes.
  kDeltaIgnoresTrackerId,      // A node takes another copy's change cursor for its own.
  kCutIgnoresDecisions,        // A backup leaves out a prepared write that has a commit decision.
  kCutIgnoresVotes,            // A backup leaves out a one-round commit that is only prepared.
  kCutAppliesPartialVotes,     // A backup includes a one-round commit that lacks a prepare.
  kRecoveryTakesFirstCopy,     // A backup from disks does not compare the copies of a bucket.
  kRecoveryTrustsTwoCopies,    // It takes two copies as proof, however many disks are missing.
  kRecoveryIgnoresSuffix,      // It leaves out the entries of a log-only copy.
  kRestoreKeepsVersions,       // A restored cluster has no version offset.
  kSuffixStartsAtOwnPosition,  // A survivor omits the entries that its partner may lack.
  kReceiptIgnoresRejection,    // A backup sends a receipt for a batch of an epoch that it has left.
  kReceiptCommitsEntries,      // A receipt also releases a read of an uncommitted value.
  kStableBeforeSync,           // An entry counts as stable once the backup has it in memory.
  kBaseDropsItsCopy,           // The base deletes its copy while the backup is log-only.
  kDropSpareCopy,              // So does a replaced backup whose image is complete.
  kLogOnlyHolderAsBase,        // A second failover names the log-only backup as its base.
  kReportLogOnlyAsComplete,    // A backup reports its image before it has one.
  kBaseIgnoresSuffix,          // The base starts an epoch without the log-only holder's entries.
  kServeEarlyWithAnyBackup,    // A source serves with a backup that the route does not record.
  kIgnoreEarlyBackup,       // The old partner starts an epoch without the early backup's entries.
  kReplayForgetsUndo,       // A restarted primary cannot take back its last entries.
  kCompactionForgetsUndo,   // Nor can one whose log was compacted.
  kSettleReservedVersions,  // A settled index covers a version whose write is still pending.
  kStampIgnoresReservedVersion,  // A read stamp stays the same after a write at a reserved version.
  kOnePartialVote,               // The home takes the primary's partial vote for a whole one.
  kTokenIgnoresHorizon,          // A token whose record has been deleted counts as unused.
  kOutcomeOmitsResults,     // A bucket that has committed votes without the results for a token.
  kScriptSharesLocks,       // A participant takes shared locks for a script that may write.
  kUnconfirmedScriptReply,  // A script without writes replies without a confirmation of its epoch.
  kInheritedDecisionOmitsWrites,  // A later primary of the home announces no deferred writes.
  kCutIgnoresDeferredWrites,      // A backup leaves out those of a prepared write.
  kFeedOmitsRecord,               // A bucket leaves a change out of its change log.
  kFeedReadsUncommitted,          // A primary sends the feed records that are not committed yet.
  kFeedOrdersByTime,              // The feed's reader ignores the order of the buckets' logs.
  kFeedPositionIsPrefix,  // Its position forgets the records that it delivered out of log order.
  kFeedUnlocksReads,      // A write keeps its reads unlocked while the feed is on.
};

#ifdef PAIRKV_PLANTED_BUGS
inline thread_local PlantedBug planted_bug = PlantedBug::kNone;
inline bool IsPlanted(PlantedBug bug) { return planted_bug == bug; }
#else
constexpr bool IsPlanted(PlantedBug /*bug*/) { return false; }
#endif

}  // namespace pairkv

#endif  // PAIRKV_COMMON_PLANTED_BUG_H_
