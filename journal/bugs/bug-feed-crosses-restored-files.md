# Bug: the feed continued across a return to copied files

Found by an independent test of the operator's procedures.

## How it showed
A stopped cluster got back an earlier copy of all its directories, and its archiver continued.

- If the written buckets passed the archiver's old cursors first, the feed had no gap. It had 10 undone writes, and lacked 10 acknowledged ones.
- Otherwise it had a gap, but a restore and a new standby replayed the undone transactions on a backup from after it: 20,100 coins instead of 100.

## Cause
Such a cluster keeps its ID, and uses offsets and versions again. A cursor named no history, and the undone versions were above the new backup's cut.

## Fix
A *rewind* is a confirmed reply that shows one of these. One bucket is enough.

| Evidence | Needs a clock |
| --- | --- |
| The cursor is beyond the log's end, or of a later stream | No |
| A new stream starts below the delivered versions | No |
| The cursor is not at a record's boundary | No |
| A record before the cursor is younger than all that the reader has seen | A wrong one can only hide the rewind |

The last two need a scan, which a node does once for each channel and bucket. It trims nothing before that, because a trim would destroy the evidence.
The reader then delivers a gap that no cut covers, and starts anew. The position has the time of that, and the next block begins a segment. A
replay starts only in a segment on its backup's side.

## Rejected
- Ending the archive: a new directory does not know of the rewind, and would accept a backup of the undone history.
- A checksum in each cursor: it needs no clock, but adds to every record's cost on both members, and 8 bytes to each bucket's position.
- A new generation of the settings at each connection: 16,384 log entries each time, and it races with `feed on`.

## What remains
The backup's time decides its side, since both histories have the same versions. A backup of the undone history passes for a later one if its
host's clock is ahead by more than the time from that backup to the detection. The same happens if the archiver had seen none of the undone
transactions, or gets a new directory.

## Tests
`test_no_replay_crosses_a_return_to_copied_files` and `ReplayStartsOnTheSameSideOfARewindAsItsBackup`. No random seed restores a whole cluster;
1,500 of them passed with the checks.
