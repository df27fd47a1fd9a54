# `cluster up` and `cluster restart` failed on a removed node

State: fixed.

**Found by** an independent test of the operator's tools, as a lead. Both tests below reproduced it.

**How it showed.** After `admin remove --seeds`, both commands failed because that node had exited. `cluster up`
then stopped all that it had started.

**Cause.** Only `admin remove --dir` deletes the node from `cluster.json`, and the wait for a serving cluster took
the exit of any listed process for a failure. The same check failed `cluster restart` after any node's crash,
although a restart is meant to skip nodes that are down.

**Fix.** The wait ignores a node that the map shows as removed, and `cluster up` then deletes its record, and
says so. Its files stay. A rolling restart first records which nodes have exited.

**Cost.** When a node exits for another reason, `cluster up` reports that only once another node has a map, all
have exited, or the timeout ends.

**Tests.** `tests/integration/test_removed_node.py`.

## A related lead: the speed of `recover-bucket --all-lost`

The command stores one bucket at a time, and has no overall timeout. It recovered 5,461 of 16,384 buckets in 57 s
and exited with 0, and all buckets then served. That is slow, but no bug.
