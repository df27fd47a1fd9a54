# Bug: a client that outlived a restore read half a trade, or never served again (W2, U4)

Found by independent tests of the C++ client and of the operator's procedures.

## How it showed

All directories of a stopped cluster were restored from a copy while a client or gateway kept running.
With equal epochs in both histories, 30-49% of its multi-key reads saw a part of a trade. With more
epochs in the abandoned history, it refused those buckets for good.

## Cause

The restored cluster has the same ID, and issues map versions, epochs, log indexes and key versions again.
The client took each for unique.

## Fix

| What the client had learned | Now |
| --- | --- |
| Settled indexes, and the stamps of a read in progress | Compared only with replies of the same epoch on the same channel. A channel ends with its node's process |
| The map | A restore closes every channel. When the first one opens again, the client replaces its map with a whole one, as a new client would |
| Versions that an `Update` has read | If the client has lost all channels since, the first check fails and all keys are read again. `VersionOrigin` offers the same to `WATCH` |
| A write of an epoch that no longer exists | A gateway stops asking for its outcome after a second timeout. It used to ask for as long as the connection was open |

The same change closes a lead: replies from nodes with an old map kept a stalled client from ever asking
its seeds. Every eighth round of a long stall now asks one.

## Rejected

- Detecting a lower map version: a node that lags looks the same, and the new history may have overtaken the old.
- A history ID in the map: it changes the format, and does nothing against nodes of the last release.

## Cost

A whole map after a client has lost all its channels, or first connects over 0.5 s after `Connect`. A second
read pass after each reconnect. 8 more bytes for each bucket. A version that the application keeps itself
across a restore is still its own responsibility.

## Tests

`tests/unit/client/restored_cluster_test.cc`: all 7 failed before. On real processes, the old client had 0 torn
reads of 2,302, the gateway 0 of 39,253, and both served every key at their first try.

A half-open channel defeated this fix; see [the follow-up](bug-w2-half-open-channel.md).
