# C7: a restore ignored the memory limit

Found by an independent test of backups. Nodes with a limit of 200 MB reached 400 MB, or aborted under a
limit of the operating system.

The restore's handler appended entries without asking the `MemoryLimiter`. It now refuses new keys and
tokens where a client's write would be refused. The command retries for 3 s, because buffers count too, and
then fails with the cause.

Its first advice was to add nodes and resume. That failed in my test with three added nodes: the resumed
restore met the limit again, probably because rebalancing counts buckets and left the filled ones in place.
So the advice is to raise the limit, or to use a larger new cluster.

The cost is that the backup of a cluster at its growth limit may need a slightly larger one.

`test_restore_stops_at_the_memory_limit_and_resumes` fails with 22c595e. In the original reproduction, the
restore is refused and no node exceeds its limit.
