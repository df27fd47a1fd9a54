/*
 * The failover of one bucket to a backup that stores only a suffix of the log.
 *
 * An epoch has one writer, so a position (marker epoch, index) names a prefix of that epoch's log.
 * Every write may be lazy: the backup receives it and syncs it in separate steps. A write counts as
 * committed once both members have synced it, which is all that commit.pml and one_round.pml assume
 * of a prepare, a decision, a partial vote or a lazy commit entry.
 *
 * The controller may suspect any node at any time. Nodes learn routes late, and a copy arrives at
 * any time after it was sent. Each MUTATION_* macro removes one rule, and must give a counterexample.
 *
 * One disk may be lost, which the controller learns. If OLD_DISK_NODE is defined, that node's disk
 * may return to any earlier state instead, and the controller takes it for intact.
 */

#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 3
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 1
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif
#define LOG_SIZE (MAX_EPOCH + MAX_WRITES + 1)
#define NO_NODE 7

mtype = { ABSENT, COMPLETE, LOG_ONLY };

typedef Copy {
  mtype kind;
  byte epoch; /* Of the last marker. */
  byte index;
  byte start; /* LOG_ONLY: the index before the first entry. COMPLETE: the least one of a rollback. */
  byte kept   /* Bit set of writes that a mutation has failed to drop. */
};

typedef Node {
  Copy memory;
  Copy disk;
  byte incarnation;
  byte known_epoch;
  byte acting_epoch;  /* The epoch in which it is a member and has not fenced, or 0. */
  bit knows_activation;
  byte stable_index;  /* It has the entries after this one, which are all that its partner may lack. */
  byte partner;       /* NO_NODE if `stable_index` is unknown. */
  bit serves_early;   /* `partner` and `early_index` are still those of the previous epoch. */
  byte early_index;
  bit has_base_suffix /* It has the entries after `base_index`. */
};

/* The log of an epoch, and the route and the copy that started it. */
typedef Epoch {
  byte marker_epochs[LOG_SIZE];
  byte writes[LOG_SIZE]; /* Bit set of the writes up to each index. */
  byte last_index;
  byte marker_index;     /* 0 until the source has sent its copy. */
  byte source;
  byte target;
  byte source_incarnation;
  byte target_incarnation;
  byte suffix_incarnation; /* Not 0 if the source first needs the entries of SUFFIX_HOLDER. */
  byte start;              /* Of the entries that the source sends. */
  byte offered_base;       /* NO_NODE unless the target may become log-only. */
  mtype installed_kind;
  bit has_served
};

Node nodes[NODE_COUNT];
Epoch epochs[MAX_EPOCH + 1];

/* The route. `first` was the primary of the last activated epoch. */
byte epoch = 1;
byte activated_epoch = 1;
byte first = 0;
byte second = 1;
byte first_incarnation = 1;
byte second_incarnation = 1;
byte early_backup = NO_NODE; /* It may have served with `first` in an epoch that is not activated. */
byte base = NO_NODE;
byte base_index;
byte base_first_epoch;
bit is_log_only;

byte write_count;
byte restart_count;
byte lost_node = NO_NODE;
#ifdef OLD_DISK_NODE
Copy old_disk;
#define DETECTED_NODE NO_NODE
#else
#define DETECTED_NODE lost_node
#endif
byte committed_writes;
byte dropped_writes;

/* Scratch variables, which every step resets. */
byte i;
byte fork_index;
byte suffix_holder;

#define MEMORY(n) nodes[n].memory
#define DISK(n) nodes[n].disk
#define WRITES(copy) (epochs[copy.epoch].writes[copy.index] | copy.kept)
#define IS_GREATER(a, b) (a.epoch > b.epoch || (a.epoch == b.epoch && a.index > b.index))
#define CURRENT epochs[epoch]
#define SUFFIX_HOLDER (early_backup != NO_NODE -> early_backup : second)
#define IS_FIRST_UNCHANGED (nodes[first].incarnation == first_incarnation)
#define IS_SECOND_UNCHANGED (nodes[second].incarnation == second_incarnation)
#define IS_NEEDED(n) (n == first || n == second || n == base)
#ifdef MUTATION_ANY_COPY_IS_SPARE
#define MIN_SPARE_EPOCH 0
#else
#define MIN_SPARE_EPOCH base_first_epoch
#endif
#define IS_SPARE(n) \
  (is_log_only && !IS_NEEDED(n) && MEMORY(n).kind == COMPLETE && MEMORY(n).epoch >= MIN_SPARE_EPOCH)
