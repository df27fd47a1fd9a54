# A run of all scripts that showed the bugs of 0.2.0

At 1bfedc5, on a busy machine and without their controls, 122 of 137 scripts passed.

| Scripts | Result |
| --- | --- |
| `restore_resume_accepts_foreign_keys`, `forged_token_record_crashes_server`, `compaction_aborts_both_holders`, `empty_etcd_member_votes`, `known_1_2_former_holder_drops_copy`, `known_2_2_cut_off_holders` | The set-up stops, because a fix refuses one of its steps |
| `runbook_deletes_last_backups` | It runs its own copy of the old cron block |
| `known_2_3_stock_client_resends`, `known_3_9_versioned_resp_collapse`, `known_3_11_stranded_keys` | Open bugs |
| `token_replay_needs_unrelated_bucket`, `old_gateway_token_replay`, `large_buckets_fit_no_survivor`, `forced_versions_mixed_releases` | Open at that commit, and fixed since |
| `hscan_pattern_evicts_node` | A verdict, with twice as many runnable threads as cores. It passed at 8ce31cd |

Two more did not pass at 8ce31cd:

- `restart_reads_huge_segment` gets `-OOM` in its set-up, from the [limit on large buckets](bugs/bug-u6-large-buckets.md). It passes with 3,000 keys.
- `demoted-node-stays-primary` failed one of its ten writes in 2 of 7 runs, and in 1 of 6 at 1bfedc5. In each of those runs the other end of
  the cut link had also lost primaries. The cause was [the queue of its own images](bugs/bug-drain-excludes-source.md).

## At eb4ab06

One run of all 148 scripts, with `PAIRKV_REQUIRE_TOKENS=false`: 128 pass. Seeds 1-20,000 of the simulator also pass.

| Scripts | Result |
| --- | --- |
| `runbook_deletes_last_backups`, `known_3_9_versioned_resp_collapse`, `known_3_11_stranded_keys` | Show their bug, as before |
| `known_2_3_stock_client_resends` | Shows its bug, because this run turns required tokens off |
| The six above whose set-up a fix refuses, and `restart_reads_huge_segment` | Their set-up stops, as before |
| `import_expired_line_deletes_key`, `token_resend_after_failed_watch`, `directory_of_copied_cluster`, `untrusted_copy_is_continued` | Their set-up meets a new refusal: `--overwrite`, `WATCH` with a token, or the confirmation of a copy |
| `copied_node_halts_controller` | The copied node does not register. That is probably the same confirmation, but was not checked |
| `upgrade_after_moved_directory`, `old_gateway_token_replay`, `forced_versions_mixed_releases` | They mix in processes of 0.1.3, which are now refused |
| `go_redis_resends` | Not run, for lack of go-redis |
