# One `MULTI` during a compaction ended a node (M1)

**How it showed.** Nodes of 400 MiB held 344 hashes of 500 kB under one tag. One `MULTI` incremented a field of each while the bucket's image was being written.

**Cause.** `ImageEncoder` copied each record that changed before its scan reached it. Only deleted or replaced values counted towards the limit that cancels the image,
because [counting all of them](bug-c7-deletion-exhausts-memory.md) had cancelled every compaction.

**Fix.** The encoder keeps only the changed fields, with the `PreservedRecord` that backups already used. Of its kind:

- A replaced or deleted large field counts towards the limit, and the image of a move or a failover restarts like that of a compaction.
- What several entries preserve is charged to the [pool](../memory-pool.md), and the bucket's writes are refused while it exceeds its share.

**Tests.** `SmallChangesOfLargeHashesPreserveOnlyTheDifference`, `RandomChangesOfLargeValuesLeaveTheImageUnchanged` and `change_hashes_during_compaction`.
The last one passed in one run on 0.2.1, as the original script had in a second trial. The first fails if the encoder copies whole records.
