# A drain gets the healthy source of its move excluded as slow (O10, O18)

State: open. No fix was attempted, for lack of time.

**Found by** an independent test of the core.

**How it showed.** Three nodes with default settings and links of 160 Mbit/s held one bucket of 90 MB, which got
70 small writes per second. During `admin drain` of its backup, with no fault, the controller excluded the primary
as slow, at a delay of 16.5 ms. The draining node became the primary, the health was `degraded`, and the drain had
no target left. It timed out after the 18 s that it was given; an exclusion lasts 150 s. That happened in 4 of 4
runs, in 0 of 2 without the drain, and in 2 of 2 at commit 1bfedc5. At 240 Mbit/s each build showed it in 1 of 2.

**Cause**, from the code. `ChoosePace` makes an image urgent after half the copy timeout, or above 4 MiB of
backlog. The urgent window queues on the source's link, and the node's score counts that delay against the source.

**Fix idea.** Discount the delay that a node's own urgent window explains (its bytes divided by the measured
rate) when scoring it. Ignoring all delays during a copy would hide a node that is really slow. Alternatively,
size a move's urgent window from the measured rate, without the fixed minimum.

**Test.** The expected failure is `test_drain_does_not_exclude_the_source_of_its_move`. It failed in 4 of 4 runs.
