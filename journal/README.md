# Journal

Each entry records one decision or one bug: the problem, the options with their figures, and what failed.
An entry describes the code of its time, so a later one may replace its result. [docs/](../docs) describes
the present.

## Bugs

- [open-bugs](open-bugs.md): the state of every known bug, with a link to each one's entry
- [unchecked-inputs](bugs/bug-unchecked-inputs.md): octal numbers, host labels, overwritten data, unsafe etcd versions and the cron line
- [unsafe-deployment-defaults](bugs/bug-unsafe-deployment-defaults.md): password files, TLS, the metrics password, CPU limits and alerts
- [cost-0.2.1](cost-0.2.1.md): the main job before and after those fixes
- [changed-tests](changed-tests.md): a review of the existing tests that the fixes changed
- [changed-tests-second-review](changed-tests-second-review.md): the same for the later fixes, and for the promises
- [changed-tests-fourth-review](changed-tests-fourth-review.md): the same for the fixes of bug 1.5, TTLs and `DBSIZE`
- [changed-tests-0.3](changed-tests-0.3.md): a model-labelled review of the tests and promises that changed after 0.2.1
- [documented-limits](documented-limits.md): what became of the limits and contradictions that 0.2.0 documented
- [reproduction-runs](reproduction-runs.md): the scripts that showed the bugs of 0.2.0, run against the fixes
- [promise-check-0.3](promise-check-0.3.md): the independent check of release 0.3.0, with its counts and finds
- [release-checks-0.3](release-checks-0.3.md): its seeds, reproductions, upgrades and fresh clone
- [half-applied-trade-checks](half-applied-trade-checks.md): the half-applied transaction of 0.1.0 to 0.1.3, and why no check found it
- [update-changed-type](update-changed-type.md): `Update` overwrote a key that had become a hash
- [finished-lock-owners](finished-lock-owners.md): a conflict with a transaction that had returned
- [copied-cluster](copied-cluster.md): a copy of a cluster reached the original
- [copied-directories](copied-directories.md): commands on a copied directory stopped the original
- [unsafe-defaults](unsafe-defaults.md): host labels, `wait-balanced`, a clock step, and the stale read of 0.1.0
- [slow-etcd](slow-etcd.md): a large log, a slow etcd and its lost errors
- [bugs-simulator](bugs/bugs-simulator.md): those that the simulator found
- [bugs-chaos](bugs/bugs-chaos.md): those that `pairkv chaos` found
- [bugs-transactions](bugs/bugs-transactions.md): those in the store and the transaction layer
- [bugs-controller](bugs/bugs-controller.md): those in the controller
- [bugs-resp](bugs/bugs-resp.md): those in the RESP front end

## Replication and failover

- [view-change](view-change.md): replacing a member when two copies give no majority
- [log-only-failover](log-only-failover.md): serving before the new backup has the bucket's image
- [early-epochs](early-epochs.md): serving before the activation is stored
- [busy-failover](busy-failover.md): what a failover, its repair and the return cost busy nodes and their clients
- [failover-bytes](failover-bytes.md): a failover of thousands of buckets on busy nodes
- [failover-review](failover-review.md): five faults that a review of that failover found, and a search for more
- [resuming-requests](resuming-requests.md): why a trade stayed slow after its failover had ended
- [failover-time](failover-time.md): the parts of an outage on one machine, when it included the copy
- [copy-flow-control](copy-flow-control.md): windows and pacing that keep copies from delaying requests
- [large-buckets](large-buckets.md): copying, compacting and scanning a bucket in slices
- [large-nodes](large-nodes.md): stalls, process exit and image pace with 1-2M accounts per node
- [read-confirmation](read-confirmation.md): keeping a replaced primary from answering, and why leases went
- [read-receipts](read-receipts.md): confirming a read before the syncs of other buckets
- [node-profile](node-profile.md): where a saturated node's time goes, and a proposal for passes over a batch
- [old-disks](old-disks.md): recognizing a data directory that was restored from a copy
- [operator-confirmation](operator-confirmation.md): lone disks, cold starts, copies and forks that wait for one command

## Transactions

