/*
 * The feed of two buckets with one key each. Two transactions span both, in either commit form and
 * with any mix of shared and exclusive locks, and another write hits either key. The primaries fail
 * over, trim what is acknowledged, and may overflow. The reader restarts from its saved position.
 * A move, or the restart of a node, is a failover: the committed state is all that remains.
 * See journal/feed-protocol.md.
 *
 * Each MUTATION_* macro removes one rule of the protocol, and must give a counterexample.
 */

#define HOME 0
#define PARTICIPANT 1
#define SINGLE 2 /* The transaction in one bucket. The others are 0 and 1. */
#define NONE 3

/* A log index is replaced by the number of records before it, which is all that the reader compares. */
typedef BucketState {
  unsigned prepared : 2;      /* One bit for each transaction. */
  unsigned applied : 3;
  unsigned record_count : 2;
  unsigned records : 6;       /* Two bits for the transaction of each. */
  unsigned predecessors : 6;  /* Two bits for each transaction: the records before its prepare. */
  unsigned write_count : 2;   /* The value of the key. */
  unsigned seen_counts : 6;   /* Two bits for each transaction: the value that it evaluated. */
  unsigned start : 2          /* The first record that is not trimmed. */
};

BucketState current[2];
BucketState committed[2];
byte exclusive[2];  /* For each bucket, the transactions that write its key. */
byte single_bucket;
bit is_one_round;
byte voted[2];
byte decided;       /* The commits that have been announced. */
bit has_failed_over, has_overflowed, has_restarted;

/* The reader, and the consumer's saved position. */
byte fetched_count[2];
byte fetched_records[2], fetched_predecessors[2], fetched_seen_counts[2], fetched_set[2];
byte delivered, saved;
byte acknowledged[2];
bit has_gap;

#define BIT(transaction) (1 << (transaction))
#define HAS(set, transaction) (((set) & BIT(transaction)) != 0)
#define FIELD(fields, index) (((fields) >> (2 * (index))) & 3)
#define SET_FIELD(fields, index, value) fields = (fields & ~(3 << (2 * (index)))) | ((value) << (2 * (index)))
#define SELF current[bucket]
#define WRITES(bucket, transaction) HAS(exclusive[bucket], transaction)
#define HAS_PART(bucket, transaction) (transaction != SINGLE || bucket == single_bucket)
#define COUNT(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))
#define IS_DECIDED_BY_HOME (!is_one_round && bucket == HOME)
#ifdef MUTATION_FEED_UNLOCKED_READS
#define LOCKS (SELF.prepared & exclusive[bucket])
#else
#define LOCKS SELF.prepared
#endif
#define MAY_LOCK(transaction) ((LOCKS & (WRITES(bucket, transaction) -> 3 : exclusive[bucket])) == 0)

inline CopyState(target, source) {
  target.prepared = source.prepared;
  target.applied = source.applied;
  target.record_count = source.record_count;
  target.records = source.records;
  target.predecessors = source.predecessors;
  target.write_count = source.write_count;
  target.seen_counts = source.seen_counts;
  target.start = source.start
}

inline Evaluate(transaction) {
  SET_FIELD(SELF.seen_counts, transaction, SELF.write_count);
  SET_FIELD(SELF.predecessors, transaction, SELF.record_count)
}

inline Apply(transaction) {
#ifdef MUTATION_FEED_ORDERS_BY_APPLICATION
  SET_FIELD(SELF.predecessors, transaction, SELF.record_count);
#endif
  SELF.applied = SELF.applied | BIT(transaction);
  SELF.write_count = SELF.write_count + WRITES(bucket, transaction);
  SET_FIELD(SELF.records, SELF.record_count, transaction);
  SELF.record_count++
}

/* A prepare that a failover has lost is sent again, which stands for the retry of an abort. */
proctype RunPart(byte bucket; byte transaction) {
end:
  do
  :: d_step { !IS_DECIDED_BY_HOME && !HAS(SELF.prepared | SELF.applied, transaction) && MAY_LOCK(transaction) ->
    Evaluate(transaction);
    SELF.prepared = SELF.prepared | BIT(transaction) }
  :: d_step { IS_DECIDED_BY_HOME && !HAS(SELF.applied, transaction) && HAS(voted[PARTICIPANT], transaction) ->
    Evaluate(transaction);
    Apply(transaction) }
  :: d_step { HAS(SELF.prepared & decided, transaction) ->
    SELF.prepared = SELF.prepared & ~BIT(transaction);
    Apply(transaction) }
  od
}

#ifdef MUTATION_FEED_READS_UNCOMMITTED
#define SOURCE current[bucket]
#else
#define SOURCE committed[bucket]
#endif
#define NEXT_RECORD FIELD(SOURCE.records, fetched_count[bucket])

