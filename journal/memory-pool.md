# One memory pool for each process

## Problem

A full node with `ulimit -d` at 400 MiB ended with `bad_alloc` under legal loads: 800 overwrites of 65 kB beside a paused backup, a
few dozen failed checks of a 4 MB value, token results of 12 MB, or one `MULTI` on 344 large hashes during a compaction.

Such a node has 87 MiB beside its data. Each limiter took a share of the *limit*, or a constant: 21 MiB of entries for each link, 32 MiB
of results, 32 MiB of votes, 32 MiB of unsent replies, 40 MiB for RESP, and 64 or 128 MiB for each of four queues of requests. None knew
what the others held. An entry was counted once, but held in its window, its batch and the connection.

## What to count

| Option | Verdict |
| --- | --- |
| Live bytes in `operator new` | Exact, but it names no owner, so a paused backup would refuse everybody. The simulator cannot run it |
| Every `ByteBuffer` charges itself | It misses strings and cords, and buffers move between threads and between simulated processes |
| Each request declares its largest reply | A wire change. A client knows the size only after a refusal, and the node knows it before it applies anything |
| **An account for each owner, and a measurement for the rest** | Built |

`Runtime` has the `MemoryPool`. Its capacity is the limit, less the data and at least 64 MiB, and never below 48 MiB. The node's
existing measurement of the heap lowers it by whatever is neither data nor charged. A charge is two additions, without an allocation.

**A charge never fails or waits.** Only the admission of new work reads the free memory. So a backup's batches, outcomes, markers and
copies cannot deadlock on the pool. They only make the node refuse new work sooner.

**No owner is admitted beyond what stays free.** This is the dynamic threshold of shared-memory switches, and needs no list of owners. The
owners are each link, the log, each client's session, each queue of waiting requests, and each image. Both sides of that
comparison include the allocator's slack, so N stalled owners leave 1 / (N + 1). A link or a queue may always have 1 MiB, so
small requests and deletions run in an overdrawn pool.

| Work | Is admitted | Otherwise |
| --- | --- | --- |
| A request with an entry and results of up to 16 KiB | While its session, its link and the log are within their shares | `kOverloaded` |
| Larger results, or a larger entry | If 3 or 5 copies fit into the link's share | `kOverloaded`; `-OOM` if 4 or 6 copies exceed the capacity |
| A token's results | As an entry of twice their size | The same |

`BucketEvaluator::Evaluate` decides the last rows. It knows the sizes, and nothing is applied yet. The additional copy for `-OOM` is a
margin: a node is never quite idle, so a message just below an exact limit would be retried until its timeout.

## One copy of an entry

`EntryWindow` has one block for each batch, with the batch's items as they are sent. Its records point into the block, and the batch and
the window share it by a reference count. That also removes one `memcpy` for each entry, and the window's single doubling buffer.

The connection still copies what it sends. A send window bounds that: a link has at most a 16th of the pool, divided by the number of links,
unacknowledged, and at least 2 MiB. The pool is the smaller one of the two nodes: each acknowledgement has the backup's capacity in bits
that 0.2.1 ignores, and an entry may take a quarter of that. The first version assumed equal nodes. In `SmallBackupScenario`, four large primaries
then charged a backup with a slow disk 398 MiB of its 191; now 118. A batch is sent whole, so the input of one loop iteration can exceed the
window, and so can one large entry before a link's first acknowledgement. The log's copy is in aligned memory for direct writes, and
lasts until the sync. An undo record holds the old value, not the entry.

## What the first version missed

Each load passed alone. Run one after another on one cluster, they aborted a node in 3 of 8 runs while these fixes were made, because freed blocks of one load did not
serve the next. A trace of all allocations above 1 MB then showed the live ones at each peak. Single runs, in MiB. The node's limit is 336, and it has 184 of data:

| Load | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| Hash changes during a compaction | The entries behind an image wait in memory, on the backup too | The image goes at full speed once they take a 16th of the pool | 90 charged | 13 |
| 800 overwrites | RESP started each write, and only then enforced its limit | A write above 4 KiB does not start above the limit | 341-345 resident | 299-301 |
| 64 failed checks | 100 of unsent votes were not charged | They are, and count as pending results | 365-393 | 277 |
| 100 overwrites of 4 MB | A call's encoded body was not charged | It is | 356-393 | 306 |
| 60 stalled readers | An output of 32 doubled to 64 | A connection's buffer counts twice | 356-361 | 324 |

The last three rows were measured together, and include what the earlier loads left resident. A partly sent reply was first charged
with its unsent bytes only; 50 stalled readers then took a node of 400 MiB to 436.

Wrong guesses:

- That the dynamic threshold leaves enough slack for the allocator. With several owners the free memory tends to zero. A charge now counts one and a half times, which
  alone changed the peak of the 800 overwrites only from 350 to 341-345.
- That the failed checks' values piled up in the client and at the home. Both could hold one for each call, and no longer do: a
  one-round prepare refuses a failure above 128 KiB, and the home charges it. But the peak did not fall until the votes were charged.

## Deleted and kept

Deleted: `BufferAllowance`, `ResultBudget`, `TokenResultLimiter`, `PartialRequestLimiter` and the backlog lists of `ClientSessions`, the client's
`max_partial_result_bytes`, the link's and the log's shares of the limit, and the constants of the coordinator, the lock waiters, the parked work, the uploader and the throttle.
`SessionBuffers` replaces the two for sessions.

I turned off two others, and kept them. They order large and small reads, which a pool cannot do:

| Without | Result |
| --- | --- |
| `ReplyBudget` | All 300 large reads start ahead of a small one, and a server asks for 30 MB at once instead of under 8 |
| `LargeReplyLimiter` | A small write follows 32 large reads instead of 4 |

`BufferPool` keeps its rules for RESP replies, and takes its limit from the pool. `MemoryLimiter` keeps those for data, suffixes and received images, and a backup's cut has its own budget.

## Cost and limits

- A request that used to fit by luck can get `-OOM`. A full node of 256 MiB returns at most 16 MiB in one reply.
- Suffixes, received images, a cut's records, the undo records of an ended epoch and the votes that a client holds are measured, but not charged. The pool sees them up to one
  measurement later, which is 0.1 s for each 512 MiB of the limit.
- The kernel's socket buffers are not counted.
- The effect on the main job's throughput was not measured.

**Tests.** `test_memory_pool.py`, `test_loads_that_exceed_the_memory_abort_no_node_and_lose_no_key`, `MemoryPoolTest` and `EntryWindowTest`.
