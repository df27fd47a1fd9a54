# W8: `import` lost or deleted keys, and exited with 0

Found by an independent test of backups. A test of the operator's tools confirmed the NUL case.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Of 1,000 keys, 857 arrived and Redis kept 616 | The values of a whole `SCAN` page were requested at once. Redis counted its output as used memory and evicted, and a nil reply passed for a deleted key | At most 1 MiB, or one value, is in flight. Hashes are sized by `MEMORY USAGE`. A source that could evict even for that is refused, and a change of `evicted_keys` fails the import |
| Hashes with the maximum expiry time vanished | The clock plus `PTTL` overflowed to a past time | The sum saturates |
| An expired line deleted the live key | A write with a past expiry time is a deletion | The key is skipped and named |
| Fields with a TTL became permanent | Only the key's TTL was read | `HPTTL`, where the server has it. Such a hash is unsupported |
| A reader saw 99,799 of 99,900 fields | The hash was appended to a partly filled batch | A key that would make a batch large starts a new one |
| Keys after a NUL byte were ignored | The JSON library takes NUL for the end of its input | The line is refused |

A window alone is not enough: a cache at its `maxmemory` evicts for any reply, so the command must refuse
before it reads. A user who may not run `INFO` cannot be protected in advance. For that user the import
fails if `DBSIZE` has fallen.

## Cost

Up to three more round trips for each page or MiB. Without `MULTI` (see
[P5](bug-p5-import-hangs.md)), a value and its TTL are no longer read at one instant; the procedure already
stops the source's writes.

## Tests

All 13 tests of `tests/integration/test_import_safety.py` fail with 22c595e and pass now, and so do the five
original reproductions. Of 33 rewritten forms of a sample file, none was imported with a wrong number of
keys, and each refusal named its line.

## A hash above one transaction (5.7)

A hash with more than 99,998 fields, or whose key times its fields exceeds 16 MiB, was replaced in several
transactions. Readers saw 99,999 of 150,000 fields, and an import that reached the memory limit left 399,999 of 530,000
in place of the old value. It was first left open: one operation for 838,860 fields looked too slow for one loop
iteration, and staging under a hidden key needs a rename, its undo step, and a cleanup that backups and `SCAN` must know.

But most of a transaction's time goes to each operation's key, staging, result and undo step, not to the field. One
internal operation, `kHashReplace`, now carries the sorted fields. Its mutation appends them to a new B-tree, and has the
undo step of a deletion. It must be alone in its transaction, so no operation reads its staged fields.

Other writes are admitted while a node is below its growth limit. This one may add 85 MB, so it must fit whole.

**Cost:** below cluster format 4, `import` refuses such a hash and keeps the old value. During three imports of
838,860 fields on a busy machine, the slowest read of that bucket took 142 ms, and no node failed over.

`tests/integration/test_import_large_hashes.py`: four of its five cases fail with 1bfedc5. The fifth checks that a hash at the size limit
still imports. `HashReplacementTest` covers the rollback and malformed fields.
