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
one left 340-351 of 1,024 buckets unavailable in three runs; without the moves, none. [The second attempt](placement-by-capacity.md) derives
the reserve from the capacities.

## A restart without a drain
`cluster restart` briefly stopped a whole zone at once, without a drain. That took 4.0 s for six nodes, with 60 late
trades of 15,070 in one run. An independent test then showed that it fails requests: with 1.2-1.4 GB on six nodes, an
`HSET` or `APPEND` of a value above 1 MiB waited for its log-only backup's image, and 8, 20 and 22 sends ended
`-UNKNOWN` in three runs. With drains, none of 37,591 failed. A planned restart must fail no request, so the change is
reverted. Left to try: move only the zone's primaries first, and let large partial writes pass a log-only backup.

## The table of goals

`bench/failure_table.py`, at `5d0fbfc8`: twelve nodes in three zones and the main job at 10,000 ops/s, on five cores of a shared machine that also run the load.
Three runs each; the figure is the longest trade, with the late ones in brackets. The faults lasted 4 to 8 s. No call failed, and every audit and history was exact.
The figures of `8d9099d` are from an earlier measurement on eight cores, so nothing here is an alternating comparison.

| Row | `8d9099d` | Now | Target |
| --- | --- | --- | --- |
| `zone-with-leaders` | 1.3-2.3 s | 467, 385, 346 ms (667, 484, 450). The third run also evicted one healthy node | 500 ms |
| `zone-without-leaders` | | 147, 83, 101 ms (26, 0, 3) | 200 ms |
| `zone-link` | 3-4 s | 320, 330, 302 ms (328, 329, 266) | 500 ms |
| `controller-zone` | 6 s | 268, 365, 236 ms (317, 444, 223); only its own nodes evicted | 1 s |
| `slow-disks` | 94% late | Late trades for 0.6, 0.5, 0.6 s; `degraded` | 2 s |
| `packet-loss` | 3% late | 0%, 0%, 0.03% late; none excluded | 0.05% |
| `client-path` | Fails throughout | 165, 170, 167 ms (30, 37, 26) | 500 ms |
| `slow-data-path` | Up to 10 s | Late trades for 1.8, 1.5, **2.3 s**; an earlier build had 1.4, 1.1, **2.1 s** | 2 s |
| `zone-return`, of 4 nodes | At most 104 late | No late trade | None |
| The same of 66 nodes | 1,085 late | **Not run**: the machine had no free cores | None |
| `rolling-restart`, with 1.2M accounts | 185 s | **27.1, 23.7, 22.8 s** (0, 0, **68**). The load ran for the first 25 s | 20 s, none |
| `small-node`: 256 MB and five of 1 GB | 25% | `-OOM` at 2,960, 2,951, 2,953 MB, against 666 MB before the change (one run) | 85% |

The last row is 96% of the 3,083 MB that the growth limits added up to before the change, and 99% of today's. The restart with data is in [restart.md](restart.md).

| Change | Its own gain |
| --- | --- |
| etcd's election timeout of 150 ms instead of 250 | 357, 402, 388 ms instead of 510, 416, 439, alternating. It needs disks that sync well within that time |
| A rolling restart by zone | None alone: 221 s in one run, because the pace of moves was the limit. Longer bursts on a prompt link, `ff8d6ebd`, brought the rest |
| No refill between two zones, `12216c7e` | A wrong guess, and reverted: 28-37 s. It copies a sixth less, but two nodes receive a whole drain. Two such runs shared the machine, so the loss is uncertain |

### At 1,000 nodes

In the planner's test, the default of 16,384 buckets gives each node 32 or 33 copies, and a new client's map has 278 KB. More buckets would enlarge
both the map and the delta of a zone's loss, so the default stays. Idle connections are not closed: a client connects only to the nodes that it uses, and with
uniform keys it uses each of them every few seconds. Only gateways between the clients and the nodes lower that count.

### What stands in the way

- **A zone's loss after an exclusion.** While a backup is log-only, the loss of its primary makes requests wait for an image from the base, which is the starved node.
  Copying before the exclusion would keep that node in the path for 1 to 2 s of each episode. The base would have to take the suffix, and
  serve with the same log-only backup. That changes the view change, and is not built.
- **A slow data path** is seen only through the time for which partners suspect the node. One loaded link does not tell which end is slow.
- **A rolling restart** copies every bucket twice. A drained node that kept its copies as a base would save the refill.

## Questions for 39 machines

One machine has no network delay, and its etcd members share one scheduler. So it cannot answer these:

1. Does the loss of a zone with both leaders stay under 0.5 s with real round trips and 200 clients, and which step takes the time?
2. Does an election timeout of 150 ms cause elections in a healthy cluster on shared virtual machines?
3. Do the probes for relays harm a failover, or move links although no path is cut? How many trades of the main job are late?

39 six-core servers in three zones, three four-core machines for etcd and the controllers, and 20 four-core load machines, at `5d0fbfc8`. One cluster, with no machine left
out; its traffic passes tunnels on those cores. 7.8M accounts, 3,194 buckets, 200 clients, 58,500 ops/s and versioned trades. Both audits were exact, five histories of 27,515
calls had no violation (skew bound 10 ms), and no call failed or ended unknown.

**The main job had 6 late trades of 935,403 (0.0006%)** in 80 s, with two kills, a pause, a partition and an empty disk. Trades took 7.7 ms (p50) and 29 ms (p99). Six nodes were excluded as slow by its end.

Then a zone of 13 nodes was cut off four times, for 10 s each. The times are from the fault, in ms:

| The zone had | etcd's leader | Takeover | First verdict | Stored | The first node's buckets serve | Longest trade | Late trades |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Both leaders | 199 | 268 | 323 | 334 | 370 | 481 | 3,525 |
| Both leaders | 206 | 256 | 315 | 327 | 357 | 459 | 3,476 |
| Both leaders | 247 | 255 | 298 | 307 | 349 | **690** | 3,655 |
| Neither | | | 43 | 49 | 93 | **275** | 1,011 |

The last two columns cover the whole run of 17 s. In the last row only 173 late trades were at the fault, and the others in later stalls, mostly while the copies were rebuilt.

1. The stall was 419, 384 and 462 ms by the benchmark's measure, and 142 ms without the leaders. The election and the nodes' reports now take about equally long, so
   a still shorter timeout would gain little. The new controller then needs 43-59 ms for its first verdict. The broadcast that took 0.3 s on 200 nodes is too small here to matter, and is unchanged.
2. No. In four minutes etcd elected a leader only at its start, in the three cuts, and for one planned transfer.
3. The nodes accepted no relay in the main job, and 343-397 channels in each loss with the leaders, which is two probes for each client. No run without the probes was made.
