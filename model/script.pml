/*
 * A script over one key of its home and one key of a participant, with retries, while other writes
 * and failovers hit both. It takes the result of commit.pml as given: a failover keeps the committed
 * entries and any part of the rest, and a replaced primary commits and confirms nothing. Keeping a
 * part of the rest equals committing it unobserved. See journal/script-protocol.md.
 *
 * Each MUTATION_* macro removes one rule of the protocol, and must give a counterexample.
 */

#ifndef MAX_FAILOVERS
#define MAX_FAILOVERS 2 /* Of both buckets together. */
#endif
#define ATTEMPT_COUNT 2
#define MAX_WRITES 2
#define NO_ATTEMPT 0 /* Attempts count from 1. */

/* Every write and every run of the script produces a new value. */
typedef Home {
  unsigned value : 3;
  unsigned decided_attempt : 2;
  unsigned mutation : 3; /* The participant's new value, in the decision. */
  bit has_result
};

typedef Participant {
  unsigned value : 3;
  unsigned lock_owner : 2
};

#define UNUSED 0
#define VOTING 1
#define FAILED 2 /* The script raised an error, whose reply awaits a confirmation. */
#define FINISHED 3

typedef Attempt {
  unsigned state : 2;
  unsigned epoch : 2;
  unsigned stale_home_value : 3; /* At its primary, once that is replaced. */
  bit is_prepare_in_flight;
  /* Once sent, these may arrive at any time and any number of times. */
  bit was_vote_sent;
  unsigned voted_value : 3;
  bit was_abort_sent;
  bit was_commit_sent;
  unsigned announced_value : 3;
  bit was_acknowledged;
  bit has_consistent_input /* The script's two values were current at one time. */
};

Home home, committed_home;
Participant participant, committed_participant;
Attempt attempts[ATTEMPT_COUNT + 1];
byte home_epoch, failover_count, write_count, value_count;

/* The specification: one copy of each key, changed when an entry commits. */
byte serial_value;
byte script_input; /* The participant's value that the undecided run has read. */
bit has_script_applied;

#define ATTEMPT attempts[id]
#define IS_CURRENT (ATTEMPT.epoch == home_epoch)
#define IS_DECISION_COMMITTED (home.decided_attempt == id && committed_home.decided_attempt == id)

inline CopyHome(target, source) {
  target.value = source.value;
  target.decided_attempt = source.decided_attempt;
  target.mutation = source.mutation;
  target.has_result = source.has_result
}

inline CommitHome() {
  if
  :: home.decided_attempt != NO_ATTEMPT && home.decided_attempt != committed_home.decided_attempt ->
    assert(!has_script_applied);          /* At most once. */
    assert(script_input == serial_value); /* No lost update, and no dirty read. */
    has_script_applied = true;
    serial_value = home.mutation
  :: else
  fi;
  CopyHome(committed_home, home)
}

byte uncommitted_write; /* The value of the participant's last plain write, or 0. */

inline CommitParticipant() {
  serial_value = (uncommitted_write != 0 -> uncommitted_write : serial_value);
  uncommitted_write = 0;
  committed_participant.value = participant.value;
  committed_participant.lock_owner = participant.lock_owner
}

inline SendVote() {
  ATTEMPT.was_vote_sent = true;
  ATTEMPT.voted_value = participant.value
}

