# W15: after etcd went backwards, an old pair served

[A later design](../operator-confirmation.md) replaces what this entry says of the remaining cases, and their expected failures.

**Found by** the design of the store (1.4), and shown by an independent test of the operator's tools,
which also found the second part.

## An old holder served overwritten values

etcd was restored from a snapshot, and everything restarted. One holder of the snapshot had been stopped
since, and the other had an empty disk. They registered first, and served an overwritten value. The
controller halted only when the other nodes came.

Every epoch starts from a holder of the one before. If both holders are intact and show no later epoch,
there was none. With one disk gone, the only evidence may be on any other node, and the controller did
not wait for it.

Such a bucket now waits until every node has registered since the restart, or is removed. The erased
addresses already record who has not, so this survives a change of controller. A variant needs no
restart: the stale holder was cut off and still runs. So after a takeover a bucket with an old or empty
holder also waits until every node has registered or is evicted. Waiting for all nodes before any bucket
serves was rejected: one dead machine would stop every restart.

The first version also waited for nodes that had failed long before. An independent test of the fix
found 42 of 64 buckets refusing after a power loss with intact disks. Such a node can hold a later epoch
only if it returned after the snapshot, which moves buckets on other nodes too. From format 4 on it is
therefore awaited only if no node besides the holders has registered with data.
`RestartDoesNotWaitForNodesThatHadFailedBefore` fails without that. A dead node also keeps an upgraded
cluster at format 3, which does not store when it failed; there every evicted node is treated so.

**Cost:** after a restart of the whole cluster, a lost disk together with a node that fails in that restart needs
`admin remove` for the latter. `status` names it.

## Removing the later holders hid the restore

This was first only reasoned. `test_restored_etcd_is_detected_without_the_later_holders` shows it with 1bfedc5: a
primary fails, its bucket moves, and everything stops. etcd is restored, and the two current holders are removed. The
failed primary then serves the overwritten value, although two running nodes had seen the failover.

They had seen it only in memory. A node now records the store's term and sequence in the file `last-swap` after any
change of a node, and presents them at its next start. A stale copy exists only after such a change, because a node
that is up drops a copy that has moved. A map version would not do: the restored store overtakes it. The cost is one small write and two syncs on another thread, at most
once a second.

**What remains:** every node that registers was down, cut off or emptied from the first later failover on. The
controller then gets, message for message, what it gets if etcd and all other nodes had failed at the time of the
snapshot. In that run the surviving holder is current, and must serve once the others are evicted or removed. Refusing both
runs would turn every failure of a node together with the controllers into a lost bucket. The runbook forbids the restore.
In the expected failure `test_restored_etcd_is_detected_by_nodes_that_missed_the_later_history`, the stale holder served in 5 of 5 runs.

## `cluster up` made etcd go backwards

A member that had lost its disk started under its old ID and voted for a member that lagged. `cluster up`
now leaves a member without data stopped if it has had data, or if a node of the directory has
registered, and names `replace-etcd`. The first version refused every empty member, and broke two
documented procedures. Three empty members may start, since they form a store with a new cluster ID. So
may one whose configuration an operator has just set to `existing`.

## Not fixable here: a copied member that is started by hand (2.8)

etcd dials the peers that are stored in its data, whatever its configuration says. No code of pairkv runs
between the copy and that start, and the copy has the original's certificates.
`test_copied_etcd_member_does_not_know_the_original` shows it.

A second review looked for anything that pairkv could put into the files beforehand. Whatever lets the original member
restart from its files lets the copy start, and the peers see the same ID, certificate and log from both.

| Idea | Why it fails |
| --- | --- |
| A wrapper or a setting in the configuration file | The operator of this case edits that file, and runs etcd directly |
| Unix sockets with relative paths as peer addresses | Only for three members on one machine |
| New member IDs or certificates at each `cluster up` | A member under a service manager never passes through it, and replacing members at each start risks the quorum |

If the copy makes the store lose a swap, the controllers and nodes detect that as above.

## Tests

The other two cases of `RestoredStoreTest` and `test_etcd_member_without_its_data_stays_stopped_until_it_is_replaced`
fail without the fixes. On real processes the old pair now answers `-TRYAGAIN`, before and after the halt.
