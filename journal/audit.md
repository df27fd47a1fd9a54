# Independent audit

The simulator and `pairkv chaos` share one workload and one checker, so an error in either hides
the same bug twice. The audit was written apart from the product and from both of them. It has three
parts: a black-box harness (`tests/audit`), a review of the protocol code, and probes at the
documented limits. The promises are listed in [docs/guarantees.md](../docs/guarantees.md).

All figures are from one 32-core VM with a load average of 15 to 45 from other work.

## The harness

It speaks only RESP, through its own client, which never resends. Most writes append a unique
element to up to three keys, so the final values give the order of all writes without trusting
versions. Reads, real time and pipeline order add edges to that order, and a cycle is a violation.
Smaller workloads check balances, versions, `WATCH`, expiry and disjoint keys.

| Run, on 5 nodes, with every kind of fault | Calls | Faults | Violations |
| --- | --- | --- | --- |
| 300 s, 256 buckets, seed 1, without `WATCH` and the short timeouts below | 546,479 | 82 | 0 |
| 300 s, 16,384 buckets, seed 3, commit 5fbaa32 | 899,560 | 82 | 0 |
| 120 s, 256 buckets, seed 4, commit fa68358 | 280,284 | 39 | 0 |

### Can it fail?

`test_promise_checks.py` alters one reply or final value of a valid record for each check. The
harness also ran for 15 or 30 s against real processes with the planted bugs below, selected by a
temporary change to `main`:

| Planted bug | Faults | Reported as |
| --- | --- | --- |
| No read confirmation | Partition | `real_time_order` |
| No sealing | Partition | `atomic_visibility` |
| Acknowledge one copy | Partition | `durability` |
| Unlock on a timer | Pause | `durability` |
| Trust a restarted node | Pair with an empty or old disk | `durability` and six others |
| Drop the outcome early | Kill | `durability` and four others |
| Read ignores locks; skip read validation | Kill | `atomic_visibility` |
| Image omits locks | Kill | `recovery` |
| Image omits results; resend without resolve | Kill, pause | `at_most_once` |
| Bucket-wide locks | Kill | `no_disjoint_conflicts` |
| Commit before the decision is synced | Kill, partition | **Missed** |
| Acknowledge before the sync | | Not run: it needs a power loss |

The first version also missed "no read confirmation" and "acknowledge one copy", with and without
partitions. Every session of an isolated node blocked for 2.5 s on its first remote key, so nobody
called the stale primary. One session per node now abandons a call after 30 ms, and both are found.

### Errors in the harness

Two runs failed `reply_timeout` because of the harness. The 3 s bound was not changed.

- One thread read the replies to two concurrent sends of a token in turn. When the first node was
  paused, the second reply got the same late end time. Each reply now has its own thread.
- Replies took 3.04 and 3.15 s. Calls to different nodes ended in the same millisecond, in one load
  process at a time, while the other process got its replies on time. I attributed this to Python's
  garbage collector and disabled it in the load processes. It has not recurred.

## Bugs

| Bug | Found by | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| A write returned version 30, and the key then had version 31 | Reading | Above 64 MiB of stored results, a trim entry was appended between the evaluation and the write, and took its log index | Trim after the write | `test_limits.py` |
| One `SCAN ... MATCH` took 3.7 s, and its node was evicted | Reading, then a probe | Backtracking takes pattern × key steps: 500 × 1,000 for each of 10,000 keys | A bit-parallel automaton: 0.06 s | `GlobTest` |
| One large bucket took down the whole cluster | A probe | See below | A limit on keys and fields | `test_limits.py` |

Three statements were corrected or added in the documents:

- A token's results do not count toward the 4 MiB limit; 28 MiB were stored and replayed.
- An old disk can pass as intact for as long as the controllers were down, not only for a second.
  With no controller, then one old and one empty disk, a bucket served the older value.
- A bucket that is between two epochs when the controllers stop waits for them, even if the epoch
  belongs to a planned move.

### Large buckets

Encoding, decoding and hashing an image each run in one step of the event loop. A node that does
this for long looks dead. Its eviction makes another node copy the same bucket.

| One `{tag}`, on 4 nodes | Result |
| --- | --- |
| 60,000 keys of 240 bytes with TTLs | Failover in 0.24 s; no other eviction |
| 240,000 such keys | Failover in 0.8 s; two healthy nodes were then evicted for 1 s |
| 1,000,000 such keys: both limits at once | Evictions while filling and verifying; outages of about 10 s, which ended |
| 64 values of 4 MiB | Failover in 2.1 s; the healthy source was evicted twice |
| 3,000,000 keys of 1 byte | Failover in 1.3 s. In another run, growing past 3,600,000 keys caused an eviction and a 2 s outage |
| 14,000,000 keys of 1 byte | Every node was evicted in turn, and it had not ended after 100 s |

The last case was within the only limit, 256 MiB. A bucket now also stops growing at 1,000,000 keys
and fields. **That bounds the stall but does not remove it.** The complete fix is to encode, log and
decode an image in slices, which needs a consistent view of a bucket that keeps changing. It is not
done. Buckets of the main job have about 5,000 keys.

## Probes that found nothing

| Input | Time |
| --- | --- |
| `SET` of 4 MiB; `MSET` of 16 MiB; `MULTI` of 1,000 commands and 16 MB | 0.08 s; 0.28 s; 0.21 s |
| `MSET`, `MGET` and `DEL` of 100,000 keys over 16,384 buckets | 0.2 to 0.4 s each |
| `HSET` and `HGETALL` of 100,000 fields | 0.24 s; 0.34 s |
| 40,000 pipelined `APPEND`s that build a 4 MB value | 0.19 s |
| 1,000 changes of the TTL of a 4 MiB value in one `MULTI` | 0.27 s |
| `SCAN` of 3,010,000 keys; `DBSIZE` | 11 s, with no page above 0.08 s; 0.03 s |
| A value, a reply and a command count above their limits | Refused; the connection stayed usable |

`test_both_copies.py` runs nine combinations of intact, old, empty, corrupt and removed holders.
Each served the last write or refused, as documented.

## Suspicions that the review rejected

These are arguments from reading, not tests.