proctype RunAttempt(byte id) {
end:
  do
  /* A resend may overlap an earlier attempt, as that of a token does. */
  :: d_step { ATTEMPT.state == UNUSED && (id == 1 || attempts[1].state != UNUSED) ->
    ATTEMPT.state = VOTING;
    ATTEMPT.epoch = home_epoch;
    ATTEMPT.is_prepare_in_flight = true }
  /* A prepare only locks. A conflict equals the loss of the prepare. */
  :: d_step { ATTEMPT.is_prepare_in_flight && participant.lock_owner == NO_ATTEMPT ->
#ifndef MUTATION_SCRIPT_REPEATED_PREPARE
    ATTEMPT.is_prepare_in_flight = false;
#endif
    participant.lock_owner = id }
  :: d_step { participant.lock_owner == id && !ATTEMPT.was_vote_sent &&
#ifdef MUTATION_SCRIPT_VOTE_BEFORE_COMMIT
    true ->
#else
    committed_participant.lock_owner == id ->
#endif
    SendVote() }
  /* The home reads its key, runs the script and appends in one step. */
  :: d_step { ATTEMPT.state == VOTING && ATTEMPT.was_vote_sent && IS_CURRENT &&
#ifdef MUTATION_SCRIPT_RESULT_CHECKED_ONLY_AT_START
    home.decided_attempt == NO_ATTEMPT ->
#else
    !home.has_result ->
#endif
    value_count++;
    script_input = ATTEMPT.voted_value;
    home.value = value_count;
    home.mutation = value_count;
    home.decided_attempt = id;
    home.has_result = true;
    ATTEMPT.state = FINISHED }
  /* An error, like a script that only reads, appends nothing but reveals both values. The
   * participant may unlock before the confirmation. */
  :: d_step { ATTEMPT.state == VOTING && ATTEMPT.was_vote_sent ->
    ATTEMPT.has_consistent_input = ATTEMPT.voted_value == serial_value &&
                                   (IS_CURRENT || ATTEMPT.stale_home_value == home.value);
    ATTEMPT.state = FAILED;
    ATTEMPT.was_abort_sent = true }
  :: d_step { ATTEMPT.state == FAILED &&
#ifdef MUTATION_SCRIPT_UNCONFIRMED_ERROR
    true ->
#else
    IS_CURRENT ->
#endif
    assert(ATTEMPT.has_consistent_input);
    ATTEMPT.state = FINISHED }
  :: d_step { ATTEMPT.state == VOTING -> /* A timeout, or a replay of the stored result. */
    ATTEMPT.state = FINISHED;
    ATTEMPT.was_abort_sent = true }
  /* The home's answers to a query. */
  :: d_step { ATTEMPT.state != UNUSED && home.decided_attempt != id &&
              committed_home.decided_attempt != id && (ATTEMPT.state != VOTING || !IS_CURRENT) ->
    ATTEMPT.was_abort_sent = true }
  :: d_step {
#ifdef MUTATION_SCRIPT_ANNOUNCE_BEFORE_COMMIT
    home.decided_attempt == id ->
#else
    IS_DECISION_COMMITTED ->
#endif
    ATTEMPT.was_commit_sent = true;
    ATTEMPT.announced_value = home.mutation }
#ifdef MUTATION_SCRIPT_RUNS_AGAIN_AFTER_FAILOVER
  :: d_step { IS_DECISION_COMMITTED && !IS_CURRENT && value_count < 7 ->
    value_count++;
    ATTEMPT.was_commit_sent = true;
    ATTEMPT.announced_value = value_count }
#endif
  /* The participant resolves, and acknowledges once that is committed. */
  :: d_step { ATTEMPT.was_commit_sent &&
#ifdef MUTATION_SCRIPT_DECISION_WITHOUT_LOCK
    true ->
#else
    participant.lock_owner == id ->
#endif
    participant.value = ATTEMPT.announced_value;
    participant.lock_owner = NO_ATTEMPT }
  :: d_step { ATTEMPT.was_abort_sent && participant.lock_owner == id ->
    participant.lock_owner = NO_ATTEMPT }
  :: d_step { ATTEMPT.was_commit_sent && participant.lock_owner != id &&
#ifdef MUTATION_SCRIPT_ACKNOWLEDGE_LAZY_RESOLVE
    true ->
#else
    committed_participant.lock_owner != id ->
#endif
    ATTEMPT.was_acknowledged = true }
  :: d_step { ATTEMPT.was_acknowledged && home.decided_attempt == id ->
    home.decided_attempt = NO_ATTEMPT;
    home.mutation = 0 }
  od
}

active proctype RunEnvironment() {
  atomic { run RunAttempt(1); run RunAttempt(2) }
end:
  do
  :: d_step { CommitHome() }
  :: d_step { CommitParticipant() }
  /* The home's key is never locked. */
  :: d_step { write_count < MAX_WRITES ->
    write_count++;
    value_count++;
    home.value = value_count }
  :: d_step { write_count < MAX_WRITES && participant.lock_owner == NO_ATTEMPT ->
    write_count++;
    value_count++;
    participant.value = value_count;
    uncommitted_write = value_count }
  /* A read replies once the entries before it are committed. */
  :: d_step { participant.lock_owner == NO_ATTEMPT ->
    CommitParticipant();
    assert(participant.value == serial_value) }
  :: d_step { failover_count < MAX_FAILOVERS ->
    failover_count++;
    attempts[1].stale_home_value =
        (attempts[1].epoch == home_epoch -> home.value : attempts[1].stale_home_value);
    attempts[2].stale_home_value =
        (attempts[2].epoch == home_epoch -> home.value : attempts[2].stale_home_value);
    home_epoch++;
    CopyHome(home, committed_home) }
  :: d_step { failover_count < MAX_FAILOVERS ->
    failover_count++;
    uncommitted_write = 0;
    participant.value = committed_participant.value;
    participant.lock_owner = committed_participant.lock_owner }
  od
}
