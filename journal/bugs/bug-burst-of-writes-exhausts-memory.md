# A burst of overwrites ended a small full node

**Found by** a search for other bugs like [the rollback's](bug-c7-deletion-exhausts-memory.md).

**How it shows.** A full node under `ulimit -d` of 400 MiB gets one overwrite of 65 kB on each of 800 RESP connections, while its backup is paused.
It ends with `bad_alloc`, in 2 of 2 runs.

**Cause.** The node's own client copies every request of up to 128 KiB into a send buffer without a limit, which had doubled to 32 MiB. Its link then
admits a 16th of the memory limit, whatever is free, and holds each entry in a window, a batch, a socket buffer and an undo record.

**Tried.** Queueing requests from 4 KiB on, like large ones: the node still ended in 3 of 3 runs.

**Fix.** That queue, and the [memory pool](../memory-pool.md), which holds an entry once and admits it by the free memory.

**Test.** `overwrite_strings_beside_paused_backup` in `test_memory_pool.py`.
