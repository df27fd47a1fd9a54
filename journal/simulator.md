# The deterministic simulator

The problem: a half-applied trade needs several faults within one round trip of each other. Real
processes reach such a state rarely and never twice. The simulator has to reach it often, replay
it, and be able to fail. [docs/simulator.md](../docs/simulator.md) is the manual, and
[bugs-simulator.md](bugs-simulator.md) lists what it found.

## Decisions

**Simulate byte streams, not messages.** Dropping and reordering single messages is simpler, but
TCP does neither, and the protocol relies on that (a resolve follows its attempt on one channel).
A message simulator would report impossible bugs and would skip framing, backpressure and
reconnects. So a connection is two streams with offsets (written, accepted, arrived, delivered,
read). "Drop this frame" means a reset at its offset, and "hold it" also holds what is behind it.

**Aim half of the faults at frames.** A prepared transaction or an image in transit lasts about a
millisecond, and faults come every 0.1 to 1 s. Half of them therefore wait for the next frame of a
random type and then hit its sender or receiver. Each seed also enables only a random subset of the
fault kinds, so that the remaining ones combine more often. The gain of each was not measured alone.

**Destroy data only within the promise.** A run must converge unless both copies of a bucket were
destroyed. So a disk loses data only when the previous loss is repaired: the controller has issued
a newer incarnation, and no route has the old one as a holder. The first condition is needed
because the controller can still activate an epoch with a target that was wiped a moment ago. The
runs that destroy both copies use only empty disks, since two old disks that lack just the last
second cannot be told from good ones.

**Fork for each seed.** A failed `PAIRKV_CHECK` aborts, and a livelock never returns. With one
process per seed both become an ordinary failure with a seed and the text of stderr.

**Sort images in the simulator only.** See the last entry of the bug list.

**Let the counters choose the next fault.** In 12,000 passing seeds, a resolve had met an expired
result once, controllers had written 5 checkpoints, and no recovery had been forced. Those runs
lasted at most 14 s. One seed in ten now runs ten times as long with a tenth of the load, some
clients have a 20 s timeout, and lost buckets are recovered by force. In the next 2,000 seeds there
were 83 checkpoints and 378 forced recoveries. Expired results stayed rare (2), so that path has a
scripted test. The overload refusals of nodes are never reached, because their limits are tens of
megabytes.

## Can it fail?

Each planted bug, with the first three seeds that caught it, counting from 1 (commit 10f0485).
No bug needed a scripted scenario.

| Bug | Seeds | First finding |
| --- | --- | --- |
| `no_read_confirmation` | 27, 129, 191 | Dependency cycle |
| `no_sealing` | 3, 14, 23 | Dependency cycle |
| `acknowledge_one_copy` | 1, 4, 5 | Wrong increment |
| `acknowledge_before_sync` | 37, 95, 215 | Dependency cycle |
| `unlock_on_timer` | 6, 7, 9 | Dependency cycle |
| `trust_restarted_node` | 4, 96, 101 | No recovery (seed 101: divergent values) |
| `drop_outcome_early` | 3, 5, 10 | Dependency cycle |
| `commit_before_decision_sync` | 15, 29, 43 | Unexplained value |
| `read_ignores_locks` | 4, 8, 9 | Dependency cycle |
| `image_omits_locks` | 1, 2, 3 | Leaked records (seed 2: dependency cycle) |
| `image_omits_results` | 1, 3, 5 | Leaked records |
| `skip_read_validation` | 3, 8, 9 | Dependency cycle |
| `resend_without_resolve` | 1, 3, 6 | Duplicate write |
| `bucket_wide_locks` | 1, 2, 3 | False conflict |

The hardest two are caught by about one seed in 70. A stale read needs a client that reaches a
replaced primary and no other node, because any other reply tells it of the newer map. A missing
sync needs both members to lose power within one disk write of an acknowledgement.

## Runs

On a 32-core machine that was running other builds and tests:

| Commit | Seeds | Calls | Failures | CPU time per seed |
| --- | --- | --- | --- | --- |
| 10f0485 | 1-20,000 | 26.0M | 0 | 0.088 s |
| e12d4a7 | 20,001-38,000 | 23.1M | 2, both the first placement that waited for a removed node | 0.084 s |
| 5940aeb | 38,001-46,000 | Not counted | 0 | Not measured |
| d6a69ee | 100,001-140,000 | Not counted | 3 | Not measured |
| 1234995 | 200,001-230,000 | Not counted | 0 | Not measured |
| 2b37b43 | 1-100,000 | Not counted | 2 | Not measured |
| 782fe4b | 1-100,000 | Not counted | 0 | Not measured |

`bugs-simulator.md` has each failure. None lost data or broke serializability. Each larger run found
rarer ones, so more seeds would probably find more.

Under ASan and UBSan, 600 seeds passed on two earlier commits.

The profile is flat (the largest item is `memmove`, at 5%), so the simulator was not tuned.

A scripted scenario can stop testing its subject without a change to itself. When clients began to
probe a node before their first write, "drop the next reply" dropped the probe's reply. Scenarios
now select the write by its content.
