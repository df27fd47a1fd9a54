# W9: a backup that verified could not be restored

Found by an independent test of backups.

## A large hash aborted each primary in turn

A restore request became one log entry, with one mutation for each field, each with the key. A hash of
1.7 MB with a key of 600 bytes made a frame of 122 MB.

The command now measures requests and its window in entry bytes, and splits a hash into parts of 128 KiB. A
node adds the fields that it lacks, so parts may repeat and arrive in any order. It refuses a request whose
entry would exceed 64 MiB, which only an older command sends.

I rejected a mutation that holds a whole hash. Its entry is small, but it applies up to 838,860 fields in
one loop iteration.

A 22c595e node would skip the later parts, because their key exists. It cannot decode the new
`RestoreStage::kLocked`, so it refuses the request instead. A restore therefore needs cluster format 4. The
backup format is unchanged.

## A full tag fitted no cluster

The restore refused at 100% of a bucket's limits, but tokens and the last transactions take a bucket past
125%. If the cluster has at least the backup's bucket count, a bucket now accepts 448 MiB and 4,000,000
elements. With fewer buckets the old limit stays, because the restore would otherwise succeed with buckets
that refuse all growth; the error names the count that works. Expired records are no longer written, so a
bucket that token results took even further (C4) fits once those tokens have expired.

## Tests

`tests/integration/test_backup_round_trip.py` sends seeded binary keys, values of 4 MiB, a hash of 838,860
fields, the maximum expiry time and buckets at both limits through `create`, `recover`, `restore`, `export`
and `import`. Three of its four tests fail with 22c595e. Both original reproductions pass.
