# `cluster up` stopped a cluster whose buckets all served

**Found by** an independent test of the operator's tools. Release 0.2.0 has it too.

**How it showed.** One node had a full disk and no bucket. After its timeout, `cluster up` said that the node had not registered, and stopped every process under the application.

**Cause.** It stops what it started after any failure, and a full disk makes a node unready as a missing registration does.

**Fix.** After a timeout it leaves the processes running if all buckets serve. It still exits with 1, and names the node and both possible causes.

**Test.** `test_cluster_up_keeps_a_serving_cluster_with_one_full_disk` failed before.
The finder's script passes.
