# C6: an HMGET beyond the limits aborted a node

**Found by** an independent test of the limits.

**Symptom.** `HMGET` with a key of 1 KiB and 200,000 fields, 1.4 MB in all, allocated 270 MB before its `-ERR`. A node near its memory limit aborted.

**Cause.** Each field's operation has a copy of the key, and the limits were checked after all were built.

**Fix.** `HMGET`, `HDEL`, `HSET` and `HMSET` check the field count, and the count times the key's size, first. The parser also
checks its time slice after every command with many arguments. No cost.

**Test.** `test_an_oversized_hash_command_is_refused_before_its_key_is_copied`, where the peak rose by 286 MB without the fix. In
`guards/oversized_hash_command` it now rises by 18 MiB, and the error takes 0.09 s.
