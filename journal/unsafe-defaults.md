# Four faults at the edges of the protocol

## The default host label in containers

The default was the host name, which differs for each container of a machine, so both copies of a
bucket could be on one machine. Every test cluster passes explicit labels, so the default never ran.

| Option | Verdict |
| --- | --- |
| Require `--host-label` in a container | Needs a detection of containers, and stops deployments that are correct today |
| `/etc/machine-id` | It comes from the image, or is empty |
| The kernel's boot ID as the label | Right, but unreadable, and during a rolling upgrade the old and the new nodes of a machine would have different labels, so the upgrade itself would pair them |
| The boot ID only in containers | Misses a machine that runs nodes both in and outside containers |
| **The node sends the boot ID beside its host name, and the controller gives it the label of an earlier node with that ID** | Labels of ordinary hosts do not change |

Only the last was built. Sandboxes and virtual machines with their own kernel still need explicit
labels: nothing inside them names the machine.

## `wait-balanced` with a node down

A cluster without its restarted node is balanced among the others, so the runbook's loop went on to
the next node. `cluster restart`, the only tested form of the loop, has its own wait for the node.
The command now also requires every node that is neither drained nor removed to be up. It asks each
node for its incarnation, because the controller notices a stop only after some milliseconds.

## A backward clock step

A log file counted as a copy if its modification time was before its birth time. One write after a
backward step produces that, on every machine that follows the same time source. After a crash of all
nodes every bucket was then lost until `recover-bucket`. The simulator steps clocks, but its disks
have no file times.

The rule is now `modification < birth <= change`. A write sets the modification time and the change
time together, so the birth cannot fall between them; a rename set only the latter, and now sets both.
The old rule had a second dependency on the clock: it compared a copy's birth with the change time of
`origin` to count it once, so after a step it counted the copy at every start. A start now renews the
times of the copies instead. The tests give the times as values, and do not step the machine's clock.

## The stale read of 0.1.0

The changelog said that 0.1.0 cannot serve the stale read of
[bugs-simulator.md](bugs/bugs-simulator.md), since it has no parallel confirmation. But the client chooses
that, and the primary cannot tell: it receives `kExecuteUnconfirmed`, which 0.1.0 serves for
`Client::Update`. The scenario was ported to 1dce86b, with such a read. The replaced primary aborted
the committed trade and answered "absent". A backup of 0.1.1 or later confirms that read, so a 0.1.0
primary is affected while it has a newer backup and a newer client. The RESP front end of an upgraded
node is such a client. The two halves were run separately; the simulator cannot mix releases.

My first port passed, and would have confirmed the wrong claim: it let a queued commit decision through
when it healed the link. The trace showed that no abort had been sent.
