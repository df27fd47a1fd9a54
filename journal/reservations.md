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

## A retry that waited for itself

The figures from here on are from the [latency model](latency-model.md), unless they name a machine.

A client probes a participant whose pair has been silent for 50 ms, and a trade that waits for its
turn makes its pair look silent. So retries probed, during their turn, a key that their own votes had
locked. The turn expired, the queue grew, and more pairs looked silent: two saturated hosts made 66%
of all hot trades late. A reserved retry no longer probes (17%). The model overstates this, because
each of its clients uses a pair ten times as often as at full size.

## The order of turns

| Option | Late hot trades outside the outages | Verdict |
| --- | --- | --- |
| Order of arrival | 1.52% | A holder that waits for a failed participant stops its key for 100 ms |
| Only attempts with all votes | 1.25% | Kept |
| And newest first once the oldest has waited 40 ms | 0.76% | Kept. Every fourth turn goes to the oldest, so its wait grows at most fourfold |

Newest first helps a backlog that is temporary. For a key near its capacity it does little: with
`--slow-latency-ms 4`, 9.7% were late in order of arrival, and 8.8-9.3% with thresholds of 25-60 ms
and one to seven bypasses, while p99.9 rose from 322 to 395-545 ms.

## Provisional reads

The first read of a bank waited for the bank's last write to commit, and was then even more likely
to be stale. It now gets a provisional version at once, as a failed check does. That holds for every
key whose bucket has an uncommitted write, so participants and one-round prepares resolve such
versions too. The request only sets a flag that older nodes ignore.

The function of `Client::Update` sees the plain index as the version. With the epoch in it, a
comparison with a version from an earlier `Get` would have failed for an unchanged key.

## Early turns

A hot trade's first attempt nearly always fails, but it learned that only after its votes. The turn
takes two hops and the votes four, so the oldest attempt that awaits votes now has its turn
meanwhile, unless an attempt with all its votes needs it. The retry inherits the missing votes.

A refusal among them holds no lock, and may be older than the retry. Reporting it would be a stale
read, so the home prepares again.

| Late hot trades; median | Steady | Outages | All slow | Saturated |
| --- | --- | --- | --- | --- |
| Neither | 0.42, 0.42%; 32 ms | 0.67, 0.71% | | |
| Provisional reads, with overdue turns | 0.29, 0.27%; 30 ms | 0.60, 0.49% | 4.5, 4.8%; 60 ms | 3.3% |
| And early turns | 0.26, 0.28%; 28 ms | 0.54, 0.48% | 3.9, 3.8%; 55 ms | 3.3% |

These are seeds 1 and 2, with a turn timeout of three mean turns. I expected more of early turns.
About a third of them are wasted, because a later attempt gets its votes first, so retries rise by
17-24%. They pay where hops are slow and the queue matters.

| Variant | Result |
| --- | --- |
| An attempt with all its votes gives the early holder 14 or 20 ms for its own | 10% fewer retries, but 0.47% and 0.42% late in Steady instead of 0.33% |
| An early turn only if one attempt awaits votes; at most two | 13% and 6% fewer retries, but 4.8% and 4.2% late in All slow instead of 4.0% |
| A preempted attempt waits although its version is still current | 4.6% instead of 4.3% in All slow, 0.31% instead of 0.25% in Steady, 3.0% instead of 3.1% in Saturated |
| It commits at once only if it is older than the holder; a backlog begins at 70 ms or never | 0.55-0.62% instead of 0.57% with one host in six 2 ms slower: noise |

## Overdue turns

A turn passes on once its retry is overdue. The first caller keeps its votes, and commits if it is
still the first. Each overdue turn halves the timeout of the next, so absent callers cannot stall a
key, and a caller that has lost a turn gets twice the time, so a slow one does not starve.

| Timeout in mean turns, without early turns | Saturated | All slow |
| --- | --- | --- |
| None, so 50 ms | 2.83% | 4.64% |
| **5** | 2.87% | 4.67% |
| 3 | 3.34% | 4.46% |

I expected a gain from a short timeout. But a slow caller is also the one that is nearest to being
late, and a second turn costs it more than the others save. The timeout stays as a bound on stalls.

## Hops that remain

A hot trade has ten hops, or nine on a slow network, and an ordinary one six.
[partial-votes.md](partial-votes.md) has the hop that went, and the options for two more.

## A hidden failure starved trades

With 50% of the traffic on 100 keys, p99 was 20 ms on one machine, but about ten trades a second took
0.1-1.3 s. I suspected the queue, and found that they had never been in it: they had retried up to
120 times, each time because the bank had changed. One of their other keys had changed too. But the
reply names the first failure in request order, and the bank came first and changed before every
retry. The caller never learned of the other key, and an attempt with a failed vote gets no turn.

For a retrying caller, a participant's failed version check now takes precedence. Any other failure
keeps its order, because it is final. The worst trade of that run was then 33-42 ms on an idle machine.

## Reads of a hot key

A hot key's bucket nearly always has an uncommitted write. An unconfirmed read then fell back to a
confirmation of its own, in a new batch behind all earlier ones. It now waits for the batch that has
the bucket's last write. That takes 0.9 ms from the median hot trade, and saves about 13% of the
batches with 50% of the traffic on hot keys. The change in throughput was within the noise.

## Half of the traffic on hot keys

Eight nodes on an idle 32-core machine, 1,024 concurrent operations, versioned trades. Median (range)
of three alternating runs of 2 s. The second row has every change since 0.1.0, not only these.

| Commit | No hot keys, k/s | 50% on 100 keys, k/s | Ratio | Worst trade, ms |
| --- | --- | --- | --- | --- |
| 0.1.0 | 358 (351-393) | 258 (240-310) | 72% (68-79) | 1,005 (946-1,280) |
| 2b28f81 | 509 (451-510) | 402 (400-418) | 82% (78-89) | 35 (29-52) |

