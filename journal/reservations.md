# Reservations for version-checked trades

## Problem

In the first end-to-end run, a closed loop of 2,048 operations had a trade p99 of 181 ms but a
p99.9 of 1.7 s, and 58 trades were still failing their version check after 2.5 s. None of the four
backoff policies changed that (`conflict-backoff.md`), because these trades meet no lock: their hot
key is the home. They lose a race. All contenders are told version v, all prepare their other keys
again, and one commits.

The arithmetic made it the main risk for the late-trade ratio. A bank gets 60 trades/s at full size.
One retry is a commit wait, a client round trip and a prepare round, 12-25 ms on separate machines,
and a key commits at most once in that time. So a bank runs near or above its capacity with no
fault at all.

## Options

| Option | Effect |
| --- | --- |
| Backoff in the client (first version) | Fewer wasted attempts; no fairness and no more capacity |
| A queue for each key | Fairness and no wasted attempts; the same capacity |
| Keep the participants' votes for the retry | Removes the prepare round from each turn |
| Locking reads | Would hold a hot key across a client round trip and block guarded trades; not built |

The second and third are built, as one mechanism: the attempt that failed its check stays at the
home as the holder of the key's reservation. `pairkv bench --reservations false` is the first.

Three rules keep the promises. Only callers that say they will retry take part, so a single
compare-and-set never waits in a queue. A reservation is not a lock: any other write passes it. And
a waiting attempt gives up its participants' locks as soon as somebody wants one.

## Measurements

Six nodes on a shared 32-core machine (load average about 25), single 3 s runs, closed loop.

| Variant | One key in every trade, 64 callers: trades/s | Its p99 (ms) | 50% of 2,048 operations on 100 keys: ops/s |
| --- | --- | --- | --- |
| Backoff only | 248 | 1,884 | 45,600 |
| Queue and vote reuse | 403 | 205 | 70,100 |
| The next attempts prepare during the holder's turn | 822 | 245 | 114,000 |
| And the caller no longer backs off | 1,073 | 127 | 174,700 |

`scaling-hot-keys.md` continues on real machines, where the commit wait also left the turn.

## What went wrong on the way

- **The first version made things worse**: 54,000 instead of 68,000 operations per CPU-second, and a
  p99 of 430 ms instead of 62 ms. The counters showed one reused vote in 15,442 retries. The
  benchmark drew new random padding for every key of a retry, so no retry matched its earlier
  attempt. An application changes only what depends on the value that it read again.
- **Retries went to another home.** With two warm keys, the failure itself changed which looked
  hotter, and the reserved key idled for 50 ms. The client now sends a retry to the home that
  reserved.
- **A long queue was slow because it was long.** Attempts released their locks after 40 ms of
  waiting, so each turn paid the prepare round again. That is two stable states, and a failover of
  the bank's own bucket pushes it into the slow one. Preparing the next few attempts ahead removed
  it.
- **Backoff and queues do not mix.** A holder that backs off wastes its turn for everybody.

## What remains

A closed loop that offers a key more than its capacity piles up behind that key, and its latency is
the queue's length times the turn. After 1 s in the queue a call gets an ordinary failed check.
Guarded trades avoid all of this.
