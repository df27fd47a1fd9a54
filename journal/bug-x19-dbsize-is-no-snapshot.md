# X19: `DBSIZE` and `SCAN` can see a part of a transaction (open)

**Found by** a comparison of the documents: the command reference called every command strictly serializable,
and the guarantees exempted these two.

**How it shows.** While a transaction deletes one key and creates another in a different bucket, `DBSIZE`
returned 0, although exactly one key existed throughout.

**Cause.** Each node counts its own buckets, at its own time.

**What was considered.**

- `SCAN` cannot be a snapshot: its cursor has no state in a server, and the client may wait for any time between
  two pages. Redis promises only that a key which exists throughout is returned, and that holds.
- Counting twice, until no bucket has changed, is how reads of several keys work. With all buckets it never ends
  while any client creates keys, so a `DBSIZE` that works today would fail.
- Holding all commits, as a backup does, gives an exact count. Any application could then stop every unrelated
  write, which the brief forbids.
- A count at a common past time needs a commit order across buckets, which the design does not have.

None was built. The command reference now names the exception.

**Test.** `test_dbsize_counts_no_part_of_a_transaction`, as an expected failure.