- [locks-and-commit](locks-and-commit.md): the commit in which the home decides last
- [script-protocol](script-protocol.md): scripts as ordinary two-phase commits: the model, the options and the cost
- [feed-protocol](feed-protocol.md): a serial order from the buckets' logs, without commit timestamps
- [standby](standby.md): a second cluster that applies the feed as large two-phase commits
- [feed-archive](feed-archive.md): the files of the feed, restores to a time, and catching up
- [feed-cost](feed-cost.md): the cache misses and trims of the change logs
- [one-round-commit](one-round-commit.md): a commit in four hops, and its recovery
- [attempt-state-machine](attempt-state-machine.md): five asserted states instead of phases and flags
- [commit-packets](commit-packets.md): which packets of the commit protocol can be saved
- [outcome-queries](outcome-queries.md): when a participant asks about a lock
- [multi-key-reads](multi-key-reads.md): atomic reads across buckets, usually without locks
- [overlapping-writes](overlapping-writes.md): a queue for wide writes that abort each other
- [at-most-once](at-most-once.md): request IDs and tokens

## Hot keys

- [home-selection](home-selection.md): making the hottest key's bucket the coordinator
- [conflict-backoff](conflict-backoff.md): when to retry after a lock conflict
- [reservations](reservations.md): a queue for version-checked trades
- [speculative-values](speculative-values.md): reading a trade's value before its commit
- [retry-hops](retry-hops.md): fewer hops for a retry, and slow callers on a hot key
- [partial-votes](partial-votes.md): saving a hop with a vote from each member
- [hot-bucket-placement](hot-bucket-placement.md): keeping contended buckets on fast nodes

## Controller

- [configuration-store](configuration-store.md): the controller's log in etcd
- [placement](placement.md): which nodes share buckets
- [placement-by-capacity](placement-by-capacity.md): shares for nodes of unequal memory, and few partner hosts
- [relay](relay.md): a client that cannot reach one node goes through another
- [partner-count](partner-count.md): batching and double failures against the time of a copy
- [failure-detection](failure-detection.md): the first detector, with timers and probes
- [quorum-detection](quorum-detection.md): its replacement, a quorum of partners
- [node-score](node-score.md): one score instead of several rules for slow nodes
- [zones](zones.md): placement across zones, one explanation for many suspicions, and takeover on reports
- [detector-experiments](detector-experiments.md): four unmerged changes to failure detection

## C++ client

- [route-discovery](route-discovery.md): learning a new route quickly, and the former window for each pair
- [admission](admission.md): credits from the nodes, which replaced the next two
- [newest-first](newest-first.md): the dip in goodput just above the capacity, and who decides on refusals
- [bounded-open-loop](bounded-open-loop.md): callers that limit their pending calls, the tails of closed loops, and cold starts
- [overload](overload.md): admission control that keeps the goodput
- [concurrency-limit](concurrency-limit.md): one limit instead of six mechanisms
- [update-tokens](update-tokens.md): a token and an asynchronous form for `Update`
- [client-cpu](client-cpu.md): the client's CPU time for each operation

## Redis protocol

- [client-packages](client-packages.md): who resends, and what counts as an outcome
- [resp-front-end](resp-front-end.md): pipelines that are ordered and still fast
- [gateway-cpu](gateway-cpu.md): the system calls of a request, Unix sockets, and the end of read reservations
- [gateway-threads](gateway-threads.md): several cores behind one port
- [shards](shards.md): one command and one process for each core
- [gateway-overload](gateway-overload.md): which requests a saturated gateway may refuse, and which connections it serves first
- [key-statistics](key-statistics.md): the most-read, contended and largest keys in `status`
- [unlocked-reads](unlocked-reads.md): merging reads with writes without locking the reads
- [pipelines-on-hot-keys](pipelines-on-hot-keys.md): pipelines and `WATCH` trades that share keys
- [token-requests](token-requests.md): issue times, tokens in one round, and format 5
- [token-groups](token-groups.md): many tokens in one transaction
- [gateway-trades](gateway-trades.md): provisional values for RESP trades, not merged
- [large-replies](large-replies.md): bounding large and unread replies
- [tokens-by-default](tokens-by-default.md): refusing what a resend can repeat, instead of predicting resends
- [lua-sandbox](lua-sandbox.md): a heap that is copied for each script, the limits, and scripted trades through gateways
- [data-commands](data-commands.md): the commands as a layer that scripts can use
- [stock-clients](stock-clients.md): libraries that resend by themselves

