# `backup create` failed at random beside an evicted node

**How it showed.** `test_backup_succeeds_with_two_stale_nodes` failed once in a full run, and 16 further runs passed. Repeating only
the backup on one such cluster showed it: 3 of 32 backups failed after 10 s with "buckets are moving or failing over", and the others took 0.7 to 8 s.

**Cause.** For its first 10 s, a cut gives up an attempt as soon as two primaries report different map versions. An evicted node without a
controller keeps its old map and its old primaries for ever. An attempt thus succeeded only if every current primary answered before
the idle evicted one. The incarnation tags, which the earlier fix was about, were not involved.

**Fix.** The version of a node that the newest map marks as down is ignored. Its buckets count only after the other nodes have answered, and only if none
lists them. Ignoring the version alone would let its list complete the step without the real primary, and the attempt would fail after it has held commits.
Ignoring the node altogether would fail a backup while it is the only primary of a bucket.

**Result.** 0 of 125 backups failed; the median was 0.20 s and the slowest 0.24 s.

**Test.** `BackupScenario.EvictedNodeThatAnswersFirstDelaysNoCut` fixes the order of the replies, and failed before.
