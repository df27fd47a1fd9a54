# Format upgrades

## Problem

The one-round commit writes prepare entries and decisions that the released binaries cannot decode.
Those bytes reach a node from its disk, in a replication batch and in an image, and users upgrade by
a rolling restart. So no node may write them until no old node can get them, now or later. The
`Hello` has no spare field, and another wire version would cut off old clients.

## Decision

The controller stores a cluster format and raises it in two steps; see
[formats.md](../docs/formats.md#the-cluster-format). All new control fields are optional Protobuf
fields, and absent means version 1. These are choices of design; none was measured against another.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who decides? | The controller, which already orders registrations by compare-and-swap | Each pair: a failover could then copy the bucket to an old node |
| When? | By itself after the last node, unless `--max-format-version` holds it | An admin command: a cluster whose operator forgets it stays slower without any symptom |
| Where is a node's version? | In the active controller's memory, from its registration | In its stored record. An old controller copies that record with its unknown fields when it issues an incarnation, so a node that was rolled back would still appear new. The cost is that a node that is down at a change of controller delays the upgrade |
| How are old controllers excluded? | `Head.format_version` becomes 2, which they already refuse | A new field, which they would preserve, while they admit an old node with an empty disk |
| How is a directory marked? | An empty file `v2.wal`, which released binaries take for a segment of version 2 before they change anything | Segments named `v2-` from the first start, which prevents a rollback. Or from the upgrade on, which has to rename the spare segments, one of which may be in use for staging |
| One step or two? | Two | One: a primary could hear of it first and send a new entry to a backup that has no marker yet |
| A new cluster | Both conditions hold for zero nodes, so the first swap raises it, and each welcome carries it | Raising it after the first placement, which races with the first requests |

Excluding old controllers has a cost if the nodes are upgraded first. The first new controller that
becomes active raises the format, and has no standby until the others are upgraded too. Nothing wrong
can happen meanwhile, and the runbook upgrades the controllers first.

The marker and the spare segments are created in turn, because `Disk::ShortenNewFile` refers to the
latest new file. With both in progress, a spare would have been given the marker's size.

## Checks

| Check | Result |
| --- | --- |
| `test_upgrade.py` and `check_released_binary.py` against builds of 1dce86b and 9612393 | All 8 pass with each: rolling upgrades without a failed request, crashes in mixed clusters, a rollback, and the refusals |
| Simulator | A fifth of the seeds start at version 1, and about half of those raise it under faults. Convergence requires the expected version and marker on every node |
| Unit tests | A change of controller between the two steps, a checkpoint, a node that is down, removed or rolled back |

The simulator runs only the current code, so only the integration tests show what an old process does.
