# The history checker

## Problem

The promises are about what clients see, so the evidence has to be a record of calls, judged by code
that shares nothing with the server. Deciding strict serializability is NP-complete for an arbitrary
history, and the benchmark records millions of calls. The checker must be close to linear, and it
must never report a valid history: one false alarm in 100,000 simulator seeds hides the real ones.

## Options

| Option | Result |
| --- | --- |
| Search over serial orders | Exact, but exponential. Kept as the oracle of the unit tests, on 7 calls |
| Replay by the server's versions | Versions are per bucket, so they give no order across keys, and absent keys have none |
| Dependency graph with real-time edges | Chosen. Linear once the order of each key's writes is known |

The graph needs the order of writes. It has three sources, which cross-check each other because a
transaction mixes them:

- A list of unique elements shows its own order, without trusting the server.
- Versions order a register. Each must agree with the value, and each must have a writer.
- A write that read its key in the same transaction follows that value. Hash fields have only this,
  since their version belongs to the whole hash.

## Details that were not obvious

**Real time in O(n) edges.** Calls are sorted by their end, and a chain of auxiliary vertices stands
for "everything that has ended by now". With clock skew there is one global chain with the bound
added, and one exact chain per clock.

**Absent reads.** An absent key has version 0 after every delete, so a read does not say which
absence it saw. It is placed in the range of gaps between versions that real time allows and in which
a delete or an expiry can have happened, with edges only to the ends of that range. If the range is
empty, the edge to the last earlier gap closes a cycle, so a stale absent read is explained like any
other. The same edges catch a value that returns after it was seen expired, with no model of clocks.

**Unknown outcomes.** Such a call has no end time and adds no edges until one of its unique values is
read. Then it has applied, and its other writes and its checks count as facts, which is the
all-or-nothing test. That crosses keys, so every key is matched before any edge is added. Unknown
increments have no unique value; they are a budget that the changes between versions may consume
once, with exact subset sums for up to 10 of them on a key.

**Tokens.** The calls with one token are one transaction, from the first start to the first definite
end, and their definite results must be equal.

**Conflicts.** A call can meet the locks of its own aborted attempt after a failover, so only
conflicts returned within 50 ms are judged. The workload writes keys that nobody else uses, one of
them in a contended bucket.

**Cached clocks.** The event loop caches its time. A cached end time can be earlier than the arrival
of the reply, which would invent real-time edges between processes, so real runs read the clock.

## Measurements

Against the exhaustive search, on 5,000 seeded histories each, with stale snapshots and shifted
intervals planted (`brute_force_test.cc`):

| Histories | Invalid | Missed | Valid but reported |
| --- | --- | --- | --- |
| Known outcomes, no deletes | 1,983 | 0 | 0 |
| With unknown outcomes and blind deletes | 1,589 | 26 | 0 |

On a synthetic mix of 60% reads, 20% writes and 20% two-key checked writes over 10,000 keys and 20
clocks, on a busy machine; the memory includes the history itself:

| Calls | CPU time | Peak memory | File |
| --- | --- | --- | --- |
| 250,000 | 1.6 s | 255 MB | 54 B a call |
| 1,000,000 | 4.8 s | 986 MB | 55 B a call |
| 2,000,000 | 8.4 s | 1,864 MB | 55 B a call |

At about 1 kB a call, memory is the limit, not time. So the benchmark records a sample of the keys,
and `pairkv chaos` checks in rounds.

## Partitions on one machine

| Option | Result |
| --- | --- |
| A TCP proxy per node | Not built. It adds a hop to every benchmark message, and it acknowledges data, so a partition would look like a pause to the dead-peer timeout |
| `tc` filters | Tried. The test kernel has neither the drop action nor the `prio` queue |
| Blackhole routing rules | Accepted by the kernel, not used: they fail on the sender's side instead of dropping silently |
| nftables on the input hook, in a private namespace | Chosen. Real packet loss, one-way rules, and no cost while healed |

All processes share 127.0.0.1, so a rule could not tell who dialled a connection. `--source-host`
gives each server its own source address; its listening ports identify the other direction.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Faults

