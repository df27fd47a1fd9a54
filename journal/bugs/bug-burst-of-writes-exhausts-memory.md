# A burst of overwrites ends a small full node (open)

**Found by** a search for other bugs like [the rollback's](bug-c7-deletion-exhausts-memory.md).

**How it shows.** A full node under `ulimit -d` of 400 MiB gets one overwrite of 65 kB on each of 800 RESP connections, while its backup is paused.
It ends with `bad_alloc`, in 2 of 2 runs.

**Cause.** The node's own client copies every request of up to 128 KiB into a send buffer without a limit, which had doubled to 32 MiB. Its link then
admits a 16th of the memory limit, whatever is free, and holds each entry in a window, a batch, a socket buffer and an undo record.

**Tried.** Queueing requests from 4 KiB on, like large ones: the node still ended in 3 of 3 runs.

**Left to try.** That together with a limit for the link that follows the free memory.

**Test.** `test_burst_of_overwrites_ends_no_full_node` is expected to fail.
