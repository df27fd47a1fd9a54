# X19: `DBSIZE` and `SCAN` saw a part of a transaction

**Found by** a comparison of the documents: the command reference called every command strictly serializable,
and the guarantees exempted these two. `DBSIZE` is fixed, and `SCAN` is open.

**How it showed.** While a transaction deleted one key and created another in a different bucket, `DBSIZE`
returned 0, although exactly one key existed throughout.

**Cause.** Each node counted its own buckets, at its own time.

## `DBSIZE`

| Option | Verdict |
| --- | --- |
| Record each transaction's change, so that the client completes or omits it | No node knows that one client's `SET a` returned before its `DEL b` began, so the sum could hold only the second |
| A count at a common past time | It needs a commit order across buckets, which the design does not have |
| Hold all commits, as a backup does | Any application could stop every write |
| Count until two passes enclose no change | Exact, but it never ends while any client creates keys |
| **The same, with a short lock on creations and deletions once two passes have differed** | [Chosen](../../docs/architecture.md#counting-keys) |

Only the passes decide the result, so a node may end or refuse the lock at any time. Expiry needs no lock: a node remembers
the times of its latest 4,096 expiries, and adds back those after the count's time. Without a recent count, a write tests one flag.

**Cost.** A count takes at least two round trips, each with a confirmation of every bucket. A loop of `DBSIZE` can delay creations and
deletions for up to a quarter of the time, and then waits for its own next lock.

At first a refusal made a connection stop merging its commands, and a pipeline of creations took 1.2 s instead of 33 ms beside a loop of
`DBSIZE`. The client now repeats the merged call, and it takes 25 ms. A gateway of 0.2.0 does not. Beside six such loops and six writers on
a busy machine, no call failed; the slowest write took 0.38 s and the slowest count 0.95 s.

**Tests.** `test_dbsize.py`, of which three cases failed before; the `AtomicCount` cases of `KeyCountScenario`; `KeyCountLockTest`.

## `SCAN`

A key that exists throughout an iteration is returned, and every returned key existed during its call. That is Redis's promise.

An iteration cannot be a snapshot. A client may wait for any time between two pages, and the server never learns that it has given up.
Let it wait while all keys are replaced, and let that happen to any number of iterations. Each must then return keys that only its own snapshot
has, and its cursor has 64 bits. So the cluster would need unbounded memory, or would have to refuse writes or old cursors.

One page is not atomic either, if it covers several buckets. The passes above could enclose a page, but each page would then
cost a count of the cluster and need every bucket to serve. That was not built.

The expected failure is `test_scan_returns_no_part_of_a_transaction`.

## A clock that is ahead

An independent test of the fix set the clock of an unrelated node 2 to 20 ms ahead. Of 4,575 counts, 174 split a group of keys with one expiry time. The count's time is
the latest clock, and `KeyCounter::StartRound` called its count exact although keys expired between its own time and that one.

| Option | Verdict |
| --- | --- |
| Each node subtracts its keys that expire by the count's time | Wrong. A `GET` after the count still finds such a key, and a `PERSIST` can keep it for ever |
| Each node deletes those keys | One wrong clock and one `DBSIZE` would end TTLs early in the whole cluster |
| Count at the slowest clock's time | A node does not remember what it deleted before the first pass, and a read may have found those keys absent |
| **A node with such a key reports its count as inexact, and the client asks again** | Chosen |

The node's part alone is not enough. Each pass took the previous pass's time, which a slow clock never reaches: with a key expiring every 2 ms
and an offset of 51 ms, the count returned only when the last key had expired. The client now keeps the time while nothing else changes.

**Cost.** If a key expires within the offset, the count waits for it. With an offset above the timeout, or above the lock's 0.4 s while clients create keys, it gets `-TRYAGAIN`.

**Tests.** `AtomicCountIsExactWhileAnUnrelatedClockIsAhead` and `AtomicCountWaitsForTheSlowerClockWhileKeysKeepExpiring` both failed before.