| Name | Effect |
| --- | --- |
| `kill` | SIGKILL for one node, then a restart |
| `pause` | SIGSTOP for one node, then SIGCONT |
| `empty-disk`, `old-disk` | One node restarts without its data, or with an earlier copy of it |
| `kill-several` | SIGKILL for two nodes or all of them at once; their disks stay |
| `controller`, `etcd` | One to three of them are killed or paused; half the time a node is killed meanwhile |
| `zone` | One of the `--zones`, or else one node, is killed or paused with its controller and etcd member |
| `partition` | One node is cut off from everything |
| `partition-servers` | One node is cut off from the other servers, but clients reach it |
| `partition-one-way` | The packets to one node, or from it, are dropped |
| `partition-link` | The packets between two nodes are dropped, in one direction or both |
| `partition-zone` | A zone with its controller is cut off from one other zone or from all; clients and etcd reach it |
| `partition-controller` | One to three controllers are cut off, and a node is killed meanwhile |

Faults and the gaps between them last up to `--max-fault-duration` (6 s). Every bucket has two copies
again before the next fault, so no fault destroys both. SIGKILL keeps unsynced writes; the simulator
covers their loss.

Partitions are nftables rules in a network namespace that the command creates for itself, so the
machine's firewall is not touched. They need `nft`, `ip`, and either root or unprivileged user
namespaces. To partition a cluster from `pairkv bench`, create the namespace yourself:

```sh
unshare -rn sh -c 'ip link set lo up
  pairkv cluster up --dir D --nodes 8 --node-flag=--source-host=127.1.0.{id}
  pairkv bench --dir D --faults partition
  pairkv cluster down --dir D'
```

### Workload

Half of the calls use the native client, and half use RESP on a random node. A transaction mixes up
to three kinds of write. The simulator runs the same workload.

| Calls | What they expose |
| --- | --- |
| Appends of unique elements to lists | Lost, repeated and reordered writes, without relying on versions |
| Sets and deletes, with and without version checks | Stale reads, lost updates, deleted values that return |
| `Client::Update` on hot keys, with its reads or with cached versions | A commit that is based on a stale or uncommitted value; votes reused for other operations; a provisional version in a final result |
| Unconfirmed reads | An uncommitted value; a stale failure |
| Guarded transfers, and reads of all accounts | Partial transactions, repeated increments, ignored guards |
| Hash fields, read and replaced | Lost field changes |
| Keys with a TTL of 1 to 512 ms | Values that return after they were seen expired |
| Tokens, resent through other clients, also concurrently | Double application, differing replays |
| The transactions without a version check, as scripts (`--script-percent`) | The same faults in scripts, through both protocols |
| Try-once writes of keys that no other call uses | Conflicts between disjoint writes |

### Violations

| Anomaly | Meaning |
| --- | --- |
| `dependency_cycle` | No serial order respects both the reads and real time |
| `failed_write_visible` | A read returned what only a failed call wrote |
| `unexplained_value` | A read returned what no call wrote |
| `duplicate_write` | One write applied twice |
| `divergent_values` | One version has two values, or two lists are not prefixes of one another |
| `internal_read` | A transaction's reads contradict each other or its own writes |
| `wrong_check_result` | A check passed or failed against the value that it saw |
| `wrong_increment` | An increment was lost or applied twice |
| `replay_mismatch` | Two calls with one token had different results |
| `not_conserved` | The accounts do not add up |
| `false_conflict` | A call got `conflict` within 50 ms although no other call used its keys |
| `provisional_result` | A provisional version in a result that is not the input of a `Client::Update` attempt |
| `outage` | A native call failed although it started more than `--max-outage` (2 s) after a fault |

For faults of the control plane or of both members of a pair, the outage bound counts from the
repair. `check-history` does not check outages. A cycle is printed as its calls, here a stale read:

```
dependency_cycle: each of these must precede the next, and the last one the first
  [6..7 us, clock 0] committed get(x)=1@v1
    read x before the next one wrote it
  [2..5 us, clock 0] committed set(x, 2)=1@v2
    ended before the next one started
```

The checker reports no violation in a valid history. It can miss one whose only evidence is a value
that several calls wrote, a delete of an unknown version, or an increment with an unknown outcome.
