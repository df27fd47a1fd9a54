# Inputs that were taken for something else

Five faults of 0.2.1 had one shape: an input was accepted, and meant something other than what its author
meant. All were confirmed on that release. Of the 28 new test cases that ran against it, 27 failed; the other
checks that `bench` still replaces its own data.

## Numbers (A13)

`admin drain 010` drained node 8, because CLI11 calls `strtoull` with base 0. The same call also read `0x10`,
took `-1` for 2^64-1 and saturated on an overflow. Worse, CLI11 converts an empty value to 0, so
`admin drain "$unset"` drained node 0. `getaddrinfo` has the same fault: `10.0.0.010` is 10.0.0.8.

| Option | Verdict |
| --- | --- |
| A validator on each option | The next option would lack it |
| Specialize CLI11's conversion | It breaks the one-definition rule in any file that omits the header |
| One pass over the finished command tree | Chosen. It also covers configuration files, which use the same options |

The pass knows a number by its type name, so a test walks `--help` and tries every numeric option. Leading zeros
are accepted, since backup files and host names have them. An address with them is refused, because
other programs on the machine still read it as octal.

## Host labels (A12)

`rack1` and `Rack1` were two hosts. Labels are now normalized where they are compared, and stored as typed.
The first plan was to normalize them once, when the controller loads its state. But during an upgrade an old
controller could then see `rack1` beside a `Rack1` that had not been rewritten, for nodes that had one spelling.

LXC and systemd-nspawn mount a file of their own over `boot_id`, so their containers looked like separate
machines. `statfs` shows that the file is not on procfs; the mount flag of `statx` would need Linux 5.8. A virtual
machine or gVisor still cannot be told from a machine.

## `import` and `bench` over other data (A14)

A resumed import and the benchmark's later phases also meet a cluster that is not empty.

| Option | Verdict |
| --- | --- |
| A marker key | It changes `DBSIZE` and every backup, and still vouches for the cluster after an application has moved in |
| Compare the key count with the source's matching keys | Keys that expire between the two give a false refusal, and no key can be named |
| Scan the cluster, and ask of each key whether the command wrote it | Chosen; both commands share `FindForeignKey` |

`import` keeps 8 bytes for each record, and only if the cluster has a key. `bench` knows its values by their
checksums, and stops after 20,000 of them, so a few other keys beside a large data set can pass. It replaces
only keys with its own names. `bench --valkey` has no guard. Neither command locks out a concurrent writer.

A replica is checked before and after the read. Without the right to run `INFO`, `HELLO` still gives the role.

## etcd 3.5.0 to 3.5.2 (A16)

A controller asks each member for `/version` before its first write and after any error. It skips an unsafe
member, so that etcd can be upgraded under it, and exits only if it starts with no other. A reply without a
version, as from a proxy, is accepted. No such etcd could be installed, so the tests use a mock.

## The cron line (A17)

In a crontab of Debian's cron 3.0pl1, the old line ran nothing, because `%` ended it inside `$(`. The new one, with
`date -uI`, called `pairkv` with the right arguments. It is also one line now, since a crontab has no continuation.
