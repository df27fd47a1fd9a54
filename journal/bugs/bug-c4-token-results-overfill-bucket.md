# C4: the results of concurrent tokens overfilled a bucket

Found by an independent test of transactions.

## How it showed

Twenty concurrent calls with tokens of one tag each read 31 MiB. Their bucket reached 600 MiB, against a limit of 320 MiB. It then got no
second copy, and its compaction failed an invariant on both holders, at every start.

## Cause

The limits of the bucket and of the node's memory were tested at the token's prepare, when its record had 10 bytes. The results came with
the decision, which nobody can refuse.

## Fix

A prepared token reserves the space for its results, and the reservation counts against both limits. The home knows their size only
after the votes. If they exceed the reservation, it aborts the round and starts another with a larger one. The first 64 KiB
need none; a bucket accepts as many such prepares as fit into 384 MiB.

The size is part of the attempt's ID. That is already in the prepare entry and in images, so the reservation survives a failover.

The log's limit of 512 MiB for a record protected nothing, since recovery never tested it. It is gone, so an overfilled bucket compacts.

| Rejected | Why |
| --- | --- |
| Reserve 32 MiB for every token | Ten concurrent tokens would fill a bucket |
| Limit the results of a call with a token | That lowers a documented limit |
| A reservation message after the votes | One more state of a round, and the next primary would not know it |

## Cost

A transaction whose token is outside its home, and whose results exceed 64 KiB, prepares twice. The counter
`rounds_repeated_for_results` shows it. Reservations start with format 4.

## Tests and results

`TokenRecordScenario.ConcurrentTokensStayWithinTheMemoryLimit` stored 20 MiB on a node with a limit of 8 MiB before.
`LargeRecordTest.HeaderHoldsTheSizeOfAnyImage` aborted before.
On real processes, 11 of the 20 calls committed, as when they are sent one after another. The other 9 ended unknown, and the failover completed (one run).
The reproduction of the compaction can no longer overfill its bucket.