## Network and event loop

- [event-loop](event-loop.md): epoll against io_uring, and timers
- [poll-pacing](poll-pacing.md): fewer wakeups in an open loop, without slowing a closed one
- [backlog-batching](backlog-batching.md): no poll timer, and which packets wait in a busy loop
- [loop-fairness](loop-fairness.md): bounding what one client takes of a loop iteration
- [large-values](large-values.md): fragments, and values committed in parts
- [rounds](rounds.md): phases and held output, which saved packets but no CPU time
- [client-wakeups](client-wakeups.md): busy clients poll, segmentation offload, and prefetches across connections
- [client-datagrams](client-datagrams.md): what a packet costs, why forwarding saves little, the load generator, and TLS
- [datagrams](datagrams.md): small writes over UDP
- [loss-repair](loss-repair.md): resending datagrams early, only while the network loses some
- [coalescing](coalescing.md): spacing packets under congestion
- [batch-spacing](batch-spacing.md): packets by kind, and two lost attempts on packets and latency

## Storage, memory and CPU

- [write-ahead-log](write-ahead-log.md): segments, syncs and compaction
- [tail-latency](tail-latency.md): latency during compaction and table growth
- [sync-path](sync-path.md): what a request waits for, the limit of a shared disk, stalls, and the time of a restart
- [memory](memory.md): bytes for each key
- [small-hashes](small-hashes.md): a compact form for small hashes
- [baseline](baseline.md): the first complete measurement
- [roofline](roofline.md): what the hardware allows
- [cpu-per-operation](cpu-per-operation.md): the first round of CPU savings
- [cache-misses](cache-misses.md): prefetching, and the second round
- [restart](restart.md): recovery in one pass, with direct reads
- [event-costs](event-costs.md): the most that removing outcomes, stored results or undo records could save
- [prefetch-groups](prefetch-groups.md): prefetches that evicted each other, busy links on UDP, and the distance to a p99 of 10 ms at 300,000 ops/s
- [profile-guided-build](profile-guided-build.md): training the release build in the simulator
- [instruction-count](instruction-count.md): a node's 43,000 instructions for an operation, profile-guided builds, and a compiler defect
- [efficiency-plateau](efficiency-plateau.md): the experiments that no longer gained
- [saturation](saturation.md): peak throughput and latency on one machine

## Bottlenecks on many machines

- [time-breakdown](time-breakdown.md): each phase of the main job on 200 machines, beside the limit of the hardware
- [scaling-0.2.0](scaling-0.2.0.md): every run of 0.2.0 on 40 and 200 machines, and each change's gain
- [unmerged-changes](unmerged-changes.md): three more clusters, and four changes that are not merged
- [scaling-0.1.3](scaling-0.1.3.md): the figures of 0.1.3 on many machines
- [performance-0.1.3](performance-0.1.3.md): the figures of 0.1.3 on one machine
- [performance-0.2.0](performance-0.2.0.md): the figures of 0.2.0, beside Valkey, with TLS and at its limits
- [scaling-packets](scaling-packets.md): the cost of a packet
- [scaling-failover](scaling-failover.md): the copy in a failover
- [scaling-hot-keys](scaling-hot-keys.md): versioned trades on one key
- [scaling-slow-machines](scaling-slow-machines.md): slow machines, and the first rules against them
- [scaling-false-evictions](scaling-false-evictions.md): evictions without a fault
- [scaling-overload-detection](scaling-overload-detection.md): a controller that fed an overload
- [scaling-control-traffic](scaling-control-traffic.md): map changes and long polls
- [scaling-freed-memory](scaling-freed-memory.md): freed memory that froze a virtual machine
- [scaling-large-cluster](scaling-large-cluster.md): hundreds of nodes on small machines

## Operations

