# One hop less for a hot trade

## Problem

On 200 machines 0.31% of hot trades were late, against 0.15% of ordinary ones, and the report blamed
5,193 late trades on retries. But nearly every hot trade has a retry, so that label also covers their
slow hops. In the [latency model](latency-model.md) a hot trade was no later than an ordinary one with
the same ten hops (0.25% each). The turns had nothing left to give; the hops had.

## What a hop is worth

A temporary patch delivered one type of message without latency. Scenario Steady, seed 1:

| Free messages | p50 | Late hot trades | Retries per trade |
| --- | --- | --- | --- |
| None | 27.9 ms | 0.30% | 0.84 |
| Prepares | 25.6 ms | 0.22% | 0.77 |
| Prepares and votes | 23.2 ms | 0.12% | 0.69 |

A tenth of the hops is over a quarter of the late trades. Shorter attempts also overlap less often, so
fewer of them retry.

## Options

Each saves one hop.

| Option | Verdict |
| --- | --- |
| The client sends the prepares | Not built. It needs a third kind of attempt ID, a fence at the home, a new client, and a fallback for every released node. It also moves packets to the load machines, which were the slowest |
| The home's backup replies to the client | Not built. The client would know of the commit before the primary, which breaks the promise on conflicts and the [kept values](reservations.md#half-of-the-traffic-on-hot-keys) |
| The participant's backup alone votes | Wrong: a trade could return with a prepare that is synced on one disk |
| **Both members of a participant tell the home of their own sync** | Chosen. Only nodes change, and no rule of recovery does |

The primary's ordinary vote still follows. That costs a packet, but a lost partial vote needs no
timeout, and the home takes whichever path is faster.

The home asks with a bit in the attempt ID. A released participant treats the ID as opaque and votes as
before, and the backup finds the bit in the prepare entry, so no existing message changed. A hot
trade has about four more packets. So the home only asks while turns take at least 2 ms and it runs
fewer than 16 attempts, which excludes both loopback and an overload.

## Result

| Scenario | Seeds | Late hot trades before | After | p50 before, after |
| --- | --- | --- | --- | --- |
| Steady | 1-3 | 0.28% (0.24-0.30) | 0.20% (0.18-0.25) | 27.8, 25.9 ms |
| Mild | 1 | 0.58% | 0.40% | 34.8, 31.0 ms |
| All slow | 1 | 4.0% | 3.0% | 54.8, 51.5 ms |

The model charges nothing for a packet. The change was in a full-size run, but was not measured by itself
there.

## A rule that it broke

A primary used to be the first to know that an entry had committed. Kept values rely on that: a read
may precede a hot key's uncommitted write, because nobody can have seen it. With partial votes, a later
prepare in that bucket can see the write, commit and return, all before the primary has the
acknowledgement. I found this while rereading the kept values, and a scenario then showed the stale
read. A primary now sends no partial vote unless every earlier entry of the bucket has committed.

`model/commit.pml` now has only partial votes, since the ordinary vote implies both. A member owes its
vote even after its epoch has ended, and the search finds no counterexample.
