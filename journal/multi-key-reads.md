# Atomic reads across buckets

## Problem

`MGET` must never show half a trade, must not make writes fail, and must finish on hot keys.

## Options

Compared by round trips and by counterexample; none of the rejected ones was built.

| Option | Cost | Verdict |
| --- | --- | --- |
| One parallel pass | 1 round | Reads A before a trade and B after it. Kept as the planted bug `kSkipReadValidation` |
| Lock like a write | A two-phase commit with synced prepare records | Reads would make trades conflict |
| Multi-version snapshots | 1 round | Needs timestamps across buckets and old versions in memory |
| Two passes that compare versions | 2 rounds | Misses absent, present, absent: the version is 0 both times |
| Two passes that compare a stamp, then locks | 2 rounds, no disk writes | Version 0.1.0 |
| **The same, but no second pass for values that are older than the call** | 1 or 2 rounds | Chosen |

## Why two equal passes are atomic

The second pass starts after every reply of the first. If no bucket's stamp changed, each value was
current throughout the gap between the passes. A read of a prepared key waits for the outcome, so a
trade that was decided before that gap is visible in every bucket by the second pass. The stamp also
changes on creation and deletion. Stamps are compared only within one epoch, so they need not
survive a view change; that costs one more pass after a failover.

A pass that fails validation is the first pass of the next pair. A part that fails transiently is
repeated alone.

A failed check is returned from the first pass without validation: it is a correct read of one key.

## One pass

`MGET` and pipelined `GET` reached a third of Valkey's rate. The front end's profile was flat, so the
remedy had to be fewer requests, not cheaper ones.

A read needs one instant at which all its values were current. The first of two passes only proves
that each value had taken effect before the second began. Any earlier reply can prove that too:

1. The reply to a read names its bucket's *settled index*, the last log index. It is sent once every
   write up to that index has taken effect, and any later change in the epoch gets a greater version.
2. The client keeps the latest epoch and index of each bucket, 16 bytes, from its first multi-bucket
   read on. A call copies them **before it sends anything**.
3. If a confirmed reply has that epoch, and a stamp at most that index, its keys have not changed
   since before the call. So its values were current when the call started.

If that holds for every bucket, the read takes effect at its start. No clock is involved.

**A bucket with a prepared write reports no index.** My first idea needed no help from the node: use
the greatest version seen in the bucket. It is wrong, because a participant's version is the index
of its prepare entry, and the write takes effect later. A reader could see a later entry, then read
the home before the decision and the participant after it.

**The general rule.** Each bucket's values have an interval: from the pass that first saw them (0 if
settled) to the last pass that confirmed them. Intervals that overlap pairwise have a common instant.
So a bucket is read again only if it was not confirmed in a later pass than the one in which some
*other* bucket's values appeared. A single recent or hot key is therefore read once, and only its
companions twice; 0.1.0 took three passes and then locks for that.

**Large values** (2 KiB in one bucket) are validated with `kGetType`, which returns the same stamp.
If it has changed, the next pass fetches the values. For small values that pass costs more than the
bytes save; the threshold was not tuned.

The index travels in `Reply::failed_index`, which was always 0 in a successful reply. A 0.1.0 node
thus reports none, and gets two passes.

### Measurements

`bench/resp_benchmark.py` against one of 6 nodes on an idle 32-core machine, with 100,000 keys of
100 B. Calls per second, median (range) of three alternating runs of 1.1 s, from a cold cache.
"50 x 16" is connections x pipeline depth. "Two passes" is the new code with the cache and the
validation without values disabled. The writers are 50 connections that set the same keys.

| Workload | Before | Two passes | Unconfirmed first pass, no cache | Chosen |
| --- | --- | --- | --- | --- |
| `GET`, 50 x 16 | 225k (202-243k) | 223k (219-237k) | 217k (208-244k) | 316k (305-336k) |
| `MGET` of 10, 50 x 1 | 19.9k (16.9-20.7k) | 18.9k (17.8-20.4k) | 23.3k (18.6-23.7k) | 25.0k (24.2-29.1k) |
| `MGET` of 10, 1 x 1 | 1,158 (1,112-1,177) | 1,212 (1,174-1,218) | 1,425 (1,384-1,558) | 1,901 (1,827-1,970) |
| `MGET` of 2 x 1 MB, with writers | 187 (166-203) | 213 (200-216) | 306 (288-313) | 313 (308-315) |
| `MGET` of 1,000, 1 x 1 | 318 (270-320) | | | 514 (508-545) |
| `GET`, 1 x 256 | 139k (131-153k) | | | 143k (135-147k) |
| `MGET` of 9 and a hot key, 50 x 1 | 8.0k (7.7-8.2k) | | | 19.7k (19.4-20.4k) |
| `GET`, 50 x 16, with writers | 124k (119-132k) | | | 174k (141-176k) |
| `MGET` of 10, 50 x 1, with writers | 9.4k (9.2-9.9k) | | | 15.0k (13.4-15.4k) |
| `MGET` of 1,000, with writers | 143 (132-153) | | | 160 (151-164) |
| Native client, 10 keys, 64 concurrent (`multi_read_benchmark`) | 40k (37-42k) | | | 62k (55-71k) |