- [operations](operations.md): starting clusters, HTTP and security defaults
- [backup](backup.md): a consistent cut of a serving cluster
- [format-upgrades](format-upgrades.md): raising the format during a rolling restart
- [memory-limit](memory-limit.md): refusing growth, with room for a failover
- [memory-pool](memory-pool.md): one pool for all buffers, and one copy of each entry
- [full-disk](full-disk.md): treating a full disk as a stall
- [password-rotation](password-rotation.md): changing a password without a stop
- [manual](manual.md): the structure of docs/, and what moved from there into these entries
- [build-layers](build-layers.md): enforcing the layers in the build
- [retired-formats](retired-formats.md): deleting the write paths of formats 1 to 3, and how such a cluster rises
- [wire-format](wire-format.md): nine request kinds, and the adapter for 0.1.3
- [timing-constants](timing-constants.md): their count, source sizes and an unmerged reduction

## Tests and measurement

- [reference-run](reference-run.md): eight nodes on eight cores, against 0.2.1
- [unity-builds](unity-builds.md): a full build in 26 CPU-minutes instead of 65
- [simulator](simulator.md): deterministic simulation, and planted bugs
- [history-checker](history-checker.md): deciding strict serializability from a record of calls
- [model-checking](model-checking.md): the spin models
- [fuzzing](fuzzing.md): the fuzz targets and what they found
- [audit](audit.md): a separate check of each promise, and reviews of changed tests
- [real-machine-faults](real-machine-faults.md): power loss and partitions on separate machines
- [benchmark-method](benchmark-method.md): how the benchmark avoids flattering figures
- [latency-model](latency-model.md): the full-size run in the simulator

## Removed paths

Check out the commit to build a path. The releases are `1dce86b` (0.1.0), `9612393` (0.1.1) and `34557e2` (0.1.3).
Variants that an entry calls temporary or not committed have no commit.

### Mechanisms of 0.1.3

| Path | Last commit | Measured effect of the path, or its replacement | Entry |
| --- | --- | --- | --- |
| Read leases | `a1df466` | +30% operations per CPU-second, which parallel confirmation equals | [read-confirmation](read-confirmation.md) |
| io_uring for sockets | `5cad5b8` | 20% more CPU time | [event-loop](event-loop.md) |
| A fixed poll interval | `5cad5b8` | -29% throughput in a closed loop; replaced by poll pacing | [event-loop](event-loop.md) |
| Copies before the verdict, continued images of moves, busiest bucket first | `c072c19` | Not needed with log-only backups | [log-only-failover](log-only-failover.md) |
| A read before a `DEL` of absent keys | `0b2669c` | 17,900-38,600 such commands per second, against 9,900-18,900 without | [pipelines-on-hot-keys](pipelines-on-hot-keys.md) |
| Early turns | `a5b870e` | 3.2% late hot trades, against 3.8% without and 1.2% with their replacement | [speculative-values](speculative-values.md) |
| Kept values | `a5b870e` | 1-2 points of goodput with half of the traffic on hot keys | [speculative-values](speculative-values.md) |
| An adaptive turn timeout | `a5b870e` | None: 2.87% late, against 2.83% without | [speculative-values](speculative-values.md) |
| Five silence timers, the controller's poll, four estimators of the probe timeout | `5f1138a` | A verdict after 177 ms, against 43 ms with their replacement | [quorum-detection](quorum-detection.md) |
| The port probe; staged publication of a failover's routes | `5f1138a` | Not measured alone | [quorum-detection](quorum-detection.md) |
| Presumption, quarantine, probation, penalty, reserve, three overload tests | `5f1138a` | Replaced by one score; not measured one by one | [node-score](node-score.md) |
| The first key as the home | `17568be` | 50-90 times slower on one hot key | [home-selection](home-selection.md) |
| No backoff; exponential backoff; waiting for the unlock | `17568be` | Goodput of 263,000, 308,000 and 336,000, against 361,000 | [conflict-backoff](conflict-backoff.md) |
| Oldest call first, or no limit, in an overload | `17568be` | No goodput at three times the capacity | [overload](overload.md) |
| The admission window, the window for each pair, the retry budget, eviction of calls | `17568be` | Replaced by one limit | [concurrency-limit](concurrency-limit.md) |
| The client's concurrency limit, with its base latency and its closed-loop probe | `8d9099d` | No trade on time at 1.5 times the capacity, with 1,000 clients | [admission](admission.md) |
| The client's fallbacks for nodes of 0.1.0 and 0.1.1 | `17568be` | None with nodes of 0.1.3 | [concurrency-limit](concurrency-limit.md) |

