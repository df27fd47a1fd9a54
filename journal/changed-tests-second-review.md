# Review of changed tests and promises, 1bfedc5 to 77029f6

A model that wrote none of these changes reviewed them by reading the diffs. It ran no test.

## Looser tests

| Test | Commit | Change | Verdict | Reason, and how to make it as strict |
| --- | --- | --- | --- | --- |
| `test_commands_at_their_limits_abort_no_node_and_lose_no_key` | dc9780f | The write with the largest reply may be `-UNKNOWN`, and changes no value | Looser; old test right | The test injects no fault, so this breaks G19, and no expected failure shows it. Restore the write and the assertion |
| `UpdatesOfTwoHotKeysNeedFewAttempts` | d3b75e1 | After a failure at 604, one burst below 600 became a mean of 20 below 580 | Looser for one burst; old test noisy | The mean is tighter, but no burst has a limit. Restore the original burst's limit, as an expected failure if necessary, and limit every burst |
| `test_stalled_readers_do_not_fail_a_large_read_of_another_client` | 62bf360 | Retries the read for 10 s; waits 3 s instead of 1 s; 64 readers instead of 16 | Looser; old test right | The refusal is the bug, and retries hide it. Keep the old case with one read |
| `NodeThatNoClientReachesGivesUpItsBuckets`, `NodeThatClientsCannotReachGivesUpItsBuckets`, `ClientReportsCountDuringABulkLoadUnlessItDelaysTheNode` | de6d1f5 | The node loses only its primaries | Looser; old tests asserted G23 | A deliberate trade against false reports. The scenario also dropped the check that all buckets serve during the fault. Restore that, bound the read after the kill, and keep G23 as an expected failure |
| `test_false_unreachable_reports_exclude_no_node` | de6d1f5 | Ends at the first role swap or after 5 s, instead of 10 s | Looser; old test right | A later exclusion passes. Send and check for 10 s |
| `EveryBucketServesAlthoughTheExclusionLimitIsReached` | de6d1f5 | Three clients instead of two; adds the case of one node | Looser; old test right | Two clients are the report threshold. No reason is recorded. Run both counts |
| `InterruptedRestoreUnderFaultsEqualsTheBackup`, `ReadStoredValues` | 869ddf1 | Compares a token's remaining TTL, and allows 5 s more | Looser; old comparison obsolete | Absolute times are no longer comparable, and the lower bound is exact. Derive the upper bound from the restore's serving time |
| `kRarePathCounters`, the audit's `PATH_COUNTERS` | b337728 | No longer require `client_token_group_reads` | Less coverage; old requirement obsolete for format 4 | The path remains for format 3, restores and forced recovery, but is required only without faults. Require it in a fault test of format 3 |
| `test_wide_increment_commits_while_its_keys_expire` | dba8446, 3e481b7 | 999 increments and a 10,000-key `EXISTS` replace 5,000 increments | Slightly looser; old test wrong | It exceeded the limit of 1,000 commands. The written keys now expire within 1 s, possibly before `EXEC`. Increment every tenth key |

## Tests that are as strict

| Test | Commit | Change | Verdict | Reason |
| --- | --- | --- | --- | --- |
| `test_no_write_overtakes_however_long_a_pipeline_stalls` | 1c3f4b4 | Replaced: another key's write succeeds | As strict | The old test asserted a refusal that contradicts B6. The new one checks that the unknown write does not apply afterwards |
| `test_backup_survives_a_kill_during_its_read` | c863c34 | Pauses the first backup; the second has a timeout | As strict | The immediate failure contradicted K2. Exclusion is still checked |
| `test_recover_counts_copies_from_an_earlier_clean_stop` | be35fe3 | Its first recovery gets one original directory | As strict | Trusting only copies was the bug W7. A new test requires the doubt |
| `test_every_password_rotates_without_a_failed_request` | d91d248 | Clients use the new password in the last step | As strict | The old test used a removed password. Channels must now survive too |
| `FailedReadWithATokenIsUnknown` | 425630a | Adds the read of the token | Stricter | Skipping that read was the bug |
| `test_each_block_has_its_own_result_and_replays_it_on_any_node` | b337728 | Requires groups, and no read of a group's record | As strict | That read was the bug |
| `InterruptedForcedRecoveryRepeatsNoVersion` | be35fe3 | No skip on an unknown outcome | Stricter | The bug is fixed |
| `test_large_bucket_is_compacted_verified_and_copied_without_an_eviction` | 49c5187 | Default failure timeout | Stricter | It had 150 ms |
| `test_command_limits.py` | c1d3e76 | More cases, exact limits, checksums of all keys | Stricter | No case is lost |
| `test_caller_disconnected_for_the_whole_retention_pays_once` | 522f808 | Waits 9 s instead of 7 s | As strict | Still an expected failure; a longer wait is harder |
| `AdmittedTransactionsDoNotExceedTheLimit`, `LostHomeScenario` | dba8446, 8ff600f | Get a parameter | As strict | The old cases keep their values |
| `ResultLogTest`, `PeerMonitorTest`, `RefusesAnotherClusterAndALaterFormat` | 3b11145, de6d1f5, 869ddf1 | New accessor; pongs report a round trip; format number | As strict | They follow the code, with the same limits |
| `model/failover.pml` | 404c2ea | Three more transitions | As strict | The properties are unchanged |
| `test_copied_node_at_the_originals_address_gets_no_write` | 5805fdd, 0d9e393 | Moved, must pass; failure timeout of 1 s | Stricter | More assertions. The controllers stop before the fault, so the timeout affects only the setup |
| `test_large_results_cause_no_failover` | 9d0f446, 11cc8d4 | Deleted, then restored; must pass | Stricter | Same body |
| The other moved expected failures: refused directory, stored results, unread replies, unreachable majority, drained nodes, two token outages, wide `DEL`, `WATCH`, large buckets, hash import, old copies, recovered versions, `MSETNX`, hot key, two merged replays | 0a7c618, b710205, de6d1f5, 869ddf1, dba8446, 62bf360, a0af259, b7fe4a0, 8f1af45, be35fe3, 3daddd7, b337728 | Moved, must pass | As strict or stricter | Same workloads and limits |

