# Zones, and one explanation for many suspicions

## Problem

Every rule of the controller assumed that faults are few and independent. A zone's fault breaks that:

| Fault | What the rules made of it |
| --- | --- |
| A third of the hosts fails | With one label for each host, a tenth of the buckets had both copies there |
| Two zones lose each other | Each suspected link counted as a fault and raised the median delay. The timeout rose from 30 to 267 ms, and links were cut one at a time after ten timeouts |
| The active controller's zone is cut off, but reaches etcd | It waited, correctly, until its connections timed out. A closed connection restarted the node's silence, so the median fell to 0, and it evicted the majority |
| A zone's disks are slow | A third of the nodes sets the 75th percentile, and so the threshold |
| 1% of all packets are lost | Each retransmitted heartbeat added 0.5 to a score that falls by 1 in 50 s |

## Results

Twelve nodes in three zones, each with a controller and an etcd member, on four cores that also run the
load. The main job at 5,000 ops/s on 120,000 accounts, with logs on tmpfs and faults from nftables, signals
and a delayed `pwrite`. The figure is the longest latency in the stall, with the late trades in brackets.
`8d9099d` has the zone as its host label, and one run; it was not alternated with the others. Every audit was exact.

| Fault | `8d9099d` | With zones | Target |
| --- | --- | --- | --- |
| The active controller's zone is killed | 658 ms (550) | 119, 84, 107 ms (18, 2, 7) | 500 ms |
| It is cut off | 814 ms (672) | 182 ms (95); one run | 500 ms |
| It is cut off, with etcd's leader | Not drawn; 1.3-2.3 s on eight cores | **675, 542 ms** (558, 442) | 500 ms |
| Another zone is cut off | 105 ms (1) | 99, 103, 112 ms (8, 2, 4) | 200 ms |
| It is cut off, but its controller reaches etcd | 5.6 s of late trades (5,190) | 278, 194, 258 ms (184, 96, 156); only its own nodes evicted | 1 s |
| Two zones lose each other | 3.3 s of late trades (2,298) | 266, 295, 251 ms (133, 150, 110) | 500 ms |
| A zone's log writes take 100 ms | 95% late throughout; `ok` | Late trades for 0.6, 0.6, 0.7 s (330, 296, 410); `degraded` | 2 s |
| 1% packet loss | 1.9% late; 2 nodes excluded | **1.5%, 1.3%, 1.0% late**; none excluded | 0.05% |
| The lost zone returns | No late trade | No late trade | None |
| A rolling restart of six nodes | Not repeated; 185 s with more data | Reverted; see [below](#a-restart-without-a-drain) | 20 s, none |

The election of etcd's leader takes 0.5 to 1 s with the settings of `cluster up`, which bounds the third
row. A lower election timeout was not tried. The late trades under packet loss come from the transport's
repair timer, which has not changed.

In the controller's model, without load, in simulated milliseconds:

| Nodes | 6 | 12 | 36 | 198 |
| --- | --- | --- | --- | --- |
| A zone pauses | 105 | 195 | 120 | 145 |
| The active controller too | 265 | 270 | 265 | 265 |
| Two zones lose each other | 275 | 300 | 315 | 310 |

The changes were not measured one at a time. Most rows depend on one of them, as below; hedging and
paced returns have no figure of their own, and a return of 66 nodes was not run.

## Placement

A node's *failure domain* is its zone, or else its host. Without zones every rule is therefore the old one.

| Question | Choice | Rejected |
| --- | --- | --- |
| Must a pair span zones? | No: a failover prefers it, no planned move lessens it, and one kind of move restores it | A hard rule. With two zones, the loss of one would stop every bucket |
| A very small zone | Its nodes take at most twice the mean copy count, and `status` reports the rest | No limit. The first node of a new zone would get a copy of every bucket |
| Where is the zone stored? | In a named field beside each map delta. A node repeats it when it registers | In the node's record: an older controller copies unknown fields to the node's next process. In the map's encoding: clients would need a new format |
| Would the cluster survive a loss? | One pass over the routes, and the sum of the other hosts' capacities | A trial failover as in `safe-to-stop ID`. It chooses a target for each bucket, and every scrape of the metrics runs it |

Placement ignores bytes until a node is 37.5% full, so that equal nodes keep equal loads. Above that, a node that is
5 points fuller than the cluster gives copies to partners that stay within 2.5 points. With one node of
512 MB and five of 1 GB, loaded in steps of 150,000 accounts, the first refusal came at 87% of the summed
growth limits instead of 50% (one run each). One bulk load onto a node of 256 MB outran the moves,
and was refused at 33% instead of 30%.

## Detection

`Reachability` explains the suspicions by the fewest faults before the detector uses them.
`FailureTimeout` has the arithmetic of the timeout, and the detector keeps the pings and verdicts.

| Explanation | Evidence | Effect |
| --- | --- | --- |
| A silent zone | Most of its nodes are suspected and do not answer, and half of the cluster has answered since | It counts as one fault |
| A link between zones | Most nodes of one zone suspect all their partners in the other, and both ends have answered the controller since | Those suspicions count for nothing else. After 160 ms all links between the zones are cut |
| A host, or a link between nodes | As before | As before |

Both rules for zones ask for an answer that follows the suspicion, not for a timeout. An overload delays
that answer too. And a controller that is cut off sees two silent zones, which without the answers it would
count as two faults, and evict before its median has risen.

"All their partners" keeps packet loss from cutting a zone: some link of most nodes is always stalled then.

A takeover follows the nodes' reports, because a standby cannot see an active controller that still writes
to etcd fail. A late ping alone waits 0.7 s unless the node has a suspect, so that a stall of the
controller in a healthy cluster replaces nobody. The comparison of session counts stays: it covers a
cluster of which most nodes are down.

## Scores

- A large zone is also compared with the other zones alone. Its threshold is at least 15 ms instead of 5,
  because its exclusion adds half to the others' load. With two zones none is excluded: that would put both copies in one.
- A heartbeat that is 100 ms late while no quorum suspects the node has lost a packet, and does not count.
- A node with far more requests than the median is judged by its syncs only. I rejected admission control's
  refusals as that signal: a starved machine refuses work too, and should be excluded. Only a unit test covers this rule.

## What failed

| First version | Symptom | Change |
| --- | --- | --- |
| Only heartbeats were excused under packet loss | Clients' reports added up, and one node lost its primaries (the first run above) | Below 1, that score falls by 1 in 2 s |
| The timeout of a large cluster is at most its base plus the common stall | Two detector tests had passed by their seed: over 16 seeds they failed 9 and 6 times. A heartbeat misses the start of a stall, so long stalls had too little margin, and short ones too much | 9/8 of the stall plus half of the base: 0 and 2 times |
| Bytes are levelled although some node has no limit | The cluster counted as empty, and a limited node stayed a third full | No levelling without every capacity |

## What is left

- Nothing ran with more than 12 real nodes. A node reports all its suspects in every message, which for
  a cut between zones of 333 nodes is 333 entries; that needs a limit.
- Beyond 200 nodes the ping interval grows, and with it the time until nodes report a silent controller.
- Controllers and etcd members have no zone, so `survives_loss` covers only the buckets.
- A node's readiness does not wait for `safe-to-stop`.
- Placement ignores load. `pairkv chaos` has no slow zone.

**The moves by memory are reverted.** The growth limit assumes equal shares of the copies, so the moves let a cluster
accept more than fits after a failure. With nodes of 400, 800 and 800 MB filled to the first `-OOM`, the kill of a large
one left 340-351 of 1,024 buckets unavailable in three runs; without the moves, none. The next attempt must first derive
each node's reserve from the bytes that it would really take over.

## A restart without a drain
`cluster restart` briefly stopped a whole zone at once, without a drain. That took 4.0 s for six nodes, with 60 late
trades of 15,070 in one run. An independent test then showed that it fails requests: with 1.2-1.4 GB on six nodes, an
`HSET` or `APPEND` of a value above 1 MiB waited for its log-only backup's image, and 8, 20 and 22 sends ended
`-UNKNOWN` in three runs. With drains, none of 37,591 failed. A planned restart must fail no request, so the change is
reverted. Left to try: move only the zone's primaries first, and let large partial writes pass a log-only backup.

## The table of goals

## Questions for 39 machines

One machine has no network delay, and its etcd members share one scheduler. So it cannot answer these:

1. Does the loss of a zone with both leaders stay under 0.5 s with real round trips and 200 clients, and which step takes the time?
2. Does an election timeout of 150 ms cause elections in a healthy cluster on shared virtual machines?
3. Do the probes for relays harm a failover, or move links although no path is cut? How many trades of the main job are late?
