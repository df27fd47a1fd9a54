# Bottleneck: freed memory freezes a virtual machine

## Problem

In one run on 32 nodes, about 40 times a minute, one machine answered nobody for 100-200 ms. Its
virtual CPUs ran, its syncs were quick, and reads that need no backup waited too. I suspected
compaction, which had just begun, and then the removal of segments.

The times gave it away. On each machine the freezes came 2.1 s apart, such as at 24.8, 27.0 and
29.1 s. Linux reports free pages to a balloon device every 2 s. A monitor of that device's
interrupts then matched the freezes of the next run. The hypervisor seems to release the pages on
the thread that also moves packets.

| Who freed the memory | Effect |
| --- | --- |
| The experiment, by moving every log out of `tmpfs` and restarting every node | The 40 freezes per minute |
| A restarted node. Replay left 1.3 GB of log in the page cache, which was freed when those segments were reused 13-23 s later | Freezes of up to 300 ms. After one kill they slowed 3,020 reads and writes, and after two others they got the node evicted |

## Fix

Recovery drops each segment from the page cache right after reading it (`1a4bd02`), so the cache
never grows. In the next three runs, with 19 kills and restarts, no restarted node was evicted.

Turning the reporting off in the guest would hide the problem, but that is the host's way to reclaim
memory, and not a setting that pairkv can expect.