### Experiments that lost

| Path | Last commit | Result | Entry |
| --- | --- | --- | --- |
| `operator new` without its block cache | `e55ad85` | About 17% fewer operations per CPU-second at 2,048 concurrent ones | [event-loop](event-loop.md) |
| Preloaded large values | `3614710` | A p99 of 10-21 ms for other keys, against 4-6 | [large-values](large-values.md) |
| Clock-aligned rounds | `1df60f1` | At best 16% more operations per CPU-second, for 71% less throughput | [rounds](rounds.md) |
| Polling again, held flushes, delayed acknowledgements | `c4f6716` | Fewer segments, but no less CPU time | [rounds](rounds.md) |
| Holding peer output during a sync; spacing syncs | `195a2a7` | Within the noise | [rounds](rounds.md) |
| One prefetch for all ready sockets | `ef6e59c` | 2-3% slower | [cache-misses](cache-misses.md) |
| Polling UDP outside epoll; one prefetch for all datagrams | `ff13f1c` | 1-2% each | [efficiency-plateau](efficiency-plateau.md) |
| Timers wait for a busy client's poll | `4df3bd8` | 3% of its CPU time, for a delay of every timer | [client-wakeups](client-wakeups.md) |
| Commits through the home while nodes are busy | `d432871e` | No clear gain in a closed loop | [client-datagrams](client-datagrams.md) |
| A TLS record layer of our own | `59d5efac` | A quarter to a third less user time with TLS, but a second implementation of a security protocol | [client-datagrams](client-datagrams.md) |
| Spinning before a sleep | `aae26fd` | 4-24% fewer operations per CPU-second | [datagrams](datagrams.md) |
| Staying on TCP while writes are large | `7c439a3` | No gain | [datagrams](datagrams.md) |
| A linked `fdatasync` instead of `O_DSYNC` | `eb44b0e` | 1.52 ms for a sync, against 1.17 ms | [tail-latency](tail-latency.md) |
| Another target for a stalled image | `9c987de` | Within the noise | [scaling-failover](scaling-failover.md) |
| Demoting slow nodes | `d34a358` | Stopped buckets for up to 2.5 s | [scaling-slow-machines](scaling-slow-machines.md) |
| Spreading the primaries of contended buckets | `ce8a166` | No gain | [hot-bucket-placement](hot-bucket-placement.md) |
| Reads from before a hot key's uncommitted writes | `140b5eb` | Faster reads, the same throughput | [reservations](reservations.md) |
| Cached first reads of very hot keys | `2215d96` | No gain | [reservations](reservations.md) |
| A pending writer's timeout in round trips | `bff9f25` | 0.22% late hot trades against 0.15%; under constant outages 0.64% against 1.57% | [speculative-values](speculative-values.md) |
| A quorum of at least two reporters | `21e34aa` | Keys stayed locked for 103-117 ms with one partner | [quorum-detection](quorum-detection.md) |
| Acknowledgement delays in the peer timeout and the node score | `42ef7d3` | 2.2% late trades against 0.24%, in one run each | [node-score](node-score.md) |
| Sending a commit's outcome with the client's next request | `6e090d5` | 3% fewer packets, but longer locks | [commit-packets](commit-packets.md) |
| The client's wait for a lock; merging two writes | `60c9abc` | 5,100 blocks per second, against 9,200 | [resp-front-end](resp-front-end.md) |
| Moved operations, and parallel confirmation at any load | `f9d50e8` | No gain, and twice the packets in a large cluster | [resp-front-end](resp-front-end.md) |
| Reserving the input buffer for a whole frame | `b6a20b1` | No gain | [resp-front-end](resp-front-end.md) |
| A timed backoff of a merged group | `28c8a3a` | As fast as the kept rule, but with delays of up to 250 ms | [pipelines-on-hot-keys](pipelines-on-hot-keys.md) |
| Waiting for the members of a shared transaction | `f0fecf2` | +20% through six servers, -10% through one | [pipelines-on-hot-keys](pipelines-on-hot-keys.md) |
