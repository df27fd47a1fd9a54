# A review of the log-only failover

[The design](log-only-failover.md) had passed its model, its scenarios and the random seeds. A reading
of the code against the stated invariants found five faults, each confirmed by a test that failed:
`InterruptedRecoveryScenario` has four, and `BucketStateTest` the fifth. None was released.

## A base that no suffix continues

A fails, B survives, C is log-only.

1. B is suspected and A returns. A takes C's suffix, appends its marker, and sends C the image.
2. A fails before the activation. C reports its complete copy, and is then unreachable.
3. B returns. It starts D as a log-only backup, and names its last partner C as the base.
4. B loses its disk. C's copy ends with A's marker, which arrived in an image and so is irrevocable.
   D's suffix never continues it: the bucket went through epochs forever, without B's later writes.

The rule "only a holder that has not restarted offers a base" assumed that the base receives entries
only from that holder. The base of the previous failover is a third source.

| Option | Verdict |
| --- | --- |
| Make a received marker revocable | An image would have to carry undo records |
| Record in the route that a recovery has begun | A new field, for what the source can see itself |
| Offer a partner only in the epoch right after its last one | Leaves the route's base, which can get its own lost marker back in C's image after a restart |
| **A source that has missed an epoch of a route with a base drops its suffix and its stable position** | Chosen. It then sends images until an activation |

The model had this counterexample, but it needs four nodes and four epochs, and each had been run only
with three of the other. It needs no write and no restart, and takes 2.1M states. CI now has it as a
mutation. Random faults missed it because it takes four faults, one between an image and its
activation.

| Nodes | Epochs | Writes | Restarts | States with the fix | Result |
| --- | --- | --- | --- | --- | --- |
| 4 | 4 | 0 | 0 | 31M | No violation (hash compaction) |
| 4 | 4 | 0 | 1 | Over 200M | Stopped unfinished, without a violation |
| 3 | 5 | 0 | 1 | 260M | Out of memory, without a violation |

The code keeps a target's stable position when a copy continues its log, and the model forgets it. A
variant that keeps it had no violation either, with 4, 4, 0 and 0 (33M states) and with
3, 4, 1 and 1 (162M).

`FailoverSearchScenario` aims random faults at the nodes that one route names, just after a route
change or a copy's message. Its first version either faulted or revived one node per step, and erased
any of their disks: it missed this fault in 7,100 seeds. The second does both in most steps, and
usually erases the last primary's disk. Without the fix, 16 of 131 runs of 100 seeds fail, among them the
default one. With it, 33,100 seeds pass.

## The others

| Fault | Effect | Why no check found it |
| --- | --- | --- |
| A forced epoch erased the early backup from the route. If its source restarted before the marker, the old partner counted as a valid holder | The bucket served without a forced marker, and repeated a version | The model has no forced recovery, and the scenarios forced only after an activation |
| Copy IDs began at 1 in each process, and the peer channel delivers a result to whichever process runs | A result for the old process ended a copy of the new one, which then waited for its timeout. By reading, it could also activate an epoch whose target had nothing | The model has no messages. The bulk channel, which carried all results before, ends with its process |
| A source that had merged a suffix did not start as the backup when the route made it one | The first request cost another epoch | The model's source is always the primary, and the fault repaired itself |
| The undo record of a deleted hash repeated the key for each field | 1,000 fields under a 1 KiB key took 1 MB, against 7 KB for the image. Half a million fields would exceed the largest log record, which a compaction or a rollback checks | The tests had short keys |
