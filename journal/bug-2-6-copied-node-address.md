# Open: a copied node at the original's address answers the original's clients (2.6)

Known from [the work on copied clusters](copied-cluster.md). The cluster ID, node ID, incarnation and epochs are equal.

If the copy replaces the whole cluster at its addresses, no fix is possible: the client sees exactly what it sees after a
[restore](bug-w2-client-outlives-restore.md), where it must serve again.

If the copy takes only some addresses while the client still reaches the original, a fix is possible: a random ID of each
process in the map, which the handshake compares. That changes the controller's state and the map's encoding for clients.
There was no time for it.

`test_copied_node_at_the_originals_address_gets_no_write` in `tests/integration/test_known_issues_client.py` shows the second case.
