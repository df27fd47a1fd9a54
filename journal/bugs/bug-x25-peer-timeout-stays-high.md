# X25: late pongs slowed a node's failure detection for good

**Found by** seed 16495 of edc1892, whose outage lasted 2.6 s. Runs on 40 and 200 machines had also shown detections of
150-310 ms with few reports, against the documented 40 ms.

**Cause.** A node's peer timeout is twice its mean ping round trip. After a partition or pause, all delayed pongs arrive
together, and each raises the mean by 37%, up to a timeout of 200 ms. Nothing lowered it again. A node with a long timeout
sends no ping, because its partner's earlier pings count as signs of life.

In the seed, that partner then stopped receiving. It kept pinging every 200 ms, so the node never suspected it, and only
the heartbeat timeout ended the outage.

**Fix.** While its timeout is above the minimum, a node pings one partner every 100 ms. It does so every 8 ms while the samples
are below half of the mean. Discarding late samples would not have helped after an overload, whose long round trips are real.

**Cost.** Ten pings per second from each node whose round trips exceed 4 ms.

**Tests.** `DetectionScenario.NodeThatReceivesNothingIsDetectedSoonAfterEarlierPauses` measures 2,618 ms without the
fix and 160 ms with it. That fault still takes longer than a pause, since the node's own pings end the first suspicions.
`PeerMonitorTest.TimeoutOfABusyLinkFallsAgainAfterLatePongs` also fails without the fix. The seed passes, which alone proves
little, because its schedule changed. The large clusters were not measured again.

## The eviction of a node during its refill (not reproduced)

X25's other half was tried on four real nodes with 600,000 values of 300 bytes, on a busy machine without clients' load. In three
refills of an empty node, each of 3.4 s or less, no node was evicted or excluded. Nothing was changed for it.
