# Open: unread replies end a full node

An independent test of the last fixes found it. No fix was attempted, for lack of time.

About 230 connections that sent writes with 1 MB of results, and read nothing, aborted a node of a full two-node cluster in 3 of 3
runs. Release 0.2.0 does the same. Three nodes did not show it, because their failover reserve was unused.

The RESP buffers may take a quarter of the memory limit whatever the data takes, and writes start up to twice that.

Test: `test_unread_replies_stay_within_the_memory_limit`.