proctype RunBucket(byte bucket) {
end:
  do
  :: d_step { bucket == single_bucket && !HAS(SELF.applied, SINGLE) && MAY_LOCK(SINGLE) ->
    Evaluate(SINGLE);
    Apply(SINGLE) }
  :: d_step {
    CopyState(committed[bucket], SELF);
    voted[bucket] = voted[bucket] | SELF.prepared;
    decided = (is_one_round -> voted[0] & voted[1] : committed[HOME].applied & 3) }
  :: d_step { !has_failed_over ->
    has_failed_over = true;
    CopyState(SELF, committed[bucket]) }
  :: d_step { SELF.start < acknowledged[bucket] && SELF.start < SELF.record_count -> SELF.start++ }
  :: d_step { !has_overflowed && SELF.start < SELF.record_count ->
    has_overflowed = true;
    SELF.start++ }
  /* The reader fetches the next record, or learns that it is lost. */
  :: d_step { fetched_count[bucket] < SOURCE.record_count && fetched_count[bucket] >= SOURCE.start ->
    SET_FIELD(fetched_records[bucket], fetched_count[bucket], NEXT_RECORD);
    SET_FIELD(fetched_predecessors[bucket], NEXT_RECORD, FIELD(SOURCE.predecessors, NEXT_RECORD));
    SET_FIELD(fetched_seen_counts[bucket], NEXT_RECORD, FIELD(SOURCE.seen_counts, NEXT_RECORD));
    fetched_set[bucket] = fetched_set[bucket] | BIT(NEXT_RECORD);
    fetched_count[bucket]++ }
  :: d_step { fetched_count[bucket] < SOURCE.start ->
    assert(has_overflowed);
#ifdef MUTATION_FEED_SKIPS_TRIMMED_RECORDS
    SET_FIELD(fetched_records[bucket], fetched_count[bucket], NONE);
    fetched_count[bucket]++
#else
    has_gap = true
#endif
  }
  od
}

#define IS_PASSED(set, bucket, index) \
  (index < fetched_count[bucket] && HAS(set | BIT(NONE), FIELD(fetched_records[bucket], index)))
/* The index of the first record whose transaction is not in `set`. */
#define CURSOR(set, bucket) \
  (!IS_PASSED(set, bucket, 0) -> 0 : (!IS_PASSED(set, bucket, 1) -> 1 : (!IS_PASSED(set, bucket, 2) -> 2 : 3)))
#ifdef MUTATION_FEED_IGNORES_LOG_ORDER
#define FOLLOWS_PREDECESSORS(bucket, transaction) true
#else
#define FOLLOWS_PREDECESSORS(bucket, transaction) \
  (CURSOR(delivered, bucket) >= FIELD(fetched_predecessors[bucket], transaction))
#endif
#define IS_PART_READY(bucket, transaction) \
  (!HAS_PART(bucket, transaction) || (HAS(fetched_set[bucket], transaction) && FOLLOWS_PREDECESSORS(bucket, transaction)))
#define IS_READY(transaction) \
  (!HAS(delivered, transaction) && IS_PART_READY(0, transaction) && IS_PART_READY(1, transaction))
/* Executed after the delivered transactions, it sees the value that it has seen in the cluster. */
#define IS_SERIAL(bucket, transaction) \
  (!HAS_PART(bucket, transaction) ||   \
   FIELD(fetched_seen_counts[bucket], transaction) == COUNT(delivered & exclusive[bucket]))

inline Deliver(transaction) {
  assert(IS_SERIAL(0, transaction) && IS_SERIAL(1, transaction));
  delivered = delivered | BIT(transaction)
}

inline Rewind(bucket) {
  fetched_count[bucket] = CURSOR(saved, bucket);
  fetched_set[bucket] = fetched_set[bucket] & saved
}

proctype RunReader() {
end:
  do
  :: d_step { !has_gap && IS_READY(0) -> Deliver(0) }
  :: d_step { !has_gap && IS_READY(1) -> Deliver(1) }
  :: d_step { !has_gap && IS_READY(SINGLE) -> Deliver(SINGLE) }
  :: d_step { saved != delivered ->
    saved = delivered;
#ifdef MUTATION_FEED_ACKNOWLEDGES_FETCHED
    acknowledged[0] = fetched_count[0];
    acknowledged[1] = fetched_count[1]
#else
    acknowledged[0] = CURSOR(saved, 0);
    acknowledged[1] = CURSOR(saved, 1)
#endif
  }
  :: d_step { !has_restarted ->
    has_restarted = true;
    delivered = saved;
    Rewind(0);
    Rewind(1) }
  /* The order has no cycle. */
  :: d_step { COUNT(fetched_set[0]) + COUNT(fetched_set[1]) == 5 && delivered != 7 ->
    assert(IS_READY(0) || IS_READY(1) || IS_READY(SINGLE)) }
  od
}

init {
  atomic {
    if
    :: is_one_round = true
    :: skip
    fi;
    if
    :: single_bucket = HOME
    :: single_bucket = PARTICIPANT
    fi;
    /* Each transaction writes at least one key. */
    if
    :: exclusive[0] = 3; exclusive[1] = 3
    :: exclusive[0] = 1; exclusive[1] = 2
    :: exclusive[0] = 3; exclusive[1] = 0
    :: exclusive[0] = 0; exclusive[1] = 3
    fi;
    exclusive[single_bucket] = exclusive[single_bucket] | BIT(SINGLE);
    run RunBucket(HOME);
    run RunBucket(PARTICIPANT);
    run RunPart(HOME, 0);
    run RunPart(HOME, 1);
    run RunPart(PARTICIPANT, 0);
    run RunPart(PARTICIPANT, 1);
    run RunReader()
  }
}