The remaining edits only add tests or change formatting. No test has an `MSETNX` of exactly 100,000 keys.

## Weaker promises

| Promise | What the documents say now |
| --- | --- |
| G14, R10, R14 | The order of an `-UNKNOWN` write and later writes of other keys depends on the primary's monotonic clock |
| G23 | A node that clients cannot reach only swaps roles, and stays a backup |
| G15, R6, C8 | After a pause, sends are unknown until the input is caught up, not only for 1 s. After the retention, resends may stay unknown indefinitely |
| G19, L6, L8 | Buffers get a quarter of the free memory, not of the limit. Large replies may wait or be refused from a quarter full. A write whose reply does not fit gets `-UNKNOWN` without a fault |
| C1, G19 | Results are dropped above a 16th of a node's limit or a 64th in a bucket, so a failover can leave a write unknown |
| L3, L10 | A large bucket, and its failover target, can get `-OOM` below the documented limits |
| K12, K13 | `recover` proves nothing from copies alone, even after a clean stop |
| K6 | Tokens keep at least their remaining retention, not their expiry time |
| K2 | A second backup waits only up to `--timeout` |
| K10 | Below format 4, `import` fails at a hash above one transaction's limits |
| G4, R1 | `TTL` and `PTTL` may use different moments in different buckets. Beside a failed check, a check of an expiring key may use another time, even in one bucket |
| G31 | The record in `/dev/shm` also ends after 4,096 other data directories |
| O10, O14 | A bucket whose writes outrun its move makes requests wait for a second image |
| R8, X14 | `GETV` and `WATCH` of a hot key wait for up to half the reply timeout, and reserve it for up to 150 ms |
| S7 | Open connections lose the role of a removed password. This is deliberate, and safer |
| O4 | `cluster down` may take 11 minutes, and then fails |
| R1, L3, O21, S9 | X19, X26, X27 and X28 are settled on the weaker side: `SCAN` and `DBSIZE` are exempt, fields count as keys, two lost etcd members need a restore, and `plan` accepts `--allow-insecure` |

`include/` only gains an operation code. O6 now names two limits for clients of a copied cluster, but the old text already forbade that setup.

## The repairs, and later changes

A model that wrote none of these changes read the 13 looser tests at f67b249, and the diffs from 77029f6 to f67b249.
It ran no test and no proposed repair. Of the 13, six are as strict again, two keep their old assertion as an expected
failure, and five are unchanged. Four later changes are looser. The table omits added cases and moved test code.

