# C5: `backup create` aborted serving nodes

Found by an independent test of backups. A transaction of 1 kB renewed the TTLs of 52 values of 4 MB, and a
backup then aborted two of three nodes with a frame of 108 MB.

## Cause

A bucket's summary held the current record of each key of each prepared write. The node copied those while
it held all commits, and sent the summary in one frame. The mutations and results in a summary had no
limit either.

## Fix

The node adds the records when the bucket is read, and stops at 4 MiB. A larger summary follows the records
in parts of one page. The command takes the omitted records from the segments that it has just stored.

Always omitting the records would be simpler. But a 22c595e command would then write no overlay, and store
half a trade without an error. Now it works with small summaries, and cannot decode a large one.

The cost is a second read of a bucket that has a large prepared write. The overlay in the manifest still has
whole records: 104 MB in the reproduction.

## Tests

`BackupMemoryScenario.PreparedWriteOfLargeValuesMakesNoLargeFrame` saw a page of 18 MB before, and also
checks the overlay's values. In the original reproduction, 8 of 8 backups now succeed and no node exits.
