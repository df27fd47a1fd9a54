/*
 * Commit timestamps and watermarks of two buckets with one key each, under failovers and arbitrary
 * wall clocks. One transaction spans both buckets, in either commit form, and other writes hit
 * either key. Failovers are those of script.pml. See journal/feed-protocol.md.
 *
 * Each MUTATION_* macro removes one rule of the protocol, and must give a counterexample.
 */

#ifndef MAX_FAILOVERS
#define MAX_FAILOVERS 2
#endif
#define MAX_WRITES 2
#define MAX_WALL_TIME 3
#define HOME 0
#define PARTICIPANT 1

typedef BucketState {
  unsigned clock : 4;
  unsigned prepare_timestamp : 4; /* 0 unless the key is locked. */
  unsigned outcome_timestamp : 4; /* 0 until the transaction is applied here. */
  unsigned last_timestamp : 4;    /* Of the last write of the key. */
  unsigned changes : 16           /* One bit for the timestamp of each change for the feed. */
};

typedef Bucket {
  BucketState current;
  BucketState committed;
  bit is_prepare_in_flight;
  byte vote; /* The prepare's timestamp, once sent. */
  /* What the archiver has received: every change up to the watermark. */
  byte watermark;
  unsigned archived_changes : 16
};

Bucket buckets[2];
bit is_one_round;
bit can_home_decide = true; /* The attempt runs in the home's current epoch. */
byte commit_timestamp;      /* Once announced. */
bit was_abort_sent;
byte failover_count, write_count;

#define SELF buckets[bucket].current
#define COMMITTED buckets[bucket].committed
#define MAXIMUM(left, right) (left > right -> left : right)
#define UP_TO(timestamp) ((2 << timestamp) - 1)
#define NEXT_TIMESTAMP MAXIMUM(SELF.clock + 1, wall_time)

inline CopyState(target, source) {
  target.clock = source.clock;
  target.prepare_timestamp = source.prepare_timestamp;
  target.outcome_timestamp = source.outcome_timestamp;
  target.last_timestamp = source.last_timestamp;
  target.changes = source.changes
}

inline ApplyChange(timestamp) {
  assert(timestamp > SELF.last_timestamp); /* The order of timestamps is a serial order. */
  SELF.last_timestamp = timestamp;
  SELF.changes = SELF.changes | (1 << timestamp)
}

/* One process for each reading of a wall clock, so that a clock may jump either way. */
proctype AppendEntries(byte bucket; byte wall_time) {
end:
  do
  :: d_step { write_count < MAX_WRITES && SELF.prepare_timestamp == 0 ->
    write_count++;
    SELF.clock = NEXT_TIMESTAMP;
    ApplyChange(SELF.clock) }
  /* An idle bucket logs its clock, as does a write of another key. */
  :: d_step { wall_time > SELF.clock -> SELF.clock = wall_time }
  :: d_step { buckets[bucket].is_prepare_in_flight ->
    buckets[bucket].is_prepare_in_flight = false;
    SELF.clock = NEXT_TIMESTAMP;
    SELF.prepare_timestamp = SELF.clock }
  :: d_step { !is_one_round && bucket == HOME && can_home_decide && buckets[PARTICIPANT].vote != 0 ->
    can_home_decide = false;
    SELF.clock = NEXT_TIMESTAMP;
#ifndef MUTATION_FEED_DECISION_IGNORES_VOTE
    SELF.clock = MAXIMUM(SELF.clock, buckets[PARTICIPANT].vote);
#endif
    SELF.outcome_timestamp = SELF.clock;
    ApplyChange(SELF.clock) }
  od
}

