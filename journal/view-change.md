# View change

## Problem

With two copies there is no majority. When one member is silent, the other cannot tell a crash from
a partition, and both must never serve different histories. The time from a fault to the next write
is also the main input of the late-trade ratio: one failed node of 200 is a member of 1% of the
buckets, a trade touches about three, and a fault comes every 15 s. An outage of T seconds makes
about 0.03 x (T - 0.1) / 15 of the trades late, so 0.1% needs T below 0.6 s.

## What earlier systems teach

- Vertical Paxos and Ceph: an outside authority numbers the configurations, one old member is
  enough to fence, the new one is activated only after the state has moved, and old copies go last.
- Kafka (KIP-903, KIP-966): "caught up" is a fact about one run of a process, because a restart may
  have lost the tail. Hence incarnations in every route.
- FaRM: heartbeats that share a queue with data expire falsely. Hence separate channels for control
  traffic and for copies.

## Options

This entry describes versions 0.1.0 to 0.1.3. [log-only-failover.md](log-only-failover.md) later built the
second option, and answers the objection to it.

**Activate after the whole copy (chosen).** The outage grows with the data of a node, divided by
its number of partners.

**Activate first, copy behind.** The target would take new entries at once and the old state in the
background, so the outage would not depend on the data size. Not built: until the copy ends, the
target cannot be a source. One more crash, of the old member, leaves acknowledged writes on a node
that cannot serve them and a stale base on another. With the chosen order the first failed node is
still a complete holder during that window, and a pause or a restart of it is harmless. Promise 1
speaks of any single crash per pair, so this was a question of correctness and not of speed.

**Serve reads during the copy.** Not built, because it cannot be made linearizable with the members
alone. The source of the inactive epoch e+1 may be cut off while the controller activates e+2 from
the other old holder and a third node. Neither the source nor its target takes part in that, so
neither can confirm a read. Only the controller could, with a write to etcd for each batch of reads.
The source's unacknowledged tail may also still be lost. Trades need writes, so the late-trade ratio
would gain nothing.

## Decisions inside the chosen design

- **One copy mechanism.** A copy is an optional image plus a tail of entries. A failover is an image
  without a tail. A planned move is an image in the old epoch and a tail in the new one. A restart of
  the same pair, or a swap of roles, is a tail that holds only the marker. Equal (marker, index)
  positions imply equal copies, because an epoch has one writer; that one comparison makes the three
  cases safe, and a target that fails it asks for the image.
- **A tail may start before the target's position.** A role swap was meant to send only the marker.
  Under load the backup is usually a few entries behind, since lazy entries wait for up to 80 ms, so
  it asked for the image, and demoting a node stopped its buckets for 1-2.5 s on virtual machines.
  The primary now keeps its unacknowledged entries as the tail, and the target skips those that it
  has. It never skips a marker, so this rests on the same comparison.
- **The controller probes a stalled source.** Nobody awaits an answer from a source. In simulator seed
  951 (`f2076a9`) one lost power just before a role swap, and only the 2.5 s heartbeat timeout found
  it. A report by the target was rejected: it cannot tell a dead source from one with a long queue.
- **An image is encoded and decoded chunk by chunk.** Version 0.1.0 did each in one step, which
  stopped both loops for as long as the bucket was large. A target checks the route again after its
  log has written a large image, because the epoch can end meanwhile.
- **The route travels with the copy.** Otherwise a target that has not heard from the controller
  would have to refuse or buffer megabytes.
- **A repeated copy must not install.** After a reset of the copy channel, the first copy can still
  be in a socket buffer while the second is installed, activated and written to. The target ignores
  a copy for an epoch whose marker it already has.
- **A small window.** Sending all of a source's buckets at once finishes them all at the end. Sending
  a few at a time halves the mean wait, and lets a bucket with a waiting request overtake. See
  [copy-flow-control.md](copy-flow-control.md).
- **Resend instead of a new epoch.** A reset between two live members first looked like a case for
  the controller. Keeping unacknowledged batches is a few lines, since the backup already checks
  indexes, and it keeps healthy pairs independent of the controller.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Admitting a process

