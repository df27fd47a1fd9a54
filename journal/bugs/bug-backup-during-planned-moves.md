# `backup create` found no cut while planned moves continued (K2)

State: fixed.

**Found by** an independent test of the operator's tools, in 3 of 3 runs at 1bfedc5.

**How it showed.** Six nodes with 16,384 buckets were drained and undrained in turn. No write failed, but the
backup ended with "no consistent cut within 60 s".

**Cause.** A cut needs every bucket to stay in one epoch for three steps. A rebalance always has some buckets
between two epochs.

**Fix.** After a failed attempt, the command's `kList` asks each node not to report finished moves for 2 s. The
controller then ends no epoch for a move, and plans no more once the slots are full. The first page request ends
the pause. Failovers and role swaps are not delayed.

The command asks only in the first 3 s of every 10 s, and not while another backup runs, so a backup that cannot
succeed does not stop a drain. The request is a value of `hold_timeout_us` that earlier commands never send and
earlier nodes ignore. The fix therefore needs no format version, but works only once all nodes are upgraded.

**Cost.** Moves wait while a cut is repeated, for at most half of the time.

**Tests.** `BackupDuringDrainScenario`. In three runs of the original case, the backup took 0.3 to 0.6 s.
