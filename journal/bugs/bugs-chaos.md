# Bugs found by `pairkv chaos`

All figures are from a 32-core machine with a load average of 40 to 75 from other work.

## Locking reads aborted one another until their timeout

**Symptom.** `outage` violations with no fault active: 13 in the 66,619 calls of one round. Those
printed were reads of all 16 accounts that ended as `unavailable` after 2.4 s.

**Cause.** A multi-bucket read that fails validation twice runs as a two-phase commit with no-wait
locks. The design assumed one hot key and cold others. With many warm keys, an attempt needs all of
them free at one moment, and while it fails it holds most of them. So the readers were each other's
main obstacle, and every stuck reader made it worse.

**Options.** With shared locks, prepares that write nothing no longer conflict with each other. With
wait-die, a read-only attempt waits for a lock instead of failing: for any write, since writes never
wait, and for another read only if it has the higher priority. A longer backoff was not built: it
thins out the readers, but they would still need every key free of writes at once.

`pairkv chaos load --duration 8` on 4 nodes, one run each. The first two policies ran side by side;
shared locks ran six minutes later, on a build with other changes too.

| Load | Policy | Calls | Failed reads of all accounts | Their p99 |
| --- | --- | --- | --- | --- |
| `--keys 32 --sessions 100` | Exclusive, no wait | 14,851 | 17 of 693 | 2,395 ms |
| | Exclusive, wait-die | 23,074 | 0 of 1,019 | 176 ms |
| | Shared, no wait | 21,030 | 0 of 903 | 1,071 ms |
| `--keys 16 --sessions 48` | Exclusive, no wait | 16,701 | 0 of 786 | 643 ms |
| | Exclusive, wait-die | 18,149 | 0 of 814 | 74 ms |
| | Shared, no wait | 20,638 | 0 of 916 | 442 ms |

**Fix.** Shared locks, which also let ordinary reads pass a locking read. A wide read still needs a
moment at which no key is locked by a write, hence its long tail. Letting it wait for those locks as
well is untried, and the wait-die figures suggest that it would remove most of that tail.

## A cut link between two primaries blocked their transactions until it healed

**Symptom.** With only the link between two nodes cut, for 5.8 s, calls that started more than 2 s
later still failed. From 1.5 s after the cut on, 23 multi-key calls failed and no single-key call.

**Cause.** The controller moved the pairs off the link, but both nodes stayed primaries. Each prepare
between them timed out, and a coordinator did not report a silent participant. No answer was wrong.

**Fix.** The controller demotes one end of a cut link from all its primary roles. That alone still
failed, in a cut that the controller never marked, because only replication reported silence. So a
coordinator now reports a silent participant too.

**Open.** The mark on a link expires after 4 s, since an unused link cannot be seen to heal. On 8
nodes, before the second half of the fix, one write that started 5.2 s into a cut ended as `unknown`.
That is probably the return of traffic to the link; it was not traced.

Reproduce with `pairkv chaos --faults partition-link --nodes 4 --max-fault-duration 8`.

## In the test tools

- The checker reported set, delete, set of an absent key in one transaction as a `duplicate_write`.
  The delete marked the write as "may not happen", and the later set did not clear the mark. The
  brute-force test had missed it because it wrote each key once per transaction. With repeated keys
  it failed 18 times before the fix.
- The workload's RESP client assumed that `TXN.ID` and `TXN.NORETRY` have no element in the reply to
  `EXEC`. They have one each.

## Runs

No run has shown a wrong answer. These passed, on commit 15254de, which has both fixes:

| Arguments | Faults | Calls |
| --- | --- | --- |
| `--seed 11 --duration 120 --round-duration 30` | 40 | 217,934 |
| `--seed 12 --duration 120 --round-duration 30 --max-fault-duration 2` | 78 | 191,692 |
| Cut links only, 4 nodes, 90 s, seed 9 (which failed before) | 21 | 127,806 |
| The same with seed 13 | 23 | 124,370 |

Four longer runs passed on earlier builds, with 940 faults and 2.4 million calls in 26 minutes
together, one of them under AddressSanitizer. Three of them left out `partition-link`.

The integration tests first ran with `--max-outage 5` and without `partition-controller`. To see
whether that hid a defect, these ran with the default bound of 2 s, on 4 nodes with 16 sessions and
`--max-fault-duration 3`. None had a violation, so the tests now use the default and that fault too.

| Faults | Count |
| --- | --- |
| The tests' own schedules with `partition-controller` added, seeds 1 to 3 | 36 |
| `partition-controller` only, seed 4 | 64 |
| Every kind, with all processes pinned to 2 cores, seed 1 | 36 |
| Every kind, seed 6 | 49 |

## A client never sent to a node again after a short partition

- Symptom: `pairkv chaos`, seed 19688, ended with 165 calls that timed out long after any fault. No
  answer was wrong. [The audit](../audit.md) reproduced a cause that fits, though the logs cannot prove it.
- Cause: a node whose replies are lost for 3 s drops the connection without a reset. If TCP had already
  acknowledged the client's refresh, the client waited for its answer and sent nothing, until the
  keepalive. That took 11 s in both releases, and 41 s once datagrams had delayed the keepalive.
- Fix: the refresh is repeated every 500 ms. The reproduction then succeeds as soon as the network heals.
  Test: `RepeatsAnUnansweredRefreshUntilTheNodeReplies`.