#define HAS_ACTIVATED_COPY(n) \
  ((MEMORY(n).kind == COMPLETE || (is_log_only && n == second)) && MEMORY(n).epoch >= activated_epoch)

inline set_copy(copy, new_kind, new_epoch, new_index, new_start, new_kept) {
  copy.kind = new_kind;
  copy.epoch = new_epoch;
  copy.index = new_index;
  copy.start = new_start;
  copy.kept = new_kept
}

inline assign_copy(to, from) { set_copy(to, from.kind, from.epoch, from.index, from.start, from.kept) }

/*
 * Sets `fork_index` to the last position of the complete `copy` that is on the path from
 * `path_start` to `path_end` in the log of `path_epoch`, or to 0 if it can roll back to none.
 */
inline find_fork(copy, path_epoch, path_start, path_end) {
  fork_index = 0;
  for (i : 1 .. LOG_SIZE - 1) {
    if
    :: copy.kind == COMPLETE && i >= copy.start && i <= copy.index && i >= path_start &&
       i <= path_end && epochs[copy.epoch].marker_epochs[i] == epochs[path_epoch].marker_epochs[i] ->
       fork_index = i
    :: else
    fi
  }
  i = 0
}

#define HAS_COMMITTED_WRITES(copy) ((WRITES(copy) & committed_writes) == committed_writes)

/* Asserts that the disks of `donor` and `holder` together have every committed write. */
inline check_merge(donor, holder) {
  assert(DISK(donor).kind == COMPLETE && HAS_COMMITTED_WRITES(DISK(holder)));
  find_fork(DISK(donor), DISK(holder).epoch, DISK(holder).start, DISK(holder).index);
  assert(fork_index > 0 || DISK(holder).kind == COMPLETE || IS_GREATER(DISK(donor), DISK(holder)));
  fork_index = 0
}

/* Asserts that the disks of the other nodes are enough if either holder loses its disk now. */
inline check_single_disk_loss() {
  if
  :: lost_node == NO_NODE ->
     assert(DISK(first).kind == COMPLETE && HAS_COMMITTED_WRITES(DISK(first)));
     if
     :: early_backup != NO_NODE && IS_GREATER(DISK(early_backup), DISK(second)) ->
        check_merge(second, early_backup)
     :: early_backup == NO_NODE && DISK(second).kind == LOG_ONLY ->
        assert(is_log_only && base != NO_NODE);
        check_merge(base, second)
     :: else -> assert(DISK(second).kind == COMPLETE && HAS_COMMITTED_WRITES(DISK(second)))
     fi
  :: else
  fi
}

inline learn_route(n) {
  if
  :: nodes[n].acting_epoch != epoch ->
     nodes[n].acting_epoch = 0;
     nodes[n].knows_activation = 0
  :: else
  fi;
  nodes[n].known_epoch = epoch
}

inline start_epoch(new_source, new_target, new_suffix_incarnation) {
  epoch++;
  CURRENT.source = new_source;
  CURRENT.target = new_target;
  CURRENT.source_incarnation = nodes[new_source].incarnation;
  CURRENT.target_incarnation = nodes[new_target].incarnation;
  CURRENT.suffix_incarnation = new_suffix_incarnation;
  CURRENT.installed_kind = ABSENT
}

#ifdef MUTATION_KEEP_TAIL_OF_BASE
#define KEPT_WRITES(n) (epochs[nodes[n].memory.epoch].writes[nodes[n].memory.index])
#else
#define KEPT_WRITES(n) 0
#endif

