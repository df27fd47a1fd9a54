/*
 * One attempt at a one-round commit, with its recovery, while its buckets fail over. It takes the
 * result of commit.pml as given: a failover keeps the committed entries and any part of the rest.
 * Keeping none of the rest is what follows a restart of the backup and an empty disk at the primary.
 * Every replaced primary keeps running, but commits and confirms nothing. See
 * journal/model-checking.md for the properties and the abstractions.
 *
 * Each MUTATION_* macro removes one rule of the protocol, and must give a counterexample.
 */

#ifndef BUCKET_COUNT
#define BUCKET_COUNT 2 /* At most 3. */
#endif
#ifndef MAX_FAILOVERS
#define MAX_FAILOVERS 3 /* Of all buckets together. */
#endif

#define HOME 0
#define EPOCH_COUNT (MAX_FAILOVERS + 1)
#define ALL_BUCKETS ((1 << BUCKET_COUNT) - 1)

/* A log is named by its last entry. ABORTED follows PREPARED, and the others are in order. */
#define EMPTY 0
#define PREPARED 1  /* The locks, the prepared write and the result. */
#define COMMITTED 2 /* The new values and an outcome record. */
#define FORGOTTEN 3 /* The new values. */
#define ABORTED 4

typedef Primary {
  unsigned entry : 3;
  bit is_fenced;          /* The watermark of the client's session covers the attempt. */
  bit is_outcome_durable; /* OutcomeRecord::is_durable. */
  bit is_lazy_entry_acknowledged; /* By a backup that may only have had it in memory. */
  bit has_confirmed_read  /* Its backup has confirmed a read that started after the commit. */
};

typedef Bucket {
  unsigned epoch : 3;
  unsigned committed_entry : 3; /* The last one that both members have synced. */
  unsigned prepare_epoch : 3;
  bit was_prepare_sent;
  bit is_prepare_in_flight /* It is delivered at most once, at any time or never. */
};

Primary primaries[BUCKET_COUNT * EPOCH_COUNT];
Bucket buckets[BUCKET_COUNT];
byte failover_count;
byte client_votes; /* One bit for each bucket. */

/* Once sent, these may reach any primary of any epoch, at any time and any number of times. */
bit was_query_sent;
bit was_vote_query_sent;
byte yes_votes;
bit was_no_vote_sent;
bit was_all_prepared_sent; /* Also the client's commit. */
/* The home holds a token, whose record needs the results of all buckets. */
bit was_vote_without_results_sent;
bit was_home_told_with_results;
bit was_home_told_without_results;
bit was_commit_sent;
bit was_abort_sent;
byte acknowledgements = 1 << HOME;

/* What some client has been told, by a reply or by a read. */
bit was_commit_observed;
bit was_abort_observed;
bit was_read_confirmed;

#define BUCKET buckets[bucket]
#define BUCKET_BIT (1 << bucket)
#define SELF primaries[bucket * EPOCH_COUNT + epoch]
#define EXISTS (epoch <= BUCKET.epoch)
/* The backup confirms the epoch in an exchange that starts now. */
#define IS_CURRENT (epoch == BUCKET.epoch)
#define IS_PREPARE_COMMITTED (IS_CURRENT && BUCKET.committed_entry != EMPTY)
#define IS_LOG_COMMITTED (IS_CURRENT && BUCKET.committed_entry == SELF.entry)
#define HAS_RECORD (SELF.entry == PREPARED || SELF.entry == COMMITTED)
#define HAS_OLD_VALUES (SELF.entry == EMPTY || SELF.entry == ABORTED)
#define HAS_NEW_VALUES (SELF.entry == COMMITTED || SELF.entry == FORGOTTEN)

#ifdef MUTATION_PREPARE_IN_LATER_EPOCH
#define IS_PREPARE_FOR_SELF (EXISTS && epoch >= BUCKET.prepare_epoch)
#else
#define IS_PREPARE_FOR_SELF (EXISTS && epoch == BUCKET.prepare_epoch)
#endif

#ifdef MUTATION_REPLY_BEFORE_COMMITTED
#define MAY_REPLY (SELF.entry != EMPTY)
#else
#define MAY_REPLY IS_PREPARE_COMMITTED
#endif

/* A vote that was evaluated earlier may be sent after further entries. */
#ifdef MUTATION_YES_VOTE_BEFORE_COMMITTED
#define MAY_VOTE_YES (SELF.entry != EMPTY)
#else
#define MAY_VOTE_YES IS_PREPARE_COMMITTED
#endif

#if defined(MUTATION_UNCONFIRMED_NO_VOTE)
#define MAY_VOTE_NO (!HAS_RECORD && EXISTS)
#elif defined(MUTATION_VOTE_IGNORES_OUTCOME)
#define MAY_VOTE_NO (SELF.entry != PREPARED && IS_CURRENT)
#else
#define MAY_VOTE_NO (!HAS_RECORD && IS_CURRENT)
#endif

