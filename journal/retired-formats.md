# Retiring the write paths of formats 1 to 3

**Problem.** Release 0.2.1 could write four cluster formats: 49 tests of the version in 25 files, an adapter for the
messages of 0.1.3, and probes for old nodes in the client. Several open bugs existed only below format 4, and every new feature would
have needed an answer for each format. The data of every release must still open.

**Decision.** The program writes 4 and 5. A rolling upgrade is from 0.2.1 only; an earlier cluster needs a full stop.

## How a cluster below 4 rises

The usual rise waits until every node has synced the version's marker file. That cannot work here: no node may serve before it, so one
dead node would stop the whole cluster, and removing a node needs serving buckets.

| Option | Verdict |
| --- | --- |
| Keep the two steps, and serve nothing meanwhile | One dead node blocks the upgrade for ever |
| An offline conversion command | A further step for the operator, and nothing needs converting: the decoders read old records |
| Raise to 4 when the controller takes over | One new controller in a running 0.2.0 cluster would end every node, with no way back |
| **Raise to 4 when the first new node registers** | Chosen. Before that the controller only refuses, and running nodes keep serving |

The marker is still safe without the first step, since a node reports its incarnation as durable only after its marker, and gets no
bucket before. A node that was down does the same when it returns. The cluster stays at 4 until then.

Two details. A node record from an old format says nothing about outdated copies, so its eviction now stores "may have any".
The rise no longer waits for every bucket to be active: that protected the markers of format 2, which are not revocable, and after a full
stop no holder offers a base that predates its restart.

## Refusing old processes

| Process | Recognized by |
| --- | --- |
| A node | `max_format_version` in its registration |
| A server that a new process dials | The missing deadline bit in its features |
| A client or backup tool | Its `Hello` does not announce incarnation tags |

The last rule was first applied to every map request, which stopped `cluster up`: the probe of the tools, in 0.2.1 too, announces no
tags. No simulator test uses that probe. The rule now exempts a dialer with generation 0.

## What stays

- `token_time_estimate.*`. Formats 1 to 3 stored tokens without a token time, so the first primary and `backup recover` must estimate it.
- The reader of merged tokens that refer to their group, for the same reason.
- The count of each node's keys, with which `SCAN` skips empty buckets. `DBSIZE` no longer falls back to it.

## Tests

`compatibility_test` starts the stored disks and etcd keys of formats 1 to 4 in the simulator: with a node down, and after an outage of a day.
`test_cold_upgrade.py` does so with real processes of 0.2.0 and 0.2.1. Stored directories would not serve for that, because
a node takes unpacked files for a copy, and etcd's data names its ports. So the suite builds two releases, as before.
