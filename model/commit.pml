/*
 * One attempt at a two-phase commit between a home bucket and a participant bucket, while both
 * change views. Each bucket has three nodes of its own. See journal/model-checking.md for the
 * properties and the abstractions.
 *
 * Each MUTATION_* macro removes one rule of the protocol, and must give a counterexample.
 */

#ifndef MAX_VIEW_CHANGES
#define MAX_VIEW_CHANGES 2 /* Of both buckets together. */
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#ifndef MAX_DISK_LOSSES
#define MAX_DISK_LOSSES 1 /* For each bucket. A disk loss also counts as a restart. */
#endif

#define NODES_PER_BUCKET 3
#define NODE_COUNT 6
#define HOME 0

/* A bucket's log has at most two entries, so a copy is named by its last one. */
#define EMPTY 0
#define DECIDED 1   /* Home: the writes, the decision and the result. */
#define FORGOTTEN 2 /* Home: the decision is dropped; the writes and the result stay. */
#define PREPARED 1  /* Participant: the keys are locked. */
#define COMMITTED 2
#define ABORTED 3

/* The partial votes. The primary's own vote needs both syncs too, so it adds no behavior. */
#define PRIMARY_VOTE 1
#define BACKUP_VOTE 2

typedef Node {
  unsigned entry : 2;
  unsigned synced_entry : 2;
  unsigned marker : 3; /* The epoch of the last marker in the log. */
  unsigned synced_marker : 3;
  unsigned primary_epoch : 3; /* 0 while the node does not have the role. */
  unsigned backup_epoch : 3;
  unsigned backup : 3;
  bit is_member;           /* The stored route names the current incarnation. */
  bit is_holder;           /* So did the last activated route. */
  bit is_coordinating;     /* Coordinator::IsRunning. */
  bit is_decision_durable; /* OutcomeRecord::is_durable. */
  bit is_lazy_entry_acknowledged; /* By a backup that may only have had it in memory. */
  unsigned owed_vote : 2   /* Since it appended the prepare entry, even if the epoch has ended. */
};

typedef Route {
  unsigned epoch : 3;
  unsigned primary : 3;
  unsigned source : 3;
  unsigned target : 3;
  unsigned first_holder : 3;
  unsigned second_holder : 3;
  unsigned disk_loss_count : 2;
  bit is_active
};

Node nodes[NODE_COUNT];
Route routes[2];
byte view_change_count;
byte restart_count;
byte attempt_epoch; /* 0 until the client sends its request. */

/* These two messages are delivered at most once, at any time or never. */
bit is_request_in_flight;
bit is_prepare_in_flight;
/* Once sent, these may reach any node of their bucket, at any time and any number of times. */
byte sent_votes; /* A set of the *_VOTE flags. */
bit was_commit_sent;
bit was_abort_sent;
bit was_query_sent;
bit was_acknowledgement_sent;

/* What some client has been told, by a reply or by a read. */
bit was_commit_observed;
bit was_abort_observed;

#define SELF nodes[id]
#define BACKUP nodes[nodes[id].backup]
#define BUCKET (id / NODES_PER_BUCKET)
#define ROUTE routes[id / NODES_PER_BUCKET]
#define IS_BACKUP_IN_EPOCH (BACKUP.backup_epoch == SELF.primary_epoch)

/* The backup acknowledges a batch, which needs the entries up to `last` synced on both members. */
#if defined(MUTATION_NO_FENCING)
#define IS_COMMITTED(last) \
  (SELF.synced_entry >= last && (!IS_BACKUP_IN_EPOCH || BACKUP.synced_entry >= last))
#elif defined(MUTATION_ACKNOWLEDGE_BEFORE_SYNC)
#define IS_COMMITTED(last) (IS_BACKUP_IN_EPOCH && BACKUP.entry >= last)
#else
#define IS_COMMITTED(last) \
  (SELF.synced_entry >= last && IS_BACKUP_IN_EPOCH && BACKUP.synced_entry >= last)
#endif

#if defined(MUTATION_ANSWER_FROM_OLDER_EPOCH)
#define MAY_ANSWER_QUERY (SELF.primary_epoch != 0)
#elif defined(MUTATION_ANSWER_FROM_INACTIVE_EPOCH)
#define MAY_ANSWER_QUERY \
  (SELF.primary_epoch >= attempt_epoch || (ROUTE.source == id && SELF.marker > attempt_epoch))
#else
#define MAY_ANSWER_QUERY (SELF.primary_epoch >= attempt_epoch)
#endif

#ifdef MUTATION_ONE_PARTIAL_VOTE
#define HAS_VOTE (sent_votes & PRIMARY_VOTE)
#else
#define HAS_VOTE (sent_votes == (PRIMARY_VOTE | BACKUP_VOTE))
#endif

