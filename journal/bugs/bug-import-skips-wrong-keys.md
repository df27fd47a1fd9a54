# `import` wrote a superseded line, and refused a small hash

Found by an independent test of the fixes for W8 and P5, which had caused both.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A key whose last line had expired was reported as skipped, but got the value of an earlier line | The writer dropped only the expired line | The spool knows the keys whose last line has expired, and omits all of their lines |
| A Redis hash that had shrunk from 2.2M fields to 100 counted as above 4 MiB | `MEMORY USAGE` was taken as proof of the size, but Redis keeps the large table | `HKEYS` and `HSTRLEN` measure such a hash. Above 5,000 fields it is scanned up to the limit |

Dropping the earlier line in the writer would not do, because an earlier chunk may have written it.

## Cost

A line that expires between its read and its write now replaces the key, which is then absent, as if it had
expired just after the write. A source that evicts must have room for twice the memory of an apparently
oversized hash with more than 5,000 fields, because one field could hold all of it. Otherwise the import is
refused, and asks for `noeviction`.

## Tests

Both tests of `tests/integration/test_import_selection.py` failed before the fix.
