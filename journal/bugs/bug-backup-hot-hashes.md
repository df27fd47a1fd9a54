# A backup never finished while large hashes changed

Found by an independent test of the operator's tools. With 500 `HINCRBY` a second on 400 hashes of 1 MB,
each of 7 cuts lost its snapshot and added 300 MB to the file.

## Cause

A snapshot copied the whole record before a key's first change, and was dropped above 256 MiB. The next cut
met the same writes. Those 256 MiB were also outside the memory limit, which was a known lead.

## Fix

`PreservedRecord` keeps only the difference for a changed field, an append or a new expiry time, and rebuilds
the record when it is read. It copies the record once that is deleted, replaced, or no larger than the
difference. The budget is 1/16 of the memory limit, between 8 and 256 MiB.

Values that are wholly replaced faster than `--node-rate-mb` can still exceed the budget. Reading faster
would break the promise of that flag, and delaying writes would let a backup stall the game. So the command
fails after four cuts without progress, instead of 50, and names the flag.

The cost is that a node with less than 4 GiB has a smaller budget, and may need more cuts.

## Tests

`BackupMemoryScenario.SmallChangesToLargeValuesNeedNoSecondCut` failed with the new budget and whole copies.
`BackupFailsSoonIfReplacedValuesExceedTheMemoryBudget` failed with the old budget. `PreservedRecordTest`
compares 1,000 snapshots under random mutations and rollbacks. The original reproduction now ends after one
cut, in 8.4 s, with 400 MB stored.

## A related lead

A slow backup disk was suspected to exceed the node's idle timeout of 15 s. A command that is stopped for
16 s takes another cut and completes, also with 22c595e:
`test_command_that_stalls_beyond_the_idle_timeout_of_a_cut`.