/* The source takes the entries that only `holder` has, which fences first. */
inline merge_suffix(n, holder) {
#ifndef MUTATION_SEND_SUFFIX_WITHOUT_FENCE
  learn_route(holder);
#endif
  if
  :: IS_GREATER(MEMORY(holder), MEMORY(n)) ->
     find_fork(MEMORY(n), MEMORY(holder).epoch, MEMORY(holder).start, MEMORY(holder).index);
     if
#ifdef MUTATION_COMPLETE_HOLDER_SENDS_NOTHING
     :: MEMORY(holder).kind == COMPLETE -> CURRENT.suffix_incarnation = 0
     :: MEMORY(holder).kind != COMPLETE && fork_index > 0 ->
#else
     :: MEMORY(holder).kind == COMPLETE || fork_index > 0 ->
#endif
        i = KEPT_WRITES(n);
        set_copy(MEMORY(n), COMPLETE, MEMORY(holder).epoch, MEMORY(holder).index,
                 MEMORY(holder).index, i);
        i = 0;
        CURRENT.suffix_incarnation = 0
     :: else -> assert(IS_NEEDED(n))
     fi;
     fork_index = 0
  :: else -> CURRENT.suffix_incarnation = 0
  fi;
  nodes[n].partner = NO_NODE;
  nodes[n].has_base_suffix = 0
}

/* The source appends its marker, and chooses the start of its entries and the base. */
inline send_copy(n) {
  assert(MEMORY(n).kind == COMPLETE);
  for (i : 1 .. MEMORY(n).index) {
    CURRENT.marker_epochs[i] = epochs[MEMORY(n).epoch].marker_epochs[i];
    CURRENT.writes[i] = epochs[MEMORY(n).epoch].writes[i]
  }
  CURRENT.marker_epochs[i] = epoch;
  CURRENT.writes[i] = WRITES(MEMORY(n));
  CURRENT.marker_index = i;
  CURRENT.last_index = i;
  CURRENT.start = i - 1;
  CURRENT.offered_base = NO_NODE;
#ifndef MUTATION_OFFER_BASE_AFTER_MISSED_EPOCH
  /* The base may have been the source of that epoch, and copied its marker to the other holder. */
  if
  :: base != NO_NODE && MEMORY(n).epoch + 1 != epoch ->
     nodes[n].partner = NO_NODE;
     nodes[n].has_base_suffix = 0
  :: else
  fi;
#endif
  if
  :: is_log_only && n == first && nodes[n].has_base_suffix ->
     CURRENT.offered_base = base;
#ifdef MUTATION_ADVANCE_START_OF_BASE
     CURRENT.start = nodes[n].stable_index
#else
     CURRENT.start = base_index
#endif
  :: !is_log_only && nodes[n].partner != NO_NODE && nodes[n].partner == first + second - n ->
     CURRENT.offered_base = nodes[n].partner;
#ifndef MUTATION_START_AT_OWN_POSITION
     CURRENT.start = (nodes[n].serves_early -> nodes[n].early_index : nodes[n].stable_index)
#endif
  :: else
  fi;
  MEMORY(n).epoch = epoch;
  MEMORY(n).index = i;
#ifdef MUTATION_IRREVOCABLE_MARKER
  MEMORY(n).start = i;
#endif
  i = 0
}

inline install_copy(n) {
  find_fork(MEMORY(n), epoch, CURRENT.start, CURRENT.marker_index);
  if
  :: fork_index > 0 ->
     set_copy(MEMORY(n), COMPLETE, epoch, CURRENT.marker_index, CURRENT.marker_index, 0)
  :: fork_index == 0 && CURRENT.offered_base != NO_NODE &&
     (!IS_NEEDED(n) || (n == second && is_log_only && MEMORY(n).kind == LOG_ONLY)) ->
     set_copy(MEMORY(n), LOG_ONLY, epoch, CURRENT.marker_index, CURRENT.start, 0)
  :: else ->
     set_copy(MEMORY(n), COMPLETE, epoch, CURRENT.marker_index, CURRENT.marker_index, 0)
  fi;
  fork_index = 0;
  assign_copy(DISK(n), MEMORY(n));
  CURRENT.installed_kind = MEMORY(n).kind;
  nodes[n].partner = NO_NODE;
  nodes[n].has_base_suffix = 0;
  nodes[n].acting_epoch = epoch
}

inline start_serving() {
  if
  :: !CURRENT.has_served ->
     i = CURRENT.writes[CURRENT.marker_index];
     assert((i & committed_writes) == committed_writes && (i & dropped_writes) == 0);
     dropped_writes = ((1 << write_count) - 1) & ~i;
     committed_writes = i;
     /* No read may still be confirmed in an earlier epoch. */
     for (i : 1 .. epoch - 1) {
       assert(!epochs[i].has_served || nodes[epochs[i].source].acting_epoch != i ||
              nodes[epochs[i].target].acting_epoch != i)
     }
     i = 0;
     CURRENT.has_served = 1
  :: else
  fi
}