#ifdef MUTATION_ANNOUNCE_BEFORE_DURABLE
#define MAY_ANNOUNCE true
#else
#define MAY_ANNOUNCE IS_COMMITTED(DECIDED)
#endif

#ifdef MUTATION_FORGET_EARLY
#define MAY_FORGET true
#else
#define MAY_FORGET was_acknowledgement_sent
#endif

#ifdef MUTATION_UNLOCK_ON_TIMER
#define MAY_ABORT true
#else
#define MAY_ABORT was_abort_sent
#endif

/*
 * The commit entry is lazy: it travels in a batch without a sync, and a later batch syncs whatever
 * the backup's current process has. That batch must also confirm the epoch.
 */
#define IS_LAZY_ENTRY_SYNCED \
  (SELF.is_lazy_entry_acknowledged && SELF.synced_entry == SELF.entry && \
   BACKUP.synced_entry == BACKUP.entry)
#ifdef MUTATION_UNCONFIRMED_LAZY_COMMIT
#define IS_LAZY_ENTRY_COMMITTED IS_LAZY_ENTRY_SYNCED
#else
#define IS_LAZY_ENTRY_COMMITTED (IS_LAZY_ENTRY_SYNCED && IS_BACKUP_IN_EPOCH)
#endif

#ifdef MUTATION_ACKNOWLEDGE_UNSYNCED_DECISION
#define MAY_ACKNOWLEDGE IS_COMMITTED(EMPTY)
#else
#define MAY_ACKNOWLEDGE (IS_COMMITTED(SELF.entry) || IS_LAZY_ENTRY_COMMITTED)
#endif

#ifdef MUTATION_NO_READ_CONFIRMATION
#define IS_READ_CONFIRMED true
#else
#define IS_READ_CONFIRMED IS_COMMITTED(EMPTY)
#endif

#define HAS_OLD_VALUES (SELF.entry == EMPTY || SELF.entry == ABORTED)
#define HAS_NEW_VALUES ((BUCKET == HOME -> SELF.entry >= DECIDED : SELF.entry == COMMITTED))

inline observe_commit() {
  assert(!was_abort_observed); /* "Aborted" and "not applied" are final. */
  was_commit_observed = true
}

inline observe_abort() {
  assert(!was_commit_observed);
  was_abort_observed = true
}

inline announce_decision() {
  SELF.is_decision_durable = true;
  was_commit_sent = true
}

inline leave_epoch() {
  SELF.primary_epoch = 0;
  SELF.backup_epoch = 0;
  SELF.backup = 0;
  SELF.is_lazy_entry_acknowledged = false;
  SELF.is_decision_durable = false
}

inline sync_log() {
  SELF.synced_entry = SELF.entry;
  SELF.synced_marker = SELF.marker;
  sent_votes = sent_votes | SELF.owed_vote;
  SELF.owed_vote = 0
}

/* After the last view change, a restart equals a pause. */
#define MAY_RESTART \
  (restart_count < MAX_RESTARTS && view_change_count < MAX_VIEW_CHANGES && \
   (SELF.is_member || SELF.is_holder))

/* Merges the states that differ only in how the budget of restarts was used up. */
inline normalize_restart_counts() {
  if
  :: restart_count == MAX_RESTARTS || view_change_count == MAX_VIEW_CHANGES ->
     restart_count = MAX_RESTARTS;
     routes[0].disk_loss_count = 0;
     routes[1].disk_loss_count = 0
  :: else
  fi
}

inline restart_node() {
  restart_count++;
  normalize_restart_counts();
  leave_epoch();
  SELF.entry = SELF.synced_entry;
  SELF.marker = SELF.synced_marker;
  SELF.owed_vote = 0;
  SELF.is_member = false;
  SELF.is_holder = false;
  SELF.is_coordinating = false
}

