# W1: a successor commits on the acknowledgements of the process that it replaced

Also the two channel faults of W12, and the leads on paused and bulk channels.

## Who found it, and how it showed

An independent test of replication, by reading the code and then arranging the case on real
processes. A node is partitioned with unacknowledged batches. A successor with its ID starts elsewhere
and serves. The old machine returns just as the successor's own batches are lost. `SET` returned `OK`
and was lost in 9 of 10 clusters; a trade half-applied in 5.

## Cause

Everything between nodes was keyed by node ID. A backup could hold a dialed channel to the successor
and an accepted one from the old process, read batches from the second, and answer on the first. Both
processes count their batches from 1, so the successor took the answer for its own.

## Fix

The handshake names both processes, and `PeerNetwork` keeps one incarnation for each peer. Any change
of it is a reset, which already discards the pending acknowledgements. The acceptor refuses a channel
from an incarnation below the known one, or for any but its own. Bulk channels close when the map has
a new incarnation. The incarnations travel in two fields that nodes left empty, so older nodes ignore
them; until format 4 is active, a pair with an older node has the old behaviour.

| Message | What binds it now |
| --- | --- |
| `Batch`, `BatchAck`, `BackupRestarted`, ping and pong | The channel, in both directions |
| Copies and their results | The channel; the copy ID and the route already had incarnations |
| An abort `Decision`, `DecisionAck`, a recovery `Vote`, `PartialVote` | The sender must be the route's member, with its incarnation. A route can arrive from a peer before the node record does, so the channel alone was not enough |
| `Prepare`, a two-round `Vote` | The attempt ID has the home's epoch, which only one process ever serves |
| A commit `Decision`, `DecisionQuery`, `VoteQuery` | Replicated facts, or questions: right for any receiver |

## Options that lost

- **Start the batch sequence at `incarnation << 32`.** It costs five bytes in each batch and answer,
  and leaves the old process taking the successor's channels and copies.
- **Refuse by the map alone.** A node with a late map could then not talk to a restarted peer. The
  reply therefore carries the acceptor's incarnation, and the dialer adopts it.
- **Remember the highest incarnation ever announced.** One handshake from a copied cluster would
  exclude the real node until a restart. An announced number now counts only while its channel is open.

## Cost

A node whose map is late needs one more dial, 20 ms, to reach a restarted peer.

## Tests

`tests/simulation/scenarios/replaced_process_test.cc`. Without the fix, three writes that no backup had
received were acknowledged, and a successor did not get two buckets within 30 s, beside a running or a
paused old process. All three cases pass with it, and so do the three scripts of the reports.

The seeds have a new fault, `replace_node`, which runs both processes at once. It did not find the bug
in 1,500 seeds without the fix: the case needs four coincidences. 3,000 seeds passed with the fix.

The new fault changes what every seed draws, and seeds 1-300 then had no backup with a repeated cut,
which `QuickSeedsPassAndReachTheRarePaths` requires. No seed failed. That test now runs seeds 1-1,500.
