# Bug: a copy of a cluster reached the original

## Problem

A stopped cluster was copied, the original restarted, and the copy started on other ports with one
node missing. Up to 211 of 400 writes to the copy were applied by the original.

The copy's etcd holds the original's node addresses. A node that registers replaces its own, but the
missing node's stayed, and went to every node and client of the copy. The handshake compares the
cluster ID and the node ID, and both are equal. So are the epochs: both clusters restart from the same
state, and each gives every bucket the next epoch.

Three more paths led to the original:

| Path | Effect |
| --- | --- |
| `status`, the status page and the controller's port probe used the stored addresses, also before any node had registered | The copy showed the original's keys and counters |
| A copied node whose `--controllers` still names the original's | It replaced the original's running node, which exited |
| A copied etcd member dials the peers in its data, whatever its configuration says | It received the original's Raft messages, and panicked |

## Why no check found it

The simulator and the chaos tests have one cluster, whose nodes keep their addresses. The tests of
restored files restore them in place. Nothing ran two clusters with a common history.

## Options

| Option | Verdict |
| --- | --- |
| A new cluster ID when etcd's cluster ID changes | `--force-new-cluster` and a cloned machine keep that ID |
| A new cluster ID at every start of the whole cluster | Clients survive a power loss of the servers, and would be refused for good |
| A new cluster ID when addresses and files have changed | One moved node that registers first with restarted controllers would split the original |
| The map names each node's process, and the handshake compares it | Released clients cannot, and a snapshot of a running cluster names live processes |
| **Publish only addresses that nodes have given to this store's controllers** | Needs no way to tell a copy from a restart, and protects released nodes and clients |

A running process proves that the store is its own, since it dials only its configured controllers. If
only new processes have registered 600 ms after a takeover, the controller erases every stored address
before it sends the first map. After a real restart those processes are gone, so nothing is lost. The
delay covers the agents' longest reconnect interval. Safety does not depend on it: an address that is
erased too early returns with its node's registration.

The first version erased and admitted in one swap. With more than 256 nodes, `status` then showed the
last addresses until that swap was stored. Admission now waits for the swap.

pairkv cannot stop an etcd that somebody else starts. `cluster up` refuses a member whose data lacks
its own peer address, and the manual's procedure uses `etcdctl snapshot restore`, which assigns new
member and cluster IDs.

## Limit

A copy that is given the address of the original's node with the same ID is that node to every client
that dials the address.
