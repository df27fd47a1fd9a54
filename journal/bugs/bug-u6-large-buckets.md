# U6: large buckets got no second copy

**Found by** an independent test of disks and memory, and one of its leads.

## An empty node refused the image (fixed)

A node with 512 MiB received an image of 167 MiB, and refused it at its end, at every attempt. The check
asked for twice the image, when the meter had already counted it twice.

A large image is now checked against the process's memory only at its start, together with the other
images that are arriving. At its end only the data must fit. In the original case no image is refused, and
the bucket keeps serving. `QueueMemoryScenario.MeasuredImageIsNotCountedAgainAtItsEnd` shows it. The cost:
of two large images that fit only one after the other, the second waits for the copy timeout.

## The buckets fit on no survivor (fixed up to about a third of the capacity)

Four nodes with a capacity of 345 MiB are filled to their growth limit with four buckets of 116 MiB. After
one fails, eight copies need three nodes, so one node needs three: 349 MiB. No placement exists. The
reserve assumes that a failed host's data can be divided evenly. A receiver also needs room for an image
twice, so slightly smaller buckets stay log-only.

Only an earlier `-OOM` can fix this, and a node cannot decide that alone. With one bucket of 233 MiB on
nodes 0 and 1, a failure fits if nodes 2 and 3 are empty, and does not if they hold such a bucket too.
A fixed lower limit on a bucket would refuse data that is safe today.

So the controller now places the large buckets of each host on paper, as the failover will: each on the node with the most room
for its image. It sends the holders a limit for the bucket, and the target a limit for its data, with each ping. They are byte
counts and not flags, so they also hold between two reports and without a controller, and deletions end a refusal. A flag for
the whole cluster would have refused writes on unrelated nodes. Buckets below a tenth of the capacity fit into what the even
reserve leaves, so a cluster without larger ones gets no limits.

**Cost.** In the original case, `-OOM` now starts at 198 MiB on each node instead of 233. The plan counts an image at the
bucket's memory size, which overestimates one of many small keys.

An independent test of the fix found two regressions. One full tag took all of its target's room, so that empty node refused a third
of all new keys. A target is now limited only above half of its capacity. And an older backup with a larger tag could not be
restored. A restore now ignores the bucket's limit. `test_failover_reserve.py` has a test for each. The first reproduction still
counts 9 to 17 refusals in 3,000 keys, against about 1,000. That matches the share of the full bucket itself, one in 256.

**What remains** (from the code). A bucket above about a third of the capacity loses the room for its image if all other nodes
grow afterwards. A bucket that becomes large while no controller is active has no such limit until one is.
Planned moves do not consult the plan; if one uses up the room, growth stops, but a failure may not fit.

`test_large_buckets_at_the_growth_limit_survive_a_failure` in `test_failover_reserve.py` fails without the fix. Both original
reproductions pass; after the failure no image is refused.

## A restored bucket fitted on no empty node (fixed)

A bucket of 228 MB was restored into nodes of 512 MiB. After its backup's failure it stayed log-only, because both empty nodes refused its image, which
they would have held encoded and decoded. A receiver now keeps only the decoded state of a large image, and encodes it again for its log. It needs room for
1.5 times the image instead of twice. The cost is that second encoding. `test_restored_large_bucket_gets_a_second_copy` failed before.
Survivors that hold much data of their own can still lack that room.