- The third column validates without values, which explains its row for 1 MB.
- I expected a gain from allocating less: a read has a fixed number of buffers now, where it had
  three for each bucket. The first two columns show none.
- One unknown or recent bucket costs all others their second pass. So large reads gain little beside
  writers, or while the cache fills, which is the likely reason for the row "1 x 256": it ran first.
  A client that seldom revisits a bucket gains only if its keys are written more seldom still.

### Which pass needs the backup

Only the last. An unconfirmed first pass returns committed values, so they had taken effect, and
the second proves that they are still current. The reverse is wrong: a replaced primary would call
its value unchanged. Commit 4693611 does this when two buckets have no settled index, and gains 18%
on one connection. I reverted it: it applies only until the cache has filled, and a 0.1.0 node returns
no stamp for an unconfirmed read, which would cost a third pass.

### Checking

`MultiReadScenario.APreparedWriteIsNotSettledByALaterEntry` scripts the counterexample above. With
the node's test for prepared writes removed, it fails, and so do 6 of the first 1,000 simulator seeds,
with a dependency cycle. With it, 2,000 seeds passed. The spin model does not cover these reads.

## One request for each node

`MGET` of 100 keys on 6 nodes ran at a third of Valkey's rate. I expected the per-key state of the
client to be the cost. The front end's profile showed 64% in the kernel instead: each primary asks
five backups and replies after each answer, so one call takes up to 90 packets.

`kReadBuckets` gives a node all its reads as a primary and all its
[parallel confirmations](read-confirmation.md) as a backup. That is 2 packets for each node, and two
hops instead of four.

- **The node answers at once or not at all.** A key that is locked, a bucket with an uncommitted
  entry, an error, and everything after 256 KiB of results get an empty result. The client then sends
  that part as before, in the same pass. So the node keeps no state, and the failure paths are the old
  ones.
- **Only parts with one operation are batched,** because parallel confirmation covers one key. Each
  such read is linearizable, which is all that the passes need. 26% of the reads of 100 keys have two
  in one bucket, and still take four hops.
- **A result is stored before its confirmation.** It is committed, so it had taken effect, and if the
  confirmation fails the part is read again. That is wrong for a validation without values, whose
  repetition would find the changed stamp unchanged, so those are not batched.
- **It needs as many parts as nodes.** With fewer it would double the client's requests.
- A node that refuses, as older ones do, or is silent for 20 to 40 ms, is not asked for 1 s.
  The request must also have outlived two of the client's checks. With 500 pipelines of 16 `GET`s, the
  front end's own loop iterations exceeded the earlier 10 ms, so it gave up on healthy nodes and lost a
  quarter of its rate: 121k (119-131k) against 167k (147-180k) per second, on a loaded machine.

Sending the existing parallel confirmation for each part would save the same packets. I did not build
it: it doubles the requests of a front end that is limited by its CPU, and a 0.1.0 primary returns no
stamp for an unconfirmed read, which would look unchanged.

Per second on an idle 32-core machine, median (range) of three alternating runs of 1 s. The last
column also allocates a part's request only when it is sent alone, and has the front end's
[smaller changes](resp-front-end.md#smaller-changes).

| Workload | Before | Batched | With the smaller changes |
| --- | --- | --- | --- |
| `MGET` of 100, 4 x 1 | 3,904 (3,426-4,099) | 5,910 (5,155-6,941) | 6,008 (5,663-6,255) |
| `MGET` of 10, 50 x 1 | 24.9k (24.3-28.9k) | | 38.6k (37.4-38.8k) |
| `GET`, 50 x 16 | 301k (270-312k) | 370k (312-398k) | 401k (280-432k) |
| `GET`, 1 x 4,096 | 457k (319-519k) | 453k (413-467k) | 458k (396-515k) |

One deep pipeline gains nothing, since its requests already shared packets. Its front end spends its
time on cache misses, spread over a dozen functions.

## Starvation

Two keys that are written 50,000 times a second are never unchanged for a round trip. After two failed
validations the client sends the whole read to the bucket of the hottest key (without heat, one that
changed). The home reads its own keys last and never locks them across a round trip, so only the
cold keys are locked, briefly. That request is retried on conflicts and needs no resolve.

With shared locks, and with reads that wait for a writer's lock, 16 connections sent `MGET` of 16
out of 32 keys while 8 or 64 others sent two-key `MSET`s to them. None of 6,288 reads failed, and the
slowest took 67 ms (4 nodes, load average 50).

`Client::Update` reads its keys separately in one round, since its commit validates them.

## A TTL in a wide read

With one `TTL` among the reads, each other bucket also asks for the time of its evaluation, in a second operation on its key. A node took such an item of `kReadBuckets` for malformed, and refused the whole request.
The client then read each bucket alone, and stopped batching on that link for a while: 976 requests for 1,000 keys, instead of 26. An item may now have several operations, if all have one key, which is all that the
confirmation needs. `AWideReadWithATtlTakesOneRequestForEachNode` counts 7 requests for 100 buckets on 7 nodes.