/* src/replication, src/persistence and the process itself. */
proctype Replica(byte id) {
end:
  do
  :: d_step { SELF.synced_entry != SELF.entry || SELF.synced_marker != SELF.marker -> sync_log() }
  :: d_step { /* The backup applies the primary's next entry. */
       SELF.primary_epoch != 0 && IS_BACKUP_IN_EPOCH && BACKUP.entry != SELF.entry ->
       BACKUP.owed_vote = (BUCKET != HOME && BACKUP.entry == EMPTY -> BACKUP_VOTE : BACKUP.owed_vote);
       BACKUP.entry = (BACKUP.entry == EMPTY -> 1 : SELF.entry);
       SELF.is_lazy_entry_acknowledged = BUCKET != HOME && BACKUP.entry == COMMITTED
     }
  :: d_step { /* The source fences the older epochs, keeps its tail and appends the marker. */
       !ROUTE.is_active && ROUTE.source == id && SELF.is_member && SELF.marker != ROUTE.epoch ->
       leave_epoch();
       SELF.marker = ROUTE.epoch;
       SELF.backup_epoch = (ROUTE.primary == id -> 0 : ROUTE.epoch)
     }
  :: d_step { /* The target installs the source's copy. */
       !ROUTE.is_active && ROUTE.target == id && SELF.is_member && SELF.marker != ROUTE.epoch &&
       nodes[ROUTE.source].is_member && nodes[ROUTE.source].marker == ROUTE.epoch ->
       leave_epoch();
       SELF.entry = nodes[ROUTE.source].entry;
       SELF.marker = ROUTE.epoch;
       SELF.backup_epoch = (ROUTE.primary == id -> 0 : ROUTE.epoch);
       sync_log()
     }
  :: d_step { /* The primary hears of the activation. */
       ROUTE.is_active && ROUTE.primary == id && SELF.is_member && SELF.primary_epoch == 0 ->
       SELF.primary_epoch = ROUTE.epoch;
       SELF.backup = ROUTE.source + ROUTE.target - id;
       if
       :: BUCKET == HOME && SELF.entry == DECIDED -> announce_decision()
       :: else
       fi
     }
  :: d_step { /* Any other node hears of an active epoch, and deletes its copy. */
       ROUTE.is_active && ROUTE.source != id && ROUTE.target != id && SELF.marker != 0 ->
       leave_epoch();
       SELF.entry = EMPTY;
       SELF.marker = 0;
       sync_log()
     }
  :: d_step { MAY_RESTART -> restart_node() }
  :: d_step { /* The node restarts with an empty disk. */
       MAY_RESTART && ROUTE.disk_loss_count < MAX_DISK_LOSSES ->
       ROUTE.disk_loss_count++;
       SELF.synced_entry = EMPTY;
       SELF.synced_marker = 0;
       restart_node()
     }
  /* A read of a locked key waits. No read waits for the sync of a lazy entry. */
  :: d_step {
       SELF.primary_epoch != 0 && HAS_OLD_VALUES && IS_READ_CONFIRMED ->
       assert(!was_commit_observed) /* Atomicity, durability and no stale read. */
     }
  :: d_step { SELF.primary_epoch != 0 && HAS_NEW_VALUES && IS_COMMITTED(1) -> observe_commit() }
  od
}

/* Coordinator, OutcomeAnnouncer and RequestExecutor::Resolve. */
proctype Home(byte id) {
end:
  do
  :: d_step {
       is_request_in_flight && SELF.primary_epoch == attempt_epoch ->
       is_request_in_flight = false;
       SELF.is_coordinating = true;
       is_prepare_in_flight = true
     }
  :: d_step { /* A timeout, a negative vote, a failed check or the end of the epoch. */
       SELF.is_coordinating ->
       SELF.is_coordinating = false;
       was_abort_sent = true;
       observe_abort()
     }
  :: d_step {
       SELF.is_coordinating && HAS_VOTE && SELF.primary_epoch == attempt_epoch ->
       SELF.is_coordinating = false;
       SELF.entry = DECIDED
     }
  :: d_step {
       SELF.primary_epoch != 0 && SELF.entry == DECIDED && !SELF.is_decision_durable &&
       MAY_ANNOUNCE -> announce_decision()
     }
  :: d_step {
       SELF.entry == DECIDED && SELF.is_decision_durable && MAY_FORGET -> SELF.entry = FORGOTTEN
     }
  :: d_step { /* The answer to a query needs no confirmation from the backup. */
       was_query_sent && MAY_ANSWER_QUERY && SELF.entry != DECIDED && !SELF.is_coordinating ->
       was_abort_sent = true
     }
  :: d_step { /* kResolve finds no result. One that finds it is a read of the new values. */
       attempt_epoch != 0 && SELF.primary_epoch >= attempt_epoch && SELF.entry == EMPTY &&
       !SELF.is_coordinating && IS_READ_CONFIRMED ->
#ifndef MUTATION_NO_CHANNEL_FENCING
       is_request_in_flight = is_request_in_flight && SELF.primary_epoch != attempt_epoch;
#endif
       observe_abort()
     }
  od
}