| Suspicion | Why it is safe |
| --- | --- |
| A prepared write commits at an old index, so a two-pass read might see an unchanged stamp | The first pass waits for locks, so any later change was prepared at a higher index |
| A replaced home answers "abort" without confirming its epoch | It only answers for its own or earlier epochs, whose decisions it holds until every participant has them |
| Reused votes commit after their locks were released | Every release marks the attempt, and a marked attempt restarts under a new ID |
| A resolve overtakes a parked or waiting write | A parked write is dropped with its channel, and a waiting one makes the resolve pending |
| A key expires between the choice of a shared lock and the evaluation | The clock is read once per loop iteration |
| A copy at an equal position has other content | One process appends all entries of an epoch, and the position includes the epoch |
| An old disk regains trust by restarting twice | The first trusted incarnation is stored in etcd |

## Second audit

A reader who had written none of the code repeated the audit after the last fixes.

Each run used 5 nodes and every kind of fault, partitions included, and none was repeated. Commit
2b37b43 has the two fixes below; d246a4a adds two from the simulator. `pairkv chaos` was checked
every 120 s.

| Run | Commit | Seed | Duration | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `pairkv chaos` | 2b37b43 | 720 | 1,800 s | 4,389,429 | 491 | 0 |
| The harness | 2b37b43 | 2072426384 | 600 s | 1,998,458 | 183 | 0 |
| `pairkv chaos` | d246a4a | 737 | 600 s | 1,186,397 | 156 | 0 |
| The harness | d246a4a | 3706051331 | 420 s | 970,107 | 126 | 0 |

Commit 1dcb936, which bounds two allocations, came later and is not covered.

### Protocol additions

Reservations, reused votes, provisional versions, unconfirmed reads, validated reads, shared locks
and the client's recognition of its own locks were read for a lost write or a wrong answer. No lost
write was found. Two answers of `Client::Update` were wrong; each test failed before its fix.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| A wrong-type error for a key that had become a string before the call | A replaced primary answered the unconfirmed read. A stale value fails the commit's check, but an error ends the call before any commit | Only a successful read skips the confirmation | `UnconfirmedReadReportsNoErrorFromAReplacedPrimary` |
| A version check that the caller's function added failed with version 4611690416473899010 instead of 2, and with a value that need not be committed | The home took every version check for one that would be retried | Such a commit is an ordinary request, without a reservation | `UpdateReportsTheCommittedVersionForACheckOfItsFunction` |

Both optimizations assumed that a later commit validates the answer, and both had a path without
one. The random workloads could not find them: they neither call `Client::Update` nor send
unconfirmed reads. That gap remains.

One case was documented instead of changed, and was not reproduced. An attempt deep in a key's queue
has not asked its participants. If a guard that the function added then fails at the home, the
failure is reported although the other keys' versions were not checked.

| Rejected suspicion (by reading) | Why it is safe |
| --- | --- |
| Deletions that resolve out of order lower a read stamp, and hide a change from the second pass | `last_delete_version` keeps the maximum |
| An idle attempt commits after a resolve answered "not applied" | Only a new request takes its votes; by itself it can only abort |
| A provisional version passes in another epoch or bucket | Only the home's own checks are resolved, and only for the attempt's epoch |
| A reader deletes an expired key under a shared lock | While a bucket has expired keys, reads conflict like writes |
| A lock is wrongly taken for the call's own | The attempt has definitely failed, so the only effect is a retry |

### Tests that were changed after they failed

| Change | Was the test wrong? | As strict? |
| --- | --- | --- |
| The checker on set, delete, set (61d14bc, c016d2e) | Yes. With the old code restored, the checker rejects serial executions in two brute-force tests | Yes. Reading the overwritten value is still a violation, and the brute-force test now repeats keys |
| The resend scenarios aim at the write (b65d8dd) | Yes. The old `Row10` dropped the reply to a `kGetType` probe. The write then ran second and rightly returned 2; both keys ended at 2 | Stricter. With the bug "resend without resolve", the old `Row10` passes and the new one fails. No assertion changed |
| The audit reads concurrent replies on separate threads | By its description, yes. The fix precedes the first commit, so there is no diff | Yes. The bound is 3 s, and the end time is still taken after the reply |
| The audit disables garbage collection (d87aaa6) | Probably. The cause was inferred, not measured | Yes. It removes only pauses of the client, so it cannot hide a slow node |
| The benchmark's closed loop keeps each caller on one client (777dae0) | **No.** Callers that move between clients are a valid load, and admission control refused some of their calls | **No.** The workload now avoids a defect that is [still open](overload.md#limits). It affects availability, not answers |
| The benchmark's trade reads may be stale (a84c490) | No; the product's contract changed in the same commit | **Not for those reads,** which also left the history. Commits, plain reads and the ledger are checked as before |
| The checker skips provisional values (877003d) | No; the contract changed in the same commit | For commits, yes: the key must have had that index. **Nothing checks** that a provisional failure was justified, or that only a retrying call gets one |
| Later commits, up to 2b37b43 | Only the choice of free ports, which raced between parallel tests | Yes. They add tests, rename variables, and lower the chaos tests' outage bound from 5 s to 2 s |

### Documents

Every test and audit check that `docs/guarantees.md` names exists. Its limits and defaults, and those
of the README, match the constants, and the README's trade runs and replays. Three statements were
too strong and were corrected: two on what the function of `Client::Update` sees, and one on the
benchmark's version checks.

## Third audit

After 0.1.0 the read paths, the log, the table and the copies were rewritten. A reader who had
written none of it read the difference in `src` and extended the harness.

| New promise or mechanism | Load that reaches it | Evidence in the nodes' counters |
| --- | --- | --- |
| A read that the backup confirms for the client is current | Pipelines of 28 reads and appends with key ordering | `client_confirmations_abandoned` |
| A read of several buckets in one pass is a snapshot | Repeated `MGET`s of hot and rarely written lists | `client_second_pass_reads`, `client_locking_reads` |
| Merged `MULTI` blocks fail alone, and share no visible version | Pipelined appends, guarded transfers, and version checks | `resp_merge_splits` |
| Sliced images, digests and scans are exact while the bucket changes | Two buckets of 30,000 keys (6 MB), with strings and hashes that are written and deleted | `log_staged_images`, `log_compaction_images` |
| Paced moves lose nothing | A kill during a drain | `move_images_sent`, `partial_images_cancelled` |
| A copy made after a clean stop is intact | A pair stops; one disk is copied and the other emptied | |
| Data of 0.1.0 opens, and versions mix | `--initial-binary` | |

These runs used commit 022455c, the last change of the source, on 5 nodes. All but the one with 1 MB
values drew from every kind of fault, partitions included. Small segments are 2 MB, in a log that is
compacted from 4 MB.

