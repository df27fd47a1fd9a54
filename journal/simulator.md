# The deterministic simulator

The problem: a half-applied trade needs several faults within one round trip of each other. Real
processes reach such a state rarely and never twice. The simulator has to reach it often, replay
it, and be able to fail. [docs/testing.md](../docs/testing.md) is the manual, and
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

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### One run

1. The seed chooses 3-7 nodes (some on shared hosts), 1-3 controllers, 2-4 clients that are also RESP
   gateways, 2-32 buckets, latencies, TCP window sizes, and the settings of the programs.
2. The chaos workload runs for 3-14 s of virtual time under one fault profile, with
   0-95% `Client::Update` and 0-70% unconfirmed reads. In a quarter of the seeds, half of its calls use
   RESP. One seed in ten runs ten times as long, with a tenth of the load. In 6% of the seeds one
   bucket grows to megabytes and up to 20,000 keys. Background checks run beside it.
3. Every fault is undone. Within 15 s every bucket must serve.
4. The load stops, and every key is read.
5. The history checker must find no anomaly.
6. Within 30 s the cluster must converge: every node is up and has the current map and format; every bucket
   has exactly two copies, equal and on different hosts; no move, lock, outcome record or result
   record remains.

| Profile | Seeds | Faults | Extra checks |
| --- | --- | --- | --- |
| None | 4% | | No call is unavailable or unknown. No conflict with a call that has returned |
| Single | 10% | One node at a time, once lost copies are replaced | Only calls that overlap the 2 s after a fault or repair may fail |
| Overlapping | 78% | Any. A disk loses data only after the previous loss is repaired | |
| Data loss | 8% | Any, and any number of empty disks and of pairs restored from recent file copies | A bucket that `status` reports as lost may refuse, but not answer wrongly. After step 5 its recovery is forced. No version may then repeat or decrease, and a workload on new keys must pass steps 4-6 |

### Settings

| Seeds | Settings |
| --- | --- |
| 15% | The product's defaults |
| The others | Random timeouts, partner counts, commit paths and RESP merging. Log segments are small enough to be compacted within seconds. A fifth of these clusters start at format version 4, and about half of those raise it during the faults |
| Half of those with overlapping faults or data loss | Each program also draws its own `Tuning`. Every answer must still be right, and steps 3, 4 and 6 may take four times as long |

To randomize a new field of `Tuning`, list it in the `RandomizeParameters` of its header in `src/policy`.

### Background checks

| Seeds | Load | Must hold |
| --- | --- | --- |
| 36% | Reads and writes of four keys through every client, in an open loop | No version is older than one returned before the call |
| 30% | The comparison of `pairkv verify` | The copies are equal |
| 18% | RESP pipelines of up to 6,000 increments, reads and `MULTI` blocks | They apply in order and at most once. An `-UNKNOWN` write never applies after a later one. No later one succeeds at all, unless the path to the gateway was cut or delayed |
| 17% | Backups into one directory, from a process that is paused, delayed and interrupted, beside transactions that append to ledgers. The profiles None and Single use the default `--max-hold-ms` | Each backup is a consistent cut, and stays readable |
| 14% | `Client::Update` of keys that other calls turn into hashes | It replaces only the string that its function saw |

### Faults

Each seed enables a random subset. A fault lasts between 1 ms and 15 s. Half of them wait for the
next frame of a random type, may hold or drop that frame, and then hit its sender or receiver.

| Target | Faults |
| --- | --- |
| Process | Kill; an immediate restart; pause, with or without a frozen clock; a step of the wall clock. A killed client's calls count as unknown |
| Power | One host, a pair, or the whole cluster with its controllers. Peers get no reset |
| Network | Two-way and one-way partitions of a host, a pair, a node with a client, a client from one or two nodes, a node with all clients, the control links, a random split or random links (not transitive); resets that lose data in flight; delays of up to 2 s; lost, duplicated and reordered datagrams |
| Disk | Unfinished writes lost or torn by sector at every crash; slow, stalled, full and failing disks; an empty disk, a rolled-back device, a restored file copy, a corrupt byte |
| Zone | Half of the seeds have two or three. One loses power, is cut off with or without etcd, loses another, or has slow disks |
| etcd | No quorum; stale and empty reads; swaps that fail and are applied up to 5 s later, or after an outage |
| Operator | Add, drain, undrain and remove a node; start a successor beside a partitioned process |

Some faults are sequences, since independent faults would rarely have their timing.