proctype Participant(byte id) {
end:
  do
  :: d_step {
       SELF.primary_epoch != 0 && is_prepare_in_flight ->
       is_prepare_in_flight = false;
       SELF.entry = PREPARED;
       SELF.owed_vote = PRIMARY_VOTE
     }
  :: d_step { SELF.primary_epoch != 0 && SELF.entry == PREPARED -> was_query_sent = true }
  :: d_step {
       SELF.primary_epoch != 0 && SELF.entry == PREPARED && MAY_ABORT -> SELF.entry = ABORTED
     }
  :: d_step {
       SELF.primary_epoch != 0 && SELF.entry == PREPARED && was_commit_sent ->
       SELF.entry = COMMITTED
     }
  :: d_step { /* A commit message is also acknowledged if nothing is prepared. */
       SELF.primary_epoch != 0 && SELF.entry != PREPARED && was_commit_sent && MAY_ACKNOWLEDGE ->
       was_acknowledgement_sent = true
     }
  od
}

#define OTHER_HOLDER nodes[ROUTE.first_holder + ROUTE.second_holder - id]
#define WAS_HOLDER (ROUTE.first_holder == id || ROUTE.second_holder == id)
#ifdef MUTATION_TRUST_RESTARTED_NODE
#define HAS_GREATER_COPY true
#else
#define HAS_GREATER_COPY \
  (SELF.marker != 0 && (SELF.marker > OTHER_HOLDER.marker || \
                        (SELF.marker == OTHER_HOLDER.marker && SELF.entry >= OTHER_HOLDER.entry)))
#endif
/* ListSources in src/controller/source_selection.cc. */
#define IS_VALID_SOURCE \
  (SELF.is_holder || (!ROUTE.is_active && ROUTE.source == id && SELF.is_member) || \
   (WAS_HOLDER && !OTHER_HOLDER.is_holder && HAS_GREATER_COPY))
#define MAY_START_EPOCH (view_change_count < MAX_VIEW_CHANGES && IS_VALID_SOURCE)
#define NEIGHBOR(distance) (BUCKET * NODES_PER_BUCKET + (id + distance) % NODES_PER_BUCKET)

inline start_epoch(new_target, new_primary) {
  view_change_count++;
  normalize_restart_counts();
  nodes[ROUTE.source].is_member = false;
  nodes[ROUTE.target].is_member = false;
  ROUTE.epoch++;
  ROUTE.is_active = false;
  ROUTE.source = id;
  ROUTE.target = new_target;
  ROUTE.primary = new_primary;
  SELF.is_member = true;
  nodes[new_target].is_member = true
}

/* The controller's steps with node `id` as the source. It may suspect any node at any time. */
proctype Controller(byte id) {
end:
  do
  :: d_step { MAY_START_EPOCH -> start_epoch(NEIGHBOR(1), id) }
  :: d_step { MAY_START_EPOCH -> start_epoch(NEIGHBOR(2), id) }
  :: d_step { MAY_START_EPOCH -> start_epoch(NEIGHBOR(1), NEIGHBOR(1)) }
  :: d_step { MAY_START_EPOCH -> start_epoch(NEIGHBOR(2), NEIGHBOR(2)) }
  :: d_step { /* Either member may have restarted since its report, unknown to the controller. */
       !ROUTE.is_active && ROUTE.source == id && SELF.synced_marker == ROUTE.epoch &&
       nodes[ROUTE.target].synced_marker == ROUTE.epoch ->
       ROUTE.is_active = true;
       nodes[ROUTE.first_holder].is_holder = false;
       nodes[ROUTE.second_holder].is_holder = false;
       ROUTE.first_holder = id;
       ROUTE.second_holder = ROUTE.target;
       SELF.is_holder = SELF.is_member;
       nodes[ROUTE.target].is_holder = nodes[ROUTE.target].is_member
     }
  od
}

/* The request may name an inactive epoch, whose primary parks it. */
proctype Client() {
  d_step {
    attempt_epoch = routes[HOME].epoch;
    is_request_in_flight = true
  }
}

inline initialize_member() {
  SELF.marker = 1;
  SELF.is_member = true;
  SELF.is_holder = true;
  sync_log()
}

init {
  byte id;
  atomic {
    run Client();
    for (id : 0 .. NODE_COUNT - 1) {
      if
      :: id % NODES_PER_BUCKET == 0 ->
         initialize_member();
         SELF.primary_epoch = 1;
         SELF.backup = id + 1;
         ROUTE.epoch = 1;
         ROUTE.is_active = true;
         ROUTE.primary = id;
         ROUTE.source = id;
         ROUTE.first_holder = id
      :: id % NODES_PER_BUCKET == 1 ->
         initialize_member();
         SELF.backup_epoch = 1;
         ROUTE.target = id;
         ROUTE.second_holder = id
      :: else
      fi;
      run Replica(id);
      run Controller(id);
      if
      :: BUCKET == HOME -> run Home(id)
      :: else -> run Participant(id)
      fi
    }
  }
}
