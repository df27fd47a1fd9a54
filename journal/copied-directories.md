# Commands on a copied cluster directory

## Problem

`cluster.json` stored a PID and a start time for each process, which guards against a reused PID but
not against a copied file. `cluster down` on a copy therefore stopped the original. Listing the other
users of the manifest showed a larger class: every `--dir` command connected to the stored ports, so
`admin remove`, `bench` and `replace-etcd` on a copy changed the original, also if the copy was made
while the cluster was stopped and held no PID. `start-node` and `add-node` joined it.

No test missed it by chance: each one that copied a directory put the copy in the original's path.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Compare the cluster ID | A copy has the same one |
| Store the directory's path | Breaks a rename under running processes, and accepts `mv D D.old; cp -a D.old D` |
| Store its inode, and refuse a copy until `cluster up` has run in it | Stop the copy, start the original, and the copy reaches it again. Directories of earlier releases have no such field |
| **A process belongs to the directory that is its working directory, and only the ports of such processes are used** | No new state, so it also holds for running clusters of earlier releases |

`LoadManifest` applies the first half, so no caller can see a foreign PID. `ListEndpoints` applies the
second. No process starts while another program holds the port of a stopped one, since it could join
that program's cluster.

The price: `--dir` no longer works while all processes of a directory are stopped, as for one stopped
host of several. A planned host directory without data is only a list of addresses, and still works.
