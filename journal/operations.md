# Operations: starting clusters, HTTP, security defaults

Figures are from one 32-core virtual machine that other builds and benchmarks kept at a load
average of 20 to 85, so they are upper bounds on time and poor for comparisons.

## One layout for one machine and for many

`cluster up` and a deployment on several hosts need the same things: IDs, ports, labels and
configuration files. A second launcher would have been tested only on real machines. Instead
`cluster plan` writes an ordinary cluster directory per host, with relative data paths, and
`cluster up` on one machine is the plan of a single host. `up` starts only what is not running, so
it is also the repair after a reboot. The test runs four "hosts" on 127.0.0.1 to 127.0.0.4.

"All buckets serve" cannot be read from the map alone. After a full stop, etcd still says that every
route is active, with the previous incarnations. `up` therefore asks each node for its incarnation,
and accepts only a map that has those incarnations in every route.

| Step, 16,384 buckets, no data | 4 nodes | 200 nodes |
| --- | --- | --- |
| First `up` | 2.4 s | 3.3 s |
| `down` | 0.1 s | 0.3 s |
| `up` again | | 1.3 s |
| `status` | | 0.07 s |

1,000 nodes, as four directories of 250 on four loopback addresses, served after 8.6 s; `status` took
0.5 s and `down` 6.8 s. At 4 nodes, 2.1 s of the 2.4 s pass before a controller is active. An idle node of the 200 takes
18 MB of memory, and the directory 773 MB of disk.

A PID in `cluster.json` outlives its process, and a stale one must never be signalled. A process is
identified by PID, boot ID and start time. It counts as exited only when its thread count has
dropped too: the main thread can be a zombie while another still holds the data directory's lock.

etcd runs with a 25 ms heartbeat and a 250 ms election timeout ([first twice that](failover-bytes.md#etcds-election)), because repair
stops during an election; with pre-vote, so that a member that was paused does not depose the
leader; and with auto-compaction. These values were chosen, not swept.

## HTTP on the event loop

cpp-httplib is already a dependency, for etcd. As a server it takes a thread per connection from a
fixed pool, so a few idle connections would make `/livez` fail and get a healthy node restarted;
and its threads would answer `/livez` while the event loop hangs. It was not built and measured as
a server. `HttpServer` uses the http-parser library on the process's own loop, where it also
inherits TLS. A test holds 200 idle connections while a probe succeeds.

The status page is the exception. It connects to every node, which on the active controller's loop
would compete with failure detection, so it is collected on a thread.

## Security defaults

- Three distinct passwords or none. A password grants the highest role that it matches, so the
  application's password repeated in the cluster's file would make every client a peer.
- etcd is the easy port to forget: whoever writes to it controls placement. `plan` refuses hosts
  beyond loopback that have passwords but no TLS, since client certificates are etcd's only
  authentication here. `--allow-insecure` overrides both rules.
- `cluster up` with a password flag on a directory that was created without one fails. Ignoring the
  flag, as it does a repeated `--nodes`, would start an open cluster that its user believes closed.

## Transparent huge pages

They were off after this measurement, and are now on for [faster failovers](failover-time.md).

3 nodes, 600,000 accounts, 50,000 ops/s open loop for 4 s. Operations per server CPU-second, and
the loading time, in pairs of adjacent runs:

| Method | Small pages | Huge pages | Idle node |
| --- | --- | --- | --- |
| `MIMALLOC_LARGE_OS_PAGES=1`, always run second | 25,900, 25,200, 26,900; 3.7, 7.4, 5.5 s | 31,400, 27,400, 30,800; 7.2, 9.9, 12.7 s | 26 to 31 MB |
| `--huge-pages true`, alternating order | 23,100, 18,400, 26,900; 6.3, 3.0, 5.5 s | 26,800, 25,700, 24,800; 6.1, 6.9, 6.8 s | unchanged |

The first row looked like a gain of 8 to 21%, and the flag was written with "on" as its default.
The second showed that runs without huge pages differ by 46% among themselves: when the machine is
busy, batches grow and each operation costs less. Huge pages led in five pairs of six, and loaded
more slowly in five of six. That is no basis for a default; repeat it on a quiet machine. The flag
sets mimalloc's option after its first segment exists, which is why an idle node does not grow.

## Input files

CLI11 2.1 reads a configuration file only for the top-level command, so `--config` has its own
small reader, which also names the line of an error. Of 35 variants of a hosts file and a
configuration file (byte order mark, line endings, white space, quoting), one was wrongly refused:
a no-break space after a name. It now counts as a space.