| Test | State or change | Verdict |
| --- | --- | --- |
| **Earlier findings** | | |
| `InterruptedForcedRecoveryRepeatsNoVersion`, `AWriteOfOtherKeysBehindAPendingWriteEndsTheConnection`, `AReplacedPrimaryIsNotCounted`, `test_deletion_of_all_keys_ends_no_node` | Repaired as requested; all must pass | As strict |
| `test_stalled_readers_do_not_fail_a_large_read_of_another_client` | The original is back, and the case of 64 readers reads once | Stricter |
| `test_wide_increment_commits_while_its_keys_expire` | Increments every tenth key | As strict |
| `test_commands_at_their_limits_abort_no_node_and_lose_no_key` | Checks the written value, but accepts `-UNKNOWN` | Expected failure: `test_write_with_the_largest_reply_has_a_known_outcome`, with a reply 2 KiB smaller |
| `UpdatesOfTwoHotKeysNeedFewAttempts` | The limit of 600 is back; each of the 20 bursts must stay below 650 | Expected failure |
| The three tests of G23 | Unchanged; no expected failure | **Looser.** Require `CheckServing` during the fault, limit the read after the kill to 1.5 s, and keep `CountCopies(cluster, 2) == 0` as an expected failure |
| `test_false_unreachable_reports_exclude_no_node` | Unchanged | **Looser.** Run 20 rounds, without the `break` |
| `EveryBucketServesAlthoughTheExclusionLimitIsReached` | Unchanged | **Looser.** Run with two clients and with three |
| `InterruptedRestoreUnderFaultsEqualsTheBackup` | Unchanged | **Looser.** Also limit the extra TTL to the bucket's serving time during the restore |
| `kRarePathCounters`, `PATH_COUNTERS` | Unchanged. No seed is limited to format 3 | **Less coverage.** Add seeds of format 3, and require `client_token_group_reads` |
| **Later changes** | | |
| `test_commands_at_their_limits_abort_no_node_and_lose_no_key` (164a3c4) | Adds `MSETNX`; six nodes, because four then gave `-OOM` | **Looser:** each node has more free memory. Also run four nodes without the new case |
| `test_a_paused_node_applies_no_write_after_its_unknown_reply` (dd72cb1) | Renamed; drops the refusal of a second write of the same key | **Slightly looser:** that promise remains. Restore the assertion |
| `ClientKeepsTheAddressesThatANewControllerErases` (bd51936) | Format 3 instead of 4 | **Slightly looser:** format 4 still erases addresses if the node's files changed. Add that case |
| Simulator faults of old and corrupt disks (bd51936) | Nodes with an odd index keep their synced position until a power loss | **Slightly looser:** it covers proven logs, but fewer rollbacks need the other copy for detection. Clear the position in `DestroyData`, and keep it in an additional fault |
| `test_new_client_reaches_a_pair_that_the_controller_has_not_heard` | Must pass; waits for the registration instead of the erased address | As strict: the erasure was the bug |
| `test_no_write_overtakes_however_long_a_pipeline_stalls`, `AnExpiredWriteBlocksOnlyItsKeys` | The first is back; the second is deleted with its feature | Justified. The write of a healthy key is an expected failure again |
| `FailureDuringTheRepeatedRoundLeavesAllOrNothing` | Two locks instead of four | As strict: the home takes none, and the atomicity check is unchanged |
| `model/failover.pml` | Enables the start from one proven log | Stricter: more transitions, same properties |
| **Promises** | | |
| After `-UNKNOWN` (`commands.md`) | The connection refuses all writes, and may close | Weaker, and a known issue. In return, the order of writes needs no clock |
| Survivor and log-only backup both down (`failover.md`) | Needs both, or a proven log and 10 s, instead of either | Weaker text, although the code improved: it always waited for both. Missing from the list of narrowed promises |
| Moves and log-only entries (`failover.md`) | A bucket also waits if all moves exceed a 16th of the source's memory limit, and a backup limits its primaries' entries | Weaker; missing from that list |
| `WATCH` during a stop (`redis-clients.md`) | Served for up to 5 s more; `EXEC` returns nil, or `-UNKNOWN` with a token | A longer stop, but safer |

The proposed edits were then applied and run. These pass: `CheckServing` during the fault and the read within 1.5 s
after the kill; 20 rounds of false reports; two clients as well as three; four nodes without the `MSETNX` count case
(five runs of five, 15 to 23 s each); the refusal of a second write of the same key; erased addresses in format 4; the
1,500 quick seeds and the 44 planted bugs' seed tests with the position cleared in `DestroyData`; and 200 additional
seeds of format 3 that require `client_token_group_reads`. Two are expected failures:
`NodeThatClientsCannotReachKeepsNoCopy` (G23), and `TokenGainsAtMostTheServingTimeOfItsBucket` (K6), where a token's
extra TTL exceeds its bucket's serving time by up to 81 ms. The likely cause, from the code alone, is that the stored
token time is that of the bucket's last sample, which may precede the restore. The exact lower bound and the limit of
5 s must still pass. Not applied: an additional fault that keeps the synced position, so no seed's `DestroyData` now
combines it with an old or corrupt disk; the audit's `PATH_COUNTERS`; and the two additions to the list of narrowed
promises.