| Sequence | Steps |
| --- | --- |
| `restart_behind_stale_node` | At a frame between two nodes, one restarts at once. The other is cut from the controllers, and then often loses its disk |
| `restart_with_lazy_entry` | The same for a backup that has just acknowledged an entry without syncing it |
| `fault_after_failover` | A node stops. From 0.1 ms to 3 s after a bucket's next epoch or its activation, the survivor, the new member or that node stops, restarts or loses its disk |
| `restart_pair_of_early_epoch` | A node stops, and so do etcd and the active controller before the activation. Both members of the early epoch then restart, one with an old, empty or corrupt disk |
| `flap` | A node stops and resumes 3-12 times, for 5 ms to 1 s each |
| `lose_bucket_after_failover` | Only with data loss: a primary is replaced with uncommitted entries, and both new holders lose their disks |

Three quarters of the seeds run the datagram transport. Seeds with random settings
also send short frames in fragments, and poll late.

Not simulated: the system calls of the event loop, TLS, the etcd client, and CPU time. A callback takes none,
except in the overload scenarios, which charge each byte of input.

### Tests

| Executable | Content |
| --- | --- |
| `simulation_environment_test` | The simulated network, disk and etcd themselves |
| `simulation_seeds_test` | Seeds 1-1,500, which must also reach the rare recovery paths; determinism within a process and across two; with the `planted` preset, that each planted bug is caught |
| `simulation_scenarios_test` | The scripted scenarios below. `PAIRKV_TRACE=1` prints their traces. With the `planted` preset, each `OneRoundScenario` must also fail with the planted bug of its rule |

Scenarios use the product's default commit, or `kTwoRounds` if they test the commit that the home
coordinates. They end with steps 3-6, except the one that destroys both copies.

These are the main ones:

| Test | Scenario | Expected |
| --- | --- | --- |
| `Row01` | Kill or pause each role at each step of a trade on three buckets | All or nothing; no lock after 3 s |
| `Row02` | Resume a replaced primary that has reads queued, also with a frozen clock | No stale read |
| `Row03` | Deliver a backup's confirmation after a failover and a write | It confirms no later read |
| `Row04` | Restart only a node whose copy is outdated | The bucket refuses |
| `Row05` | Cut a primary from its backup in each direction, then fail over | A value once read stays |
| `Row06` | Restart a primary at once with an empty or old disk | It catches up first |
| `Row07` | Cut power to a pair or the cluster during a write; corrupt one log or both | Recovery, or a refusal |
| `Row08` | Deliver "copy complete" after the target was wiped | Rejected |
| `Row09` | Resend an increment after two failovers, or while the first is in flight | One increment, one result |
| `Row10` | Resend a committed write whose key is locked again | The first result or unknown |
| `Row11` | Deliver a prepare after its abort and clean-up | No lasting lock |
| `Row12` | Drop a commit message and kill its receiver | New values only |
| `Row13` | Lose a node while 5% or 50% of trades use 100 keys on other nodes | Trades that avoid it stay under 100 ms |
| `Row14` | Fill, stall or fail a disk | The node is replaced |
| `Row15` | Lose the controllers or etcd, and then a node | Healthy pairs serve; only that node is evicted |
| `OneRoundScenario` | One for each rule of the one-round commit: late prepares, lost replies and commits, and replaced primaries that are asked, told or read | The trade applies once; no stale read |
| `OneRoundFaultScenario` | As `Row01`, in one round | The trade applies once; no lock after 3 s |
| `LogOnlyScenario`, `EarlyEpochScenario`, `InterruptedRecoveryScenario` | A second failure during a failover, and the return of the failed node | No acknowledged write is lost |
| `ScriptRoleFaultScenario`, `ScriptFaultScenario` | As `Row01`, for a script that writes a random value; replace or lose its home | One run's value in all keys or in none; no stale reply |
| `LazyCommitScenario` | Restart a backup that has acknowledged a commit entry from memory, then lose its primary's disk | All or nothing |
| `ReadReceiptScenario` | Stall a disk during a write on the read's link, also after a failover | Only a committed, current value is read before the sync |
| `PartialVoteScenario` | Hold or drop a participant's batch or acknowledgement; fail each role at each step | All or nothing; no stale read. Two of them must fail with a planted bug |
| `FailoverSearchScenario` | 100 seeds of up to 43 faults that follow the steps of one bucket's failovers, and one lost disk. `--gtest_random_seed` selects others | The bucket serves again, with every acknowledged write |
| `BackupScenario` | Delay one node's snapshot within and past the hold; replace or kill a primary | No effect without its cause; only the failed node's buckets are read again. Each rule has a planted bug |
| `RestoreScenario`, `DiskRecoveryScenario` | 40 seeds each: interrupt a restore under faults; kill all nodes, and omit up to two disks | The restore equals the backup and repeats no version; the disks give every acknowledged write |
| `OutcomeQueryScenario` | Delay a vote; fail a paused home over after 3 s | One query; no lock 200 ms after the failover |
| `FormatUpgradeScenario` | Raise the format with a stalled disk; start a node with an empty one | No new entry before the version marker is durable |
