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

In a `kExecuteValidated` request, a key that is not written is *unlocked*: its bucket evaluates,
confirms its epoch and votes, but appends nothing. Once every vote is in, the home asks those buckets
again, and commits only if each has the same epoch and read stamp. An exclusive lock on a key that
is read is a conflict in either pass, so nothing waits for an outcome while it holds locks.

The transaction takes effect between the two passes. At that instant every value read was current,
and every written key was locked, so any later reader of those keys waits for the outcome.

**The home must hold none of the keys.** Its keys are never locked, so its writes would take effect
only at the decision, after the second pass. In that gap another client could write a key that was
read, and then read the home's old value: a cycle. The client picks an unused bucket as the home.

A group needs three runs of writes to be worth its three round trips. A failed group is split, as
before.

## A bucket that is read and written

At first a bucket with a write locked all its keys of the transaction, so a group ended before it
would read one key and write another in the same bucket. With 16,384 buckets the birthday bound puts
that near 220 commands. A group costs two syncs and a read whatever its size, so this was the worst gap
to Valkey.

| Option | Verdict |
| --- | --- |
| Lock the few reads that collide | Breaks promise 4 for those keys |
| Start the next group's prepares during this group's decision | It must not commit if this one fails, and a client cannot hold an attempt |
| Commit in one round, and read while the locks are still held | A waiter can free them first, and then no correct reply exists |
| The participant locks only the written keys | Needs every node upgraded |
| **The home sends such a bucket two prepares, one locked and one unlocked** | Chosen |

A participant refuses an attempt ID that it has prepared, so unlocked parts use the ID with one more
bit set. Older participants therefore work unchanged. An older home would lock the read, so the client
uses a new request kind when a bucket has several operations, and treats its refusal as a failed
validation. The front end lost its bookkeeping of buckets.

The mixed pipe rose from 59.6k (44.8-60.7k) to 114k (108-125k) commands per second: median (range) of
three alternating runs on an idle 32-core machine with 6 nodes. Short pipelines gain nothing, because
their groups never collided. Their floor is the protocol's: two syncs and a read, against one sync in
Valkey.

## Measurements of the first version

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
