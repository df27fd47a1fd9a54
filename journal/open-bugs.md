# The state of every known bug

The IDs are those of the list of bugs in release 0.2.0: W for lost data and wrong answers, C for crashes and
security, U for outages, P for other promises, and numbers for the project's earlier records. Each linked file
names the tests.

## Open

| ID | Bug | State | Expected failure | Record |
| --- | --- | --- | --- | --- |
| W4, 2.3 | A tokenless resend after a crash, or a stop during a paused pipeline | impossible | `test_a_resent_pipeline_applies_once` | [w4-close-repeats-writes](bug-w4-close-repeats-writes.md) |
| new | ioredis resends the rest of a block after a crash | impossible | `test_the_rest_of_an_interrupted_block_does_not_apply` | [block-resent-in-part](bug-block-resent-in-part.md) |
| W11 | A failover forgets the outage that extended a token | **open, fix left to try:** replicate outages | `test_outage_extends_a_token_across_a_later_failover` | [w11-token-applies-twice](bug-w11-token-applies-twice.md) |
| W11, 2.4 | A caller is cut off for the whole retention | open, not attempted | `test_caller_disconnected_for_the_whole_retention_pays_once` | [w11-token-applies-twice](bug-w11-token-applies-twice.md) |
| new | A restore drops an extended token | **open, fix left to try:** backup format 2 | `test_restore_keeps_a_token_that_an_outage_extends` | [restore-drops-extended-tokens](bug-restore-drops-extended-tokens.md) |
| W16, 1.3 | A rollback across a reboot | impossible | `test_only_disk_is_refused_after_a_rollback_and_a_reboot` | [w16-only-disk-lacks-a-write](bug-w16-only-disk-lacks-a-write.md) |
| W6, 2.2 | A removed pair that is wholly cut off serves | impossible | `test_replaced_pair_serves_nothing_after_a_forced_recovery` | [w6-down-taken-for-lost](bug-w6-down-taken-for-lost.md) |
| W7, 1.6 | `recover` trusts old copies of all directories | impossible | `test_recover_doubts_old_copies_of_all_directories` | [w7-recover-proves-stale-buckets](bug-w7-recover-proves-stale-buckets.md) |
| 2.6 | A copied node at an address of the original | **open, fix left to try** for one address | `test_copied_node_at_the_originals_address_gets_no_write` | [2-6-copied-node-address](bug-2-6-copied-node-address.md) |
| 2.8 | A copied etcd member that is started by hand | impossible | `test_copied_etcd_member_does_not_know_the_original` | [w15-etcd-goes-backwards](bug-w15-etcd-goes-backwards.md) |
| 5.7 | `import` splits a very large hash | **open, fix left to try** | `test_import_replaces_any_hash_atomically` | [w8-import-loses-keys](bug-w8-import-loses-keys.md) |
| new | A wide `DEL` counts keys at times one round apart | **open, fix left to try** | `test_deletion_counts_both_or_none_of_two_keys_with_one_expiry_time` | [wide-deletion-count](bug-wide-deletion-count.md) |
| W20 | Versions decrease beside 0.1.3 nodes | open, not attempted | `test_version_in_a_recovered_bucket_does_not_decrease_during_an_upgrade` | [w20-versions-after-forced-recovery](bug-w20-versions-after-forced-recovery.md) |
| new | Stored results end nodes | open, not attempted | `test_stored_results_stay_within_the_memory_limit` | [stored-results-exhaust-memory](bug-stored-results-exhaust-memory.md) |
| new | Unread replies end a full node | open, not attempted | `test_unread_replies_stay_within_the_memory_limit` | [unread-replies-exhaust-memory](bug-unread-replies-exhaust-memory.md) |
| C9, 3.5 | Large stored results stall their nodes | open, cause found | `test_large_results_cause_no_failover` | [c9-large-results-stall-nodes](bug-c9-large-results-stall-nodes.md) |
| regression | A wide write repeats while its keys keep expiring (G19) | open, partly fixed | `test_wide_increment_commits_while_its_keys_expire` | [expiry-between-evaluations](bug-expiry-between-evaluations.md) |
| U11, 3.11 | Keys stay locked while another bucket is down | open: needs another commit protocol | `test_key_of_running_pair_is_readable_while_the_home_is_down` | [u11-keys-locked-while-home-is-down](bug-u11-keys-locked-while-home-is-down.md) |
| U8, 3.9 | Version checks through RESP collapse | open, not attempted | `test_versioned_trades_on_a_hot_key_need_few_attempts` | [u8-resp-hot-keys](bug-u8-resp-hot-keys.md) |
| U6 | Large buckets fit on no survivor | open, not attempted | `test_large_buckets_at_the_growth_limit_survive_a_failure` | [u6-large-buckets](bug-u6-large-buckets.md) |
| U5 | Drained nodes stop with the controller | attempted without success | `test_eviction_works_after_a_restart_without_the_drained_nodes` | [u5-suspended-detection](bug-u5-suspended-detection.md) |
| U10 | A new client lacks erased addresses | open, not attempted | `test_new_client_reaches_a_pair_whose_addresses_were_erased` | [u10-controller-outage](bug-u10-controller-outage.md) |
| regression | An unreachable majority is evicted (O19) | open, not attempted | `test_controllers_evict_no_node_of_an_unreachable_majority` | [unreachable-majority-evicted](bug-unreachable-majority-evicted.md) |
| lead | False reports exclude a node; the fix for U9 lets them demote more | open, not attempted | `test_false_unreachable_reports_exclude_no_node` | [false-unreachable-reports](bug-false-unreachable-reports.md) |
| regression | Stalled readers get large reads refused | open, partly fixed | `test_stalled_readers_do_not_fail_a_large_read_of_another_client` | [stalled-readers-refuse-large-reads](bug-stalled-readers-refuse-large-reads.md) |
| regression | An unrelated pause fails a `WATCH` | open, not attempted | `test_watch_commits_after_the_pause_of_an_unrelated_node` | [unrelated-pause-fails-watch](bug-unrelated-pause-fails-watch.md) |
| 5.3 | Healthy writes are refused after `-UNKNOWN` | open | `test_write_of_a_healthy_key_succeeds_after_an_unknown_write` | [5-3-healthy-writes-after-unknown](bug-5-3-healthy-writes-after-unknown.md) |
| P1 | The replay of a merged block needs another bucket | attempted without success | `test_replay_of_a_merged_block_needs_no_other_bucket` | [p1-merged-token-records](bug-p1-merged-token-records.md) |
| P4 | That replay through a 0.1.3 gateway | attempted without success | `test_old_gateway_replays_a_merged_block` | [p1-merged-token-records](bug-p1-merged-token-records.md) |
| new | An unknown write after a forced recovery | open, not attempted | `InterruptedForcedRecoveryRepeatsNoVersion` | [unknown-write-after-forced-recovery](bug-unknown-write-after-forced-recovery.md) |
| regression | A stalled client delays a stop (R16) | open: the price of R15 | `test_a_stalled_client_does_not_delay_a_stop` | [w4-close-repeats-writes](bug-w4-close-repeats-writes.md) |
| new | `MSETNX` takes half the key limit | open, not attempted | `test_msetnx_accepts_as_many_keys_as_mset` | [msetnx-key-limit](bug-msetnx-key-limit.md) |
| lead | A refused directory gets a segment (S11) | open, not attempted | `test_refused_directory_keeps_its_file_names` | [s11-refused-directory-gets-a-spare](bug-s11-refused-directory-gets-a-spare.md) |

