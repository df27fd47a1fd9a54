# A drain gets the healthy source of its move excluded as slow (O10, O18)

State: the exclusion is fixed. **Open:** at 20 Mbit/s or less, a copy can still get its source evicted.

**Found by** an independent test of the core.

**How it showed.** Three nodes with default settings and links of 160 Mbit/s held one bucket of 90 MB, which got
70 small writes per second. During `admin drain` of its backup, with no fault, the controller excluded the primary
as slow, at a delay of 16.5 ms. The draining node became the primary, the health was `degraded`, and the drain had
no target left. It timed out after the 18 s that it was given; an exclusion lasts 150 s. That happened in 4 of 4
runs, in 0 of 2 without the drain, and in 2 of 2 at commit 1bfedc5. At 240 Mbit/s each build showed it in 1 of 2.

The script `demoted-node-stays-primary` shows the same after a failover, at 10 Mbit/s. It failed in 4 of 6 runs. In some the
survivor was excluded; in the others each hop waited behind 130 to 165 KB of images, and a write ran out of time.

**Cause.** The windows of copies have fixed minimums, of 128 KiB and, for an overdue image, 384 KiB. On a slow link
those are long queues, and the controller counted that delay against the source.

**Fix.**

- The source measures the rate at which its chunks are acknowledged, and reports how long those in flight will take. Polls
  that find everything acknowledged can only raise that rate, so a stalling node on a fast link gets no excuse.
- The score ignores twice that time, and a verdict on a silent node waits for it, up to 300 ms.
- A copy that no request waits for queues at most 25 ms or two chunks. For an overdue image that limit grows by 31 ms per
  second, so it still gets its share of a link that requests fill.

| Drain of 90 MB, one run each | 240 and 160 Mbit/s | 80 Mbit/s | 20 Mbit/s |
| --- | --- | --- | --- |
| Before | Excluded | Writes unknown | Writes unknown |
| Overdue images unlimited, and no wait before a verdict | No failover | Evicted | Writes unknown |
| The whole fix | No failover | No failover | Evicted, but no write failed |

The script passed 9 of 9 runs. Its slowest write took 0.16 to 0.27 s, and 0.47 to 1.7 s before.

**Cost.** A source that fails silently while its link is full is detected up to 300 ms later. A node whose link is itself
the fault, or whose target reads slowly, may be scored only once its copies have ended.

**Open.** The first window of a copy is sent before any rate is known, and at 20 Mbit/s it outlasts the failure timeout.
A channel's background copies now start with a window of 16 KiB, which grows by a 16th of the acknowledged bytes, because
[an earlier ping](../failover-bytes.md#detection) made the scenario at 20 Mbit/s fail too. At 10 Mbit/s that ends the wrong verdict at the start, but the source is
then excluded for heartbeats of 18-23 ms. With a growth of a quarter, one of those two scenarios passed. A `--failure-timeout-ms` above the time of 128 KiB should avoid it.

**Tests.** `test_drain_does_not_exclude_the_source_of_its_move` and `SlowLinkCopyScenario` fail without the fix. The two
scenarios at 10 Mbit/s are the expected failures.
