# A failover of busy nodes

## Problem

With faults, 32-51% of the [reference run's](reference-run.md#with-faults) trades were late at 200,000 ops/s, against a goal of 0.01%. **That goal is still missed**: it is now 8-14%, and
1.1-1.5% at 150,000. Unless stated, the figures are from single runs on a shared machine: five pinned nodes, 8,192 buckets, 1.5M accounts, 600 clients on 20 threads, logs in memory,
and a fault every 10 s that lasts 5 s. `perf` took stacks at 2 kHz around each fault, and I drew each core's samples on one time axis.

## The least that is possible

At 200,000 ops/s the goal allows 60 late trades for each fault. Each millisecond 22 trades touch a failed node of eight, so all but 3 ms of them must end within 100 ms, backlog included.
Seven nodes carry about 227,000 ops/s, so 12% of their time is left for the takeover, the backlog and the repair.

| A pause at 95,000 ops/s, ms after it | Least | Measured, before the last change to the clients' delta | What happens |
| --- | --- | --- | --- |
| Verdict | 38 | 39 | A ping after 8 ms, and the timeout of 30 |
| Stored and sent | 42 | 48 | Planning 2.5, etcd 3, encoding 1.5 |
| The buckets serve | 45 | 60-63 | Each survivor: 2.5 for the routes, 2.5 to install suffixes, 3.5 to start epochs, and two hops |
| Clients have the routes | 45 | 53-100 | See the second row below |
| Stalled reads end: 50%, 90% | 50 | 81, 98 | |
| Stalled trades end: 50%, 90% | 55 | 96, 117 | Two more round trips, through the backlog |

A kill's verdict takes 10 ms, so it made at most one trade late in the three runs with spare CPU time and these bucket counts.

## What it cost, and what changed

Only the first change has a gain of its own that was measured. The others have the cost that they address.

| Cost | Evidence | Change |
| --- | --- | --- |
| Half of the survivors got all new primaries, because each pair had one direction | 2,458 and 1,639 primaries | Pairs alternate after 32 buckets: 2,064 and 2,032. Every partner then also awaits answers, so the [reverted ping](failover-bytes.md#detection) is not needed |
| A node sent 256 KiB of map replies in each iteration, or 10 deltas, and encoded them again after each batch of activations | Clients applied deltas from 53 to 100 ms | 2 MiB, and a reply that was current when the request became due |
| Each client polled two nodes, and got the delta twice | TCP sends were 20% of the survivors' time in the takeover | One poll and a ping, if the delta exceeds a datagram |
| A node of eight has about 4,096 routes, the limit of one swap | 6,554 routes took 15-28 ms on one control core, and 3,277 took 9 on two | 8,192 packed routes |
| Images took about 20% of the survivors' time, also while those had a backlog | Single reads took up to 1 s for 1.6 s after a pause | `CopyPacer` on both ends, and `CopyPause` from the target |
| Each installed image caused a swap, and a map change in every node | A control core at 100% throughout a repair | One swap in 50 ms |
| Suffixes were counted every 10 ms, over all buckets | 1.9% of the samples | Only when a limit may be near |
| A returned node was not refilled when the next one failed | 7,706 copies on that one, against a mean of 6,554 | Bursts double while they are installed promptly. A base's suffix may be half of the image. Returns of 3,277 buckets then took about 1 s |
| After a partition, clients' old channels were still in their backoff | Reads of up to 160 ms for 0.5 s, mostly at the returned node | A silent channel to a node that is down or returns is dropped. Only the simulator confirms the fix, and returns still stall at times; see below |

## Results

| 95,000 ops/s, one run each, in turn | Late trades | Kill | Pause | Partition |
| --- | --- | --- | --- | --- |
| c9192ee | 2.74% | 126 | 5,211 | 10,302 |
| bbe640d | 1.27% | 4,928 | 774 | 1,542 |

The machine was slower then than for the timeline, and these nodes were at their capacity. The new program's 4,737 late trades from 2.7 to 7.8 s after the kill were not traced.
With the machine less busy, two intermediate builds had 0.045% at 100,000 ops/s and 0.035% at 95,000, nearly all in the first 100 ms of a pause or partition. The starting commit had 0.018% at 70,000.
While the host stole 18% of the CPU time, bbe640d had 45%. Three alternating runs of each program were not completed.

The reference run of 4d5ec88's changes, with four faults in 60 s, three times. **The host stole 26-43% of the CPU time that the machine asked for**, and four of the six phases were stalled for most of their time. Every audit was exact.

| Offered ops/s | Late trades | Kill, pause, partition and empty disk in the best run |
| --- | --- | --- |
| 150,000 | 21%, 61%, 0.98% | 4,206, 6,400, 3,005, 4,001; 70% of them in the takeover |
| 200,000 | 98%, 25%, 30% | 247,988, 155,865, 42,352, 67,959 |

The same program again, for 56 s, on a host that stole 9% in the first run and nothing in the others. Every audit was exact. No older program ran beside it, and it also has
other changes to the data path and the admission. 100,000 ops/s was not run.

| Offered ops/s | Late trades | Kill | Pause | Partition | Empty disk |
| --- | --- | --- | --- | --- | --- |
| 150,000 | 1.10%, 1.23%, 1.55% | 488, 519, 15,821 | 9,495, 605, 2,429 | 3,439, 15,408, 461 | 4,913, 4,142, 2,827 |
| Of those, in the first 0.3 s | | 481, 503, 163 | 6,711, 605, 2,429 | 2,998, 840, 460 | 4,227, 3,802, 908 |
| 200,000 | 12.2%, 7.9%, 14.1% | 56,985, 1,242, 7,419 | 66,432, 34,382, 103,774 | 73,383, 9,884, 112,091 | 59,321, 129,528, 89,659 |

At 200,000 the survivors mostly stayed overloaded for seconds. At 150,000 the best takeover made 163 trades late, where the goal allows 45. **Two of the nine returns stalled the cluster for 0.7-0.9 s**, with 14,000 late trades each.
They were not traced. The larger bursts may flood the shared disk, but one run also had 4,480 late trades before any fault.

Five nodes with 3.2 GB each on one disk, at 5,000 ops/s: after a kill all four survivors sent and received at once, and finished together after 9.3 s. That is 350 MB/s. Their cores were the limit,
not the network or the disk: 22% user, 38% kernel, 22% stolen and 18% idle or waiting for the disk.

## What failed

| Attempt | Result |
| --- | --- |
| One poll for every map | `ScriptsCommitNearlyAsOftenAsOneCallerAndNoneStarves` got 324, 95 and 222 commits from 48 callers in three variants, against 470, and calls timed out. I know of no mechanism but the shifted timing, so **contending scripts probably have a collapse that the test's one seed misses**. Other seeds confirmed it, and [a longer backoff](overlapping-writes.md#scripts-in-several-queues) removed it. Small maps keep two polls, which cost no more than a ping |
| Pairs that alternate from the second, fourth or tenth bucket | Scenarios with 28 buckets failed, and 400 nodes got 14 partner hosts after doubling instead of 12. So clusters above about 100 nodes keep one direction |
| Counting suffixes as if they grew by at most 512 MB/s | The simulator exceeded a limit by 1%. The bound is now 4 GB/s |
| Tell clients only that a node is down, and let rejections carry the routes | Rejected by arithmetic: a client would meet nine wrong routes in 100 ms, which cost four times one delta |
| One poll for all clients that share a map | Not built: only the benchmark shares maps |

## The second timeline, and the stalls at returns

Temporary trace points wrote each phase to one file. All figures here are from a shared machine: five pinned nodes, 10,240 buckets (so a node has 4,096 copies, as one of eight does), 2M accounts,
620 clients on 20 threads, and logs in memory unless stated. A survivor takes over 1,024 buckets there, against 585 among eight nodes.
The one timeline on eight nodes is useless: the virtual CPUs waited 760-990 s for their host in each run, and 100,000 ops/s had collapsed before the first fault.

0f132aa3 and b69c3a37 ran alternately, three times each, at 60,000 ops/s and without profile-guided builds. The newer one also has other changes to the data path and the admission. Every audit was exact.
The times are in ms after the fault, as the median of the three runs. The least of a silent fault is 30 ms, one swap of 3 ms and a few hops and syncs.

| | Least | Pause, before | Pause, after | Empty disk, before | Empty disk, after |
| --- | --- | --- | --- | --- | --- |
| Verdict | 30; 0 | 40 | 33 | 11 | 11 |
| The swap is sent | +1 | 46 | 40 | 18 | 21 |
| Stored | +3 | 53 | 48 | 23 | 33 |
| The first node has the routes | +0.2 | 58 | 51 | 27 | 35 |
| Half of the clients have them; 90% | +1 | 69; 85 | 66; **105** | 35; 41 | 43; 49 |
| Half of the buckets serve | +2 | 89 | 73 | 45 | 52 |
| Half of the reads and writes of the first 15 ms have ended | +1 | 110 | 93 | 58 | 59 |
| Half of those trades; 90% | +2 | 122; 140 | 95; 130 | 63; 74 | 63; 71 |
| Half of the images are installed; all | | 1,700; 3,100 | 1,600; 3,000 | 900; 1,800 | 900; 1,600 |

| Late trades | All, % | Pause | Partition | Empty disk | Kill |
| --- | --- | --- | --- | --- | --- |
| 0f132aa3 | 0.087, 0.174, 0.102 | 242, 538, 225 | 36, 23, 104 | 0, 0, 0 | 2, 1, 1 |
| b69c3a37 | 0.071, 0.055, 0.030 | 228, 96, 86 | 0, 37, 9 | 0, 1, 0 | 0, **43**, 1 |

These runs had a fault every 7 s, where the reference run has one every 15 s. Trades on hot keys were 6-28% of the late ones wherever more than ten were late, and 10% of all, so their queues are not the cause.
Later, on a quieter machine, b69c3a37 had 0.012% and 0.016% at 85,000 ops/s, with a partition or pause every 6 s; the first of these runs had the admission's change turned off.
**The goal of 0.01% is not shown, and none of this is confirmed on eight nodes.**

### The stalls at returns

They came from admission control, not from the disk. At 80,000 ops/s a return made 768 trades late within 0.8 s, and 0.16 s into that stall a node had cut its clients' rate: its sustained rate was 14,000
requests/s, and it was getting 33,000. A node that regains its primaries within a second looks like a surge, for which 20 ms of a queue delay of 8 ms suffice. The cut goes to the old rate, and takes most of a second to undo.
In the same run a takeover's backlog caused a cut from 49,000 to 36,000, and the late trades lasted for 1.4 s. The stalls on eight nodes had the same length, but were not traced themselves.

For 400 ms after a node has gained a primary, it now detects no surge, and an overload needs 200 ms of congestion instead of 60. So a real overload is still limited, also while buckets keep moving.

### The changes

| Change | Its own gain | Its cost |
| --- | --- | --- |
| A silence counts from the first unanswered batch, not from the ping 8 ms later | The verdict on a pause after 33, 33, 33 ms instead of 40, 40, 39 | A stall of 31-38 ms now causes a failover. No scenario changed its result |
| No surge after a gain of primaries | One pair of runs at 80,000 ops/s: 0.59% late and no cut, against 1.36% and two cuts. The return made 2 trades late instead of 768. A second pair, on a quieter machine, had no cut in either run | An overload right after a failover is limited up to 180 ms later |
| Arrays instead of B-trees in the planner, and no update of an unchanged pair | **None that the noise of 4-17 ms from verdict to swap shows.** B-trees had a fifth of the controller's samples | About 100 bytes for each bucket |
| A copy's result no longer scans all copies that await a sync, nor a single route all long polls | Not measured alone. The first scan dominated 14 ms of one survivor whose own sync was slow | |
| The prefaulter lets a burst of 8 MiB end before it adds pages | Not measured alone. It had taken 7-11 ms of two survivors' cores in one takeover, and is absent from the one that I drew afterwards | The first 8 MiB of a longer growth shorten its lead |
| A client's delta omits consecutive versions and repeated epochs | 2 bytes for each route instead of 6. The time was not measured alone; the replies had taken about 8 ms of each survivor | See below |

The smaller delta fits into datagrams. In the first failover of each run, a tenth of the client threads then applied it 20-65 ms later than before, after loop iterations of 15-43 ms. Later failovers mostly did not show that.
My guess is the first touch of the receive buffers. It is not traced, and the first failover still made fewer trades late than before.

The pacing of images and the cost of log-only buckets are unchanged.

### What failed

| Attempt | Result |
| --- | --- |
| A sorted array for the buckets of a pair, 3314c9ca | Reverted in b69c3a37 before it was measured alone: with 262,144 buckets on three nodes a failover would be quadratic |
| My guess that the larger bursts of a return flood the disk | Four returns with logs on the disk, at 30,000 ops/s, made no trade late |
| Holding activations back for 50 ms | Not built. They cost a survivor 3-4 ms during its backlog, but a write that meets a lock of an inactive home is refused |

## What stands in the way

1. Spare capacity. In every run in which the survivors were saturated, the late trades lasted for seconds, whatever the takeover did.
2. Detection and the swap take 40-47 of the 100 ms. After that a survivor is bound by its core: 4 ms for the routes, 5 to install suffixes, 6 to start epochs, and the clients' deltas. Its loop iterations then take
   10-14 ms, and each hop of a stalled trade waits for one. The profile of that work is flat, and mostly cache misses on each bucket and route.
3. A primary could send its first batch behind the suffix, instead of awaiting the result: about 5 ms. It needs a change of the model.
4. In the starved run on eight nodes, the nodes' profile had datagrams before the first fault and mostly TCP after it. A stream falls back after 130 ms without an acknowledgement, and returns only after a probe of at most 50 ms,
   at intervals that double up to 16 s. That may sustain an overload. It was seen only there, and not tested.
5. Slower images widen the window for a second failure, after which a base must send a whole image before its bucket serves. In the run with 18% steal, a repair was half done after 6 s.