inline activate_epoch() {
  start_serving();
  early_backup = NO_NODE;
  is_log_only = (CURRENT.installed_kind == LOG_ONLY);
  if
  :: !is_log_only -> base_first_epoch = 0
  :: is_log_only && (base != CURRENT.offered_base || base_index != CURRENT.start) ->
     base_first_epoch = epoch
  :: else
  fi;
  base = (is_log_only -> CURRENT.offered_base : NO_NODE);
  base_index = (is_log_only -> CURRENT.start : 0);
  first = CURRENT.source;
  second = CURRENT.target;
  activated_epoch = epoch;
  first_incarnation = CURRENT.source_incarnation;
  second_incarnation = CURRENT.target_incarnation;
  nodes[first].partner = NO_NODE;
  nodes[first].serves_early = 0;
  nodes[first].early_index = 0;
  nodes[first].has_base_suffix = is_log_only
}

inline restart_node(n) {
  restart_count++;
  assign_copy(MEMORY(n), DISK(n));
  nodes[n].incarnation++;
  nodes[n].known_epoch = epoch;
  nodes[n].acting_epoch = 0;
  nodes[n].knows_activation = 0;
  nodes[n].stable_index = 0;
  nodes[n].partner = NO_NODE;
  nodes[n].serves_early = 0;
  nodes[n].early_index = 0;
  nodes[n].has_base_suffix = 0
}

#define OWN epochs[nodes[n].acting_epoch]
#define IS_PRIMARY (nodes[n].knows_activation && OWN.source == n)
#define IS_BACKUP (nodes[n].acting_epoch != 0 && OWN.target == n && OWN.has_served)
#define IS_MEMBER(node, member_incarnation) (n == node && nodes[n].incarnation == member_incarnation)
#ifdef MUTATION_ACKNOWLEDGE_FROM_ANY_INCARNATION
#define BACKUP_SYNCED_INDEX \
  (nodes[OWN.target].incarnation != OWN.target_incarnation -> MEMORY(n).index : DISK(OWN.target).index)
#define MAY_ACKNOWLEDGE \
  (nodes[OWN.target].acting_epoch == nodes[n].acting_epoch || \
   nodes[OWN.target].incarnation != OWN.target_incarnation)
#else
#define BACKUP_SYNCED_INDEX DISK(OWN.target).index
#define MAY_ACKNOWLEDGE (nodes[OWN.target].acting_epoch == nodes[n].acting_epoch)
#endif
#define MIN(a, b) (a < b -> a : b)
#ifdef MUTATION_STABLE_BEFORE_SYNC
#define STABLE_INDEX MIN(DISK(n).index, MEMORY(OWN.target).index)
#else
#define STABLE_INDEX MIN(DISK(n).index, BACKUP_SYNCED_INDEX)
#endif

