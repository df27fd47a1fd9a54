# A relay for one cut path

## Problem

A client that could not reach one primary failed every call on its buckets, for as long as the fault lasted. No server can
verify its report, and [acting on it](bugs/bug-3-6-and-3-17-undetected-faults.md) let one bad client move every primary.

## Options

| Option | Verdict |
| --- | --- |
| The backup forwards single requests | Not built. Fencing, outcome queries, credits and one-round prepares all belong to a channel, so each would need a second form |
| A node splices the bytes of two connections | Not built. The second `Hello` would pass unchecked, and neither hop could use datagrams |
| **A node joins two channels, and passes the client's own `Hello` on** | The target sees an ordinary client with a higher generation, and the client an ordinary channel. No rule of the commit protocol changes |
| Dial the relay at once instead of probing it | Rejected by reasoning: the new channel fences the old one, so every pause or overload would turn the writes in flight into outcome queries |
| One probe for each silent node | Rejected by arithmetic: the loss of 66 nodes would start 66,000 connections from 1,000 clients, during the failover. A client has one probe at a time |

The probe starts after 150 ms, when most failovers have ended and the map shows the node as down. It goes to the node that has
answered last, which needs no further state and differs between clients. A client keeps reporting a primary that it reaches through a relay,
so a node that most clients cannot reach still gives up its primaries.

## Results

The row `client-path` is in [zones.md](zones.md#the-table-of-goals). In 1,000 seeds with the new fault `cut_client_path`, 3,270 links moved to a relay, and no seed failed.

## What failed

Six scenarios failed at first, none for a wrong answer. Four expected a call to fail, or to return only after a role swap. Two hold
one prepare on its connection for 300 ms, which is a cut path too: the client moved to a relay and retried. All six now refuse relays, and keep their
assertions; `RelayScenario` has the variants with one.

## What is left

- Nodes use no relay. A pair that reaches only controllers and clients would need the controller to carry its copies and prepares.
  The relayed link must also stay suspected, or the controller would never replace it.
- A client needs 150 ms for each node that it has lost, and returns to the direct paths at one probe a second while any is still cut.
- A relay holds a whole message in memory, and closes the channel if that exceeds its share of the pool.
