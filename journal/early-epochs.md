# Serving before the activation

## Problem

With [log-only backups](log-only-failover.md), writes resumed 61 ms after a kill on 40 machines, against
a target of 50. The verdict took 20 ms, and the way from there to the activation 36 ms: a swap in etcd,
the route to the survivor, the suffix and its answer, a report, a second swap, and the route again. The
sources do not finish together, so the second swap often waits for another that is in flight.

## Options

| Option | Critical path after the verdict | Price | Verdict |
| --- | --- | --- | --- |
| Two swaps (`0b2669c`) | Swap, 5 hops, 1.5 swaps | | Built and measured: 36 ms |
| Send the suffix on a hint, and store only the activation | 5 hops, 1.5 swaps | The marker cannot be written before its epoch is stored, so the choice between restarted holders needs a stored position. Clients learn the route last | Not built |
| Reserve an epoch for each member in advance | The same | Nodes act on routes that are not stored, beside the map | Not built |
| **Store only the first swap before serving** | Swap, 3 hops | The controller no longer knows whether an epoch has served | Built |

The last is the shortest, and clients learn the new primary while the suffix is on its way.

## What the uncertainty costs

The route names the *early backup* C, and its first holder is the survivor B. Until some activation is
stored, C may have acknowledged writes. My first plan was to ask C whether the epoch had served, and to
activate it or to discard it. No question is needed: any source other than B takes whatever C has, as
in the recovery from a lost survivor. If C has nothing, the epoch never served, and C has now fenced it.

| B | C | Source |
| --- | --- | --- |
| Unchanged | Any | B |
| Anything else | Up, on a disk that checks out | The usual one, after it has taken C's entries |
| Anything else | Down | None until C returns or is removed |
| Restarted, on a disk that checks out | Lost | B |

The third row is the price: for about 20 ms after the first swap, a failure of both B and C stops a
bucket that A could have served.

Two cases were not in my first sketch.

- **C may be complete.** A later epoch can send C an image and then never be activated. C then has the
  early writes and no suffix, so it sends its image. The model needs four epochs to show the loss.
- **A second newcomer must wait.** The route records one early backup. If C fails, its successor serves
  only after an activation, and B must offer the same base, so an early epoch leaves B's stable position
  alone.

## Checks

| Nodes | Epochs | Writes | Restarts | States | Result |
| --- | --- | --- | --- | --- | --- |
| 3 | 3 | 1 | 1 | 3.0M | No violation; runs in CI |
| 4 | 3 | 1 | 1 | 40M | No violation (hash compaction) |
| 3 | 3 | 2 | 2 | 83M | No violation (hash compaction) |
| 3 | 4 | 1 | 1 | 154M | No violation (hash compaction) |

The first 1,000 seeds had 38,706 early epochs and no failure.

## Result

On 40 machines at 1,500 ops/s per node, writes resumed 55 to 61 ms after a kill with two swaps, and
35 ms after it with early epochs. [Scaling](../docs/scaling.md) has the current figures.
