# C6: a request with too large a reply ended nodes

Found by independent tests of the guards and of earlier leads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `MULTI`, `MGET` of 600 MB, `INCR` ended 2-4 of 8 nodes | The home kept every vote's results, and added them up after the last | It keeps a running total, and refuses at 32 MiB. A participant announces the size of a large vote |
| One `MGET` with 256 parts of 25 MiB ended 6-7 of 8 nodes | Each part had a limit, each link and each session, but the node had none | `ResultBudget` |
| Twenty `HGETALL`s of 300,000 small fields ended a node with 1 GiB | The limit counted 5 bytes for a field that takes 15 in RESP, and 64 in the client | A returned field counts 10 bytes more |
| `SCAN` of 100 MB of keys with similar hashes failed the frame's invariant on each primary in turn | A page was a fixed range of hashes | A page halves its range at 8 MiB. A reply that is still too large becomes `kResultTooLarge` |

## The budget

It is a 32nd of the memory limit, and at least 32 MiB.

| Results that | Beyond the budget |
| --- | --- |
| Wait for a commit or a confirmation | An evaluation above 16 KiB gets `kOverloaded`, before it copies the value |
| A home has from votes | The round gets `kOverloaded` |
| One client has not read | Its requests wait |
| All clients have not read, at four times the budget | The sessions with the oldest large replies are closed. Their clients resolve any write, as after any lost connection |

The home awaits the other votes after a `kOverloaded`. Otherwise a request that exhausts the budget by itself would get `-TRYAGAIN` each time,
instead of `-ERR`.

## Cost

A small node refuses large reads sooner when several run at once, or while a backup does not answer. A C++ call whose hashes have
more than about two million very small fields in all is now too large, as it is for RESP.

## Tests and results

`LargeResultScenario` and `LinearWorkTest.PagesOfKeysWithSimilarHashesAreBounded`; each failed before. On real processes (one run each), the first three requests get
`-ERR reply is too large`, with peaks of 227-254 MiB, 310-366 MiB and 52 MiB, and `SCAN` returns all 100,000 keys.