The remaining loss has two causes, and neither is waste. Nearly every trade needs one retry, which
makes 1.8 requests per operation instead of 1.6. And the 100 keys are placed unevenly: the busiest
node gets 0.26 requests per operation instead of 0.20. Guarded trades have no retry, and keep 97%
(89-99, at a commit that was later rebased). The four load threads are saturated with and without hot keys, so they do not
explain the difference.

Three later changes aimed at that ratio. The runs are like those above, and each is compared with
the runs without hot keys next to it. The pairs of rows were measured on different hosts.

| Commit | Change | Ratio, median (range) | Runs | Read p99 with hot keys |
| --- | --- | --- | --- | --- |
| `2e7dbd6` | | 72% (64-80) | 6 | 2.8-4.2 ms |
| `52715a2` | Provisional reads and early turns | 76% (72-83) | 6 | 3.3-4.2 ms |
| `f81385e` | The same | 78% (70-88) | 9 | 2.8-4.4 ms |
| `31976c7` | [Even primaries](hot-bucket-placement.md#spreading-the-primaries-gained-nothing) | 76% (72-83) | 7* | 3.4-4.4 ms |
| `9c8a1c3` without the swaps | Reads from before the uncommitted writes | 78% (77-88) | 4* | 2.3-2.9 ms |
| `9c8a1c3` | Both | 76% (71-88) | 3* | 2.5-2.9 ms |

\* Of nine. In the others the servers were partly idle, in that run or next to it. In the last two
rows that also happened without hot keys, so the host's disk is the likely cause.

The last change kept a hot key's value from before its uncommitted writes, and served reads from it,
so they waited for no sync. The reads got faster and the trades slower by as much, and `ce8a166`
reverted it for a time. All eight nodes are busy with and without hot keys, so what counts is CPU time:
a hot trade has 1.1-1.2 retries, which makes 15% more requests and about 20% more datagrams. Only a trade
that does not first read the bank would avoid that.

### A finer measurement

Runs in turn cannot resolve these changes: one binary gave 400,000 to 760,000 ops/s within minutes. A
temporary patch (`2215d96`) switched one run between 0% and 50% every 200 ms, and compared the second
halves of the periods. On an idle machine the unchanged code then repeated within one point.

| Variant | Ratio in each run of 4 s | Retries per trade | Verdict |
| --- | --- | --- | --- |
| As in 0.1.2 | 77.7, 77.9, 77.2% | 1.18 | |
| Reads from before the uncommitted writes | 80.9, 78.5, 77.6% | 1.19 | Restored |
| And even primaries | 78.4, 76.1, 76.9% | 1.19 | Still no gain |
| Those reads, and no early turns | 81.9, 78.1, 80.2, 76.8% | 0.96 | Kept from 256 writes per second on |
| And a cached value instead of the bank's first read (`2215d96`) | 81.7, 79.7, 77.1% | 0.99 | No gain |

The two kept changes are worth one or two points together; noisier runs had suggested three for the
reads alone. The median read falls from 1.0 to 0.5-0.7 ms. `57cdae2` kept 74% (67-88) in five pairs of
runs in turn, and 0.1.2 63% (46-74) in six. Its own sixth pair, 145%, began on a starved host. The run with
hot keys always came second, so later runs may have met compaction.
**The target of 80% is not reliably met.**

User time per operation is about 20% higher with hot keys, in the nodes and in the clients, and no
function has more than a sixth of that. There are three causes:

- Every trade is hot, and runs its function and its commit call twice. It cannot know the bank's value
  before its turn, and a turn that included the votes would be too long for 800 trades per second.
- A bank has the size of an inventory, 770 B on average, where a random key has 420 B. A trade logs 18%
  more bytes, and half of the reads are larger. That is the workload's, and no protocol removes it.
- By estimate a bank's turns keep it busy for over half of the time, so its trades also queue.

A retry that sends only the home's operations would save an estimated two points, for a new request
kind and its fallback. It was not built.

With 5% of the traffic on hot keys, `f81385e` kept 103% (89-106, six runs). One key in every guarded
trade took 130,000 trades/s at `52715a2` (123,000-139,000), and 143,000 before it (127,000-148,000).

## What remains

A closed loop that offers a key more than its capacity piles up behind that key, and its latency is
the queue's length times the turn. After 1 s in the queue a call gets an ordinary failed check.
Guarded trades avoid all of this.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Read-then-commit

`Client::Update` reads its keys and commits if their versions are unchanged. Its reads do not confirm
the epoch or wait for a sync, since the commit checks them. The version of such a value is
*provisional*: it includes the epoch, so it passes no check after a failover.

Of all callers that read one version of a hot key, only one can commit. If all the others retried at once,
all but one would fail again. So the home queues them, and tells the next version to one caller at a time,
which then has the key's *reservation*. A reservation is no lock: other writes ignore it.

```mermaid
sequenceDiagram
    participant X as Client X
    participant H as Home of the hot key
    participant Y as Client Y
    X->>H: write a, if the version is 7
    Note over H: X is a pending writer, and awaits its votes
    Y->>H: write b, if the version is 7
    H-->>Y: check failed, the value is a at version 8
    Note over Y: runs its function again
    H-->>X: committed
    Y->>H: write c, if the version is 8
    H-->>Y: committed
```

Y gets X's value before X has its votes, so the key is busy for one client round trip per transaction. The
home reserves version 8 with an empty log entry. If X aborts, no key ever gets that version, so Y's check
fails and Y retries.

The first few callers in the queue already prepare their other keys, and a retry with the same operations
on those keeps their votes. The controller keeps such a bucket on fast nodes.
