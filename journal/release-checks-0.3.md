# The checks of release 0.3.0

Commit 88f2c2d is the last that changes the program. It follows 74c00b3, and only trims stored results sooner. The [promise check](promise-check-0.3.md) and the
power-loss load have a file of their own.

## Seeds

| Commit | Seeds | Failures |
| --- | --- | --- |
| 7ea509e, with the final program | 1-100,000 | One, 70380 |
| 74c00b3, stopped for the fix | 1 to about 20,000 | One, 1220 |
| 5d58071 | 20,001-45,000 | Three |

None lost a write or gave a wrong answer.

| Seed | Symptom | Cause | State |
| --- | --- | --- | --- |
| 70380 | Four stored results remained 30 s after the faults | The rebalancer moved their bucket 11 and 20.6 s after the faults, and each new epoch restarts their 10 s | [Open](bugs/bug-results-outlive-their-epochs.md#what-remains) |
| 1220, 20596 | The same | They had expired, but waited for the periodic trim until the next move | [Fixed](bugs/bug-results-outlive-their-epochs.md) |
| 43347 | The feed's reader stopped after a forced recovery | A cycle in the order of two buckets | [Fixed](feed-protocol.md) |
| 34959 | Buckets waited for a confirmation | The simulated operator's new, stricter rule missed a restart that was only scheduled | Fixed in the simulator |

## Reproductions

At 74c00b3, with `PAIRKV_REQUIRE_TOKENS=false`, one run without controls: 128 of 148 scripts pass. [The earlier runs](reproduction-runs.md) explain the others, apart from one.

| Scripts | Result |
| --- | --- |
| `known_3_9_versioned_resp_collapse` | Shows its open bug |
| `runbook_deletes_last_backups` | Shows the bug of its own copy of the old cron block |
| `known_2_3_stock_client_resends` | Shows its bug without required tokens. With the default, its batch of tokenless writes does not start |
| 14 scripts | Their set-up meets a refusal, or mixes in release 0.1.3, as at eb4ab06 |
| `drain_keeps_restart_marker` | New: it waits for a marker file that `drain --until-restart` has replaced |
| `copied_node_halts_controller` | The copied node does not register. That is probably the confirmation of a copy, and still unconfirmed |
| `go_redis_resends` | Not run, for lack of go-redis |

`known_3_11_stranded_keys` counts as passed, but showed its open bug at 0f132aa, and nothing has fixed it.

## Upgrades, old data and a fresh clone

- At 74c00b3 the process tests had 763 passes, 11 expected failures and 3 passes of intermittent expected failures. They include the rolling upgrade from 8d9099d under load, with old and new gateways.
- The fixtures of cluster formats 1-5 and backup formats 1-3 open. Those of cluster format 5 are new.
- In a fresh clone of 74c00b3, without a compiler cache, `make build` took 147 s on 24 busy cores, and 30 CPU-minutes. `make demo` ended with equal copies of all buckets.
  The quick start then takes [6 s](manual.md). So a clone meets the five minutes only on a machine with many cores.
