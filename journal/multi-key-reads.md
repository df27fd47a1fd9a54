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
| **Two passes that compare a stamp, then locks** | 2 rounds, no disk writes | Chosen |

## Why two equal passes are atomic

The second pass starts after every reply of the first. If no bucket's stamp changed, each value was
current throughout the gap between the passes. A read of a prepared key waits for the outcome, so a
trade that was decided before that gap is visible in every bucket by the second pass. The stamp also
changes on creation and deletion. Stamps are compared only within one epoch, so they need not
survive a view change; that costs one more pass after a failover.

Each pass carries the values, so a pass that fails validation is the first pass of the next pair. A
part that fails transiently is repeated alone.

A failed check is returned from the first pass without validation: it is a correct read of one key.

## Starvation

A key written 50,000 times a second is never unchanged for a round trip. After two failed
validations the client sends the whole read to the bucket of the hottest key (without heat, one that
changed). The home reads its own keys last and never locks them across a round trip, so only the
cold keys are locked, briefly. That request is retried on conflicts and needs no resolve.

With shared locks, and with reads that wait for a writer's lock, 16 connections sent `MGET` of 16
out of 32 keys while 8 or 64 others sent two-key `MSET`s to them. None of 6,288 reads failed, and the
slowest took 67 ms (4 nodes, load average 50).

`Client::Update` reads its keys separately in one round, since its commit validates them.