## Fixed

Apart from the cases above: W1-W20, C1-C10, U1-U10 and P1-P6, with their entries 1.1, 1.2, 1.4, 1.8, 1.9, 2.1,
2.5 (`WATCH`), 3.1 and 6.10.

- [6.10: a healthy node on a busy machine was evicted](bug-6-10-busy-node-evicted.md)
- [A backup never finished while large hashes changed](bug-backup-hot-hashes.md)
- [Every backup failed while a stopped node's address belonged to another cluster](bug-backup-reused-address.md)
- [The benchmark reported corrupt values after a change to `Update`](bug-benchmark-rereads.md)
- [C1: the input of many connections exhausted a node's memory](bug-c1-queued-input.md)
- [C1: connections without a password exhaust a node](bug-c1-unauthenticated-connections.md)
- [C2: the application role could write the records of tokens](bug-c2-forged-token-records.md)
- [C3: after a failover, every bucket of a transaction received its results](bug-c3-token-results-to-every-bucket.md)
- [C4: the results of concurrent tokens overfilled a bucket](bug-c4-token-results-overfill-bucket.md)
- [C5: `backup create` aborted serving nodes](bug-c5-backup-aborts-nodes.md)
- [C6: an HMGET beyond the limits aborted a node](bug-c6-oversized-hash-command.md)
- [C6: a request with too large a reply ended nodes](bug-c6-oversized-replies.md)
- [C7: one large `DEL` exhausted the memory of its nodes](bug-c7-deletion-exhausts-memory.md)
- [C7: a failover under overwrites ended the survivors](bug-c7-failover-exhausts-memory.md)
- [C7: the holders of a large bucket could not start again](bug-c7-restart-reads-huge-segment.md)
- [C7: a restore ignored the memory limit](bug-c7-restore-ignores-memory-limit.md)
- [Bug: timed-out large writes stayed queued in the client (C8)](bug-c8-large-write-backlog.md)
- [C9: HSCAN with a long pattern got a node evicted](bug-c9-hscan-pattern.md)
- [C9: legal transactions stalled nodes for seconds](bug-c9-superlinear-transactions.md)
- [C10: `cluster add-node` dropped the `--node-flag` arguments](bug-c10-add-node-drops-flags.md)
- [C10: etcd's certificate and the configuration failed open](bug-c10-guards-that-failed-open.md)
- [A controller that lost its links to two healthy nodes stopped their buckets](bug-controller-link-loss.md)
- [A rolling restart gave writes `-OOM` below the growth limit](bug-drain-overfills-a-node.md)
- [A key could expire between the evaluations of one transaction](bug-expiry-between-evaluations.md)
- [A failed `cluster restart` left a node draining](bug-failed-restart-leaves-a-drain.md)
- [A failed WATCH made the resend of an applied token get -ERR](bug-failed-watch-breaks-token-resend.md)
- [A failover visited every lock once for each bucket](bug-failover-scans-all-locks.md)
- [`import` wrote a superseded line, and refused a small hash](bug-import-skips-wrong-keys.md)
- [An incomplete restore passed for a whole one](bug-incomplete-restore-taken-for-whole.md)
- [A moved container gave two machines one host label](bug-moved-container-label.md)
- [P1 and P2: the RESP front end refused commands on healthy keys](bug-p1-resp-healthy-keys.md)
- [Bug: client calls failed without a fault, or because of an unrelated one (P2, P1)](bug-p2-client-failures-without-fault.md)
- [P2: a write that read large values never committed on a slow network](bug-p2-vote-timeout-ignores-results.md)
- [Bug: Update and Connect outlasted their timeouts (P3)](bug-p3-calls-outlast-timeout.md)
- [Bug: a clock offset made a committed write unknown (P4)](bug-p4-clock-offset-drops-results.md)
- [P5: `import` hung or failed on ordinary sources](bug-p5-import-hangs.md)
- [P6: replies differed from Redis where no difference was listed](bug-p6-reply-differences.md)
- [`cluster restart` restarted every controller although none could reach etcd](bug-restart-without-etcd.md)
- [A restore collapsed on a slow link](bug-restore-slow-link.md)
- [Keys did not expire in a bucket whose log-only backup had too many entries](bug-sweeper-skips-overloaded-buckets.md)
- [A burst of TLS connections is closed before `AUTH`](bug-tls-connection-burst.md)
- [A node that lost only its peers stayed the only source](bug-u1-isolated-source.md)
- [U2: trades that only checked a key starved its writer, and conflicted with each other](bug-u2-shared-locks.md)
- [Bug: a client stayed overloaded on a healthy cluster (U3)](bug-u3-closed-loop-refused.md)
- [Ordinary events turned the failure detector off](bug-u5-suspended-detection.md)
- [U6: large buckets got no second copy](bug-u6-large-buckets.md)
- [`safe-to-stop` and `status` disagreed with what clients saw](bug-u7-status-and-safe-to-stop.md)
- [Bug: three kinds of C++ calls collapsed or starved on hot keys (U8, 3.1)](bug-u8-native-hot-keys.md)
- [U8: versioned RESP trades on a hot key](bug-u8-resp-hot-keys.md)
- [The score confused slow nodes with unreachable and with busy ones](bug-u9-score-causes.md)
- [Healthy pairs stopped during or after an outage of the controllers](bug-u10-controller-outage.md)
- [`cluster down` left a node running that was started on a full disk](bug-untracked-node-after-failed-start.md)
- [W1: a successor commits on the acknowledgements of the process that it replaced](bug-w1-acknowledgements-of-a-replaced-process.md)
- [Bug: a client that outlived a restore read half a trade, or never served again (W2, U4)](bug-w2-client-outlives-restore.md)
- [Bug: a half-open channel hid a restore (W2, U4)](bug-w2-half-open-channel.md)
- [W3: a log-only backup's suffix exceeds the frame limit](bug-w3-suffix-above-the-frame-limit.md)
- [W4: a close by the server made stock clients apply writes twice](bug-w4-close-repeats-writes.md)
- [W5: EXEC committed after a refused WATCH](bug-w5-exec-after-failed-watch.md)
- [W6: destructive commands took a node that was down for lost](bug-w6-down-taken-for-lost.md)
- [W7: `backup recover` called stale buckets proven](bug-w7-recover-proves-stale-buckets.md)
- [W8: `import` lost or deleted keys, and exited with 0](bug-w8-import-loses-keys.md)
- [W9: a backup that verified could not be restored](bug-w9-verified-backup-not-restorable.md)
- [W10: a resumed restore dropped values, and backups were lost silently](bug-w10-resumed-restore-and-runbook.md)
- [Bug: a token applied twice after an outage or a pause (W11, 2.4)](bug-w11-token-applies-twice.md)
- [W12: a duplicate node ID replaced a healthy node, or halted the controller](bug-w12-duplicate-node-id.md)
- [W13: a directory of a cluster's copy passed as intact](bug-w13-directory-of-a-copy.md)
- [W14: the forced recovery of a home damaged trades in other buckets](bug-w14-forced-home-damages-trades.md)
- [W14 (1.2): a former holder dropped the last copy of a bucket](bug-w14-last-copy-dropped.md)
- [W15: after etcd went backwards, an old pair served](bug-w15-etcd-goes-backwards.md)
- [W16: the only surviving disk serves without an acknowledged write](bug-w16-only-disk-lacks-a-write.md)
- [W17: intact disks count as lost](bug-w17-intact-disks-count-as-lost.md)
- [Bug: Update reported a failure of values that never coexisted (W18, 2.1)](bug-w18-update-stale-failure.md)
- [W18: WATCH of an absent key missed a creation and a deletion](bug-w18-watch-absent-key.md)
- [Bug: tokens stored or replayed false outcomes (W19, part of C9)](bug-w19-false-token-outcomes.md)
- [W20: versions decreased after a forced recovery](bug-w20-versions-after-forced-recovery.md)

## Promises that a fix narrowed

Each is a cost of a fix for lost data or a crash, and counts as open.

- G26, G30: after a whole restart, a bucket with one intact holder waits for the other nodes (W15).
- G28: a bucket whose holders are down is `waiting` until they start or are removed (W6).
- G22: a hung event loop fails over after 300 ms (6.10).
- L5, L6, R17, X21: a buffer limit refuses instead of closing, and the close after `-UNKNOWN` stays (W4).
- K12: `backup recover` proves nothing from a crashed cluster of 0.2.0 (W7).
- S5: above 256 unauthenticated TLS sessions, one may be closed after 4 s (C1).

## Not reproduced

- Increments that succeed behind an `-UNKNOWN`; the idle timeout of a backup on a slow disk.
- 3.2, 3.8 and 3.15 did not show in the tests of 0.2.0, and were not tried again.

## Not settled

None of these has a reproduction on real processes of this release, or an expected-failure test.

- Not examined: 1.5, 1.7, 2.7, 3.3, 3.4, 3.6, 3.10, 3.12, 3.16, 3.17, 4.1-4.4, 5.1, 5.2, 5.4-5.6, 5.8, 6.1-6.9,
  X19, X20 and X25-X28. X22-X24 are settled in the documents only. 3.7, 3.13 and 3.14 had some causes fixed.
- Possible wrong answers, from the code: a paused client can miss a restore; a restored etcd is undetected if every
  node with later evidence is evicted or removed; the runbook for a lost etcd may restore an older backup if
  `recover` fails.
- Memory, from the code: the rollback of a very large deletion; a log-only backup of several primaries; the suffixes
  of planned moves.
- Outages, from the code: a log-only backup that restarts while its source is isolated; `Update` with one hot key
  listed twice.
- Seen once or twice, not traced: `-TRYAGAIN` in a rolling restart with 1 MB writes; failed calls in two upgrades under
  faults; an unknown `Update` 4.7 s after a partition; copies that restart on a slow disk; copied directories that
  counted as untrusted among mixed releases; half the throughput for pipelines on keys with TTLs.
- Of seeds 1-20,000 at edc1892, seed 16495 exceeds the outage bound. It is not diagnosed; the others pass.