#ifdef MUTATION_UNCONFIRMED_ABORT_ANSWER
#define MAY_ANSWER_ABORT (!HAS_RECORD && EXISTS)
#else
#define MAY_ANSWER_ABORT (!HAS_RECORD && IS_CURRENT)
#endif

#ifdef MUTATION_UNCONFIRMED_ABORT_DECISION
#define MAY_DECIDE_ABORT true
#else
#define MAY_DECIDE_ABORT IS_CURRENT
#endif

/* After the end of its epoch, the backup restarts and acknowledges a sync of its other entries. */
#ifdef MUTATION_LAZY_COMMIT_BY_RESTARTED_BACKUP
#define IS_LAZY_ENTRY_COMMITTED \
  (IS_LOG_COMMITTED || (SELF.is_lazy_entry_acknowledged && !IS_CURRENT))
#else
#define IS_LAZY_ENTRY_COMMITTED IS_LOG_COMMITTED
#endif

#ifdef MUTATION_ANNOUNCE_UNSYNCED_OUTCOME
#define MAY_ANNOUNCE true
#else
#define MAY_ANNOUNCE IS_LAZY_ENTRY_COMMITTED
#endif

#ifdef MUTATION_FORGET_ON_ALL_PREPARED
#define MAY_FORGET was_all_prepared_sent
#else
#define MAY_FORGET was_commit_sent
#endif

#ifdef MUTATION_HOME_FORGETS_EARLY
#define MAY_HOME_FORGET true
#else
#define MAY_HOME_FORGET (acknowledgements == ALL_BUCKETS)
#endif

#if defined(MUTATION_UNCONFIRMED_ACKNOWLEDGEMENT)
#define MAY_ACKNOWLEDGE (IS_LOG_COMMITTED || (EXISTS && SELF.entry == EMPTY))
#elif defined(MUTATION_UNSYNCED_ACKNOWLEDGEMENT)
#define MAY_ACKNOWLEDGE IS_CURRENT
#else
#define MAY_ACKNOWLEDGE IS_LAZY_ENTRY_COMMITTED
#endif

#ifdef MUTATION_READ_IGNORES_ABORT_ENTRY
#define MAY_ANSWER_READ true
#else
#define MAY_ANSWER_READ (SELF.entry != ABORTED || IS_CURRENT) /* Urgency::kLazyUntilRead. */
#endif

inline observe_commit() {
  assert(!was_abort_observed); /* Every failure except "unknown" is final. */
  was_commit_observed = true
}

inline abort_at_client() {
  assert(!was_commit_observed);
  was_abort_observed = true;
  was_abort_sent = true
}

inline fail_over(last_entry) {
  failover_count++;
  BUCKET.epoch++;
  BUCKET.committed_entry = last_entry;
  primaries[bucket * EPOCH_COUNT + BUCKET.epoch].entry = last_entry
}

#define MAY_FAIL_OVER (IS_CURRENT && failover_count < MAX_FAILOVERS)
#define NEXT_ENTRY \
  (BUCKET.committed_entry == PREPARED && SELF.entry == ABORTED -> ABORTED \
                                                                : BUCKET.committed_entry + 1)

/* RequestExecutor, Participant and OneRoundRecovery::OnVoteQuery on the primary of one epoch. */
proctype Participant(byte bucket; byte epoch) {
end:
  do
  :: d_step { IS_CURRENT && !IS_LOG_COMMITTED -> BUCKET.committed_entry = NEXT_ENTRY }
  /* An activation commits the tail that it keeps, which is the same as the step above. */
  :: d_step { MAY_FAIL_OVER -> fail_over(BUCKET.committed_entry) }

  :: d_step {
       BUCKET.is_prepare_in_flight && IS_PREPARE_FOR_SELF && !SELF.is_fenced ->
       BUCKET.is_prepare_in_flight = false;
       SELF.entry = PREPARED
     }
  :: d_step { /* A conflict, a failed check, the fence or a wrong route. */
       BUCKET.is_prepare_in_flight && IS_PREPARE_FOR_SELF ->
       BUCKET.is_prepare_in_flight = false;
       abort_at_client()
     }
  /* The reply, or the result that kResolve finds. */
  :: d_step { MAY_REPLY -> client_votes = client_votes | BUCKET_BIT }
  :: d_step { /* kResolve finds no result. It comes on a new session or in a later epoch. */
       BUCKET.was_prepare_sent && IS_CURRENT && epoch >= BUCKET.prepare_epoch &&
       SELF.entry == EMPTY ->
       SELF.is_fenced = true;
       abort_at_client()
     }

  :: d_step { HAS_RECORD -> was_query_sent = true }
  :: d_step {
       was_vote_query_sent && MAY_VOTE_YES ->
#ifdef MUTATION_OUTCOME_OMITS_RESULTS
       was_vote_without_results_sent = was_vote_without_results_sent || SELF.entry == COMMITTED;
#endif
       yes_votes = yes_votes | BUCKET_BIT
     }
  :: d_step {
       was_vote_query_sent && MAY_VOTE_NO ->
#ifndef MUTATION_NO_VOTE_WITHOUT_FENCE
       SELF.is_fenced = true;
#endif
       was_no_vote_sent = true
     }
  :: d_step {
       SELF.entry == PREPARED &&
       (bucket == HOME -> (was_home_told_with_results || was_home_told_without_results)
                        : (was_all_prepared_sent || was_commit_sent)) ->
       assert(bucket != HOME || !was_home_told_without_results); /* A replay has its results. */
#ifdef MUTATION_LAZY_COMMIT_BY_RESTARTED_BACKUP /* Nothing else reads this bit. */
       SELF.is_lazy_entry_acknowledged = IS_PREPARE_COMMITTED;
#endif
       SELF.entry = COMMITTED
     }
  :: d_step { SELF.entry == PREPARED && was_abort_sent -> SELF.entry = ABORTED }
  :: d_step { /* "Abort" also drops the record, for a home that was recovered by force. */
       bucket != HOME && SELF.entry == COMMITTED && (MAY_FORGET || was_abort_sent) ->
       SELF.entry = FORGOTTEN
     }
  :: d_step {
       was_commit_sent && !HAS_RECORD && MAY_ACKNOWLEDGE ->
       acknowledgements = acknowledgements | BUCKET_BIT
     }

  /* A read of a locked key waits. No read waits for a commit entry. */
  :: d_step { HAS_NEW_VALUES -> observe_commit() }
  :: d_step { /* Atomicity, durability and no stale read. */
       HAS_OLD_VALUES && IS_CURRENT -> assert(!was_commit_observed)
     }
  :: d_step { /* The client asks the backup itself, and the primary may answer much later. */
       was_commit_observed && IS_CURRENT && !was_read_confirmed ->
       was_read_confirmed = true;
       SELF.has_confirmed_read = true
     }
  :: d_step { SELF.has_confirmed_read && MAY_ANSWER_READ -> assert(!HAS_OLD_VALUES) }
  od
}