proctype RunBucket(byte bucket) {
end:
  do
  :: d_step {
    CopyState(COMMITTED, SELF);
    /* Nothing commits at or below a published watermark, and nothing archived is undone. */
    assert((COMMITTED.changes & UP_TO(buckets[bucket].watermark)) ==
           buckets[bucket].archived_changes) }
  :: d_step { COMMITTED.prepare_timestamp != 0 ->
    buckets[bucket].vote = COMMITTED.prepare_timestamp }
  :: d_step { SELF.prepare_timestamp != 0 && commit_timestamp != 0 ->
    SELF.prepare_timestamp = 0;
#ifndef MUTATION_FEED_RESOLVE_KEEPS_CLOCK
    SELF.clock = MAXIMUM(SELF.clock, commit_timestamp);
#endif
    SELF.outcome_timestamp = commit_timestamp;
    ApplyChange(commit_timestamp) }
  :: d_step { SELF.prepare_timestamp != 0 && was_abort_sent -> SELF.prepare_timestamp = 0 }
#ifdef MUTATION_FEED_UNCOMMITTED_WATERMARK
#define SOURCE SELF
#else
#define SOURCE COMMITTED
#endif
#ifdef MUTATION_FEED_WATERMARK_IGNORES_PREPARES
#define WATERMARK SOURCE.clock
#else
#define WATERMARK (SOURCE.prepare_timestamp != 0 -> SOURCE.prepare_timestamp - 1 : SOURCE.clock)
#endif
  :: d_step { WATERMARK > buckets[bucket].watermark ->
    buckets[bucket].watermark = WATERMARK;
    buckets[bucket].archived_changes = SOURCE.changes & UP_TO(buckets[bucket].watermark) }
  :: d_step { failover_count < MAX_FAILOVERS ->
    failover_count++;
    can_home_decide = can_home_decide && bucket != HOME;
    CopyState(SELF, COMMITTED) }
  od
}

#define HOME_OUTCOME buckets[HOME].committed.outcome_timestamp
#define PARTICIPANT_OUTCOME buckets[PARTICIPANT].committed.outcome_timestamp
#define IS_ARCHIVED(timestamp) \
  (timestamp != 0 && timestamp <= buckets[0].watermark && timestamp <= buckets[1].watermark)

#define ANNOUNCE_COMMIT(timestamp)                                \
  assert(commit_timestamp == 0 || commit_timestamp == timestamp); \
  commit_timestamp = timestamp

init {
  atomic {
    if
    :: is_one_round = true
    :: skip
    fi;
    buckets[HOME].is_prepare_in_flight = is_one_round;
    buckets[PARTICIPANT].is_prepare_in_flight = true;
    run RunBucket(HOME);
    run RunBucket(PARTICIPANT);
    run AppendEntries(HOME, 0);
    run AppendEntries(HOME, MAX_WALL_TIME);
    run AppendEntries(PARTICIPANT, 0);
    run AppendEntries(PARTICIPANT, MAX_WALL_TIME)
  }
end:
  do
  :: d_step { !is_one_round && HOME_OUTCOME != 0 -> ANNOUNCE_COMMIT(HOME_OUTCOME) }
  :: d_step { !is_one_round && !can_home_decide && buckets[HOME].current.outcome_timestamp == 0 ->
    was_abort_sent = true }
  /* The client and the recovery both derive the timestamp from the votes alone. */
  :: d_step { is_one_round && buckets[0].vote != 0 && buckets[1].vote != 0 ->
    ANNOUNCE_COMMIT(MAXIMUM(buckets[0].vote, buckets[1].vote)) }
#ifdef MUTATION_FEED_RECOVERY_USES_CLOCK
  :: d_step { is_one_round && buckets[0].vote != 0 && buckets[1].vote != 0 ->
    ANNOUNCE_COMMIT(MAXIMUM(buckets[HOME].current.clock, buckets[1].vote)) }
#endif
  /* A prefix of the archive has all of the transaction or none of it. */
  :: IS_ARCHIVED(HOME_OUTCOME) || IS_ARCHIVED(PARTICIPANT_OUTCOME) ->
    assert(HOME_OUTCOME == PARTICIPANT_OUTCOME)
  od
}
