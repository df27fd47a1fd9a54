# Bug: an archive lost its ends silently

## How it showed
`feed read` without `--after` or `--since` printed less and exited with 0 if the newest segment was truncated or deleted, or the oldest
one was deleted. `--until end` and a promotion took the shorter end for the real one, and `feed info` missed even a deleted middle
segment. Damage that the archiver did notice stopped it for good.

## Cause
The segments alone defined the archive's extent. A short tail looked like a torn write, and a missing start like pruning.

## Fix
The file `extent` has the range that is synced and not pruned. The archiver replaces it before it acknowledges a block, and before it deletes a segment.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where is the range? | In a file's name: one rename, and no space on a full disk, but a listing can miss a file that is being renamed | In a file of 64 bytes. If a full disk refuses it, pruning deletes first, and readers report a loss until the next block |
| Do the seals go? | Yes: one sync less, but 64 damaged bytes would make the archive unreadable after the source is gone | No. Without the file, explicit times work, and only the end is refused |
| How to continue after a damaged end? | The whole position in that file: exact, but 200 kB ten times a second, or 170 GB a day | From the last intact position. The nodes send what they still have, and report the rest as gaps |
| A follower that had read the lost range? | Refetching into the same range: the order may differ, so it could apply a transaction twice | One timestamp after the old end stays without a block, so every reader reports a loss |

I expected the refetch to save the range. It cannot: the nodes drop a block within a second of its sync, so a gap is the normal outcome.

Two more bugs of the kind turned up. A running archiver whose segment was deleted wrote unreadable blocks and acknowledged them; it now
reads each header back. And the first segment after a loss has an old position, so a replay to a time within the loss would have started
there and returned the bare backup; a replay now starts no later than its time.

A block takes three file syncs instead of two. `feed info` checks the ends of all segments, but no payload.

## Tests
`archive_files_test.cc` deletes every set of segments, and flips and truncates at every byte of the newest one. On real processes:
`test_lost_segments_are_reported_and_the_archiver_continues`.