| Run | Seed | Duration | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| 256 buckets, ended by the first error below | 2598961694 | 270 s | 833,625 | 74 | 1 of `progress` |
| The same, after its fix | 2598961694 | 300 s | 1,177,836 | 86 | 0 |
| 256 buckets | 1458538651 | 270 s | 953,674 | 81 | 0 |
| 16,384 buckets | 2405947610 | 300 s | 786,678 | 85 | 0 |
| Started with 0.1.0; small segments | 3461738368 | 180 s | 466,353 | 52 | 0 |
| Address and undefined-behavior sanitizers; small segments | 2953890783 | 90 s | 168,183 | 24 | 0 |
| Beside three writers of 1 MB values, after the second error below | 3101135455 | 60 s | 72,538 | 16 | 0 |

The second of them counted 3,781 abandoned confirmations, 61,835 second passes, 37,759 splits of a
merged group, 8,620 compaction images and 126 staged images. No counter shows the reads that took
one pass, or the confirmations that succeeded.

Earlier, 0.1.0 ran the load for 23 s with 1,194 compaction images and was killed. Commit d132b1f
opened its directories with every acknowledged write. The queue for hot keys is not reachable through
RESP; `pairkv bench` ran it for 60 s under the sanitizers with 3 hot keys and 10 faults, without a
report.

Two runs ended on errors of the harness. No check or limit was changed.

- `UNWATCH` was only sent after a failed read. A round's only one went to a node that was being
  killed, so that workload made no progress. A tenth of the watches now end with it.
- One thread that vanished from `/proc` counted as the exit of its process, so a restart found the
  old one. That happened in 2 of 60 kills of a test process, and in none after the fix.

The harness ran for 30 s against each of five temporary bugs:

| Bug | Reported as |
| --- | --- |
| The client does not wait for the backup's confirmation | `real_time_order` |
| A read keeps a large value after its probe found a change | `atomic_visibility` |
| Blocks with `GETV` are merged | `versions_never_repeat` |
| Compaction omits the records that arrive during an image | `recovery` |
| A settled index covers a prepared write | **Missed.** The window is a fraction of a round trip; the simulator finds it |

### The log grew without bound

I suspected that removed segments, which are now freed slowly, could pile up under heavy writes, and
measured the data directory. That guess was wrong: no segment was removed at all. Compaction needs
the next segment, whose paced zero-filling took seconds. By then the active one was full, which
ended the batch after one image. No answer was wrong, but the disk would have filled.

| Largest sample of one data directory, 3 nodes, 4 clients | 0.1.0 | Before the fix | After it |
| --- | --- | --- | --- |
| 12 s of 1 MB values, 100 MB live | 492 MB | 3,065 MB, and 7,587 MB after 35 s | 565 MB |
| 15 s of 10 KB values in one bucket, 150 MB live | The load ended with `-UNKNOWN` | 3,320 MB | 1,309 MB |
| 12 s of 100 KB values in 16,384 buckets, 100 MB live | | | 508 MB |
| 12 s of 4 MB values, 10 keys | | | 929 MB |

Each is one run, sampled every 3 s. The samples omit removed segments that are not freed yet, of
which there are now at most 640 MiB.

The harness's own load is too light, and the simulated disk does not pace a new file, so neither could
find it.

### Changed tests

| Change | As strict? |
| --- | --- |
| `ReturnsOnlyAfterTwoEqualPasses` became `ConfirmsTheOtherBucketsAfterAChange` | Yes. The results are the same, it requires the exact set of requests, and a new test covers two changed buckets |
| `LocksAfterTwoFailedValidations` changes both buckets | Yes. The assertions are the same. The old input now has a valid snapshot |
| `EachReplyUsesTheProtocolOfItsCommand` matches the end of one merged reply | Yes. Both replies must still have their protocols |
| The log's tests compare the durable and the appended position | Yes. That was the definition of the old `GetUnsyncedBytes() == 0` |
| The seeds no longer require `reservation_timeouts` | Yes. 0.1.0 did not require it, and a scenario now asserts it with every reply. That scenario has no faults |
| The fake cluster accepted unconfirmed reads in every test | **No.** A client that never confirmed a read passed all 80 tests. Since 2b28f81 only two call sites under load accept them, and that client fails |
| `restore_pair` was drawn and skipped in the overlapping profile | **No.** It took 6 of 64 draws from real faults. Fixed in 9bfab4c |
| The checker accepts a stale value from an unconfirmed read | Yes. Such reads were not in the history before, and provisional failures are now checked |
| The benchmark | Yes. The mix, the keys, the late threshold and the checks are unchanged. Its closed loop moves callers between clients again, which is harder |

### Suspicions that the review rejected

| Suspicion (by reading) | Why it is safe |
| --- | --- |
| A key expires without a new stamp, so a one-pass read mixes two instants | A read first appends the deletion, whose version exceeds the settled index |
| A replaced primary answers a read that its backup confirmed earlier | The value is committed, and was current at some time after the send |
| A scan skips records when a shard splits under its cursor | Shards only split, so a cursor stays on a tag boundary |
| A dropped or replaced bucket leaves compaction a dangling encoder | The same step appends a drop or an image, which abandons the batch |
| A target skips tail entries that differ from its own | Only within one epoch, which has one writer |
| A stale `clean-stop` file vouches for a later incarnation | It names its incarnation, and the log's is greater |

## Fourth audit

After 9612393 came the one-round commit, the datagram path, the cluster format, provisional reads,
and changes to RESP, failure detection, the log and the heap. A reader who had written none of it
read the difference in `src` and `tests`, and extended the harness. Its lists were hot, so they
committed in two rounds, and a run of 60 s validated the reads of only two merged pipelines.

| New promise or mechanism | Load or fault that reaches it | Evidence in the nodes' counters |
| --- | --- | --- |
| A one-round commit is atomic, also without its client | Cold lists, which all sessions share for 20 ms and revisit later | `client_one_round_commits`, `client_one_round_resolves`, `one_round_recovered_*`, `prepares_fenced` |
| `Client::Update` commits only on current values | Six processes that read and replace the same lists. Half of their calls write other values at each retry | `provisional_reads`, `early_turns` |
| Reads are validated by key, and batched by node | Pipelines that alternate reads and appends in shared buckets; `MGET`s of up to six cold lists | `unlocked_reads_changed`, `batched_reads` |
| Bytes arrive once and in order, whatever happens to UDP | Lost, duplicated and blocked datagrams, also during other faults; cuts of TCP alone | `datagram_fallbacks` |
| Versions mix, and the format is raised after the last node | `--initial-binary`, which prints the format after each round | |

These runs used commit cc8faf9 on 5 nodes, with partitions and UDP faults. The upgrades drew from
eight kinds of fault, so that versions stayed mixed for longer; both ended at format version 2.

