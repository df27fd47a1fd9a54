# A controller that lost its links to two healthy nodes stopped their buckets

**Found by** an independent test that recorded clients' histories under faults.

The active controller could not reach two nodes of five. Their shared buckets refused for the whole fault,
although the pair, its clients and the standbys were healthy.

**Cause.** The two heartbeat timeouts end up to 100 ms apart. After the first, the planner started an epoch whose
source was the other silent node. The source never learned of it, but the clients did, and named an epoch that the
pair did not have.

**Fix.** An active route is replaced only from a source that answers the controller. The cost is that a failover
whose survivor is late with a heartbeat starts up to 50 ms after that heartbeat.

I considered a takeover by any standby with more sessions than the leader. A refused process keeps its session with
each standby and loses that with the leader, so the controllers would depose each other in turn.

**What remains** (from the code). A source that loses the controller between its last heartbeat and the arrival of
the route still stops the bucket until that link heals. `status` counts a serving pair that the controller
cannot reach as `waiting`.

**Test.** `PartialPartitionScenario.PairThatLosesOnlyTheActiveControllerKeepsServing` fails without the fix. The
original reproduction passes.