proctype run_node(byte n) {
end:
  do
  :: d_step { nodes[n].known_epoch < epoch -> learn_route(n) }
  /* A member learns of the activation, by which both have synced the marker. */
  :: d_step {
       epoch == activated_epoch && !nodes[n].knows_activation && nodes[n].known_epoch == epoch &&
       (IS_MEMBER(first, CURRENT.source_incarnation) || IS_MEMBER(second, CURRENT.target_incarnation)) ->
       nodes[n].acting_epoch = epoch;
       nodes[n].knows_activation = 1;
       nodes[n].stable_index = CURRENT.marker_index;
       nodes[n].partner = first + second - n
     }
  /* The source serves before the activation is stored. */
  :: d_step {
       epoch > activated_epoch && !CURRENT.has_served && IS_MEMBER(first, first_incarnation) &&
       CURRENT.source == n && CURRENT.installed_kind == LOG_ONLY && DISK(n).epoch == epoch &&
#ifdef MUTATION_SERVE_EARLY_WITH_ANY_BACKUP
       true ->
#else
       CURRENT.target == early_backup ->
#endif
       start_serving();
       nodes[n].acting_epoch = epoch;
       nodes[n].knows_activation = 1;
       nodes[n].serves_early = 1;
       nodes[n].early_index = CURRENT.start;
       nodes[n].stable_index = CURRENT.marker_index;
       check_single_disk_loss()
     }
  :: d_step {
       IS_PRIMARY && write_count < MAX_WRITES ->
       OWN.last_index++;
       OWN.marker_epochs[OWN.last_index] = nodes[n].acting_epoch;
       OWN.writes[OWN.last_index] = OWN.writes[OWN.last_index - 1] | (1 << write_count);
       write_count++;
       MEMORY(n).index++;
#ifdef MUTATION_COMPACT_WITHOUT_UNDO
       MEMORY(n).start = MEMORY(n).index
#endif
     }
  :: d_step {
       IS_BACKUP && MEMORY(n).index < OWN.last_index ->
       MEMORY(n).index++;
       if
       :: MEMORY(n).kind == COMPLETE -> MEMORY(n).start = MEMORY(n).index
       :: else
       fi
     }
  :: d_step {
       (MEMORY(n).kind != DISK(n).kind || MEMORY(n).epoch != DISK(n).epoch ||
        MEMORY(n).index != DISK(n).index) ->
       assign_copy(DISK(n), MEMORY(n));
       /* The primary and the backup may each tell a home that it has synced. */
       if
       :: nodes[n].acting_epoch != 0 && DISK(OWN.source).epoch == nodes[n].acting_epoch &&
          DISK(OWN.target).epoch == nodes[n].acting_epoch && OWN.has_served &&
          nodes[OWN.source].acting_epoch == nodes[OWN.target].acting_epoch ->
          committed_writes = committed_writes | OWN.writes[MIN(DISK(OWN.source).index, DISK(OWN.target).index)]
       :: else
       fi;
       check_single_disk_loss()
     }
  /* An acknowledgement lets the primary discard its undo records, and it announces that. */
  :: d_step {
       IS_PRIMARY && MAY_ACKNOWLEDGE && nodes[n].stable_index < STABLE_INDEX ->
       nodes[n].stable_index = STABLE_INDEX;
       MEMORY(n).start = STABLE_INDEX;
       DISK(n).start = STABLE_INDEX
     }
  :: d_step {
       IS_BACKUP && nodes[n].knows_activation && nodes[OWN.source].acting_epoch == nodes[n].acting_epoch &&
       nodes[n].stable_index < nodes[OWN.source].stable_index ->
       nodes[n].stable_index = nodes[OWN.source].stable_index
     }
  :: d_step {
       epoch > activated_epoch && IS_MEMBER(CURRENT.source, CURRENT.source_incarnation) &&
       CURRENT.suffix_incarnation == nodes[SUFFIX_HOLDER].incarnation ->
       learn_route(n);
       suffix_holder = SUFFIX_HOLDER;
       merge_suffix(n, suffix_holder);
       suffix_holder = 0
     }
  :: d_step {
       epoch > activated_epoch && IS_MEMBER(CURRENT.source, CURRENT.source_incarnation) &&
       CURRENT.suffix_incarnation == 0 && CURRENT.marker_index == 0 ->
       learn_route(n);
       send_copy(n)
     }
  :: d_step {
       epoch > activated_epoch && IS_MEMBER(CURRENT.target, CURRENT.target_incarnation) &&
       CURRENT.marker_index != 0 && CURRENT.installed_kind == ABSENT ->
       learn_route(n);
       install_copy(n);
       check_single_disk_loss()
     }
  /* The primary's image arrives. */
  :: d_step {
       IS_BACKUP && MEMORY(n).kind == LOG_ONLY ->
       MEMORY(n).kind = COMPLETE;
       MEMORY(n).start = MEMORY(n).index
     }
  /* A move brings the base up to date, also with entries that are not committed. */
  :: d_step {
       epoch == activated_epoch && n == base && nodes[first].acting_epoch == epoch &&
       nodes[first].has_base_suffix && IS_GREATER(MEMORY(first), MEMORY(n)) ->
       learn_route(n);
       find_fork(MEMORY(n), epoch, base_index, MEMORY(first).index);
       set_copy(MEMORY(n), COMPLETE, epoch, MEMORY(first).index, MEMORY(first).index, 0);
       fork_index = 0
     }
  :: d_step {
       epoch == activated_epoch && MEMORY(n).kind != ABSENT &&
#ifdef MUTATION_BASE_DROPS_ITS_COPY
       n != first && n != second ->
#else
       !IS_NEEDED(n) && !IS_SPARE(n) ->
#endif
       learn_route(n);
       set_copy(MEMORY(n), ABSENT, 0, 0, 0, 0);
       assign_copy(DISK(n), MEMORY(n));
       nodes[n].partner = NO_NODE;
       nodes[n].stable_index = 0;
       nodes[n].has_base_suffix = 0;
       check_single_disk_loss()
     }
  :: d_step { restart_count < MAX_RESTARTS -> restart_node(n) }
#ifdef OLD_DISK_NODE
  :: d_step {
       restart_count < MAX_RESTARTS && lost_node == NO_NODE && n == OLD_DISK_NODE ->
       assign_copy(old_disk, DISK(n))
     }
  :: d_step {
       restart_count < MAX_RESTARTS && lost_node == NO_NODE && n == OLD_DISK_NODE ->
       lost_node = n;
       assign_copy(DISK(n), old_disk);
       set_copy(old_disk, ABSENT, 0, 0, 0, 0);
       restart_node(n)
     }
#else
  :: d_step {
       restart_count < MAX_RESTARTS && lost_node == NO_NODE ->
       lost_node = n;
       set_copy(DISK(n), ABSENT, 0, 0, 0, 0);
       restart_node(n)
     }
#endif
  od
}

