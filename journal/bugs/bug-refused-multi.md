# A `MULTI` that was refused at the buffer limit misled its client

**Found by** an independent test of the clients, with a buffer limit of 1 MB, in 3 of 3 runs each.

**How it showed.** node-redis reported `-TRYAGAIN` for the resend of a token that had applied, because it reports a block's first error.
ioredis with `multi({pipeline: false})` abandoned the block after that error, and its connection then refused every command.

**Cause.** An overflowing connection answered `-TRYAGAIN` to everything before the first `TXN.ID`, `MULTI` included. It still opened the block, and
ended the refusals only after that block.

**Fix.** A dropped `MULTI` gets `OK` and its commands get `QUEUED`. Only `EXEC` gets an error, which is `-UNKNOWN` if that block has a token.

**Cost.** The replies are stored as runs instead of two counts. Beyond 16,384 unread runs, about 5,000 blocks, every command gets `-UNKNOWN`.

**Test.** `BufferLimitTest.ARefusedBlockGetsItsErrorOnlyFromExec`.
