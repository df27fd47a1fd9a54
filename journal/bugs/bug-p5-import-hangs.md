# P5: `import` hung or failed on ordinary sources

Found by an independent test of backups.

| How it showed | Cause | Fix |
| --- | --- | --- |
| No result after 60 s for a hash of 200,000 binary values | With a callback, which limited the depth, the JSON parser searches the parent after each object | One linear pass checks the depth, and the parser has no callback |
| "No reply within 30 s" for a Redis hash of 1,000,000 fields | One `HGETALL`, parsed again from its start after each read, under a timer that ignored progress | A hash above 1 MiB is read by `HSCAN`, which stops at the limit of 4 MiB. Progress restarts the timer |
| `OOM` from a full Redis, and `NOPERM` for a user with `+@read` | Each read was inside `MULTI` | No `MULTI` |

The cost is one `MEMORY USAGE` for each hash. If the server refuses that command, every hash is scanned by
itself, which takes several round trips.

`test_hash_with_many_binary_values`, `test_oversized_hash_is_not_read_whole` and
`test_full_source_is_readable_by_a_read_only_user` in `tests/integration/test_import_safety.py` fail with
22c595e. The three original reproductions now pass in 2, 8 and 1 s, including their set-up.
