# Independent audit

The simulator and `pairkv chaos` share one workload and one checker, so an error in either hides
the same bug twice. The audit was written apart from the product and from both of them. It has three
parts: a black-box harness (`tests/audit`), a review of the protocol code, and probes at the
documented limits. The promises are listed in [docs/guarantees.md](../docs/guarantees.md).

All figures are from one 32-core VM with a load average of 15 to 45 from other work.

## The harness

It speaks only RESP, through its own client, which never resends. Most writes append a unique
element to up to three keys, so the final values give the order of all writes without trusting
versions. Reads, real time and pipeline order add edges to that order, and a cycle is a violation.
Smaller workloads check balances, versions, `WATCH`, expiry and disjoint keys.

| Run, on 5 nodes, with every kind of fault | Calls | Faults | Violations |
| --- | --- | --- | --- |
| 300 s, 256 buckets, seed 1, without `WATCH` and the short timeouts below | 546,479 | 82 | 0 |
| 300 s, 16,384 buckets, seed 3, commit 5fbaa32 | 899,560 | 82 | 0 |
| 120 s, 256 buckets, seed 4, commit fa68358 | 280,284 | 39 | 0 |

### Can it fail?

`test_promise_checks.py` alters one reply or final value of a valid record for each check. The
harness also ran for 15 or 30 s against real processes with the planted bugs below, selected by a
temporary change to `main`:

| Planted bug | Faults | Reported as |
| --- | --- | --- |
| No read confirmation | Partition | `real_time_order` |
| No sealing | Partition | `atomic_visibility` |
| Acknowledge one copy | Partition | `durability` |
| Unlock on a timer | Pause | `durability` |
| Trust a restarted node | Pair with an empty or old disk | `durability` and six others |
| Drop the outcome early | Kill | `durability` and four others |
| Read ignores locks; skip read validation | Kill | `atomic_visibility` |
| Image omits locks | Kill | `recovery` |
| Image omits results; resend without resolve | Kill, pause | `at_most_once` |
| Bucket-wide locks | Kill | `no_disjoint_conflicts` |
| Commit before the decision is synced | Kill, partition | **Missed** |
| Acknowledge before the sync | | Not run: it needs a power loss |

The first version also missed "no read confirmation" and "acknowledge one copy", with and without
partitions. Every session of an isolated node blocked for 2.5 s on its first remote key, so nobody
called the stale primary. One session per node now abandons a call after 30 ms, and both are found.

### Errors in the harness

Two runs failed `reply_timeout` because of the harness. The 3 s bound was not changed.

- One thread read the replies to two concurrent sends of a token in turn. When the first node was
  paused, the second reply got the same late end time. Each reply now has its own thread.
- Replies took 3.04 and 3.15 s. Calls to different nodes ended in the same millisecond, in one load
  process at a time, while the other process got its replies on time. I attributed this to Python's
  garbage collector and disabled it in the load processes. It has not recurred.

## Bugs

| Bug | Found by | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| A write returned version 30, and the key then had version 31 | Reading | Above 64 MiB of stored results, a trim entry was appended between the evaluation and the write, and took its log index | Trim after the write | `test_limits.py` |
| One `SCAN ... MATCH` took 3.7 s, and its node was evicted | Reading, then a probe | Backtracking takes pattern × key steps: 500 × 1,000 for each of 10,000 keys | A bit-parallel automaton: 0.06 s | `GlobTest` |
| One large bucket took down the whole cluster | A probe | See below | A limit on keys and fields | `test_limits.py` |

Three statements were corrected or added in the documents:

- A token's results do not count toward the 4 MiB limit; 28 MiB were stored and replayed.
- An old disk can pass as intact for as long as the controllers were down, not only for a second.
  With no controller, then one old and one empty disk, a bucket served the older value.
- A bucket that is between two epochs when the controllers stop waits for them, even if the epoch
  belongs to a planned move.

### Large buckets

Encoding, decoding and hashing an image each run in one step of the event loop. A node that does
this for long looks dead. Its eviction makes another node copy the same bucket.

| One `{tag}`, on 4 nodes | Result |
| --- | --- |
| 60,000 keys of 240 bytes with TTLs | Failover in 0.24 s; no other eviction |
| 240,000 such keys | Failover in 0.8 s; two healthy nodes were then evicted for 1 s |
| 1,000,000 such keys: both limits at once | Evictions while filling and verifying; outages of about 10 s, which ended |
| 64 values of 4 MiB | Failover in 2.1 s; the healthy source was evicted twice |
| 3,000,000 keys of 1 byte | Failover in 1.3 s. In another run, growing past 3,600,000 keys caused an eviction and a 2 s outage |
| 14,000,000 keys of 1 byte | Every node was evicted in turn, and it had not ended after 100 s |

The last case was within the only limit, 256 MiB. A bucket now also stops growing at 1,000,000 keys
and fields. **That bounds the stall but does not remove it.** The complete fix is to encode, log and
decode an image in slices, which needs a consistent view of a bucket that keeps changing. It is not
done. Buckets of the main job have about 5,000 keys.

## Probes that found nothing

| Input | Time |
| --- | --- |
| `SET` of 4 MiB; `MSET` of 16 MiB; `MULTI` of 1,000 commands and 16 MB | 0.08 s; 0.28 s; 0.21 s |
| `MSET`, `MGET` and `DEL` of 100,000 keys over 16,384 buckets | 0.2 to 0.4 s each |
| `HSET` and `HGETALL` of 100,000 fields | 0.24 s; 0.34 s |
| 40,000 pipelined `APPEND`s that build a 4 MB value | 0.19 s |
| 1,000 changes of the TTL of a 4 MiB value in one `MULTI` | 0.27 s |
| `SCAN` of 3,010,000 keys; `DBSIZE` | 11 s, with no page above 0.08 s; 0.03 s |
| A value, a reply and a command count above their limits | Refused; the connection stayed usable |

`test_both_copies.py` runs nine combinations of intact, old, empty, corrupt and removed holders.
Each served the last write or refused, as documented.

## Suspicions that the review rejected

These are arguments from reading, not tests.

| Suspicion | Why it is safe |
| --- | --- |
| A prepared write commits at an old index, so a two-pass read might see an unchanged stamp | The first pass waits for locks, so any later change was prepared at a higher index |
| A replaced home answers "abort" without confirming its epoch | It only answers for its own or earlier epochs, whose decisions it holds until every participant has them |
| Reused votes commit after their locks were released | Every release marks the attempt, and a marked attempt restarts under a new ID |
| A resolve overtakes a parked or waiting write | A parked write is dropped with its channel, and a waiting one makes the resolve pending |
| A key expires between the choice of a shared lock and the evaluation | The clock is read once per loop iteration |
| A copy at an equal position has other content | One process appends all entries of an epoch, and the position includes the epoch |
| An old disk regains trust by restarting twice | The first trusted incarnation is stored in etcd |

## Limits of the audit

- SIGKILL keeps unsynced writes, and all processes share one clock. Power loss and clock faults are
  tested only in the simulator.
- RESP does not reach the reservations, vote reuse, provisional versions and unconfirmed reads of
  `Client::Update`. They were only read here.
- The harness does not use hashes, key ordering, RESP3, TLS, read leases, drains or overload.
- It requires recovery within 60 s, and does not bound the duration of a failover.
- At 2,000 to 3,000 calls per second, it rarely hits windows of microseconds, such as the missed
  planted bug.
