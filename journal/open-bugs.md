# The state of every known bug

The IDs are those of the list of bugs in release 0.2.0: W for lost data and wrong answers, C for crashes and
security, U for outages, P for other promises, and numbers for the project's earlier records. Each linked file
names the tests.

## Open

The README and docs/known-issues.md have the effect of each row.

| ID | Trigger | State | Expected failure | Record |
| --- | --- | --- | --- | --- |
| | **Lost data and wrong answers** | | | |
| W4, 2.3 | A connection breaks under a write or `WATCH` of a key that is exempt from tokens | impossible; refused by default | | [tokens-by-default](tokens-by-default.md) |
| W11, 2.4 | A token without an issue time, or first sent before format 5 was active, is resent after its retention, through a client or gateway that does not know its first send | impossible; fixed with an issue time | `test_caller_disconnected_for_the_whole_retention_pays_once` | [w11-token-applies-twice](bugs/bug-w11-token-applies-twice.md) |
| W11 | Release 0.2.0 or earlier stored a token with a retention above the default, and a long outage precedes the upgrade or `backup recover` | fixed up to the default; format 3 stores no retention | `LongTtlSurvivesAnOutageThatAWriteFollows` | [w11-token-applies-twice](bugs/bug-w11-token-applies-twice.md), [restore-drops-extended-tokens](bugs/bug-restore-drops-extended-tokens.md) |
| X19 | `SCAN` runs beside a transaction | impossible for a whole iteration; an atomic page is not built | `test_scan_returns_no_part_of_a_transaction` | [x19-dbsize-is-no-snapshot](bugs/bug-x19-dbsize-is-no-snapshot.md) |
| new | A cluster returns to a copy of its files, and a backup of the undone history is restored with the later feed. The archiver saw none of the undone transactions or got a new directory, or the backup host's clock is ahead | **open**; the other cases are fixed. From the code, not reproduced | None | [feed-crosses-restored-files](bugs/bug-feed-crosses-restored-files.md) |
| | **Refusals and delays** | | | |
| new | An import without the admin's password outruns the archiver and causes an explicit gap | **open**; restores, rollbacks and other imports are paced | None | [feed-archive](feed-archive.md) |
| regression | In an overload, a caller starts each batch of calls in the same order: the first calls take the credit, and a model completes 37% of the possible operations | **open** | `KeepsTradesOnTimeWhoseCommitIsMuchSlowerThanARead` | [bounded-open-loop](bounded-open-loop.md) |
| new | 1,000 clients open TLS connections to one node at once: that takes 7-8 s, and established clients can have a p99 of 2 s | partly fixed | None | [tls-handshake-storm](bugs/bug-tls-handshake-storm.md) |
| new | An open loop limits its pending calls to under 550 ms of the capacity, and reaches that limit within 1.4 s: about 60% of the capacity is on time | **open**; it looks like a closed loop | None | [bounded-open-loop](bounded-open-loop.md) |
| new | The feed is on: 247,000-296,000 of 300,000 ops/s are on time. With the archive on the nodes' disk, a trade's p99 at 200,000 doubles | partly fixed | None | [feed-cost](feed-cost.md) |
| new | With 1,000 clients, ten times the capacity leaves 0-9% of the goodput, while the generator lacks CPU time. A cold start makes 3,600-8,200 trades late, and once 85,000, and a reset 11,000-21,000 | **open**; the cold start is partly fixed | None | [overload-limits](bugs/bug-overload-limits.md) |
| new | A mild overload gives 70-85% of the goodput in its seconds 3-5 (simulated) | **open**; the lasting dip is fixed | None | [newest-first](newest-first.md) |
| regression | Closed loops that switch clients saturate the nodes: tails of 0.6-1.4 s (simulated), and only 60% of the calls are on time | partly fixed | None | [bounded-open-loop](bounded-open-loop.md) |
| new | An overload has just begun: at 3x, 61-92% of the first second's trades are on time, and refusals take over 20 ms for 1-2 s | **open** | None | [overload-limits](bugs/bug-overload-limits.md) |
| new | 96 callers run scripts on the same 20 keys: up to 3 of about 400 calls fail | the collapse is fixed | None | [overlapping-writes](overlapping-writes.md#scripts-in-several-queues) |
| G19, R21 | Three clients each write two values of 1.5 MB to the same five keys: 7-32 of 75 writes fail without a fault (15 in 0.2.1) | **open**; probably the backoff ignores the size | None | [promise-check-0.3](promise-check-0.3.md) |
| new | A gateway's cores are saturated by connections in the default ordering: at 3x the goodput is 75% with 40 connections, and about 0 with ten or through exhausted pools | partly fixed | None | [gateway-overload](gateway-overload.md) |
| new | A fault hits eight busy nodes: 0.003-0.09% late at 100,000 ops/s, and 22-42% at 300,000, on a busy host. Above about 100 nodes a pause can be found 40-100 ms late | **open** | None | [busy-failover](busy-failover.md), [reference-run](reference-run.md#the-release) |
| new | 450,000 ops/s are offered: one of three runs of the release had only 171,000 on time, against up to 356,000 | **open**, not traced | None | [reference-run](reference-run.md#the-release) |
| new | A zone is lost while the machines use a third of their packet limit: the packets stayed tripled for 12 s, and 24% of a run's calls failed (1,008 nodes on 42 machines, 0f132aa) | **open**, partly traced; it did not recur on 63 machines | None | [time-breakdown](time-breakdown.md) |
| new | Hosts starve the load machines, or more than a fifth of the servers: 0.24-4.6% of the main job's trades are late. A starved node stays for up to 15 s | **open** | None | [time-breakdown](time-breakdown.md) |
| new | A zone is lost while exclusions of starved nodes keep buckets on one complete copy: 10,585 calls were unavailable and 1,869 unknown | **open**; it needs a change of the view change | None | [time-breakdown](time-breakdown.md) |
| new | A rolling restart of six nodes takes 15-27 s, and made 68 trades late in one run; a slow data path is avoided after up to 2.3 s; buckets are not placed by load | **open** | None | [zones](zones.md) |
| new | A script on strings of 1 MB holds its node's loop for up to 18 ms | bounded | None | [lua-sandbox](lua-sandbox.md) |
| new | A pipelined write loses lock conflicts for 1.7 s: the rest of its pipeline is refused | the case of failed checks is fixed | None | [gateway-overload](gateway-overload.md) |
| new | A restart takes 3-5 s for each GB | partly fixed | None | [restart](restart.md) |
| new | A standby catches up at only 170,000-260,000 source ops/s | partly fixed | None | [standby](standby.md) |
| new | Both holders of a bucket above a third of the memory restart, with logs that differ by over a 32nd of it | partly fixed | None | [restart-needs-image](bugs/bug-restart-needs-image.md) |
| U11, 3.11 | A bucket cannot serve | impossible for a commit in doubt; three other cases not built | `test_key_of_running_pair_is_readable_while_the_home_is_down` | [u11-keys-locked-while-home-is-down](bugs/bug-u11-keys-locked-while-home-is-down.md) |
| regression (G22) | During a failover, a hash or string above 1 MiB is changed in part, or thousands of smaller ones are; or over 2 MiB of writes were in flight | the price of 1.5; two attempts failed | `PartialWriteWaitsForNoImage` | [preimages-fill-suffix](bugs/bug-preimages-fill-suffix.md), [recovery-invents-value](bugs/bug-recovery-invents-value.md) |
| X20, 3.12, G26 | After a power loss, a node stays down or has lost its disk | by design: one command ends the wait | None | [operator-confirmation](operator-confirmation.md) |
| regression | A cut-off process outlives a restart of all others, and is replaced only then | partly fixed; the rest equals a copied cluster | `test_gateway_leaves_a_process_that_was_replaced_after_a_cluster_restart` | [stale-process-blocks-clients](bugs/bug-stale-process-blocks-clients.md) |
| new | A group of nodes reaches the controller, but no other node | partly fixed; only clients have a relay | `PairThatReachesNoOtherNodeCommitsTrades` | [pair-of-demoted-nodes](bugs/bug-pair-of-demoted-nodes.md) |
| 3.6 | A node's data path is slow, but its heartbeats are prompt | attempted: it excluded healthy nodes | `NodeWithSlowAcknowledgementsAndPromptHeartbeatsIsReplaced` | [3-6-and-3-17-undetected-faults](bugs/bug-3-6-and-3-17-undetected-faults.md) |
| new (O10) | Very many writers outrun the planned move of a large bucket, or its target stalls | partly fixed | `test_no_request_waits_for_an_image_in_a_drain_under_full_load` | [move-outrun-by-writes](bugs/bug-move-outrun-by-writes.md) |
| C9, 3.14 | A write returns tens of megabytes on a busy machine | partly fixed | `test_write_with_the_largest_reply_has_a_known_outcome` | [write-with-the-largest-reply](bugs/bug-write-with-the-largest-reply.md) |
| U8, 3.9 | About 40 or more versioned RESP trades per second on one key, or many `Update`s of two hot keys | partly fixed. The RESP part has no test, which would assert speed | `UpdatesOfTwoHotKeysNeedFewAttempts` | [u8-resp-hot-keys](bugs/bug-u8-resp-hot-keys.md), [u8-native-hot-keys](bugs/bug-u8-native-hot-keys.md) |
| 3.10 | A client with a round trip above 50 ms updates a hot key | reduced; shown only in simulation | `SlowClientCommitsOnAHotKey` | [retry-hops](retry-hops.md) |
| G23 | Several clients cannot reach a node | the price of the fix for false reports | `NodeThatClientsCannotReachKeepsNoCopy` | [false-unreachable-reports](bugs/bug-false-unreachable-reports.md) |
| lead | Two application sessions falsely report a node as unreachable | impossible | `test_false_unreachable_reports_demote_no_node` | [false-unreachable-reports](bugs/bug-false-unreachable-reports.md) |
| regression | Over 100 clients that have written leave megabytes unread | partly fixed; no further fix found | `test_stalled_writers_do_not_fail_a_read_of_the_same_size` | [stalled-readers-refuse-large-reads](bugs/bug-stalled-readers-refuse-large-reads.md) |
| 5.3, X21 | A write ends with `-UNKNOWN` | attempted and undone: the fix needs a clock | `test_write_of_a_healthy_key_succeeds_after_an_unknown_write` | [5-3-healthy-writes-after-unknown](bugs/bug-5-3-healthy-writes-after-unknown.md) |
| P1 | A pipelined `TXN.ID` block from release 0.2.0, or from a backup of 0.2.1, is resent while an unrelated bucket is down | partly fixed | None: no release writes it any more | [p1-merged-token-records](bugs/bug-p1-merged-token-records.md) |
| new (G9) | A token that takes two rounds is replayed while a node of its keys is paused, stops or fails | attempted and undone: replays deadlocked | `test_returned_replay_causes_no_conflict` | [returned-replay-causes-conflict](bugs/bug-returned-replay-causes-conflict.md) |
| new | `EXEC` gets an error in phpredis 5 | a defect of the library | `test_phpredis_reports_a_failed_check` | [exec-error-blocks-phpredis](bugs/bug-exec-error-blocks-phpredis.md) |
| 5.2 | `TryCommit` meets a lock whose home is down | the price of G9: the owner may have returned | `ConflictIsReportedWhileTheOwnersHomeIsDown` | [finished-lock-owners](finished-lock-owners.md) |
| G22 | A node's event loop hangs, but its process runs | the price of 6.10 | `HungEventLoopIsDetectedAsQuicklyAsAPause` | [6-10-busy-node-evicted](bugs/bug-6-10-busy-node-evicted.md) |
| L3, L10 | One bucket exceeds a tenth of a node's capacity | the price of U6 | `test_one_tag_grows_to_200_mb_on_nodes_of_512_mb` | [u6-large-buckets](bugs/bug-u6-large-buckets.md) |
| K13 | `backup recover` gets only copies, or the disks of a crashed cluster of 0.2.0 | the price of W7 | `test_recover_proves_current_copies_of_all_directories`, `test_recover_proves_a_crashed_cluster_of_format_3` | [w7-recover-proves-stale-buckets](bugs/bug-w7-recover-proves-stale-buckets.md) |

## Fixed

The last cases of W6, W7, W15, W16 and 2.6 now [wait for the operator](operator-confirmation.md), or report their time. 2.8, a copied
etcd member that is started by hand, is [outside the failure model](../docs/guarantees.md#outside-the-failure-model).

Apart from the cases above: W1-W20, C1-C10, U1-U10 and P1-P6; the entries 1.1, 1.2, 1.4-1.6, 1.8, 1.9, 2.1, 2.4-2.6, 3.1, 3.3,
3.4 (wrong verdicts), 3.5, 3.12, 3.13, 4.2, 5.6, 5.7, 6.1 and 6.10; and X20, X22 and X25. 3.3, 3.4 and X25 were shown only in simulation.

- [Readers of the feed's archive missed its damaged or deleted ends](bugs/bug-archive-loses-its-ends.md)
- [The feed continued across a return to copied files](bugs/bug-feed-crosses-restored-files.md)
- [The feed's reader stalled on a cycle after a forced recovery](feed-protocol.md)
- [The goodput fell at 450,000 ops/s, and with slow disks](bounded-open-loop.md)
- [Stored results outlived several epochs](bugs/bug-results-outlive-their-epochs.md)
- [A command right after the last refusal was refused too](bugs/bug-command-after-last-refusal.md)
- [The chart's start hook cancelled a later drain; R3](bugs/bug-start-hook-cancels-drain.md)
- [3.17: one client could not reach a primary; a small node limited the cluster](zones.md)
- [2.5: misleading results of failed checks](bugs/bug-2-5-failed-check-results.md)
- [2.6: a copied node at the original's address answered for the original](bugs/bug-2-6-copied-node-address.md)
- [3.3: the failure timeout grew with the cluster](bugs/bug-3-3-timeout-in-large-clusters.md)
- [3.4: a wrong verdict on a survivor stopped its buckets for seconds](bugs/bug-3-4-wrong-verdict-on-a-survivor.md)
- [4.2: a removed password kept its role](bugs/bug-4-2-removed-password.md)
- [5.6: a backup held a state that never existed](bugs/bug-5-6-backup-is-no-serial-prefix.md)
- [6.10: a healthy node on a busy machine was evicted](bugs/bug-6-10-busy-node-evicted.md)
- [`backup create` failed at random beside an evicted node](bugs/bug-evicted-node-fails-backup.md)
- [A forced recovery brought back the lock of a finished restore (R1)](bugs/bug-recovered-restore-lock.md)
- [`backup create` of 0.2.0 failed beside TTLs; that release is now refused](bugs/bug-old-backup-tool-fails-with-ttls.md)
- [`backup create` found no cut while planned moves continued (K2)](bugs/bug-backup-during-planned-moves.md)
- [A backup never finished while large hashes changed](bugs/bug-backup-hot-hashes.md)
- [Every backup failed while a stopped node's address belonged to another cluster](bugs/bug-backup-reused-address.md)
- [A backup beside pipelines with TTLs held a state that never existed](bugs/bug-backup-with-ttls-is-no-serial-prefix.md)
- [The benchmark reported corrupt values after a change to `Update`](bugs/bug-benchmark-rereads.md)
- [A block was evaluated for a time before a write that it saw](bugs/bug-block-runs-before-the-write-it-sees.md)
- [C1: the input of many connections exhausted a node's memory](bugs/bug-c1-queued-input.md)
- [C1: connections without a password exhaust a node](bugs/bug-c1-unauthenticated-connections.md)
- [C2: the application role could write the records of tokens](bugs/bug-c2-forged-token-records.md)
- [C3: after a failover, every bucket of a transaction received its results](bugs/bug-c3-token-results-to-every-bucket.md)
- [C4: the results of concurrent tokens overfilled a bucket](bugs/bug-c4-token-results-overfill-bucket.md)
- [C5: `backup create` aborted serving nodes](bugs/bug-c5-backup-aborts-nodes.md)
- [C6: an HMGET beyond the limits aborted a node](bugs/bug-c6-oversized-hash-command.md)
- [C6: a request with too large a reply ended nodes](bugs/bug-c6-oversized-replies.md)
- [C7: one large `DEL` exhausted the memory of its nodes](bugs/bug-c7-deletion-exhausts-memory.md)
- [C7: a failover under overwrites ended the survivors](bugs/bug-c7-failover-exhausts-memory.md)
- [C7: the holders of a large bucket could not start again](bugs/bug-c7-restart-reads-huge-segment.md)
- [C7: a restore ignored the memory limit](bugs/bug-c7-restore-ignores-memory-limit.md)
- [Bug: timed-out large writes stayed queued in the client (C8)](bugs/bug-c8-large-write-backlog.md)
- [C9: HSCAN with a long pattern got a node evicted](bugs/bug-c9-hscan-pattern.md)
- [C9, 3.5: writes with results of 4 MiB stalled their nodes](bugs/bug-c9-large-results-stall-nodes.md)
- [C9: legal transactions stalled nodes for seconds](bugs/bug-c9-superlinear-transactions.md)
- [C10: `cluster add-node` dropped the `--node-flag` arguments](bugs/bug-c10-add-node-drops-flags.md)
- [C10: etcd's certificate and the configuration failed open](bugs/bug-c10-guards-that-failed-open.md)
- [A close followed a `WATCH` that had just been acknowledged](bugs/bug-close-drops-acknowledged-watch.md)
- [`cluster down` killed nodes, and exited with 0](bugs/bug-cluster-down-kills-nodes.md)
- [A controller that lost its links to two healthy nodes stopped their buckets](bugs/bug-controller-link-loss.md)
- [A drain gave pipelined writes `-UNKNOWN`](bugs/bug-drain-makes-pipelines-unknown.md)
- [A rolling restart gave writes `-OOM` below the growth limit](bugs/bug-drain-overfills-a-node.md)
- [A key could expire between the evaluations of one transaction](bugs/bug-expiry-between-evaluations.md)
- [A check failed in a state that never existed](bugs/bug-failed-check-shows-half-a-trade.md)
- [After a failed `backup recover`, `restore` took an older backup](bugs/bug-failed-recover-restores-older-backup.md)
- [A failed `cluster restart` left a node draining](bugs/bug-failed-restart-leaves-a-drain.md)
- [A failed WATCH made the resend of an applied token get -ERR](bugs/bug-failed-watch-breaks-token-resend.md)
- [A failover visited every lock once for each bucket](bugs/bug-failover-scans-all-locks.md)
- [Two application sessions get a healthy node excluded](bugs/bug-false-unreachable-reports.md)
- [A forced recovery halved trades that only checked a key of the lost bucket](bugs/bug-forced-voter-halves-a-trade.md)
- [A full disk left `last-map` torn, and `backup recover` distrusted intact disks (K12, K13, L13)](bugs/bug-full-disk-erases-last-map.md)
- [A healed link stayed cut, and its buckets never served](bugs/bug-healed-link-stays-cut.md)
- [`import` wrote a superseded line, and refused a small hash](bugs/bug-import-skips-wrong-keys.md)
- [An incomplete restore passed for a whole one](bugs/bug-incomplete-restore-taken-for-whole.md)
- [A rolling restart failed large writes (O10)](bugs/bug-move-outrun-by-writes.md)
- [A moved container gave two machines one host label](bugs/bug-moved-container-label.md)
- [MSETNX accepted only half the documented number of keys](bugs/bug-msetnx-key-limit.md)
- [Bug: the replay of a merged block was unknown, and then applied twice (parts of P1, P4 and W11)](bugs/bug-p1-merged-token-records.md)
- [P1 and P2: the RESP front end refused commands on healthy keys](bugs/bug-p1-resp-healthy-keys.md)
- [Bug: client calls failed without a fault, or because of an unrelated one (P2, P1)](bugs/bug-p2-client-failures-without-fault.md)
- [P2: a write that read large values never committed on a slow network](bugs/bug-p2-vote-timeout-ignores-results.md)
- [Bug: Update and Connect outlasted their timeouts (P3)](bugs/bug-p3-calls-outlast-timeout.md)
- [Bug: a clock offset made a committed write unknown (P4)](bugs/bug-p4-clock-offset-drops-results.md)
- [P5: `import` hung or failed on ordinary sources](bugs/bug-p5-import-hangs.md)
- [P6: replies differed from Redis where no difference was listed](bugs/bug-p6-reply-differences.md)
- [A pipeline continued behind the `-UNKNOWN` of a block with a token](bugs/bug-pipeline-continues-after-unknown-token-block.md)
- [A `MULTI` that was refused at the buffer limit misled its client](bugs/bug-refused-multi.md)
- [`admin remove` accepted a running holder of a waiting bucket](bugs/bug-remove-accepts-second-holder.md)
- [`cluster up` and `cluster restart` failed on a removed node](bugs/bug-removed-node-stops-cluster-up.md)
- [`cluster restart` restarted every controller although none could reach etcd](bugs/bug-restart-without-etcd.md)
- [Bug: a restore dropped a token that an outage would have extended](bugs/bug-restore-drops-extended-tokens.md)
- [A restore collapsed on a slow link](bugs/bug-restore-slow-link.md)
- [S11: a refused data directory was changed](bugs/bug-s11-refused-directory-gets-a-spare.md)
- [A second backup into the same directory failed at once (K2)](bugs/bug-second-backup-does-not-wait.md)
- [The files `/dev/shm/pairkv-*` accumulated](bugs/bug-shared-memory-files-accumulate.md)
- [Large copies restarted on a slow disk](bugs/bug-slow-disk-restarts-copies.md)
- [A process without a controller kept clients and backups from the restarted nodes](bugs/bug-stale-process-blocks-clients.md)
- [Stalled readers got the large reads of other clients refused](bugs/bug-stalled-readers-refuse-large-reads.md)
- [A trade with a failed pair kept a healthy hot key reserved](bugs/bug-stalled-trade-holds-a-hot-key.md)
- [A stop dropped the `WATCH` of a client that resent after `-TRYAGAIN`](bugs/bug-stop-drops-watch-of-retrying-client.md)
- [Stored results of ordinary writes ended nodes](bugs/bug-stored-results-exhaust-memory.md)
- [Two kinds of suffix were outside the memory limit](bugs/bug-suffixes-outside-the-memory-limit.md)
- [Keys did not expire in a bucket whose log-only backup had too many entries](bugs/bug-sweeper-skips-overloaded-buckets.md)
- [A burst of TLS connections is closed before `AUTH`](bugs/bug-tls-connection-burst.md)
- [A storm of TLS handshakes never ended](bugs/bug-tls-handshake-storm.md)
- [A node that lost only its peers stayed the only source](bugs/bug-u1-isolated-source.md)
- [U2: trades that only checked a key starved its writer, and conflicted with each other](bugs/bug-u2-shared-locks.md)
- [Bug: a client stayed overloaded on a healthy cluster (U3)](bugs/bug-u3-closed-loop-refused.md)
- [Ordinary events turned the failure detector off](bugs/bug-u5-suspended-detection.md)
- [U6: large buckets got no second copy](bugs/bug-u6-large-buckets.md)
- [`safe-to-stop` and `status` disagreed with what clients saw](bugs/bug-u7-status-and-safe-to-stop.md)
- [Bug: three kinds of C++ calls collapsed or starved on hot keys (U8, 3.1)](bugs/bug-u8-native-hot-keys.md)
- [U8: versioned RESP trades on a hot key](bugs/bug-u8-resp-hot-keys.md)
- [The score confused slow nodes with unreachable and with busy ones](bugs/bug-u9-score-causes.md)
- [Healthy pairs stopped during or after an outage of the controllers](bugs/bug-u10-controller-outage.md)
- [A write with a stale route ended unknown after a forced recovery](bugs/bug-unknown-write-after-forced-recovery.md)
- [A pipeline found a key after it had seen that key's expiry time pass](bugs/bug-unlocked-read-finds-expired-key.md)
- [Controllers that lost the host with most nodes evicted its healthy nodes](bugs/bug-unreachable-majority-evicted.md)
- [A burst of overwrites ended a small full node](bugs/bug-burst-of-writes-exhausts-memory.md)
- [Failed checks of a large value ended a small node](bugs/bug-failed-checks-exhaust-memory.md)
- [One `MULTI` during a compaction ended a node (M1)](bugs/bug-image-copies-changed-hashes.md)
- [The default memory limit ignored outer cgroups and `memory.high` (M3)](bugs/bug-outer-cgroup-limit.md)
- [Unread replies ended a full node](bugs/bug-unread-replies-exhaust-memory.md)
- [An unrelated node's pause failed a `WATCH`](bugs/bug-unrelated-pause-fails-watch.md)
- [`cluster down` left a node running that was started on a full disk](bugs/bug-untracked-node-after-failed-start.md)
- [Reads that no write followed reserved a hot key](bugs/bug-views-reserve-a-hot-key.md)
- [W1: a successor commits on the acknowledgements of the process that it replaced](bugs/bug-w1-acknowledgements-of-a-replaced-process.md)
- [Bug: a client that outlived a restore read half a trade, or never served again (W2, U4)](bugs/bug-w2-client-outlives-restore.md)
- [Bug: a half-open channel hid a restore (W2, U4)](bugs/bug-w2-half-open-channel.md)
- [W3: a log-only backup's suffix exceeds the frame limit](bugs/bug-w3-suffix-above-the-frame-limit.md)
- [W4: a close by the server made stock clients apply writes twice](bugs/bug-w4-close-repeats-writes.md)
- [W5: EXEC committed after a refused WATCH](bugs/bug-w5-exec-after-failed-watch.md)
- [W6: destructive commands took a node that was down for lost](bugs/bug-w6-down-taken-for-lost.md)
- [W7: `backup recover` called stale buckets proven](bugs/bug-w7-recover-proves-stale-buckets.md)
- [W8: `import` lost or deleted keys, and exited with 0](bugs/bug-w8-import-loses-keys.md)
- [W9: a backup that verified could not be restored](bugs/bug-w9-verified-backup-not-restorable.md)
- [W10: a resumed restore dropped values, and backups were lost silently](bugs/bug-w10-resumed-restore-and-runbook.md)
- [Bug: a token applied twice after an outage or a pause (W11, 2.4)](bugs/bug-w11-token-applies-twice.md)
- [W12: a duplicate node ID replaced a healthy node, or halted the controller](bugs/bug-w12-duplicate-node-id.md)
- [W13: a directory of a cluster's copy passed as intact](bugs/bug-w13-directory-of-a-copy.md)
- [W14: the forced recovery of a home damaged trades in other buckets](bugs/bug-w14-forced-home-damages-trades.md)
- [W14 (1.2): a former holder dropped the last copy of a bucket](bugs/bug-w14-last-copy-dropped.md)
- [W15: after etcd went backwards, an old pair served](bugs/bug-w15-etcd-goes-backwards.md)
- [W16: the only surviving disk serves without an acknowledged write](bugs/bug-w16-only-disk-lacks-a-write.md)
- [W17: intact disks count as lost](bugs/bug-w17-intact-disks-count-as-lost.md)
- [Bug: Update reported a failure of values that never coexisted (W18, 2.1)](bugs/bug-w18-update-stale-failure.md)
- [W18: WATCH of an absent key missed a creation and a deletion](bugs/bug-w18-watch-absent-key.md)
- [Bug: tokens stored or replayed false outcomes (W19, part of C9)](bugs/bug-w19-false-token-outcomes.md)
- [W20: versions decreased after a forced recovery](bugs/bug-w20-versions-after-forced-recovery.md)
- [A wide `DEL` returned an impossible count](bugs/bug-wide-deletion-count.md)
- [A write with the largest legal reply aborted small nodes](bugs/bug-write-with-the-largest-reply.md)
- [X20, 3.12: a bucket with an intact copy refused until an operator acted](bugs/bug-x20-intact-copy-waits.md)
- [X25: late pongs slowed a node's failure detection for good](bugs/bug-x25-peer-timeout-stays-high.md)
- [1.5: two lost disks while a backup is log-only](bugs/bug-1-5-two-lost-disks-in-a-failover.md)
- [`backup create` never finished on a slow link](bugs/bug-backup-slow-link.md)
- [`cluster up` stopped a cluster whose buckets all served](bugs/bug-cluster-up-stops-serving-cluster.md)
- [A drain got the healthy target of its moves excluded as slow (O10, O18)](bugs/bug-drain-excludes-target.md)
- [Blocks with TTLs on a hot key were refused (G19)](bugs/bug-hot-key-with-short-ttls.md)
- [The common limit on move suffixes fails writes during a drain (O10, O14)](bugs/bug-move-limit-fails-drain.md)
- [An old marker made `cluster restart` undo an operator's drain](bugs/bug-old-restart-marker.md)
- [`admin remove` accepted the running base of a log-only backup](bugs/bug-remove-accepts-running-base.md)
- [`cluster up` failed on a host whose only node was removed (O3, O5)](bugs/bug-removed-node-blocks-host-start.md)
- [A removed password dropped a client's `WATCH`](bugs/bug-removed-password-drops-watch.md)
- [A resent block committed without its `WATCH`](bugs/bug-resent-block-loses-watch.md)
- [A replay that has returned caused a conflict (G9)](bugs/bug-returned-replay-causes-conflict.md)
- [Stalled large reads blocked a client's reads of other pairs](bugs/bug-stalled-reads-block-a-client.md)
- [A new TTL started before a write that its transaction saw](bugs/bug-ttl-starts-before-its-transaction.md)
- [A write passed a refused block with a token](bugs/bug-write-passes-refused-token-block.md)
- [Failed trades locked the hot key that they would have credited (B12, G19)](bugs/bug-failed-trades-lock-hot-key.md)
- [A forced recovery gave keys values that they never had](bugs/bug-recovery-invents-value.md)
- [Concurrent replays deadlocked until a timeout (B10)](bugs/bug-replays-deadlock.md)
- [Merged blocks with tokens depended on a random pair (B7, G21)](bugs/bug-token-group-in-random-bucket.md)

## Promises that a fix narrowed

Each counts as open. G22, G26, K13 and L3 are in the table above; the others have no expected failure of their own. An [independent review](changed-tests-second-review.md) compared the documents with the promises, and [a later one](changed-tests-fourth-review.md) lists further changes.

- G26, G30: after a whole restart, a bucket with one intact holder waits for the other nodes (W15).
- G28: a bucket whose holders are down is `waiting` until they start or are removed (W6).
- G22: a hung event loop fails over after 300 ms (6.10).
- G23: a node that clients cannot reach loses its primaries, not its copies (false reports).
- G15, R6, C8: a resend after the retention can stay unknown, and a call with a token ends after 62.5 s (W11).
- G19, L5, L6, L8, R17: a buffer limit refuses instead of closing, buffers follow the free memory, and a write whose
  large reply does not fit is unknown (W4, unread replies).
- G31: `/dev/shm` keeps the records of at most 4,096 unused directories.
- In `docs/failover.md`: a bucket whose B and C are down needs both or a proven log (X20), moves wait above a 16th of the memory, and a
  backup limits its primaries' log-only entries.
- R9, R15: an `EXEC` without a token returns nil instead of `-TRYAGAIN` after a `WATCH` (W4).
- K6: a restored token keeps its remaining retention, not its expiry time (W11).
- K12, K13: `backup recover` proves nothing from a crashed cluster of 0.2.0, or from copies alone (W7).
- L3, L10: a bucket above a tenth of a node's capacity gets `-OOM` earlier (U6).
- R8: `GETV` and `WATCH` of a contended key wait (U8).
- S5: above 256 unauthenticated TLS sessions, one may be closed after 4 s (C1).
- L1, G19: a token's results above 64 KiB get `-OOM` unless 12 times their size is free (stored results).
- B7: `DBSIZE` may delay creations and deletions of keys by 0.4 s (X19), and a move its bucket's writes by 0.75 s (O10).
- G22: a partial write of a value above 1 MiB waits for a log-only backup's image (1.5).
- X26-X28 are settled [on the weaker side](documented-limits.md), and X23 and X24 in the documents only.

## Not reproduced

- An unconfirmed failure of `CHECK VERSION` beside `WATCH` or in an `Update`: such a call does not set `retries_failed_check`, so it is confirmed like any other.
- [1.7](bugs/bug-1-7-token-without-its-writes.md); the idle timeout of a backup on a slow disk; a dead excluded node that suspends moves.
- The import of a large hash ended no backup with less memory than its primary.
- 3.2 and 3.15 did not show in the tests of 0.2.0. Nor did 3.8, also in three later refills without load.

## Not settled

None of these has an expected-failure test.

- `RepeatedFalseEvictionsLimitTheirOwnRate` failed with 11 of 16 other seeds before zones, and was not tried again. The wait of a new node for all
  controllers fails four scripted scenarios, which therefore run without it; that is not traced. The random seeds run with it.
- One starved, overloaded run resent 107,000 datagrams without packet loss. The [suspected trigger](loss-repair.md) is removed, but not confirmed.
- On starved cores only: `test_command_limits.py` fails when a node's loop waits 0.3 s for a core and is failed over.
  `test_failovers_between_old_and_new_nodes` once ended `degraded`, because a starved node was excluded as slow.
  `test_stalled_native_clients_stay_within_the_memory_limit` once exceeded its peak, which is not traced.
- `run_audit.py --initial-binary` with 0.2.1 reports false replays, because `CHECKFAILED` now names its key.
- The fix for the slowdown after the first compaction was not measured on real processes. `BurstScenario` had one failover under other controller gains.
- Through a gateway, `GET` was 1-24% slower than in 0.2.1 on 50 connections, and 13-15% with 100 KB in two of three noisy runs. Scripted trades were 0.17% late in one of three runs with faults. Neither is traced.
- In `feed_cost.py`, one archiver reported a gap, probably because that script had deleted the previous archive. That is not confirmed.
- Not traced: in a client's first failover, a tenth of the threads apply the new routes 20-65 ms late. On a starved host, streams once stayed on TCP in an overload, and a closed loop once
  carried 32,000 ops/s beside the 55,000 of 0f132aa.
- A starved node that sent images was excluded only after 9 s. One takeover among six local nodes came 850 ms after etcd's election. From the code, a takeover waits 0.7-0.9 s if all
  exclusions are in the surviving zones ([time-breakdown](time-breakdown.md)).
- `test_gateway_threads.py` needs a gateway that it can saturate.
- Never run: the fallback of segmentation offload on a device without checksum offload; the Dockerfile, and the manifests in a container engine.
- A gateway's pool throughput was 8,000 ops/s against 0.2.1's 20,000 on a starved host, and equal on another ([gateway-cpu](gateway-cpu.md)). Later runs gave 25,000-34,000, without 0.2.1 beside them.
- One unexplained disk stall of 188 ms. The other stalls of 50-200 ms [coincided with the host's steal time](sync-path.md).
- `bench --valkey` has no `--overwrite` guard, and `bench` checks only 20,000 existing keys. `etcdutl` and real etcd 3.5 were never run.
- `RareStallsOfEveryNodeDelayNoFailover` passes, but exceeds its 130 ms by up to 2 ms with 2 of 16 other seeds ([zones](zones.md)).
- Not tried on real processes: 3.7 and 3.16. [Unchanged limits](documented-limits.md): 4.1, 4.3, 4.4, 5.1, 5.4, 5.5,
  5.8, 6.8 and 6.9.
- Not restored: the tests of 6.2-6.5 and 6.7. Two of 6.2 still fail with their old limits.
- Not run with go-redis, Jedis, Lettuce or StackExchange.Redis. go-redis may resend after the closing reply.
- From the code: `MayDelayReport` keeps other clients' outcome queries pending; the TCP timeout of 5 minutes closes a client that reads
  nothing; `cluster restart` may wait its whole timeout for a node with a failed disk; after an upgrade, the fix of 2.6 needs another restart.
- `test_large_results_cause_no_failover` gets `-TRYAGAIN` with about three runnable threads for each core, also at 157d5fb. That is not traced.
- Regressions of the latest fixes: in one run, 15 of 147 `DBSIZE` calls got
  `-TRYAGAIN` during drains; a failed trade [still locks its hot key](bugs/bug-failed-trades-lock-hot-key.md) after a one-round attempt, or if a key may have expired.
- Seen once or twice, not traced: 40 unknown writes after a failover during a drain at 100 Mbit/s;
  364 failed calls in the 2 s after an isolation, with a throttled and limited node; failed calls in two
  upgrades under faults; an unknown `Update` 4.7 s after a partition; one repeated image on a slow disk.
- Of seeds 1-100,000, one fails, without a loss or a wrong answer: [70380 converges late](release-checks-0.3.md#seeds).
- Twelve calls on hot keys timed out after a single fault in the [last promise check](promise-check-0.3.md#repeated-after-the-last-fix), on four busy cores. That is not traced.