#define MAY_START (epoch < MAX_EPOCH)
#define MAY_SERVE_EARLY (MAY_START && epoch == activated_epoch && !is_log_only && !IS_NEEDED(target))
#ifdef MUTATION_TRUST_RESTARTED_EARLY_BACKUP
#define IS_EARLY_BACKUP_BEHIND false
#else
#define IS_EARLY_BACKUP_BEHIND \
  (nodes[early_backup].incarnation != epochs[activated_epoch + 1].target_incarnation && \
   MEMORY(first).epoch > activated_epoch && IS_GREATER(MEMORY(first), MEMORY(early_backup)))
#endif
#define HAS_EARLY_BACKUP \
  (early_backup != NO_NODE && early_backup != DETECTED_NODE && !IS_EARLY_BACKUP_BEHIND)
#define FOURTH_NODE (0 + 1 + 2 + 3 - first - second - base)
#define IS_DONOR(n) (n != NO_NODE && MEMORY(n).kind == COMPLETE && MEMORY(n).index >= base_index)
#define IS_SECOND_AHEAD \
  (!IS_FIRST_UNCHANGED && HAS_ACTIVATED_COPY(second) && \
   (IS_SECOND_UNCHANGED || !HAS_ACTIVATED_COPY(first) || IS_GREATER(MEMORY(second), MEMORY(first))))
#define IS_FIRST_AHEAD \
  (IS_FIRST_UNCHANGED || (!IS_SECOND_UNCHANGED && HAS_ACTIVATED_COPY(first) && !IS_SECOND_AHEAD))

