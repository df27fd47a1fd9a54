# At-most-once writes

## Problem

A write whose reply is lost may have applied. Resending it can apply a trade twice; giving up turns
every failover into `unknown` outcomes. Stock Redis clients add a second case: they resend a whole
MULTI/EXEC on a new connection, possibly to another node, so the library cannot link the two sends.

## Library calls: resolve, never re-execute

| Option | Verdict |
| --- | --- |
| Resend with the same request ID; the server deduplicates | The resend must reach the bucket that has the result. The home is chosen by heat, so it would have to be frozen for the call, or the result would need its own bucket: one more participant in every write. A definite failure would also need a replicated record, or a delayed first send could still apply after "false" |
| Resend as a new attempt | Applies twice. Kept as the planted bug `kResendWithoutResolve` |
| **Ask the home what became of the attempt** | Chosen. Only commits store a result, and each new attempt may pick a new home |

These were compared by reasoning, not by measurement.

"Not applied" must also mean "will not apply". That needs no record. An attempt of an older epoch is
rejected. Within one epoch the `kResolve` either follows the attempt on the same channel, or arrives
on a channel with a higher generation, whose handshake closed the old one. This has two consequences
in the client:

- Requests wait for the node's Hello, although the channel could pipeline them.
- A seed connection uses its own client ID. With the client's ID, a seed connection and the request
  connection to the same node would close each other.

A bucket keeps results for 10 s. To tell "no result" from "result dropped" without comparing
clocks, the resolve carries the node's own time as last seen before the attempt. On an idle channel
that time is old, and the answer would be `unknown` for no good reason, so a channel that has been
silent for 4 s is refreshed first. Reads take the same path: it costs an idle client one round trip,
and it stops the client from filling the socket of a paused node.

A retry that starts just before the deadline turns a definite `conflict` into `unknown`. So no
retry starts in the last 100 ms (or eighth) of the timeout. Resolves are exempt from that margin and
from the retry budget.

## Tokens: a hidden key, handled by the client

The client prepends `CheckAbsent(token key)` and `StoreResults(token key)`. Locking, replication,
view changes and expiry then apply to tokens with no further server code. The cost is one more
participant bucket.

The first design reported any other failure directly. That is wrong: a resent trade can fail its
balance check, or meet a lock, *because* the first send applied, and that bucket may answer before
the token's does. So the client seals a failure by storing it under the token if the token is still
absent, and returns whichever record is there. The seal is idempotent and needs no resolve. If it
cannot be stored, the outcome is `unknown`.

A lost attempt with a token could simply be resent. It is resolved like any other, because the
resend could conflict with the locks of its own first attempt, and `TryCommit` would seal that.

Payloads are compared by a 64-bit XXH3 digest. That catches mistakes; it is no defence against a
client that has the application password anyway.
