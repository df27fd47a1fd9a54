# `cluster down` killed nodes, and exited with 0

**Found by** an independent test of the operator's tools.

**How it showed.** Two clients were slowly reading the replies of pipelines with writes. `cluster down` returned after 40 s and printed
nothing. A copy of the stopped directories then started with 21 of 64 buckets lost, in 3 of 3 runs.

**Cause.** A node [waits up to 10 minutes](bug-w4-close-repeats-writes.md) for such a client. `StopProcesses` sent SIGKILL after 40 s and reported success, so the
node recorded no clean stop. The systemd units had their default of 90 s.

**Fix.** The commands and the units wait 11 minutes for a node. A stop that needed SIGKILL is an error.

**Rejected.** A second SIGTERM after 40 s gives a clean stop, but drops the replies of applied writes, which the client then resends.

**Cost.** A hung node delays those commands by 11 minutes.

**Test.** `StopProcessesTest.ReportsAProcessThatNeededSigkill` covers the error, and fails if a stop by SIGKILL returns success as before.
The longer wait takes minutes, and was checked only with the finder's script: `down` took 100 s, and all 64 buckets of the copy served.
