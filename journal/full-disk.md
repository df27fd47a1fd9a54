# A full disk

## Problem

`ENOSPC` failed the log for good. The node stayed up without serving after space had returned, and
`/livez` stayed 200, so nothing restarted it either. The simulator has full disks, but it restarts the
node when it heals one, and no test ran on a real file system that could fill.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Exit, and let the service manager restart the node | Both holders of a bucket then restart together and compare logs, in a loop while the disk is full. A cluster directory has no service manager |
| Reopen the log in the process | The same recovery, and new states in the log |
| **Repeat the failed system call every 100 ms** | The layers above see a stalled disk, which they and the simulator already handle |

Repeating is safe because each write is synchronous and rewrites all of its bytes. A failed `fsync` may
have dropped data, so that still fails the log, like any other error. `/livez` now fails exactly then. A
full disk fails only `/readyz`: a restart would not free any space.

## Result

Four nodes on 200 MiB each, filled by ordinary writes, and then enlarged: all 16,384 buckets served
0.11 s later (one run), in the same processes. The controller then took one node for slow, because of its
stall, and drained it.

Nothing refuses writes before the disk is full. Overwrites also grow the log, to five times the data, so
refusing growth would not prevent it. `PairkvDiskSpaceLow` warns instead.
