# `admin remove` accepted the running base of a log-only backup

**Found by** an independent test of the operator's tools. Release 0.2.0 has it too.

**How it showed.** A paused node was removed during its failover. The survivor then lost its disk, and the buckets were lost, although the paused node and the new backup had every write.

**Cause.** The command looked for a running process only if the node was a member or was awaited. A base is neither.

**Fix.** It also looks while any bucket awaits a copy. The status does not name bases, and this way the check also works with an older controller.

**Cost.** During any failover, a node that is evicted but still runs must be stopped first. Removing a stopped base stays the operator's decision.

**Test.** `test_paused_base_of_a_log_only_backup_is_not_removed` failed before.
The finder's script passes.
