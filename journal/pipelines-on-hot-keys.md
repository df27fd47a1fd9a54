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
  later command is cut before it. Only groups with a common key share a transaction.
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

## What remains

Pipelines with 80% reads on Zipf keys stay at 0.1x. Some other connection nearly always writes one of
a group's validated keys, so the groups shrink to runs of reads and writes. Making that writer wait
would break promise 4. `--merge-reads-with-writes true` accepts this, and with the scheduler it was
3.3 times as fast as in 0.1.2 (one run, load average 50).
