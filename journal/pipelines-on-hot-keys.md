# Pipelines that share hot keys

## Problem

Eight pipelines of transfers on 10 hot keys ran at 0.08x Valkey, and seven times slower than one
pipeline alone. A merged group has one home, so it locks its other hot keys. Every group aborted
another and was halved, but half of a group has the same hot keys. All ended as single commands.

The figures below are blocks or commands per second from `bench/resp_benchmark.py` on 6 nodes.
"8 x 16" is connections x pipeline depth. Those of single steps are one run each on a machine with a
load average of 3 to 25, so differences under 20% mean nothing.

## Within one front end

| Step | 8 long pipes, 10 hot | 8 x 16, 10 hot | 32 x 4, 10 hot | 8 x 16, 1 hot |
| --- | --- | --- | --- | --- |
| 0.1.2 | 7.5k | 4.3k | 7.7k | 37k |
| A group waits for the running groups that have its keys (557c3a7) | 67k | 6.5k | 8.5k | 38k |
| Groups that are woken together share a transaction (7927d47) | 74k | 21k | 11k | 40k |

Turns alone give the rate of one pipeline, which is little for a short one. The rules:

- **A command waits only for its own keys** (promise 4). A group whose first claimed key belongs to a
  later command is cut before it. [A later rule](#sharing-and-promise-4) limits which groups share a transaction.
- **A common home is no conflict.** Waiting for it would serialize every pipeline that increments one
  counter. I first took any single common bucket for the home, and stopped doing so for 250 ms after a
  conflict. But the conflict may hit the other group, and the waiter starved while the others kept the
  key claimed. Now the client's heat decides, and a key with a waiter admits no new group.
- **A failure in a shared transaction is never final,** because it may depend on another member's
  writes. Its members share an `-UNKNOWN`, and the delay if one member's bucket stalls.
- **A wait ends after 100 ms,** and none starts in the last 400 ms before a deadline. The command then
  runs alone, as before.
- **A command with fewer than four operations runs outside the scheduler.** A plain trade on a hot key
  would otherwise stall whenever the pair of any other member failed. That is why 32 x 4 gains little:
  a cut often leaves single blocks, which then retry against the shared transaction's locks.

The claims take 4% of the front end's CPU time in a bulk load.

`MSET` of 10 among 100 keys on 50 connections had collapsed too, to 0.03x. Scheduling it gave either
5,500 or 900 per second, from run to run: one conflict sent all members of a shared transaction to the
client's own retries, where they caused the next conflicts. A command now stays for four conflicts.

Two pipelined writes used to run one after the other, because merged they locked a hot key. With the
scheduler that costs nothing (8 x 16, 10 hot: 26k and 27k), and they commit in one round.

## Across front ends

Only the cluster sees these conflicts. Eight connections to six nodes, 8 x 256 with 10 hot keys:

| After a conflict on a hot key | Per second | Slowest pipeline |
| --- | --- | --- |
| Halve the group (0.1.2) | 3-6k | 0.8-1.7 s |
| Wait 2 to 16 ms, five times | 7.7k | |
| Wait 4 to 64 ms, eight times (28c8a3a) | 38k | |
| The same, but first run the commands before the locked key | 19k | |
| Run a random 1 to n commands alone; n doubles from 8 to 64 (6f73c5e) | 49k | 2.1 s |
| The same with a constant n of 32; of 16 | 28k; 38k | 2.5; 1.0 s |
| **With a constant n of 8** | 33-37k | 0.55-1.2 s |

A timer works only if it is long, and then delays commands that do not use the locked key. A command
alone has its hot key in the home, so it disturbs nobody, and it is progress. An exponential window has
Ethernet's capture effect: two connections got 84% of the commits.

Short pipelines gain little from this. Their groups are hardly longer than the backoff.

## Against 0.1.2

9473974 on an idle 32-core machine, median (range) of three alternating runs of about 1 s. The `MSET`
row is from 8ce268b, in later runs.

| Workload | 0.1.2 | With the scheduler |
| --- | --- | --- |
| 8 long pipes, 10 hot | 15.3k (10.8-16.1k) | 71.5k (71.2-73.4k) |
| The same with a hot key in 5% of the blocks | 36.0k (35.2-43.3k) | 64.8k (63.6-68.3k) |
| 8 x 256, 10 hot | 7.0k (6.7-7.2k) | 73.8k (66.1-75.4k) |
| 8 x 16, 10 hot | 4.8k (4.4-4.9k) | 26.0k (19.3-27.8k) |
| 32 x 4, 10 hot | 8.6k (8.5-8.9k) | 11.2k (9.4-12.2k) |
| 8 x 16, 1 hot | 39.7k (38.2-41.0k) | 35.1k (32.5-38.9k) |
| Through six nodes: 8 x 256, 10 hot | 6.3k (5.6-6.7k) | 37.9k (33.7-40.0k) |
| Through six nodes: 8 x 16, 10 hot | 4.3k (3.8-4.6k) | 6.5k (4.9-6.9k) |
| `SET` on Zipf keys, 8 x 64 | 14.5k (14.5-14.9k) | 58.9k (48.0-59.6k) |
| `MSET` of 10 among 100 keys | 763 (667-771) | 5,735 (5,614-6,680) |
| `SET`, 1 x 2 | 1,518 (1,388-1,740) | 2,094 (1,873-2,213) |
| Bulk load | 162k (153-170k) | 147k (146-147k) |

Two rows are about 10% lower. The claims explain part of the bulk load; I did not isolate the rest.

## Sharing and promise 4

All figures above are from a version in which a group joined a transaction if it had a key of any
member. Two writes without a common key could then be linked through a third, and one waited for the
failover of the other's bucket. The manual said so and named a flag, but promise 4 allows no such wait.

Now the first command of each member must have a key that each other member writes, so every wait is
one that a lock could have caused. That gives up much of the gain of short pipelines. One run each, at a
load average of 28:

| Workload | 0.1.2 | Linked by any key | Each with each |
| --- | --- | --- | --- |
| 8 long pipes, 10 hot | 6.1k | 45k | 42k |
| 8 x 16, 10 hot | 2.6k | 11.5k | 5.9k |
| `SET` on Zipf keys, 8 x 64 | 10k | 29k | 14k |
| `MSET` of 10 among 100 keys | 340 | 2,490 | 540 |

## What remains

Pipelines with 80% reads on Zipf keys stay at 0.1x. Some other connection nearly always writes one of
a group's validated keys, so the groups shrink to runs of reads and writes. Making that writer wait
would break promise 4. `--merge-reads-with-writes true` accepts this, and with the scheduler it was
3.3 times as fast as in 0.1.2 (one run, load average 50).

## What 0.2.0 kept and removed

A review proposed to delete the shared transactions and the deletion prober. I switched both off in f7f5232's
front end. Per second through one of six nodes, three alternating runs at a load average of 20 to 35:

| Workload | With | Without |
| --- | --- | --- |
| `MSET` of 10 among 20 keys, 48 clients | 6,180-6,990 | 390-470 |
| 8 x 16, 10 hot | 6,900-11,000 | 4,600-6,500 |
| 8 long pipes, 10 hot | 43-90k | 74-97k |
| `DEL` of 10 absent keys, 50 clients | 17.9-38.6k | 9.9-18.9k |

The prober went (last in 0b2669c): it doubled one row that no game sends. **The shared transactions stayed.** The review had
judged them by long pipelines, where they gain nothing. Writes that all overlap commit one after another, so only a
batch can pass one for each sync.

## Contended writes through several servers

Through three nodes those 48 clients committed 54-81 times a second. After four conflicts each member left its
batch, so 48 calls aborted each other. Now a batch of single commands retries as one call, and
[waits in a queue](overlapping-writes.md) at the home of the lock's owner. Three alternating runs, load average 60:

| Servers | Per second | If the next batch waits an eighth of the last one's time for its members |
| --- | --- | --- |
| 1 | 3,690-4,560 | 3,180-3,670 |
| 3 | 1,410-1,910 | 1,630-1,700 |
| 6 | 740-940 | 1,020-1,090 |

No client got less than half of the mean. The batches commit in turn, so n servers get about 1/n of one server's
rate and a little more. Half of it through any number would need the home to merge them. The wait was removed again.

## `WATCH` on a hot key

An `EXEC` now joins the key's reservation queue, as `Client::Update` does. The rate hardly changes, since the
winner's read and two syncs are still in a row. Sixteen clients through three nodes, single runs on a loaded machine:

| Version | Each tries other keys after nil | Each retries its trade; the fewest and most commits of a client |
| --- | --- | --- |
| No queue | 144 | 164; 2 and 50 |
| The key waits for the same client and keys (2b0b80e) | **14** | 156 |
| Any current `WATCH` trade may take it (48a20ee) | 174-186 | 175-201; 11 and 42 in the worse run |

A wrong guess: I took a nil for a promise to retry. Each caller that did not left the key idle for 50 ms.

`CHECK key VERSION n` does not queue. The queue reports a failure before the winner's write has committed. That
is allowed for nil, but `-CHECKFAILED` would state something that may never have been true.
