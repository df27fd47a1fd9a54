# Failover time on one machine

32 nodes with 200,000 accounts each at 48,000 ops/s, so a failover copies 360 MB. In version 0.1.0 the
outage was 533 ms after a kill, 824 ms after a pause and 931 ms after a partition (medians of three),
and nearly every trade was late for 200 ms.

## Roofline

All nodes share one disk. Sixteen `dd` processes write 352 MB to it, synced, in 246-317 ms on an idle
machine and in 372-441 ms on a busy one. Detection adds 6 ms to a kill and 180 ms to a pause, and the two
swaps in etcd about 20 ms. So the last bucket cannot serve before about 0.33 s and 0.5 s, even if the
disk had no commits to write. Buckets that a request waits for go first, so the outage can be shorter.

## Where the time went

| Cause | How it was found | Change | Gain by itself |
| --- | --- | --- | --- |
| 96 MB of images queued in front of every commit | 2,400 late trades per fault, where 340 touch the failed node | [Windows that follow the disk's rate](copy-flow-control.md) | 6.4% to 2.6% late, one run each on a busy machine |
| A killed process closes its sockets only after its memory is freed | A process with 435 MB took 102 ms from `SIGKILL` to the close, 6 ms in huge pages; 922 ms with 4 GB | `--huge-pages` is on by default. It also spares the targets 90,000 page faults | Controller's time for the copy after a kill: 760 and 297 ms, against 232-331 ms in four runs; and about 90 ms of detection |
| Zeros for new log segments | See the next section | [Paced zero-filling](write-ahead-log.md) | Not measured alone |

Huge pages cost a full node 8 MB (420 to 427 MB), and an empty one nothing.

## The stall after loading

Four runs had stalled before any fault. Loading fills all logs in step, so all 32 nodes created their
next 64 MiB segment at the same moment. `/proc/diskstats` showed 1.2 GB/s with about 50 requests
queued for 1.5 s, and trades took up to 620 ms. Zero-filling is now paced. That at first left half of
all commits extending their file for 3 s, so a log that outruns its spare now cuts the spare short.

## Result

`bench/run-experiments failover` on an otherwise idle 32-core virtual machine: eight runs, six of
`0fb3e2e` and two of `0130aff`. Each cell is the median and range, in ms.

| | Kill | Pause | Partition | Empty disk |
| --- | --- | --- | --- | --- |
| From the verdict to the last bucket | 243 (201-634) | 731 (326-900) | 653 (231-722) | 557 (365-1,292) |
| Worst read or plain write | 550 (243-774) | 653 (357-903) | 546 (353-792) | 457 (247-1,270) |
| Worst trade | 794 (440-1,104) | 860 (445-1,055) | 820 (401-1,391) | 513 (301-1,330) |
| Logs in memory, one run: the same three | 192, 390, 439 | 319, 444, 444 | 167, 295, 306 | 148, 118, 118 |

Reads and writes resumed within 1 s of every pause and partition. The 0.5 s after a kill is not met
in every run, and a trade exceeded 1 s in four of the sixteen pauses and partitions.

The kill's column overstates its outage. The benchmark assigns an operation to a fault by its start
time, so those that began just before the pause count for the kill. In one run with "697 ms", the worst
latency in the kill's own second was 199 ms. The empty disk is also a kill, and the last fault.

The spread follows the disk, and the host was not idle either. Its mean write latency is 0.2 ms for the first seconds, and rises to
1-4 ms once it has written 300-400 MB/s for a while; the median trade then takes 20-40 ms without any
fault. Only about 80 MB/s of that are commits. Most of the rest are zeros, since these logs are
young and reuse no segment yet.

| Zeros per written byte, and least rate per node | Median trade | Pause | Partition | Empty disk |
| --- | --- | --- | --- | --- |
| 3, 8 MB/s (kept), two runs | 22, 36 ms | 531, 824 | 385, 654 | 465, 614 |
| 1.5, 1 MB/s, three runs | 9, 16, 18 ms | 380, 438, 439 | 498, 435, 700 | 554, 506, 603 |

The slower fill helps the first faults only, and triples the writes that extend a file. Its effect
on compaction at high load was not measured, so it was not adopted.

## Ten times the data

6 nodes with 2,000,000 accounts each, at 9,000 ops/s; one kill, one run, on a busy machine.

| | 0.1.0 | Shortly after `e7130f1`, with huge pages |
| --- | --- | --- |
| Last bucket serves | 9.2 s | 3.6 s |
| Slowest operation | Calls timed out | 0.92 s; none failed |

3.55 GB in 3.6 s is the disk's rate, so the time is now linear in the data. The old run was not
profiled; the suspects are its 3.55 GB of zeros and its small pages. In the new one, a
surviving node spends 27% of its CPU time in the kernel's clearing of new pages, and 12% in `memmove`.
With that clearing [on another thread](tail-latency.md#stalls-of-the-event-loop), and on an idle
machine, the last bucket served after 2.0 s and the slowest operation took 0.43 s (one run). How much
of that is the machine was not separated.

## Open problem
With one key in 20,000 trades/s and one of 16 nodes paused, commits in 0.1.0 fell to 75% for 200 ms, as
expected, but then to 5% for 100 ms. The suspect was the client's window for the hot pair, which fills
with trades that wait for the paused participant.
