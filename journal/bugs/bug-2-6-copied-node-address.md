# 2.6: a copied node at the original's address answered for the original

[A later design](../operator-confirmation.md) replaces what this entry says of the remaining cases, and their expected failures.

Known from [the work on copied clusters](../copied-cluster.md), and first left open for lack of time. Fixed for every
client that still reaches a process of the original.

## How it showed

A stopped cluster was copied, and the copy's node 0 got the port of the original's dead node 0.

- A running gateway of the original wrote to the copy, and returned `OK`.
- A primary of the original took the copied node for its backup, and acknowledged a write that the original had on
  one disk. The search for the same mistake found this.

## Cause

The cluster ID, node ID, incarnation and epochs are equal, because both clusters count up from one state.

## Fix

The controller already gave each incarnation a random tag. The map and the handshake now carry it.

| Who | Rule |
| --- | --- |
| A node | Refuses a peer channel that names another tag for either end |
| A client | Sends nothing to a process that its map does not name, and probes up to 16 that it names. If one answers, the client takes the map from that one. Only if all fail, or stay silent for 1 s, may an unknown process replace the map |
| `backup create` | Ignores unknown processes while a known one has answered within 3 s |

The known processes may all be cut off from the controller, and never hear of the others' restarts. So a seed's map
is also accepted if it names every process to which the client has a channel. A copy of a stopped cluster names none.

| Rejected by reasoning | Why |
| --- | --- |
| Random steps between incarnations | 32 bits allow either a useful step or enough restarts |
| One random ID for each start of the whole cluster | The controller only guesses such a start, and a wrong guess would split a serving cluster |
| The new process vouches for one that the client knows | A pair without a controller knows no later process, and must serve |

## What no fix can reach

A client that reaches no process of the original sees in the copy exactly what it sees after a
[restore](bug-w2-client-outlives-restore.md), where it must serve again. A new client whose seed leads to the copy has
been configured for the copy. Clients of 0.2.0, and processes that started before format 4, have no tags.
In the expected failure `test_gateway_that_reaches_no_original_node_writes_nothing_to_a_copy`, the copy got the write in 5 of 5 runs.

## Cost

Five bytes for each node of a map. A client that meets a restarted node before its map has it needs two more round
trips. After a restart of the whole cluster in which a machine stays silent, old clients resume 1 s later.

## Tests

`tests/integration/test_unknown_processes.py`. With 1bfedc5 the tests of the gateway and of the primary both got `OK`.
No wrong backup was reproduced: in four arrangements 1bfedc5 either failed or was right, so that test only guards the new rule.
