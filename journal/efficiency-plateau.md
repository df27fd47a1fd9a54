# The efficiency plateau

## Problem

Version 0.1.2 reached 1.6 to 1.96 times the operations per server CPU-second of synced Valkey, and
the goal is 2. [Small hashes](small-hashes.md) were the one large item in the profiles. This entry has
the other attempts.

## Where the time is

Inclusive shares of six nodes, with versioned trades and 100 B values; one profile each, on a loaded
machine. 6% and 12% of the samples had no complete call stack.

| | 128 concurrent | 2,048 concurrent |
| --- | --- | --- |
| Sending | 47% | 18% |
| Receiving and polling | 13% | 9% |
| Submitting log writes, and zero-filling new segments | 8% | 8% |
| Prefetching, which includes most cache misses | 7% | 13% |
| Requests and peer messages | 14% | 35% |
| Of those, applying batches on the backup | 4% | 7% |

The nodes are over 95% busy at both concurrencies, and so are the clients, yet neither is the
bottleneck. A closed loop's rate is its concurrency divided by its latency. Time that a node saves goes
into more loop iterations with fewer messages in each packet, so a saving returns only in part.

## Attempts

Each variant ran beside its parent on a loaded machine, for 3 s. A cell has the change in operations
per server CPU-second for every pair. Equal binaries differ by up to 5%.

| Attempt | At 128, % | At 2,048, % | Why it was not kept |
| --- | --- | --- | --- |
| Poll the UDP socket outside epoll, so that a sender runs no callback for a receiver that is awake (`ff13f1c`) | +2, +2 | 0 | A second way to wait, for 2% |
| One prefetch for all datagrams of a `recvmmsg` (`ff13f1c`) | +2, +1, +1 | -1, -5, +3 | A call through four layers, for 1% |
| Clients spin for 60 us before they sleep | +3, +7 | +4, +2 | Only on loopback does the server pay for waking a client. It moves cost to the clients, and would flatter the benchmark |
| Profile-guided and link-time optimization | +2, +3 | +11, +5 | Every build would need a running cluster and a second compilation |
| Decode a varint from one 8-byte load | +3, 0, -2 | +2, -2, +2 | No gain |
| Prefetch for prepare entries and one-round outcomes | -3, -2, +3 | -4, -1, -2 | No gain |
| One-round commits at any load | | 0, +1 | The kernel's time fell by 0.9 us per operation, and user time rose by as much |
| The same with two partners | | -1, +1 | The same, by up to 1.4 us |
| Reads never wait for other keys' commits (an unsafe upper bound) | -1 | +2 | A committed index for each key would gain nothing |
| That, with 2,048 buckets | -2 | -5, +3 | Nor would a map that fits the cache |
| Clients poll at most every 150; 300; 600 us | +7; +2; -17 | -11 at 600 us | Not repeatable, as in [rounds](rounds.md) |
| `--partners 2`; `--partners 1` | +9, +6; +16, +13 | +6, -9; -6, +5 | See below |

`ff13f1c` also alternated with its parent on an idle machine. One binary gave 24,000 to 46,000 there,
as the host's load changed, so those runs could not resolve it.

## Partners

With `--partners 1`, six nodes form three fixed pairs, as Valkey's do. A node then sends one batch and
one acknowledgement where it sent up to five of each, which was the largest gain at 128. An
[earlier test](roofline.md) had missed it in the noise of runs in turn. Five later runs in turn on an
idle machine gave -2% for versioned and +10% for guarded trades. It is not the default, because
one source then copies all of a failed node's data, and the late-trade ratio comes first.
