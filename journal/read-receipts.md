# Confirming a read before the syncs of other buckets

## Problem

A read needs the backup's confirmation of its epoch, and got it from the `BatchAck` of the next batch. The
backup sends those in order and after its sync, and the primary completed batches in order and after its own
sync. So a read of a value that was committed long ago waited for two disks whenever any bucket of its link had a write.

## Rule

A read whose bucket has no uncommitted immediate entry (`Replicator::IsCommitted`) waits in a second queue of
its batch. That queue completes at the batch's `BatchAck` or `Receipt`, whichever is first. Every other read, and
every vote, resolve and scan, waits as before.

A batch with such reads has the flag `kNeedsReceipt`. The backup then sends a `Receipt` at once, unless the `BatchAck` has left already, or that or
an earlier pending one rejects an item. Release 0.2.1 ignores the flag and never sets it, so it needs no format version.

A read is now answered in exactly the states in which it was answered on a link that carried only its own bucket:

| Case | Why it is safe |
| --- | --- |
| Replaced primary | The batch leaves after the read has arrived, and names its epoch. A backup that has left the epoch sends no receipt |
| Uncommitted write or deletion, also of an expired key | The test is for the whole bucket and follows the evaluation, so it needs no version of an absent key |
| Lazy commit entry | Reads never waited for its sync: the prepare is committed, and the decision can be learned again |
| Abort entry (`kLazyUntilRead`) | It makes `IsCommitted` false |
| Log-only backup | It checks the epoch and syncs entries like any backup |
| A backup's cut | Held batches are not sealed, so they get no receipt |
| Reset or restart | Receipts are not stored. The resent batch gets its own answer; another process answers `BackupRestarted` |

`model/commit.pml` needed no change. It has no links: `IS_READ_CONFIRMED` requires only the backup's epoch, and a
read of new values also needs `IS_COMMITTED(1)`. The wait for other buckets was never part of the checked protocol.
`ReadReceiptScenario` fails with each of the planted bugs `kReceiptIgnoresRejection` and `kReceiptCommitsEntries`.

## Options

| Option | Result |
| --- | --- |
| Acknowledge batches without a sync out of order | Not built. It misses a read that shares its batch with a write, and complicates resends |
| A separate stream of confirmations | Not built. It needs its own sequence, resends, hold and list of epochs |
| A receipt for the existing batch | Chosen. It is only a hint, so losing it needs no handling |
| A request message for it, which only an idle primary sends | The first design, reverted in `ba85190`. It left out the loads at which reads wait longest |
| Three hops: client, backup, primary, client | Not built. It saves one hop between nodes, about 0.05 ms at 30,000 ops/s. But the request and its reply use different connections, so with 200 nodes each needs an acknowledgement of its own: five packets instead of four. The primary would also have to order it with the client's direct requests |
| When busy, a receipt that only joins another packet | Built, measured below, and removed |
| Test the key's version instead of the bucket | Not built. It would help only buckets with a hot key |

## Measurements

The present design, switched in the running nodes. Times are in ms. [Steal time](sync-path.md#stalls) decided the second run of each rate on eight nodes.

| Nodes; ops/s | Without: read p50, p99; trade p50 | With receipts |
| --- | --- | --- |
| 4; 50,000, a shared machine | 0.72, 5.6; 1.25 and 0.68, 2.2; 1.18 | 0.38, 1.8; 1.18 and 0.34, 38 (a disk stall); 1.14 |
| 8; 30,000 | 0.41, 1.7; 1.53 and 0.57, 20; 1.87 (1 core withheld) | 0.33, 0.8; 1.53 and 0.43, 14; 2.22 (6 cores) |
| 8; 100,000 | 3.13, 8.1; 5.63 and 3.28, 25; 5.92 (both 3 cores) | 1.81, 7.7; 5.95 (2 cores) and 3.74, 226; 11.0 (6 cores) |

A busy loop sends to each partner in every iteration anyway, so there a receipt seldom needs a packet of its own.

### The first design

`bench/reference.py --accounts 1000000 --duration 4 --warm-up 2` without poll pacing, on 32 cores of a virtual
machine; three alternating runs. This build still sent receipts with other packets when it was busy. Times are in ms.

| Ops/s | | Before | With receipts |
| --- | --- | --- | --- |
| 30,000 | Read p50 | 0.49, 0.50, 0.49 | 0.42, 0.44, 0.43 |
| | Read p99 | 1.6, 1.6, 1.6 | 0.8, 0.8, 0.8 |
| | Trade p50 | 1.53, 1.56, 1.56 | 1.61, 1.61, 1.59 |
| | Server us/op | 180, 181, 179 | 182, 185, 185 |
| 100,000 | Read p50 | 3.21, 2.25, 2.58 | 2.43, 2.59, 2.35 |
| | Trade p50 | 5.57, 3.90, 4.48 | 5.60, 5.98, 5.25 |
| 200,000 | Goodput | 93k, 94k, 98k | 105k, 101k, 82k |

- The read p99 halves at 30,000 ops/s, but the median gains only 12%, and misses the goal of 0.3 ms. The estimate of 43%
  came from a log on tmpfs with four nodes. With eight nodes a link is less often behind a sync, and the four hops remain.
- Trades cost 0.05 ms more. Why is not known.
- At 100,000 ops/s reads gained nothing beyond the noise, and trades may have lost. So a busy primary then requested
  no receipts. "Busy" is a moving average of more than 2.5 waiters for each flush. That threshold is an estimate, and the final
  build has not had a reference run.
- Both builds collapsed at 200,000 ops/s on this machine, with half of the trades late, at 44-48 us/op.

## A marginal overload test

`SlowMinorityScenario.StopsRefusingAfterAnOverload` requires a read share above 0.7. With 60 clients it failed at the commit that added receipts.

| Build | 1 client | 10 clients | 60 clients |
| --- | --- | --- | --- |
| Without the second queue | 0.756 | 0.779 | 0.703 |
| With it | 0.735 | 0.784 | 0.693 |
| With it only while the loop is not busy; dropped | 0.787 | 0.804 | 0.697 |

These are single runs of one seed, and the differences have both signs. The share with 60 clients is at the limit in
every build, so any change of timing can decide the test. With the present design the shares were 0.68 for 1 client and 0.66 for 60, and three
closed-loop tests saw refusals. No test changed: [admission](admission.md) was reworked, and the shares are now 0.79-0.85.