Each start of a node gets the next *incarnation* and a random *tag*, both of which it writes to its log.

| The new process | Result |
| --- | --- |
| The node's previous process still answers | Refused as a *duplicate*. Until it is restarted, it stays refused while the node is connected or a bucket needs the node |
| The previous process's connection is open but silent | Waits for the eviction, and at least 0.6 s. At another address it is refused until that connection closes |
| That connection has closed, or the controller has just taken over | Admitted after the eviction, or after 0.6 s |
| It has no data, and its controllers have different cluster IDs | Registers with none of them, and logs both IDs |
| It has copied files, and another address or list of controllers | Waits for `confirm move` or `fork` |
| Its disk has one of the node's last 32 incarnations, with another tag | Exits: the disk belongs to a copy of the cluster, or to a history that a restore replaced. So does an old disk with an earlier incarnation, if it has a bucket's current epoch |
| Its disk has an incarnation or epoch that the store lacks | Refused as a duplicate if most nodes have registered, and this node has since the last restart of the whole cluster. Otherwise the controller halts |

### Choosing the source of a new epoch

The *holders* of a bucket are its last activated pair.

| Holders | Source |
| --- | --- |
| One is up and has not restarted | That one |
| Both restarted | The greater copy that has the last activated epoch, if both are on disks that check out |
| One restarted; the other came back old or empty, or was removed | As above, if the first has a proven log |
| One is down or isolated, and the other restarted with a proven log | The restarted one, after 10 s |
| One is down, and the other is down or restarted without that proof | None until each returns or is removed: the bucket *waits* |
| Anything else | None: the bucket is lost, and refuses requests |

If the chosen holder is a log-only backup, the source is a node with a complete copy, which
first takes that holder's entries. After an early epoch, its two members are compared by the same table.
The other complete copy also replaces a source that is up but isolated, unless the log-only backup has restarted without a proven log.
A log is *proven* if at each restart it reached its clean stop or the synced position in `/dev/shm`.

After a restart of the whole cluster, only the disks can show that etcd has gone backwards. So all buckets wait for a
majority of the nodes that were up, with their data; removing one does not lower that number. A bucket with
just one intact holder waits until every node that was up has registered or, unless it is the other holder, is removed; and for
the others too, if only its holders have registered with data. One that was between
two epochs or had a log-only backup waits for all but one of the former. After a takeover, a bucket with an old or
empty holder waits until every node has registered or is evicted. `pairkv admin confirm disks` replaces a proven log and the missing nodes of a restart.

A disk *checks out* if its incarnation and log position are at least the last ones that the node
reported, and if it holds either the original files or a log that ends at a clean stop; see
guarantees.md. A node whose disk failed the check stays
untrusted for the buckets that it held, also after further restarts.

`pairkv status` gives the reason for each bucket that does not serve. Forced recovery restarts a
lost bucket from the greatest copy on any node, or empty. It may lose acknowledged writes. A bucket
without a source also waits, and is not lost, while a node is down that has missed a change of its
route, because that node may have the last copy. A former holder drops its copy only after every node that
is up, including both members, has answered a later heartbeat.

### Admin commands

They need the admin role, and succeed once they are stored.

| Command | Effect | Refused when |
| --- | --- | --- |
| Drain, undrain | Moves every bucket off the node, or allows it buckets again | The node was removed |
| Remove | Retires the node's ID for good, and stops waiting for its copies | The node is up and not drained; or buckets may need its copies and it may still run (below) |
| Safe to stop | Nothing | One of its buckets lacks two complete copies, or another target with memory and a working link; or a partner does not respond |
| Force recovery | Restarts a lost bucket | The bucket is not lost, its old pair may still run, or a node that is up does not report its copies within 2 s. The refusal names the node that it waits for |

A node that `status` shows as down may only be cut off. `pairkv admin remove` refuses if the node answers
or accepts connections at its address, or runs from the `--dir` directory. While evictions are suspended,
the controller also refuses if no node suspects it, although its connection is open or a partner responds.
