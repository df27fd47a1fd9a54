# An old marker made `cluster restart` undo an operator's drain

**Found by** an independent test of the operator's tools. It is a regression of [the marker](bug-failed-restart-leaves-a-drain.md).

**How it showed.** After an interrupted restart, the operator ended its drain with `admin undrain`, and later drained and stopped that node. The next restart started and undrained it.

**Cause.** Only a restart removed `node-ID.restarting`.

**Fix.** `admin undrain --dir` removes it too. With `--seeds` the command does not know the directory, so the marker stays.

**Test.** `test_restart_keeps_a_drain_from_after_an_undrain` failed before.
The finder's script passes.
