# C10: `cluster add-node` dropped the `--node-flag` arguments

**Found by** an independent test of the operator's tools. An added node accepted writes without a token
despite `--require-tokens`, and had a memory limit of 31 GiB instead of 512 MiB.

**Cause:** `cluster.json` had the arguments only in each node's record, with `{id}` expanded, and `AddNode`
passed none.

**Fix:** the manifest stores them unexpanded. For a directory of 0.2.0 they are derived from its nodes; if
no list explains all of them, the command fails and names the field to add.

**Test:** `test_added_node_gets_the_node_flags`, for both kinds of directory, fails at 22c595e. In the
original case the added node now refuses the write and has the limit of the others.
