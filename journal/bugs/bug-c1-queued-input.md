# C1: the input of many connections exhausted a node's memory

**Found by** an independent test of the limits.

**Symptom.** 3,000 connections each sent 400 KB, either a bulk load or empty lines without a password. A node with 1 GiB
aborted with `std::bad_alloc`.

**Cause.** The poller read 256 KiB from every readable socket, also for a connection that was paused or got no time slice.
Each could hold 512 KiB, and no limit counted that. Each RESP connection also parsed up to 16 MiB, however many there were.

**Fix.** The event loop sums the input that paused and waiting connections hold, on all ports and in the TLS layer. Above
8 MiB, every connection but the cluster's own reads 4 KiB at a time, and stops once it has queued that. The rest stays in
the kernel, where TCP slows the sender. While the RESP buffers are a quarter full, a connection queues only a quarter of its
equal share, so a bulk load waits and is not refused.

Counting this input against the buffer limit was rejected: that would have closed the connections of a plain bulk load.

**Cost.** More system calls while that much input waits. Not measured.

**Tests.** `QueuedInputTest.ManyPausedConnectionsLeaveTheirInputInTheKernel` and
`BufferLimitTest.ABulkLoadWaitsInsteadOfExceedingTheLimit`. In `guards/connection_input_exhausts_memory` the node's peak is 232 MiB with
the bulk load and 53 MiB without a password, and it closes no connection at the limit.
