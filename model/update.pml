/*
 * One Client::Update with its retries: provisional versions, reserved versions and reused votes.
 * Its key is in the home bucket, where other clients also write it and failovers drop the tail of
 * the log. commit.pml checks replication, so here a bucket is one log with a committed prefix.
 *
 * Each MUTATION_* macro removes one rule of the protocol, and must give a counterexample.
 */

#ifndef MAX_VIEW_CHANGES
#define MAX_VIEW_CHANGES 2
#endif
#define MAX_OTHER_WRITES 3
#if defined(MUTATION_RESERVE_WITHOUT_ENTRY) || defined(MUTATION_PUT_BELOW_STORED_VERSION)
#define HAS_PENDING_WRITER
#endif
/* A pending writer does not depend on the reuse of votes, and both together take 52 million states. */
#ifdef HAS_PENDING_WRITER
#define MAY_RESERVE true
#define MAX_REQUESTS 2
#define MAX_ATTEMPTS 2
#else
#define MAY_RESERVE false
#define MAX_REQUESTS 3
#define MAX_ATTEMPTS 4
#endif
#define LOG_SIZE (MAX_VIEW_CHANGES + MAX_OTHER_WRITES + 3)
#define UPDATED_VALUE (MAX_OTHER_WRITES + 1) /* Other writes store 1, 2, ... */

/* An entry holds the key's state after it, so a marker repeats that of its predecessor. */
typedef Entry {
  byte version;
  byte value;
  byte attempt /* Not 0 for a commit decision. */
};

Entry entries[LOG_SIZE];
byte last_index;
byte committed_index;
byte decision_index; /* Of the Update's entry; 0 while the log has none. */
byte epoch = 1;
byte other_write_count;

/* One of the other writes may be a pending writer, whose value is read before it is in the log. */
bit has_reserved;
byte reserved_version; /* 0 without a pending writer. */
byte pending_value;

/* The client. */
mtype = { READING, COMPUTING, SENDING, WAITING };
mtype client_state = READING;
byte request_count;
byte checked_version;
byte checked_epoch; /* 0 unless the version is provisional. */
byte assumed_value;
bit requested_operations; /* What the function asks of the participant. */

/* The coordinator's attempt. IDs count from 1, and index the bit sets of messages. */
mtype = { NONE, VOTING, IDLE };
mtype phase = NONE;
byte attempt_count;
byte attempt;
bit attempt_operations;
bit has_vote;
bit is_released;
byte prepares_in_flight; /* Delivered at most once, at any time or never. */
byte prepared_operations; /* Bit i: the operations in the prepare of attempt i. */
byte votes_sent;
byte aborts_sent;

/* The participant's key. */
byte lock_attempt;

#define BIT(id) (1 << (id))
#define LAST entries[last_index]

#ifdef MUTATION_PROVISIONAL_IGNORES_EPOCH
#define IS_VERSION_VALID true
#else
#define IS_VERSION_VALID (checked_epoch == 0 || checked_epoch == epoch)
#endif
#define PASSES_CHECK (IS_VERSION_VALID && checked_version == LAST.version)

#if defined(MUTATION_REUSE_CHANGED_VOTES)
#define MAY_REUSE_VOTES (!is_released)
#elif defined(MUTATION_REUSE_RELEASED_VOTES)
#define MAY_REUSE_VOTES (attempt_operations == requested_operations)
#else
#define MAY_REUSE_VOTES (!is_released && attempt_operations == requested_operations)
#endif

#ifdef MUTATION_INHERIT_MISSING_VOTE
#define INHERITED_VOTE true
#else
#define INHERITED_VOTE has_vote
#endif

#ifdef MUTATION_RESERVE_WITHOUT_ENTRY
#define RESERVES_ENTRY false
#else
#define RESERVES_ENTRY true
#endif

#ifdef MUTATION_PUT_BELOW_STORED_VERSION
#define MAY_USE_RESERVED_VERSION true
#else
#define MAY_USE_RESERVED_VERSION (LAST.version < reserved_version)
#endif

#ifdef MUTATION_READ_UNCOMMITTED
#define READ_LIMIT last_index
#else
#define READ_LIMIT committed_index
#endif

#ifdef MUTATION_COMMIT_RELEASED_ATTEMPT
#define MUST_PREPARE_AGAIN false
#else
#define MUST_PREPARE_AGAIN is_released
#endif

#ifdef MUTATION_ABORT_IDLE_ATTEMPT
#define HOLDS_VOTES (phase == VOTING && !is_released)
#else
#define HOLDS_VOTES (phase != NONE && !is_released)
#endif

inline append_entry(new_version, new_value, decided_attempt) {
  entries[last_index + 1].version = new_version;
  entries[last_index + 1].value = new_value;
  entries[last_index + 1].attempt = decided_attempt;
  last_index++
}

inline commit_entry() {
  committed_index++;
  assert(entries[committed_index].version >= entries[committed_index - 1].version);
  if
  :: committed_index == decision_index ->
     /* No lost update: the function saw the value that its write replaces. */
     assert(entries[committed_index - 1].value == assumed_value);
     /* Atomicity: the participant holds the operations of the request that commits. */
     assert(lock_attempt == entries[committed_index].attempt);
     assert(((prepared_operations >> lock_attempt) & 1) == requested_operations)
  :: else
  fi
}

inline release_participant() {
  is_released = true;
  aborts_sent = aborts_sent | BIT(attempt)
}

