# Unlocked reads for mixed RESP pipelines

## Problem

A pipeline that alternates `GET` and `SET` on unrelated keys ran one run of commands per round trip:
about 2,000 commands/s, against 65,000 for Valkey. Merging it into one transaction keeps program
order, but locks the keys that it reads. Another client's write of such a key then fails or waits
because of a write to other keys, which breaks promise 4.

## Options

| Option | Verdict |
| --- | --- |
| The client reads before and after one merged write | If the two differ, the writes have applied and no correct reply exists |
| A writer aborts the reader whose lock it meets | The writer still waits a round trip for the other's outcome |
| Put the reads in the home bucket, which takes no locks | One bucket per group, so about three commands for each two-phase commit |
| Lock the keys read | Opt-in (`--merge-reads-with-writes true`) |
| **Read twice while the written keys are locked** | Chosen |

## Protocol

In a `kExecuteValidated` request, a bucket without writes is *unlocked*: it evaluates, confirms its
epoch and votes, but appends nothing. Once every vote is in, the home asks the unlocked buckets
again, and commits only if each has the same epoch and read stamp. An exclusive lock on a key that
is read is a conflict in either pass, so nothing waits for an outcome while it holds locks.

The transaction takes effect between the two passes. At that instant every value read was current,
and every written key was locked, so any later reader of those keys waits for the outcome.

**The home must hold none of the keys.** Its keys are never locked, so its writes would take effect
only at the decision, after the second pass. In that gap another client could write a key that was
read, and then read the home's old value: a cycle. The client picks an unused bucket as the home.

A bucket with a write locks all its keys of the transaction, so the RESP front end ends a group
before it would read one key and write another in the same bucket. That limits groups to a few
hundred commands with 16,384 buckets, and is the likely reason why locking is still faster. A group
needs three runs of writes to be worth its three round trips. A failed group is split, as before.

## Measurements

Commands per second of `bench/resp_benchmark.py`'s mixed pipe on one connection to a node of a
4-node cluster, in two alternating rounds on a 32-core machine at a load average of about 28. The
pipe had 5,000 commands before the change and 100,000 after it.

| Mode | Round 1 | Round 2 |
| --- | --- | --- |
| Before: runs of reads and of writes | 2,088 | 1,672 |
| Validated reads (default) | 41,907 | 22,348 |
| Locked reads | 77,897 | 45,935 |
| For scale: bulk load without reads | 66,079 | 39,773 |

No other client was writing. A read key that is written often makes groups fail and shrink, towards
the old rate; that case was not timed.

## Checking

The chaos workload, which the simulator runs too, sets `validates_reads` on about a tenth of its
calls. The planted bug `skip_unlocked_read_validation` was caught by only 1 seed in 300 with random
keys. With a call that reads one of two lists and appends to the other, 3 of the first 43 seeds
catch it as a dependency cycle. The spin model does not cover this protocol.
