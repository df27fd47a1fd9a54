# The manual's structure

## Problem

`docs/` had 46,284 words on 31 pages at 0f132aa3 (`wc -w`, which also counts the bars of tables). The user guide had 1,057, and eight pages on
internals and tests had 14,274. A table of outcomes was on five pages, and the rules of tokens on four. No page listed the invariants.
"Backup" meant a pair's second member and a copy of the cluster. "Reservation" meant a turn on a hot key, room for a script's writes, a version
and memory for a failover.

## Options

| Option | Result |
| --- | --- |
| Shorten every sentence, and keep every rule | Not tried again. Earlier edits of this kind had left rules such as "So does an old disk with an earlier incarnation, if it has a bucket's current epoch" |
| Delete the eight pages | 32,000 words would remain, and limits that operators meet, such as the exclusion of slow nodes, would be gone |
| One page for all of the reference | Error messages, systemd units, source comments and the tests of the runbooks name the pages |
| **Keep what a user can observe or must do; move mechanisms to the journal** | Chosen |

For the second member, "replica" was rejected, because the requirements use it for both copies. The docs say *secondary*. The code, the metrics and
the JSON keep `backup`, since a rename would break users' scripts; the glossary says so. The other reservations became *headroom*, or left the docs.

## What moved where

| Pages | Words before | After |
| --- | --- | --- |
| guide | 1,057 | 2,565 |
| guarantees | 3,068 | 2,095 |
| Commands, scripts and clients (6 pages) | 6,299 | 3,789 |
| Installation and operation (9 pages) | 10,682 | 7,665 |
| architecture | 3,223 | 1,411 |
| internals, from controller, failover, transport and datagrams | 7,526 | 1,286 |
| formats, with log-format | 3,110 | 1,110 |
| testing, from simulator, chaos and verification | 5,446 | 902 |
| benchmark | 2,189 | 748 |
| performance, scaling and known-issues | 3,684 | 3,684 |
| All | 46,284 | 25,255 |

About 19,000 words of rules and constants are now in the sections "Details from the manual" of these entries. They were moved
unchanged, apart from their links, so the repository as a whole has more words than before, and those sections will age with the journal.

| From | To |
| --- | --- |
| controller.md | [quorum-detection](quorum-detection.md), [node-score](node-score.md), [hot-bucket-placement](hot-bucket-placement.md), [view-change](view-change.md), [placement](placement.md), [scaling-control-traffic](scaling-control-traffic.md), [configuration-store](configuration-store.md) |
| failover.md | [log-only-failover](log-only-failover.md), [copy-flow-control](copy-flow-control.md) |
| transport.md, datagrams.md | [backlog-batching](backlog-batching.md), [loop-fairness](loop-fairness.md), [large-values](large-values.md), [datagrams](datagrams.md), [coalescing](coalescing.md) |
| formats.md, log-format.md | [wire-format](wire-format.md), [write-ahead-log](write-ahead-log.md) |
| simulator.md, chaos.md, verification.md | [simulator](simulator.md), [history-checker](history-checker.md), [model-checking](model-checking.md), [fuzzing](fuzzing.md) |
| architecture.md | [one-round-commit](one-round-commit.md), [locks-and-commit](locks-and-commit.md), [reservations](reservations.md), [token-requests](token-requests.md) |
| client.md | [route-discovery](route-discovery.md), [admission](admission.md) |
| guarantees.md: the tests of each promise | [audit](audit.md) |
| benchmark.md, backup.md | [benchmark-method](benchmark-method.md), [backup](backup.md) |

All 14 promises, the rules of tokens, and the exceptions stay in guarantees.md. Its tables of double failures now treat a corrupt or removed node as empty, as every row already did.

## A newcomer's first trade

The README's blocks ran as written, on two shared cores, once each, with programs that were already built. The times include the start and the stop of the cluster.

| Start | Result |
| --- | --- |
| A fresh clone | The scripted trade committed; 5.8 s. The build comes on top. It was not timed, and takes many CPU-minutes without a cache, so five minutes hold only from a built program |
| The Debian package as it was | Impossible: it had no README, no client package and no example, and the README named only `build/release/bin/pairkv` |
| The package now, extracted outside the checkout, without `apt-get` | 4.7 s. `test_install.py` runs that example from each installation |
| Node, with `npm install` from the package | 1.4 s for the installation; the script committed |

The package installs no etcd, on purpose, so the README names it. The guide's first form printed `status` directly after a kill. In one of four runs the
starved controller was replaced during that failover, and `status` showed half of the buckets as not serving; the read before it was right, after 0.42 s.
