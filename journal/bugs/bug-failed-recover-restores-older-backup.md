# After a failed `backup recover`, `restore` took an older backup

**Found** as a lead of an independent test of the operator's tools, and then reproduced on real processes.

The backup directory held the result of an earlier recovery, such as a drill. `recover` failed before it wrote, because a
node still ran. Its exit code of 1 also means "unproven", for which the manual prescribes `restore --accept-unproven`. That
restored the earlier backup, and exited with 0.

**Cause:** `restore` takes the newest backup, and the failure left no trace. Chaining the runbook's first block with `&&`
had not helped the procedure for several hosts, nor scripts that were copied from 0.2.0.

**Fix:** `recover` first creates a marker that names the newest backup, and removes it after its own manifest. While that
backup is the newest, `restore` and `export` take it only with `--backup`. A `recover` that cannot write to the directory,
or whose command line does not parse, leaves no marker.

**Test:** `test_failed_recover_does_not_select_an_older_backup` restored the old value with 1bfedc5.
