# Keys in `status`

## Problem

`status` listed only write rates. A key that is read most, that writers race for, or that is very large could not be named, and the data path must not pay for it.

## Options

| List | Chosen | Rejected |
| --- | --- | --- |
| Reads | One in 32, at random intervals, goes into a table like that of the write rates. The others cost a decrement | Every read: a second hash and cache line. A fixed interval: it can always select the same key of a cycle |
| Contention | Counted where a write meets a lock or a version check fails, which are slow paths | Lock wait times: most contention is failed checks, which wait for nothing |
| Size | Each bucket remembers its largest value from 4 KiB. A smaller write costs two comparisons | An index of all large keys: unbounded memory and listing time. A scan: seconds for each `status` |

The size list survives restarts and copies, because restoring a record passes the same code. After a bucket's largest key is deleted, its next one appears only when it is written.

The lists have their own request. The `status` command of 0.2.1 refuses a longer reply, and metrics need not collect them. The cost was not measured by itself.

`tests/integration/test_diagnosis.py` follows the runbook. A hot key of versioned trades has `outcome=check_failed` in `SLOWLOG`, which the runbook now says.
