# The deterministic simulator

The problem: a half-applied trade needs several faults within one round trip of each other. Real
processes reach such a state rarely and never twice. The simulator has to reach it often, replay
it, and be able to fail. [docs/simulator.md](../docs/simulator.md) is the manual, and
[bugs-simulator.md](bugs/bugs-simulator.md) lists what it found.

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

**Fix the order of images in the simulator only.** See "Bucket images were not reproducible" in the
bug list.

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

## Updates, unconfirmed reads and provisional versions

The second audit found two wrong answers of `Client::Update` by reading, after 100,000 clean seeds.
The workload had only a hand-written retry of one version check. It now runs `OptimisticUpdate`, the
class behind `Client::Update`, and the checker has three more rules:

- A successful unconfirmed read is a read whose interval starts at the beginning of time. So it may
  be stale, but its value must be a committed one. Its failure keeps the real interval.
- A version check carries the value that its caller received with that version. If the call commits,
  that is a read of the value. Without it, a commit that was computed from a lost write looks valid.
- A provisional failure is not a read. Its value must be one that some call tried to write, the same
  for each report of that version, and it must be the input of a retry.

| In 300 seeds | Before | With updates in up to 60% of the calls |
| --- | --- | --- |
| Waits for a reservation | 172 | 1,604 |
| Retries that reused their votes | 1,411 | 7,514 |
| Retries that could not | 322 | 2,906 |

Five more planted bugs test the rules; the last two restore the audit's findings.

| Bug | Failing seeds | Finding |
| --- | --- | --- |
| `reuse_changed_votes` | 6 of 19 | Failed write visible |
| `unconfirmed_uncommitted_read` | 4 of 71 | Failed write visible, duplicate write or cycle |
| `provisional_ignores_epoch` | 6 of 2,772 | Divergent values |
| `provisional_final_result` | 6 of 14 | Provisional result |
| `unconfirmed_failure` | 6 of 1,818 | Dependency cycle |

`unconfirmed_uncommitted_read` fails only 5 of 1,200 seeds since the reads of an update are
[provisional](reservations.md#provisional-reads), because fewer reads reach its code.

`provisional_ignores_epoch` first passed 3,000 seeds. It needs a lost write, another write of that key
at the same index in the next epoch, and a retry that arrives just then. Two changes exposed it:

| Workload | Failing seeds |
| --- | --- |
| Updates that read first and retry at once | 0 of 3,000 |
| Also a delayed retry, sent when a commit reports the index of a provisional value | 1 of 3,000 |
| Also updates from cached versions, and seeds with 95% updates | 6 of 2,772 |

A primary that is cut from its backup holds back reads, so an update that reads first never reaches
it in the only period in which provisional values get lost. `unconfirmed_failure` rose from 3 of
2,387 to 4 of 1,447 with seeds in which most calls are unconfirmed reads.

## Large buckets

When images, compaction and digests began to work in slices, thousands of seeds still passed. Line
coverage of 600 seeds (`--coverage`, with `__gcov_dump` before the worker's `_exit`) showed why: every
bucket held a few kilobytes, so no seed deferred a record behind a staged image, abandoned a staged
batch, split a shard or ran `verify` at all.

Some seeds now grow one bucket with calls of up to 256 keys, which the history checker treats like
any others, and compare copies throughout. 300 such seeds reached all of those lines. One costs about
five times an ordinary seed, so they are 6%. Dropping the deferred records, as a trial, failed 4 of
1,555 seeds of that mix.

One mutation passed 3,000 seeds: a backup that confirms every epoch to a client. It needs a client
that reaches both replaced members with an old map, and a node's first reply corrects the map.
`ParallelConfirmationScenario.ReplacedPrimaryServesNoStaleRead` catches it.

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
| d34a358 | 3,000,000-3,014,999 | Not counted | 1 | Not measured |
| Five commits up to 1d486e3 | 79,000 from 4,000,000 on | Not counted | 0 | Not measured |

`bugs-simulator.md` has each failure. None lost data or broke serializability. Each larger run found
rarer ones, so more seeds would probably find more.

Under ASan and UBSan, 1,000 seeds passed on c4e726d, with a large bucket in 40% of them.

The profile is flat (the largest item is `memmove`, at 5%), so the simulator was not tuned.

A scripted scenario can stop testing its subject without a change to itself. When clients began to
probe a node before their first write, "drop the next reply" dropped the probe's reply. Scenarios
now select the write by its content.
