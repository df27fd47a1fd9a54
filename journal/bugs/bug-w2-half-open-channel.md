# Bug: a half-open channel hid a restore (W2, U4)

Found by an independent test of [the first fix](bug-w2-client-outlives-restore.md).

## How it showed

A gateway's packets were dropped while its cluster was restored. Then `EXEC` overwrote a write of its watched
key, or the gateway served 0 of 24 keys.

## Cause

The client suspected a restore only at an instant without open channels. An idle half-open channel counted as
open while the others reconnected.

## Fix

A new channel counts only once it is verified: an older verified channel has received a message in the last
0.5 s, or answers a ping. If none answers in 0.2 s, the client counts a disconnection. A client that has used
`WATCH` or `Update` pings at once, and holds the new channel's requests. Any other pings after a long stall.

## Rejected

- A process ID in the handshake: it does not distinguish a restore from a restart.
- Holding the requests of every client: `SlowMinorityTest.EarlierFastRepliesCauseNoRefusals/2` then had 5 refusals
  long after its overload. A few pings should not cause that, so admission control may be marginal there. This
  was not investigated.

## Cost and limits

One round trip on a new channel of an idle client. If all its older channels lead to silent nodes, 0.2 s, a
whole map, and a failure of its open `WATCH`es.

## Tests

`HalfOpenLinkTest`: two cases failed before, and the third guards against needless failures of `WATCH`. On real
processes `EXEC` returns nil, and the gateway serves 24 of 24 keys.

## A paused client still missed the restore

The design suggested it, and `test_paused_gateway_detects_a_restore` then showed it with 1bfedc5. A gateway is
paused with an unread reply on a channel that stays half open. After the restore it reads that reply, which verifies
its new channels, and `EXEC` overwrites a write of the watched key.

The time at which a message is read says nothing about when it was sent. From format 4 on, the verification no longer
depends on that time: [the map names each process](bug-2-6-copied-node-address.md), and no process of the old history
can name one of the new. So the client counts a disconnection before it uses any. A process ID alone had been
rejected above; what distinguishes a restart is that a known process vouches for the new one.
