# Changes to existing tests in 0.2.1


An independent review read every change to an existing test from 22c595e to b97b91d, and to three newer tests, but ran none of them. Four are looser; no model changed, and the table omits mechanical changes and added cases.

| Test | Change | Verdict |
| --- | --- | --- |
| `InterruptedForcedRecoveryRepeatsNoVersion` | A read refreshes the client's route before the last write | **Looser.** It no longer checks that a write with a stale route commits after the forced recovery. That write began to end unknown, because the client ignores a wrong-epoch rejection. Repair: use that rejection, and remove the read. Until then, keep the old sequence as an expected failure with a known issue |
| `AWriteOfOtherKeysBehindAPendingWriteEndsTheConnection` | Waits 1.7 s instead of 1 s; also checks the last reply | **Looser.** It no longer checks the close within 1 s, which now takes about 1.3 s. W4's entry says that this close depends on no timing, so it does not justify the delay. Repair: outside a stop, close after a quarter of the reply timeout without input, and restore 1 s. If the delay is needed, record why, and wait 1.3 s |
| `AReplacedPrimaryIsNotCounted` | Waits for the images before its second count | **Looser, slightly.** A fallback during a move is correct, but the count 200 ms after the first is now unchecked. Repair: keep that count, and require 2 keys or a fallback for all buckets |
| `test_deletion_of_all_keys_ends_no_node` (new) | Sleeps 2 s before its last read | **Looser, slightly.** It now sees a crash in compaction, but no longer reads right after the restart. Repair: assert before the sleep too |
| Simulator seeds | 1,500 quick seeds instead of 300; new fault `replace_node` | Stricter overall. Each rare path must now occur only once in 1,500 seeds, but all are still required. The first 300 keep their numbers, not their schedules |
| Fault `restore_pair` | Weight 30 instead of 6 | As strict. The test had missed a planted bug, while the quick seeds passed, and every planted bug must still be caught in 3,000 seeds. Only data-loss runs change: with all kinds enabled, the others get 13% fewer draws. Why the catch became rare is unverified |
| `test_both_copies.py` | Pauses both holders before the kills | As strict: it enforces the simultaneous failure that its unchanged assertions assume. The cause of its one failure was inferred, not shown |
| `test_failed_log_fails_the_liveness_probe` | Repeats the directory's removal | As strict; the race was in the setup |
| `view_change_test.cc`, three assertions | `waiting` instead of `lost` | Justified: they asserted W6. Counts and reasons are unchanged |
| `RejectsReplacedProcess` | The old process is paused, then resumed | Justified: it asserted W12. `DuplicateAtTheSameAddressIsRefused` covers a running one |
| `OperationsBeyondALimitGoThroughTheToken` | A size error is not stored | Justified: it asserted W19, against the documented guarantee |
| `test_listening_beyond_loopback_needs_passwords` | Exit code 2 instead of 1 | Justified: 2 is the documented code for errors in flags |
| `InvalidArgumentsNeverReachTheCluster` | Loses two `HSCAN` cases | Justified: they asserted P6. `test_the_reply_is_that_of_redis` checks the exact error of both |
| The audit's `resp_connection.py` | Takes the aborted reply for a close | As strict: only that exact line, with the same exception as for a close |
| `test_backup_runbook.py` | Follows the corrected runbook | Stricter: it verifies the backup after damage, and that blocks fail |
| `restore_test.cc` | Passes complete disk evidence | As strict; no assertion changed |
| Upgrade, old-program, alert and log-identity tests | Two old releases; one more alert and field | Stricter |
| `test_disk_evidence.py` (new) | Also runs with a clean stop | Stricter |
| `large_result_test.cc` (new) | Gains `VoteMayTakeAsLongAsItsResultsNeed` in a later commit | Stricter; its first four cases are unchanged |

## What followed

Three of the four are as strict as before again. For the close within 1 s the system changed: outside a
stop it now follows half a reply timeout without input. `InterruptedForcedRecoveryRepeatsNoVersion` has its
original sequence back, and reports [the unknown write](bugs/bug-unknown-write-after-forced-recovery.md) as an
expected failure.
