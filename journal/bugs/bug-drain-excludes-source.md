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

**The first window** of a copy was sent before any rate was known, and at 20 Mbit/s it outlasted the failure timeout. A channel's background copies now start with 16 KiB.
That grows by the bytes that are acknowledged within 4 ms, and by a 16th of the others. A growth of a quarter was too fast for 10 Mbit/s, and a 16th of all bytes cost a link of 32 MB/s
a fifth of its rate. One chunk in flight gave no estimate of the queue, so the source was scored as slow; it now reports its last acknowledgement interval.

**Tests.** `test_drain_does_not_exclude_the_source_of_its_move` and `SlowLinkCopyScenario` fail without the fix. The two
scenarios at 10 Mbit/s were expected failures until the slow start.