inline begin_attempt() {
  attempt_count++;
  attempt = attempt_count;
  has_vote = false;
  is_released = false;
  prepares_in_flight = prepares_in_flight | BIT(attempt);
  prepared_operations = prepared_operations | (requested_operations << attempt)
}

inline report_provisional_value() {
  checked_version = (reserved_version != 0 -> (reserved_version) : LAST.version);
  checked_epoch = epoch;
  assumed_value = (reserved_version != 0 -> (pending_value) : LAST.value);
  client_state = COMPUTING
}

active proctype Log() {
end:
  do
  :: d_step {
       other_write_count < MAX_OTHER_WRITES ->
       other_write_count++;
       append_entry(last_index + 1, other_write_count, 0)
     }
  :: d_step {
       MAY_RESERVE && other_write_count < MAX_OTHER_WRITES && !has_reserved ->
       has_reserved = true;
       other_write_count++;
       pending_value = other_write_count;
       reserved_version = last_index + 1;
       if
       :: RESERVES_ENTRY -> append_entry(LAST.version, LAST.value, 0)
       :: else
       fi
     }
  :: d_step { /* The pending writer commits, whatever version it has checked. */
       reserved_version != 0 ->
       if
       :: MAY_USE_RESERVED_VERSION
       :: else -> reserved_version = last_index + 1
       fi;
       append_entry(reserved_version, pending_value, 0);
       reserved_version = 0;
       pending_value = 0
     }
  :: d_step { reserved_version != 0 -> reserved_version = 0; pending_value = 0 } /* It aborts. */
  :: d_step { committed_index < last_index -> commit_entry() }
  :: d_step { /* The source lacks the entries that have not committed by now. */
       epoch <= MAX_VIEW_CHANGES ->
       do
       :: last_index > committed_index ->
          LAST.version = 0;
          LAST.value = 0;
          LAST.attempt = 0;
          last_index--
       :: else -> break
       od;
       decision_index = (decision_index > last_index -> 0 : decision_index);
       append_entry(LAST.version, LAST.value, 0);
       commit_entry();
       epoch++;
       reserved_version = 0;
       pending_value = 0;
       phase = NONE
     }
  od
}

active proctype Client() {
  byte index;
end:
  do
  /* A replaced primary may answer the unconfirmed read from any earlier state. */
  :: d_step { client_state == READING && index < READ_LIMIT -> index++ }
  :: d_step {
       client_state == READING && index <= last_index ->
       checked_version = entries[index].version;
       assumed_value = entries[index].value;
       index = 0;
       client_state = COMPUTING
     }
  :: d_step { /* A provisional read does not wait for the commit. */
       client_state == READING -> report_provisional_value(); index = 0
     }
  :: d_step { client_state == COMPUTING -> requested_operations = !requested_operations }
  :: d_step {
       client_state == COMPUTING && request_count < MAX_REQUESTS ->
       request_count++;
       client_state = SENDING
     }
  :: d_step { /* A refusal, or a resolve that finds no result: the same request is sent again. */
       client_state == WAITING && phase == NONE && decision_index == 0 &&
       request_count < MAX_REQUESTS ->
       request_count++;
       client_state = SENDING
     }
  od
}

active proctype Home() {
end:
  do
  :: d_step { /* Coordinator::StartAttempt. */
       client_state == SENDING && attempt_count < MAX_ATTEMPTS ->
       if
       :: phase == IDLE && MAY_REUSE_VOTES ->
          is_released = false;
          has_vote = INHERITED_VOTE
       :: else ->
          if
          :: phase == IDLE -> release_participant()
          :: else
          fi;
          begin_attempt()
       fi;
       attempt_operations = requested_operations;
       phase = VOTING;
       client_state = WAITING
     }
  :: d_step { phase != NONE && (votes_sent & BIT(attempt)) -> has_vote = true }
  :: d_step { /* Another request needs the keys of an attempt that is idle or in a queue. */
       (phase == IDLE || (phase == VOTING && has_vote)) -> release_participant()
     }
  :: d_step { phase != NONE -> release_participant(); phase = NONE } /* A timeout. */
  :: d_step { /* The failure is reported at once, even before the vote. */
       phase == VOTING && (!PASSES_CHECK || reserved_version != 0) ->
       report_provisional_value();
       phase = IDLE
     }
  :: d_step {
       phase == VOTING && has_vote && PASSES_CHECK && MUST_PREPARE_AGAIN &&
       attempt_count < MAX_ATTEMPTS -> begin_attempt()
     }
  :: d_step {
       phase == VOTING && has_vote && PASSES_CHECK && !MUST_PREPARE_AGAIN ->
       append_entry(last_index + 1, UPDATED_VALUE, attempt);
       decision_index = last_index;
       phase = NONE
     }
  :: d_step { /* The answer to a query. */
       lock_attempt != 0 && !(HOLDS_VOTES && attempt == lock_attempt) &&
       entries[decision_index].attempt != lock_attempt ->
       aborts_sent = aborts_sent | BIT(lock_attempt)
     }
  od
}

active [MAX_ATTEMPTS] proctype Participant() {
  byte id = _pid - 2; /* The three processes above come first. */
end:
  do
  :: d_step {
       lock_attempt == 0 && (prepares_in_flight & BIT(id)) ->
       prepares_in_flight = prepares_in_flight & ~BIT(id);
       lock_attempt = id;
       votes_sent = votes_sent | BIT(id)
     }
  :: d_step {
       lock_attempt == id && (aborts_sent & BIT(id)) ->
       assert(decision_index > committed_index || entries[decision_index].attempt != id);
       lock_attempt = 0
     }
  od
}
