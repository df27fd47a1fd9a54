# The configuration store

## Problem

Epochs and incarnations must never be issued twice, and a failover needs two writes (the inactive
epoch, then its activation) for about 164 buckets at once. With 1,000 nodes the state is 16,384
routes and 1,000 node records, about 0.5 MB. etcd 3.4 takes 128 operations and 1.5 MiB per request.
Its leases last at least 2 s, its watches go silent without a quorum, and after a timeout a swap may
or may not have happened.

## Options

Only the chosen option in each table was built; the others were rejected on those limits.

| Layout | Verdict |
| --- | --- |
| One key per bucket | A failover exceeds 128 operations, so it is neither one swap nor atomic |
| The whole state in one key | 0.5 MB per event, in base64, on the critical path; impossible at 262,144 buckets |
| A log of deltas, plus snapshot keys | Two formats, and a reader must pair a snapshot with the right log tail |
| **A log of deltas, with checkpoints written into the same log** | One format and one code path |

A delta holds whole records, and a later record replaces an earlier one. So a checkpoint is a run of
ordinary entries that happen to cover every record, 2,048 routes at a time. When the last one is
stored, the same swap deletes everything before the first. Chunks ride on idle renewals, so they do
not slow a failover's swap unless the log has reached twice its limit. The head key sorts after the
entries, so one range read returns a consistent tail and head.

| Leadership | Verdict |
| --- | --- |
| An etcd lease | At least 2 s to take over, and a paused leader can still write after expiry |
| **The leader's name in the guard key** | A takeover is a swap, so it fences the old leader's next one |

The takeover timeout (0.7 to 0.9 s) only affects liveness. It restarts after a failed read, because
an outage of etcd says nothing about the leader.

## Ambiguous swaps

After an error the leader repeats the same swap. If the guard then fails, either the first attempt
was applied or another controller took over. A read cannot tell, because it may be stale. A second
swap that expects the new head and changes nothing can. Stepping down on every error would also be
safe, but every node would have to register again.

## Finding the active controller

Nodes keep an idle connection to each controller, and answer any that announces itself. Two may
believe that they are active, but each only sends what it has stored, and map records only move
forward. So nodes need neither a timeout for the controller nor a term comparison.

Wrong guess: that a leader which can renew is a useful leader. One that was cut from the nodes but
not from etcd suspended evictions and kept its term for as long as the partition lasted. The head now
carries the leader's connection count, and a standby with more than twice as many takes over. In the
simulator a failover behind such a partition finishes in 4.6 s.

## A store that went backwards

Comparing version numbers is not enough: a restored store counts up again and overtakes them. The
head therefore lists its last 32 terms with random IDs, and every delta carries (term, sequence).
A node presents the latest pair when it registers, with its incarnation and its copies' epochs. If
the store's history lacks any of them, the controller halts.

Rebuilding the state from the nodes was rejected: an activation may have reached only the two nodes
that are now unreachable. One gap remains. If all controllers and all nodes restart on a restored
store, only the disks hold evidence, and the controller may act before a node with evidence
registers.

## Measurements

200 node processes, 3 controllers and 3 etcd members on one 32-core machine that other jobs kept at
a load average of 50 to 95; one run each.

| Event | Result |
| --- | --- |
| Active controller killed 20 ms after a node | A standby was active after 0.83 s |
| `cluster up`, new, 16,384 buckets | 3.6 s |
| `cluster up` on the stopped cluster with 1.2M keys | 6.8 s; no bucket image was sent |
| CPU of the idle active controller | 0.035 cores |

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Stored state

The values are Protobuf messages from `src/agent/control.proto`, under the key prefix
(default `/pairkv/`).

| Key | Value |
| --- | --- |
| `log/head` | `Head`: the required format version, cluster ID, leader, recent terms, and the range of valid entries |
| `log/<20 digits>` | `StateDelta`: the routes and node records that one batch of events changed, and the cluster format |

Every write is a compare-and-swap on `log/head`, and nodes only learn what is stored. The active
controller swaps at least every 200 ms. A standby reads the log every 100 ms, and takes over when:

| Evidence | Delay |
| --- | --- |
| Most nodes report that their connection to the active controller has closed | None |
| Most report that its pings have stopped | About 0.2 s if they suspect a peer, and else 0.9 s; more beyond 200 nodes |
| The head has not changed | 0.7 to 0.9 s, plus three swap durations |
| It has more than twice as many nodes connected as the active controller | Twice that |

After about 500 entries the active controller appends all
records again and deletes the older entries.

Requests go to etcd's leader. Their timeout is 1 s, and grows to 8 s while etcd answers slowly. One that
takes 100 ms, and three times as long as the last, also goes to one member after another. If no
controller is active, `status` gives each one's reason, with etcd's error text, as `controller_problem`.

Every 1,000 swaps the active controller also compacts etcd's history, which applies to **all** keys in that
etcd cluster. Give pairkv its own etcd cluster.
