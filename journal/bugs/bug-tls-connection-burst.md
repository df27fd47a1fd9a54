# A burst of TLS connections is closed before `AUTH`

A regression of the [fix for C1](bug-c1-unauthenticated-connections.md), found by an independent test of
that fix. One node-redis process opened 2,000 connections, and the node closed 1,677.

The client's event loop needed more than a second to return to its first handshakes. By then waiting
connections had evicted them, 256 at a time.

The minimum age for an eviction is now 4 s, just below the 5 s for which a peer waits. The same script
then served all 2,000. `test_busy_client_keeps_its_unfinished_tls_connections` failed with 1 s.

The cost is that a flood of stalled handshakes delays a new connection by 4 s instead of 1. A client that
ignores its connections for longer than 4 s, while more than 256 are unauthenticated, still loses some.
A limit sized by the node's memory would remove that, and was not built.

The same test noticed that the authority in docs/security.md lacked `keyUsage`, which recent Python
versions require. The command now sets it.