| Run | Seed | Duration | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| 256 buckets | 1640236118 | 360 s | 1,114,691 | 111 | 0 |
| 16,384 buckets | 189904364 | 120 s | 404,405 | 38 | 0 |
| Started with 9612393 | 3731764867 | 180 s | 575,135 | 62 | 0 |
| Started with 0.1.0 | 3173634704 | 180 s | 633,591 | 60 | 0 |
| 1% of datagrams lost | 2618556225 | 120 s | 455,688 | 35 | 0 |
| Address and undefined-behavior sanitizers; 0.2% lost | 556996415 | 90 s | 192,084 | 22 | 0 |
| `pairkv chaos` | 14960 | 360 s | 875,056 | 121 | 0 |
| The simulator | 5,000 from 81869784 | | | | 0 |

The first of them counted 60,359 one-round commits by the nodes' own clients, 298 resolved votes,
10,969 recoveries that committed and 822 that aborted, 9,234 fenced prepares, 30,164 provisional reads
and 825 returns to TCP.

Commit 31b05b8 changed when an idle lock is queried, so the audit ran again:

| Run | Seed | Duration | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| 256 buckets | 1773167910 | 300 s | 789,394 | 90 | 0 |
| Started with 9612393 | 2649643895 | 150 s | 372,310 | 45 | 0 |
| Started with 0.1.0; 1% of datagrams lost | 2021351620 | 120 s | 329,927 | 37 | 0 |
| `pairkv chaos` | 19688 | 300 s | 533,957 | 83 | **165 of `outage`;** see [below](#a-client-waited-on-a-half-open-connection) |
| The simulator | 5,000 from 196197915 | | | | 0 |

And after the fix, commit 5a9f624, which is the last change of the source:

| Run | Seed | Duration | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| 256 buckets | 2105188106 | 240 s | 828,813 | 73 | 0 |
| Started with 9612393 | 3842580905 | 120 s | 371,967 | 36 | 0 |
| `pairkv chaos` | 19688 | 300 s | 692,080 | 83 | 0 |
| `pairkv chaos` | 16716 | 300 s | 692,527 | 83 | 0 |
| The simulator | 2,000 from 218535933 | | | | 0 |

Earlier commits of the round passed 9 runs with 2,391,000 calls and 283 faults, one of them under the
sanitizers; `pairkv chaos` with 410,856 calls and 56 faults; and 12,000
random seeds. None of them failed.

The harness ran for 30 s against each of eight planted bugs:

| Planted bug | Reported as |
| --- | --- |
| `kPrepareIgnoresFence`, `kVoteIgnoresOutcome` | `durability` |
| `kReuseChangedVotes` | `only_written_values`. It was missed while every retry wrote the same element |
| `kAbortOnLostReply`, `kAnnounceUnsyncedOutcome`, `kReadIgnoresAbortEntry`, `kProvisionalIgnoresEpoch`, `kSkipUnlockedReadValidation` | **Missed.** Only the simulator covers them |

### Bugs

None lost data or returned a wrong value, and the harness found none of them. Each probe ran against
9612393 too, and again after the fix. The next section has a fourth.

| Bug | Probe | Cause | Fix |
| --- | --- | --- | --- |
| A node aborted with `std::bad_alloc` | `ulimit -v 4480000` and 300,000 accounts | The heap for request results reserved 4 GiB, which counts against the limit | 2e782ed reserves none under a limit |
| A write with a token took until 250 ms before its deadline | A new gateway, released nodes, and a contended key in the token's bucket: 11 calls in 8 s instead of 78 | The refusal of an unknown request kind has index 0, which was taken for a lock on the token, so the client kept sending that kind | cbf7692: 77 calls |
| Without a fault, a write conflicted with a transaction that had returned | A commit, a failed check and a write, in sequence on private keys: 3 of 10,138, and 0 of 11,799 before | The failed check was reported while another of its prepares still waited for a lock | aab1cb4 awaits every vote: 0 of 10,470 |

### A client waited on a half-open connection

In the failed run, 28% of the native clients' final reads timed out for 18 s, while retries through
other clients took 2 ms. No answer was wrong. The rates fit two of five clients that had lost one node.

I first suspected the upgrade to datagrams, after the restart that preceded the failures. 65 rounds
with etcd faults and 42 restarts under load showed nothing. Then partitions of about 2.6 s, like one
earlier in that run, made 610 operations unavailable in the control run of 9612393.

A node whose replies are lost for 3 s aborts its socket, and the kernel sends no reset. If the client's
refresh of a silent link was already acknowledged, the client sent nothing more on that link until
the TCP keepalive. Commit 022a825 had raised that from 15 to 45 s. The logs cannot prove that this was
the cause in the failed run.

| A gateway loses a node's replies for 4.5 s | 0.1.0 | 9612393 | 31b05b8 | 5a9f624 |
| --- | --- | --- | --- | --- |
| Its key fails after the network heals for | 10.7 s | 10.9 s | 41.0 s | 0.0 s |

Commit 5a9f624 repeats the refresh every 500 ms. This probe is the evidence for the fix: a seed does not
repeat the timing of a chaos run. The harness cannot find the bug, because it accepts `-TRYAGAIN`
at any time.

### Cycles in three histories from 200 machines

[The skew bound was raised](scaling-large-cluster.md#clock-skew-in-the-histories) from 100 to 110 ms
after they failed. Each cycle has two calls, and needs a real-time edge from load machine 37 to another
one. A read that ends before the write of its value starts gives a lower bound on their skew.

| Cycle | Gap of that edge | Skew of the two machines that the same history proves | Verdict |
| --- | --- | --- | --- |
| A read of a value that was not yet written | 100.03 ms | At least 100.03 ms | Clocks alone |
| A stale read | 109.2 ms | At least 100.4 ms | Consistent with clocks; not proven |
| A stale read | 102.3 ms | At least 87.6 ms | Consistent with clocks; not proven |

All three pass at 100 ms if only that machine's times move by the 55 ms that its failovers suggest. Skew
between other machines reached 91 ms. So a bound of 100 ms was too low, and with either bound a read
that is stale by up to about 200 ms between two machines can go undetected.

### Comparisons with 9612393

Each is one run of `pairkv bench` or of a script, on a loaded machine.

| Suspicion | 9612393 | This round |
| --- | --- | --- |
| The 130 ms timeout for a datagram makes a lossy network slower. Late trades of 4,190, with 0.2% of TCP and UDP packets lost | 9 | 0 |
| A NAT that changes ports, and forgets them after 1 s, stalls connections | | 1 late read of 167 at 20 operations per second; none of 8,354 at 1,000 |
| One round leaves more keys locked while a node and all controllers are down. Unreadable keys in healthy pairs after 15 s, with the node paused; killed | 66; 69 | **101**; 70 |
| Huge pages cost a small node memory. RSS when idle; under writes | 31 MB; 37 MB | **39 MB; 50 MB** |
| Reused segments let the log grow. Largest of 12 samples, with 150 MB live in one bucket | 1,407 MB | 1,605 MB |

### Changed tests

| Change | As strict? |
| --- | --- |
| The scenarios and the client's unit tests default to two rounds | Yes for what they tested, and all 78 scenarios also passed with one round enabled. But no scenario tested the availability of trades under the new default, so `Row13` now runs with both |
| `QueueTimeoutAnswersEveryWaiterAndAppliesNone` has one holder that keeps retrying | Yes. The contenders and assertions are the same. The old setup relied on a bug, and is now its test |
| The checker accepts a provisional version from a read with `kAcceptProvisional` | For commits, yes. The contract changed: such a value may be uncommitted. Any other provisional read is still a violation |
| `MergesAlternatingCommandsWithValidatedReads` merges one more read | Yes. A scenario checks that the key stays unlocked |
| The log's tests use `v3-future.wal`, and share two bodies | Yes. The sizes and limits are the same |
| `RepeatedBriefEvictionsRaiseEveryProbeTimeoutTemporarily` stalls for 350 ms instead of 400 | **No,** because the product changed: the limit of that timeout went from 800 to 400 ms. The test is new in this round |
| `Row01` and `OneRoundFaultScenario` share their fault matrix | Yes. The cases and assertions are the same |
| `RecentlySlowNodeGetsLongerProbeTimeout` waits 15 s instead of 60 | Stricter |

### Suspicions that the review rejected

| Suspicion (by reading) | Why it is safe |
| --- | --- |
| A fence is only in memory, so a prepare runs after a failover or a reconnect | A prepare runs only in its own epoch, on the channel that was open when all were sent |
| A late "no" from a bucket that has forgotten a commit aborts it | A bucket forgets only after the home's commit is durable, and a replaced home cannot confirm its epoch |
| A resolve reports a prepare that was later aborted | Then another bucket has refused, so the client never has all votes |
| A lost reply that requested no acknowledgement is never resent | It was the first to carry the request's acknowledgement, so the requester's timer expires |

## Fifth audit

A reader who had written none of it read the difference from 84e5b3b (0.1.2) in `src` and `tests`,
and extended the harness.

| New promise or mechanism | Load or fault that reaches it | Evidence |
| --- | --- | --- |
| A packed hash equals the other form, also in a copy on 0.1.2 | Hashes of 24 fields that cross both limits. They are read again after all rounds | The harness counts final hashes of each size |
| `DBSIZE` and a sparse `SCAN` are exact for keys that do not change | A round on a nearly empty cluster, while two sessions create and delete keys | `client_key_count_fallbacks` |
| Groups of several connections share a transaction, and fail alone | Four connections send pipelines on the same three lists | `resp_group_waits`, `resp_shared_groups` |
| A probed deletion deletes what exists | Four deletions of the same keys, and then one of others | No counter; a planted bug |
| A kept value is current; partial votes are a vote | The existing hot lists | `reads_of_kept_values`, `votes_from_partial_votes` |
| Spacing, shared datagrams and admission control change no answer | `pairkv bench` of either release overloads a packet rate limit | `packet_spacing_integral`, `datagram_segments_shared`, refused calls |
| Copies before a verdict, and evacuations, lose nothing | Pauses and partitions; stalls of 60 ms on one of 16 nodes | `controller_presumptions`, `move_images_continued`, `controller_evacuated_buckets` |
| A failure in an overload is repaired | Three of 16 nodes stall in turn, and then a fourth stays away | `controller_overloads` |
| No client stays stuck, and no lock is stranded | A probe after every fault; lost replies; a client that stops amid its trades | The check `bounded_recovery` |

Three first attempts reached nothing. Packets to a loopback address are never spaced, so each node now
has its own address in the namespace. A limit on bytes was filled by a few large replies, so it is now
one on packets. And the half-open connection of the fourth audit needs a link that was idle for 4 s.

These runs drew from every kind of fault unless they name a subject. The upgrades started with 0.1.2
on 6 nodes, and used its C++ client too.

| Run | Commit | Seed | Duration | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 5 nodes | a250613 | 1719110440 | 260 s | 1,073,038 | 57 | 0 |
| Upgrade with old controllers | a250613 | 1436942375 | 200 s | 583,560 | 43 | 0 |
| Upgrade, mostly in the round of `DBSIZE` | 4403ee5 | 1390208625 | 60 s | 155,632 | 23 | 0 |
| Upgrade, controllers first | 7f3e3b1 | 3942707004 | 160 s | 631,657 | 43 | 0 |
| Overloads and slow nodes; 16 nodes, 16,384 buckets | 4403ee5 | 4217878591 | 140 s | 419,334 | 27 | 0 |
| Address and undefined-behavior sanitizers; nine kinds of fault | a250613 | 2587039006 | 100 s | 261,819 | 19 | 0 |
| `pairkv chaos` | 4403ee5 | 5107 | 180 s | 617,280 | 46 | 0 |
| The simulator | 4403ee5 | 2,000 from 103571809 | | | | 0 |

The first counted 17,815 checked `DBSIZE` replies, 1,394 fallbacks of a count, 10,325 small and 875
large hashes, 1,279 shared groups, 1,555 reads of kept values, 21,162 partial votes, 993,485 shared
segments, 145,187 refused calls and 47 continued images. The run on 16 nodes had 6 overloads and
1,789 evacuated buckets. There, a failure after three stalls was repaired within 2.5 s; on 5 nodes,
which recognize no overload, within 0.6 s. After a repair, no client or lock took more than 1.8 s.

The audit then ran on 42a2418, ff7a6fc and f91cff5, which is the last change of the source:

| Run | Commit | Seed | Duration | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 5 nodes | 42a2418 | 262305588 | 230 s | 1,041,284 | 56 | 0 |
| Overloads and slow nodes; 16 nodes, 0.5% of datagrams lost | 42a2418 | 2259055084 | 100 s | 122,365 | 19 | 0 |
| The simulator | 42a2418 | 3,000 from 273320040 | | | | 0 |
| 5 nodes | ff7a6fc | 2242462862 | 195 s | 233,332 | 45 | 0 |
| 5 nodes | ff7a6fc | 1011317687 | 165 s | 626,947 | 39 | 0 |
| Upgrade, controllers early | ff7a6fc | 2562017917 | 105 s | 391,940 | 33 | 0 |
| Overloads and slow nodes; 16 nodes | ff7a6fc | 2140299819 | 135 s | 429,105 | 28 | 0 |
| `pairkv chaos` | ff7a6fc | 18404 | 240 s | 196,900 | 58 | 0 |
| The simulator | ff7a6fc | 2,000 from 124719075 | | | | 0 |
| 5 nodes, no network faults | f91cff5 | 3669811901 | 120 s | 500,357 | 41 | 0 |
| `pairkv chaos` | f91cff5 | 3835198237 | 120 s | 400,699 | 31 | 0 |

The longest failover of these took 2.6 s, and the longest recovery of one client 3.2 s, both after
stalls on 16 nodes. The first run on ff7a6fc and `pairkv chaos` ran at the same time, at a quarter
of the usual rate. I attribute that to the shared machine: side by side, the two commits served
120,351 and 124,307 calls in 30 s.

### Planted bugs

The harness ran for 5 to 45 s against each of these temporary changes:

| Planted bug | Reported as |
| --- | --- |
| A link sends its refresh only once, as in 31b05b8 | `bounded_recovery` |
| A lock without a waiter is never queried | `bounded_recovery`. It was missed until a client failed amid hundreds of trades |
| The probe timeout in an overload is 60 s | `bounded_recovery` in 45 s. A run of 20 s missed it |
| A count ignores both digests; a count ignores prepared writes | `exact_results` |
| A deletion ends after a probe that found a key | `exact_results`, `durability` |
| A later member of a shared transaction is told of a conflict after the commit | `at_most_once` |
| A hash loses its empty field when it is unpacked | `exact_results`, `durability` |
| One bit of a shared segment changes | The checks of `pairkv bench` |
| A count ignores the digest of the epochs | **Missed.** Probably no client reached both an isolated primary and the other nodes |
| A read takes the newest kept value instead of the oldest | **Missed** in 111 such reads. It needs two uncommitted writes, and probably a failover that loses them |

### Bugs

Neither gave a wrong answer. Both were found by reading, and then reproduced.

| Bug | Probe | Before | Fix |
| --- | --- | --- | --- |
| Connections did not return to TCP if UDP was blocked during congestion | 20,000 operations per second. All UDP is dropped, and the rate limit ends 1 s later | 330 to 510 late trades in each later second; 0 without the congestion | 353b18c: 0 |
| A new controller resumed a quarantine despite `--drain-slow-nodes false` | A slow node among 16, and a restart of the controllers with that flag | The node stayed drained; before 0deb056 it returned | 96259cf: it returns |

I attributed the first to repaired sends that counted as late round trips. The main cause was another:
a busy connection reached its limit of unacknowledged bytes before its timeout, and that record
repaired the loss without counting it.

### Changed tests

No test of 0.1.2 was removed, and `tests/compatibility` and the workload of `pairkv bench` are unchanged.

| Change | As strict? |
| --- | --- |
| The fixture of the slow-node tests waits for a pong before the next heartbeat | Yes. No expectation changed, and the controller never has two pings outstanding |
| The overload model and the model cluster gained options | Yes. Their defaults are the old behaviour |
| The stream tests share their fixture and one body; so do the datagram tests and the planted-bug scenarios | Yes. The old cases keep their seeds, bounds and assertions |
| The test of merged blocks and the simulator's trigger types have a further case | Yes. The old ones remain |
| `FailoverOvertakesThePartialImageOfAMove` also requires that the image continues | Stricter |
| `LockEndsRightAfterALateFailoverOfItsHome` waits 200 ms instead of 100 | The test is new, and was wrong: it counts the backup's lock, whose abort entry is lazy. The bound is still a fifth of the interval that it must exclude |
| `PrimaryAloneDoesNotVote` holds the participant's batch instead of dropping the first of any node | Stricter. The test is new, and had stopped finding its planted bug |
| `OneCommonBucketIsSharedUntilItConflicts` was removed, and `ALargeCommandWaitsAndThenRetriesOnItsOwn` expects four attempts | Both were new, and follow a change of the scheduler in the same commit |

### Suspicions that the review rejected

| Suspicion (by reading) | Why it is safe |
| --- | --- |
| Two partial votes commit a prepare that the next epoch lacks | A backup appends nothing after its fence, so both possible sources have synced the entry |
| A partial vote reveals a write whose kept value is still served | The primary votes partially only if all its earlier entries have committed |
| A kept value, which has no stamp, passes a read's second pass | Only single-pass reads are unconfirmed |
| A late zero block of the idle probe lands in a reused segment | No batch starts, so no segment is released, until the probe ends |
| Members of a shared transaction see one version for two values | A group with a write never reads a version |
| A node of 0.1.2 gets the new header fields or a shared datagram | Both need the feature bit in its probe |

## Sixth audit

This one covers 0.2.0. The load average was 35 to 60 on 32 cores, so healthy nodes also got wrong
verdicts, and no duration below is a benchmark.

| Promise or mechanism | The harness of 0.1.3 | Now |
| --- | --- | --- |
| One lost disk loses nothing while a backup is log-only | Only by chance | Five faults that follow the controller's log, and strike at the verdict, at the first map, after the activation or up to 0.4 s later |
| A bucket serves before its second copy is complete | Waited for `verify` | Also waits until `status` has no `log_only` bucket |
| A wrong verdict is harmless | Stalls of 60 ms in one node | Also pauses of 20 to 300 ms that alternate within a pair |
| A planned stop answers what it applies | Not checked | `graceful_stop` |
| An unknown write overtakes no later write of its connection | Not checked: only committed calls had pipeline edges | An edge to the connection's next committed write |
| Tokens in merged blocks | Tokens were never pipelined | Pipelines with new, repeated and replayed tokens, resent through another node |
| A backup is a consistent cut | Not checked | One read of all lists and accounts, in the same dependency graph |
| Overlapping versioned trades | The `Client::Update` sessions already reach them | Unchanged |
| The copies are equal | Repeated `verify` until it passed, so a later failover could hide a difference | The first difference fails the run |

| Run | Commit | Seed | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| The harness of 0.1.3 | ab7dde9 | 1835772284 | 482,479 | 37 | 0 |
| Second failures, flapping, planned restarts | 5d51353 | 3033003224 | 536,987 | 48 | 0 |
| Upgrade from 34557e2; 7 nodes, of which 1 stayed old | 5d51353 | 1447262701 | 558,558 | 51 | 0 |
| All faults | 6f173ea | 1967437369 | 921,451 | 67 | 0 |
| Backups | 6cff501 | 566047711 | 459,608 | 39 | 0 |
| Disk losses before an activation | 6cff501 | 225999239 | 232,756 | 39 | 0 |
| Upgrade from 34557e2, to format 3 | 6cff501 | 3826277702 | 362,852 | 29 | 0 |
| Second failures and stalls; 16 nodes, 0.5% of datagrams lost | 10ba5c8 | 2074486342 | 444,807 | 28 | 0 |
| Losses of the survivor's disk | b51581c | 3975005329 | 196,633 | 12 | 0 |
| All faults; 6 nodes, 4,096 buckets | b51581c | 3345188276 | 642,827 | 50 | 0 |
| Second failures; 4 nodes, 64 buckets | b51581c | 148215317 | 789,237 | 60 | 0 |
| All faults; 0.5% of datagrams lost | 0d8a852 | 4231310558 | 1,101,943 | 88 | 0 |
| All faults | 5c80979 | 994229655 | 1,097,460 | 92 | 0 |
| Second failures, flapping, planned restarts | 5c80979 | 2997359989 | 492,357 | 48 | 0 |
| Upgrade from 34557e2, to format 3 | 5c80979 | 3940079160 | 532,078 | 44 | 0 |
| **After the last change of the source:** all faults, with partitions | 22a29d7 | 2359253893 | 1,181,125 | 48 | 0 |

The second run shows that the paths are reached: 7,039 early epochs, 7,715 log-only copies, 2,872
suffixes merged into a base or a restarted survivor, 209 rollbacks, 4,423 returns, 3,409 commits of
speculative values and 1,109 groups of tokens. The longest recovery of one client in any run took
3.5 s, after a partition in the last upgrade; I did not find out why.

**The audit missed a loss of data** that the simulator found and 34ad329 fixed. It needs an old disk
of the early backup that passes the controller's check. The audit's old disks are copies, which are
always recognized.

### Planted bugs

| Planted bug | Reported as |
| --- | --- |
| The base ignores the log-only backup's suffix | `durability` and six more checks, in the first round |
| The controller ignores the early backup | **Missed** in 60 s of survivor failures, because an activation is stored within milliseconds. I added a fault that kills etcd after the first map: `durability` and eight more, in the first round |
| A survivor omits the entries that its partner may lack | Missed in a run with six disk losses. Two runs with only that fault each reported `recovery`; the one that I inspected had three lost buckets |
| 0.1.3 itself, with the new check of planned stops | `graceful_stop` |

The new edges for unknown writes have failed only on an altered record, not on a planted bug.

### Changed tests

Four checks had become weaker without a reason in the product, and are restored:

| Test | Weakness | Now |
| --- | --- | --- |
| `Scenario::WaitForFailover` | It also waited for every image, and allowed 6 s more. No older scenario then continued on a log-only backup | It returns when the buckets serve. Only the scenarios that need an image, or lose a second copy, call `WaitForImages`, within 3 s |
| `FailoverOvertakesThePartialImageOfAMove`, `BackupThatIsBehindNeedsNoImage` | They counted only `epoch_images_sent`, which a failover no longer raises | They count both kinds of image. That showed that the first one's partial image is now discarded and sent again; it expects exactly one |
| The seeds with an old format | They still used only format 1, so no seed ran at format 2, where every upgrade starts | Two thirds of them use format 2 |
| `test_old_controller_stays_a_standby` | It matched only the start of the message | It matches the versions |

These are weaker because the product has changed, and cannot be restored:

| Test | What is no longer true |
| --- | --- |
| `UnevenRecoveryCutsNoLink…` | After an overload, a link could stay suspected for 3 s without a cut, and no bucket moved. Now 0.8 s is tested, and slow nodes may move |
| `IgnoresAnOccasionalPause…` | A pause every 5 s excluded no node. Now the test's pauses are 40 s apart |
| `RecentlySlowNodeGetsLongerProbeTimeout`, `NodeThatGetsItsPingsLateButStillReportsIsNotEvicted` | Removed: the timeout is the same for all nodes |
| `ReadWaitsForUncommittedTrades` | A read of a hot key did not wait for uncommitted trades |
| `WriterWithoutItsVoteDelaysAnotherTradeBriefly…`, `OverdueRetryQueuesAgain…` | A slow caller delayed no other, and an overdue one could still commit first |
| `Row08`, `Row09`, the seeds with one fault at a time | Both former holders could be killed as soon as the bucket served again. They now wait for the image |
| `test_large_bucket.py` | It passes with a failure timeout of 150 ms, about that of 0.1.3, but not reliably with the default on a busy machine |

The others are as strict as before, or went with their mechanisms: presumption, the order of copies,
kept values, the deletion prober, the client's windows and policies, and the fallbacks for 0.1.2.
`AReplacedPrimaryIsNotCounted` only waits for its precondition, and the default partner count's test
follows the new default. Three changes to the seeds followed failures that lay in their own random
settings: a backup's hold above the calls' timeout, and twice fragments of a few bytes. A fourth
made the injector wait longer between two disk losses (seed 1090262). It agreed with the documented
outcome, but the product [could have kept that bucket](bugs/bugs-simulator.md), so it is reverted.

## Seventh audit

This one covers the changes from d39bf17 to 1e14ffb, with one run of the unchanged harness.

| Run | Commit | Seed | Duration | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| All faults, with partitions | 1e14ffb | 4031018572 | 200 s | 1,216,523 | 50 | 0 |

It reached 6,232 early epochs, 6,989 log-only copies, 818 merged suffixes and 244 rollbacks. The
longest recovery of one client took 0.85 s.

Besides the [general limits](#limits-of-the-audit), it does not cover these:

- The adapter for the requests of 0.1.3 (08590fe): no upgrade was audited.
- Uploads of large values (8d6499e) and spare copies. The run prints no counter for either, so nothing
  shows that it reached them.
- The rejection of an old epoch, and that disjoint writes never wait for each other. The harness checks
  only for stale answers and for conflicts.

### Changed tests

No fault test has a looser limit or another seed. This is from reading the diff.

| Change | As strict? |
| --- | --- |
| Four unit tests of preloaded values, and three malformed frames, are removed | They went with their mechanism. `UploadScenario` injects four faults at each of four frames |
| `WriteThatWaitsForItsUpload…` injects its fault at a batch instead of a fragment | Yes. Uploads are sent in batches, and the assertions are unchanged |
| The seeds require `upload_parts` and `uploads_dropped` instead of `preloaded_values_used` | Yes |
| Tests name the merged request kinds and their modes | Yes. The fixtures of formats 1 and 2 are unchanged |
| `DrawEntry` in `bucket_state_test.cc` also draws upload entries | Broader, but each older entry type is drawn 8/14 as often |

## Limits of the audit

- SIGKILL keeps unsynced writes, and all processes share one clock. Power loss and clock faults are
  tested only in the simulator.
- The harness does not use RESP3, TLS, gateways, `UpdateAsync`, a restore or a memory limit, and
  does not bound disk usage. It does not reorder datagrams.
- It bounds the duration of a failover only in one kind of fault, at 5 s, and so does not check the
  time of a detection. The probe writes through each node's client, but only reads through the C++
  client.
- The calls of `pairkv bench` are not in the record; they have only the benchmark's own checks. The
  nodes' own clients rarely refuse a call.
- At 2,000 to 7,000 calls per second, it rarely hits windows of microseconds, such as those of the
  missed planted bugs.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### The tests of each promise

"Audit" is the audit, with the name of its check. `RowNN` is a
simulator scenario, and `test_*` is in `tests/integration`. The simulator's
random seeds and `pairkv chaos` also check the answers of every call.

| Promise | Tests |
| --- | --- |
| **Durable.** An acknowledged write is synced on two nodes. It survives the loss of either, and a power loss of the whole cluster. | Audit `durability`; `Row06`, `Row07`, `LazyCommitScenario`, `LogOnlyScenario`, `EarlyEpochScenario`; `test_both_copies.py`, `test_restored_files.py` |
| **Atomic.** A transaction applies completely or not at all, and no reader sees a part of it. | Audit `atomic_visibility`; `Row01`, `Row12`, `OneRoundScenario` |
| **Strictly serializable.** Calls appear to run one at a time, each between its start and its reply. A read returns the latest acknowledged value, and a value that was read is never rolled back. | Audit `real_time_order`, `read_values_persist`, `exact_results`; `Row02`, `Row03`, `Row05` |
| **Checks hold.** A transaction commits only if its checks are true at its position in that order. | Audit `guards_hold` |
| **A failure never applies,** now or later. Only `unknown` may. | Audit `failures_never_apply`; `Row10`, `Row11`, `OneRoundScenario` |
| **At most once.** Internal resends never repeat a call, and neither do yours with a token. | Audit `at_most_once`, `token_replay`; `Row09`, `OneRoundFaultScenario` |
| **Disjoint writes never conflict,** even in one bucket. They share links and disks, but not locks. | Audit `no_disjoint_conflicts`; `Row13` |
| **Versions never repeat.** The committed versions of a key increase, also across deletions and failovers. | Audit `versions_never_repeat`; `test_limits.py` |
| **An expired key never returns** once a read has found it absent. | Audit `expiry_never_returns`, `expiry_on_time`; `test_expiry_survives_a_failover` |
| **Pipelined commands apply in order,** unless the connection chose key order. A write that ended `-UNKNOWN` overtakes no later write of its connection. | Audit `pipeline_order` |
| **A running node or gateway replies within 3 s** on RESP, whatever has happened to the others. By default an outage gives an error after 1.7 s. | Audit `reply_timeout`; `test_resp_faults.py` |
| **A planned stop answers what it applies.** After SIGTERM, a RESP write that gets no reply has not applied. | Audit `graceful_stop`; `test_resp_resends.py` |
| **The two copies are equal,** once any image has arrived, and under different host labels. | Audit `equal_copies`; `tests/unit/controller/placement_test.cc` |
| **An old epoch is rejected.** | `Row02`; `test_requests_with_an_old_epoch_are_rejected` |

### Faults and options

`tests/audit/run_audit.py` starts a cluster, sends calls through RESP and `Client::Update` while it
injects faults, and checks the record of each 30 s round. It shares no code with `pairkv chaos` or the
history checker. At the end it prints the counters of the rarer paths that the load reached.

A first round checks `DBSIZE` and `SCAN` on a nearly empty cluster. After each fault, the client in
every node and a long-lived C++ client must be served within 5 s, and every older lock must be
released by then (`bounded_recovery`). The next fault waits until no backup is log-only and
`pairkv verify` passes. A backup is checked as one read of a round's keys.

```sh
cmake --build build/release --target pairkv audit_update_client
tests/audit/run_audit.py --duration 600 --partitions    # --partitions needs unshare, ip, nft and tc
tests/audit/run_audit.py --duration 60 --faults pause kill_pair --seed 7
tests/audit/run_audit.py --partitions --udp-loss 1      # 1% of all datagrams are always lost
tests/audit/run_audit.py --initial-binary OLD_PAIRKV    # each restart upgrades a process
tests/audit/run_audit.py --nodes 16 --faults slow_node failure_after_stalls  # exclusion, overload
tests/audit/run_audit.py --faults survivor_disk_loss --required-paths suffixes_merged
```

`--required-paths` fails a run that leaves one of those counters at 0. If `OLD_PAIRKV` has an `audit_update_client`
beside it, half of the C++ clients run that one.

| Target | Faults |
| --- | --- |
| One node | Kill, pause, an empty, old or corrupt disk, a partition in one or both directions, repeated stalls of 60 ms, a failure after three other nodes have stalled, SIGTERM with or without a drain, a kill or pause during a backup |
| Two nodes | Kill or pause a pair; kill a pair and give one an empty, old or corrupt disk; stop a pair cleanly, copy one disk and empty the other; a kill during a failover or a drain; a cut link; alternating pauses of 20 to 300 ms, and then perhaps an empty disk |
| A failover | A node is killed, paused or partitioned. At its verdict, or before the image arrives, so is the survivor or the new backup, or one of them loses its disk. Every node is killed, and one loses its disk. etcd is killed before it stores the activation, and the survivor loses its disk |
| UDP | Lose some, all or only the large datagrams; duplicate them; block one port; with or without a killed or paused node |
| The network | A packet rate limit that `pairkv bench` overloads; lost replies that leave connections half open |
| A client | Kill or pause `pairkv bench` while it trades |
| Controllers and etcd | Kill or pause two to six of them, with or without a node; restart all controllers |
| Everything | Kill every process |

It exits with 0 only if every check held. After a failure its directory keeps the logs and
`failed-record.json`, which `--check-record` checks again. `make test` runs it for 20 s. SIGKILL
keeps unsynced writes, so only the simulator covers power loss and wrong clocks.