/* OneRoundRecovery and OutcomeAnnouncer on the home's primary of one epoch. */
proctype Home(byte bucket; byte epoch) {
end:
  do
  :: d_step { was_query_sent && SELF.entry == PREPARED -> was_vote_query_sent = true }
  :: d_step {
       was_query_sent && SELF.entry == COMMITTED ->
#ifdef MUTATION_HOME_ANSWERS_ITSELF
       was_home_told_without_results = true;
#endif
       was_all_prepared_sent = true
     }
  :: d_step {
       SELF.entry == PREPARED && yes_votes == ALL_BUCKETS ->
       was_home_told_with_results = was_home_told_with_results || !was_vote_without_results_sent;
       was_home_told_without_results = was_home_told_without_results || was_vote_without_results_sent;
       was_all_prepared_sent = true
     }
  :: d_step {
       SELF.entry == PREPARED && was_no_vote_sent && MAY_DECIDE_ABORT -> was_abort_sent = true
     }
  :: d_step {
       was_query_sent && MAY_ANSWER_ABORT ->
#ifndef MUTATION_ABORT_ANSWER_WITHOUT_FENCE
       SELF.is_fenced = true;
#endif
       was_abort_sent = true
     }
  :: d_step {
       SELF.entry == COMMITTED && MAY_ANNOUNCE ->
       SELF.is_outcome_durable = true;
       was_commit_sent = true
     }
  :: d_step {
       SELF.entry == COMMITTED && SELF.is_outcome_durable && MAY_HOME_FORGET ->
       SELF.entry = FORGOTTEN
     }
  od
}

/* The client's map may be stale, but shows only epochs that have been active. */
inline send_prepare() {
  BUCKET.was_prepare_sent = true;
  BUCKET.is_prepare_in_flight = true;
  if
  :: BUCKET.prepare_epoch = BUCKET.epoch
  :: BUCKET.prepare_epoch = (BUCKET.epoch > 0 -> BUCKET.epoch - 1 : 0)
#ifdef MUTATION_PREPARE_FOR_INACTIVE_EPOCH
  :: BUCKET.prepare_epoch = BUCKET.epoch + 1
#endif
  fi
}

/* OneRoundAttempt. It may stop for good at any point. */
proctype Client() {
  byte bucket;
#ifdef MUTATION_SEND_PREPARES_LATER
  for (bucket : 0 .. BUCKET_COUNT - 1) { atomic { send_prepare() } }
#else
  atomic { for (bucket : 0 .. BUCKET_COUNT - 1) { send_prepare() } }
#endif
end:
  if
  :: d_step {
       client_votes == ALL_BUCKETS ->
       observe_commit();
       was_home_told_with_results = true;
       was_all_prepared_sent = true
     }
#ifdef MUTATION_ABORT_ON_TIMEOUT
  :: was_abort_sent = true
#endif
  fi
}

init {
  byte bucket;
  byte epoch;
  atomic {
    run Client();
    for (epoch : 0 .. EPOCH_COUNT - 1) {
      run Home(HOME, epoch);
      for (bucket : 0 .. BUCKET_COUNT - 1) { run Participant(bucket, epoch) }
    }
  }
}
