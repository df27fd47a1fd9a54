# One command for a machine: `--shards`

## Problem
A node uses one core. A machine with 16 cores needed 16 units, configuration files, scrape targets and drains, and
the operator had to divide the memory and choose 48 ports.

## Options

| Option | For | Against |
| --- | --- | --- |
| Threads with one log and socket | Fuller batches | 3-7% in the prototype. Incarnations, fences and the simulator would all have to know threads |
| Processes, and a gateway in the supervisor | One RESP port | Its threads compete with pinned shards, and the memory limit needs a further share |
| **Processes that are complete nodes** | No protocol or format changes. A shard fails and restarts alone | A RESP port for each shard, which matters little because gateways run beside the applications |

## Decisions
- **A child runs the supervisor's own command line** with `--shard-index`, and derives its flags. Rebuilding a command line
  from parsed flags would have had to know every flag, the environment and the file.
- **One socket pair for each shard** carries the HTTP requests, and its end is the stop signal. Forwarding SIGTERM was the first
  idea. But systemd and a terminal signal the whole group, and a second signal makes a node skip its graceful stop. The socket's end also covers a
  killed supervisor, so no shard outlives it. That was not enough: a test found that a shard's own signal, if it came 1 ms after the supervisor's, still counted as the second
  and dropped the replies of 51 applied writes. A shard now ignores both signals once it stops.
- **Metrics are merged as text, on demand.** Scraping loopback ports would need the certificate to name them. A periodic push would cost each shard's loop
  time without a reader.
- **Pinning only if the command has exactly as many cores as shards.** With more, two commands on one machine would choose the same cores.
- **The count is explicit.** A default of "all cores" would change the node IDs when a machine is resized.
- **Directories are named by node ID,** and a start that would leave a stored node out is refused. Otherwise a forgotten `--shards` would register an empty disk.
- An error exit before a shard's first start stops the command, since it usually is a wrong flag. After that, every exit is followed by a restart.

The data path is that of separate nodes, so there is no gain or cost to measure.
