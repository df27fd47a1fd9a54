# A failover visited every lock once for each bucket

Found by an independent test that recorded clients' requests under faults.

With 3 nodes and 100 connections that each repeated an `MSET` of 1,000 keys, the pause of one node stalled the others for up to 3.9 s. They were evicted in turn, and the
failover took over 4 s.

Each bucket that started an epoch reported its route separately, and `LockMonitor` then visited all prepared writes of the node:
5,461 buckets times thousands of locks. It now collects the changed buckets, and visits the locks once, at the end of the loop iteration. The queries were
already deferred until then.

`LockScanScenario` counts the visits. It had 1,079 before, against its limit of 204.
