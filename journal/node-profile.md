# Where a saturated node's time goes

Two pinned nodes, 400,000 accounts, the versioned mix at 110,000 ops/s from 8 clients on 2 threads; 3 s of
`perf record -e cpu-clock` on one node. The cost was 18-19 us/op. The machine was shared and the generator lagged by
40-80 ms, so goodput ranged from 91,000 to 110,000, and one run of the old build collapsed to 14,000. Only the shares below are
usable; no change of throughput was measurable. These clients share packets, so the kernel's part is far smaller than with 1,000 clients.

| Part, by symbol name | Share of the node's time |
| --- | --- |
| Kernel | 30-35% |
| Prefetching, which is mostly cache misses | 8% |
| `Decoder`, where it is not inlined | 6% |
| Records, key table and evaluators | 6% |
| Allocation | 3% |
| `memmove` | 2.7% |
| `LockMonitor` | 2.2-2.6%; 8.3% in the collapsed run |
| `AppendFrame<Reply>` | 1.6% |
| `clock_gettime` | 1.1% |

No function has more than 2.7%.

## Changes

| Change | Share before | After | Decision |
| --- | --- | --- | --- |
| Look up the token clock only for a commit with a token key | 0.9%, 1.0% | 0.4%, 0.2% | Kept |
| Inline one-byte varints, and decode longer ones as one 8-byte word | 6.1% | 6.3%, 6.2% | Dropped. The decoder probably pays for the first access to its input, not for branches |

Not tried: the B-tree of `LockMonitor`, allocations, log bytes and the size of syncs. A hash map cannot simply replace the
B-tree: the simulator needs a fixed order of queries, and `OnPrimaryEnded` erases a range. The times could instead be
unreplicated fields of `PreparedWrite`, with an intrusive list in the order of age. That also ends the scans of all locks.

## Proposal: passes over a batch

The listed costs sum to about 30%, so tuning single functions cannot give the factor of two to three that 300,000 ops/s
need. The reference run with 1,000 clients costs 44-48 us/op at saturation, against 18 here, which suggests that
packets and wakeups come first. For the user code, in this order; none of it is measured:

1. Decode each frame once. `Prefetcher` and the handler both decode every request and batch item, and a key is hashed for
   its bucket, its slot and its lock. A first pass should fill a flat array of decoded operations with bucket pointers and hashes.
2. Prefetch slots and then records from that array, and evaluate from it with the record pointers, so that
   `KeyTable::Apply` does not search again.
3. Give the primary a typed entry to apply. It now encodes an entry, and decodes it again in `BucketState::Apply`.
4. Keep a prepared write, its locks, its monitor state and its outcome in one pooled object, found through one flat table
   for each node. That replaces three `std::map`s of each bucket and the B-tree.
5. Encode a reply once, into its waiter, and copy the finished frame at the commit.

Steps 1 and 3 change no format and can be measured alone. [Instruction counts](instruction-count.md) later put steps 1 to 4 at 14%.