/* Starts the epochs whose target is `target`. */
proctype run_planner(byte target) {
end:
  do
  :: d_step {
       MAY_START && target != first && IS_FIRST_AHEAD && (early_backup == NO_NODE || IS_FIRST_UNCHANGED) ->
       start_epoch(first, target, 0)
     }
  :: d_step {
       MAY_START && target != second && !is_log_only && (IS_SECOND_UNCHANGED || IS_SECOND_AHEAD) &&
#ifdef MUTATION_IGNORE_EARLY_BACKUP
       true ->
#else
       early_backup == NO_NODE ->
#endif
       start_epoch(second, target, 0)
     }
  /* The first epoch of a failover may serve early. Its source becomes `first`. */
  :: d_step {
       MAY_SERVE_EARLY && IS_FIRST_UNCHANGED ->
       early_backup = target;
       start_epoch(first, target, 0)
     }
  :: d_step {
       MAY_SERVE_EARLY && IS_SECOND_UNCHANGED ->
       early_backup = target;
       i = first; first = second; second = i;
       i = first_incarnation; first_incarnation = second_incarnation; second_incarnation = i;
       i = 0;
       start_epoch(first, target, 0)
     }
  /* Afterwards any other source needs the early backup's entries, unless it has the same ones. */
  :: d_step {
       MAY_START && HAS_EARLY_BACKUP && target != first && IS_FIRST_AHEAD && !IS_FIRST_UNCHANGED ->
       start_epoch(first, target, nodes[early_backup].incarnation)
     }
  :: d_step {
       MAY_START && HAS_EARLY_BACKUP && target != second && (IS_SECOND_UNCHANGED || IS_SECOND_AHEAD) ->
       start_epoch(second, target, nodes[early_backup].incarnation)
     }
  :: d_step {
       MAY_START && early_backup != NO_NODE && !HAS_EARLY_BACKUP && target != first ->
       start_epoch(first, target, 0)
     }
  :: d_step {
       MAY_START && is_log_only && target != first && IS_SECOND_AHEAD && IS_DONOR(first) ->
       start_epoch(first, target, nodes[second].incarnation)
     }
  :: d_step {
       MAY_START && is_log_only && target != base && (IS_SECOND_UNCHANGED || IS_SECOND_AHEAD) &&
       IS_DONOR(base) ->
#ifdef MUTATION_BASE_WITHOUT_SUFFIX
       start_epoch(base, target, 0)
#else
       start_epoch(base, target, nodes[second].incarnation)
#endif
     }
#ifndef OLD_DISK_NODE
  /* A holder whose log is proven complete needs no comparison with the other copy. */
  :: d_step {
       MAY_START && target != first && first != lost_node && HAS_ACTIVATED_COPY(first) ->
       start_epoch(first, target, 0)
     }
  :: d_step {
       MAY_START && target != second && second != lost_node && HAS_ACTIVATED_COPY(second) &&
       !is_log_only && (early_backup == NO_NODE || early_backup != lost_node) ->
       start_epoch(second, target, (early_backup == NO_NODE -> 0 : nodes[early_backup].incarnation))
     }
  :: d_step {
       MAY_START && is_log_only && target != base && second != lost_node &&
       HAS_ACTIVATED_COPY(second) && IS_DONOR(base) ->
       start_epoch(base, target, nodes[second].incarnation)
     }
#endif
#if NODE_COUNT == 4
  :: d_step {
       MAY_START && is_log_only && target != FOURTH_NODE && IS_SPARE(FOURTH_NODE) &&
       (IS_SECOND_UNCHANGED || IS_SECOND_AHEAD) ->
       start_epoch(FOURTH_NODE, target, nodes[second].incarnation)
     }
#endif
  od
}

proctype run_controller() {
end:
  do
  :: d_step {
       epoch > activated_epoch && CURRENT.installed_kind != ABSENT &&
       DISK(CURRENT.source).epoch == epoch &&
       nodes[CURRENT.source].incarnation == CURRENT.source_incarnation &&
       nodes[CURRENT.target].incarnation == CURRENT.target_incarnation ->
       activate_epoch();
       check_single_disk_loss()
     }
  :: d_step {
       is_log_only && DISK(second).epoch >= activated_epoch &&
#ifdef MUTATION_REPORT_UNSYNCED_IMAGE
       MEMORY(second).kind == COMPLETE ->
#else
       DISK(second).kind == COMPLETE ->
#endif
       is_log_only = 0;
       check_single_disk_loss()
     }
  :: d_step {
       epoch == activated_epoch && !is_log_only && base != NO_NODE ->
       base = NO_NODE;
       base_index = 0;
       base_first_epoch = 0
     }
  od
}

init {
  byte n;
  atomic {
    for (n : 0 .. NODE_COUNT - 1) {
      set_copy(MEMORY(n), (n < 2 -> COMPLETE : ABSENT), (n < 2), (n < 2), (n < 2), 0);
      assign_copy(DISK(n), MEMORY(n));
      nodes[n].incarnation = 1;
      nodes[n].known_epoch = 1;
      nodes[n].acting_epoch = (n < 2);
      nodes[n].knows_activation = (n < 2);
      nodes[n].stable_index = (n < 2);
      nodes[n].partner = (n < 2 -> 1 - n : NO_NODE)
    }
#ifdef OLD_DISK_NODE
    assign_copy(old_disk, DISK(OLD_DISK_NODE));
#endif
    CURRENT.marker_epochs[1] = 1;
    CURRENT.last_index = 1;
    CURRENT.marker_index = 1;
    CURRENT.target = 1;
    CURRENT.source_incarnation = 1;
    CURRENT.target_incarnation = 1;
    CURRENT.has_served = 1;
    for (n : 0 .. NODE_COUNT - 1) {
      run run_node(n);
      run run_planner(n)
    }
    run run_controller()
  }
}
