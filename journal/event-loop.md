# The event loop

## Problem
Operations per server CPU-second depend on system calls and wakeups. A node also has thousands of
mostly idle connections, and starts and cancels timers for most requests.

## Options measured
`event_loop_benchmark` runs a 64-byte echo server on one thread, over loopback, on a 32-core virtual
machine with a load average of 7-11 from other work. Each cell is the median of three 1 s runs.
Runs of one cell often differ by 20% and at worst by 80%, so small differences mean nothing.

System calls for about 1,300 requests on 16 connections (`strace -c`):

| Loop | Waits | Receives | Sends |
| --- | --- | --- | --- |
| Asio 1.22, `async_read_some` | 867 | 2,591, of which 1,284 gave `EAGAIN` | 1,307 |
| epoll | 962 | 1,300 | 1,300 |
| io_uring, multishot receive | 2,080 `io_uring_enter` in all | | |

Server CPU in us per request, with one request in flight on each connection:

| Connections | Asio | epoll | io_uring | epoll, 100 us moderation | epoll, 300 us moderation |
| --- | --- | --- | --- | --- | --- |
| 1 | 43.5 | 44.2 | 47.8 | 43.9 | 42.2 |
| 16 | 12.8 | 12.4 | 11.6 | 10.8 | 15.0, at half the throughput |
| 128 | 10.6 | 11.2 | 10.5 | 9.4 | 10.2 |
| 2,048 | 17.6 | 21.7 | 18.1 | 20.2 | 23.5 |

With an open-loop load; the mean latency in us is in parentheses:

| Connections, requests/s | Asio | epoll | io_uring | 100 us moderation | 300 us moderation |
| --- | --- | --- | --- | --- | --- |
| 16, 5,000 | 37.2 (131) | 37.9 (133) | 36.5 (126) | 34.4 (112) | 35.6 (135) |
| 16, 40,000 | 14.8 (86) | 15.4 (113) | 16.0 (118) | 16.4 (229) | 12.3 (350) |
| 1,000, 10,000 | 31.7 (115) | 32.9 (123) | 35.5 (148) | 35.7 (209) | 34.3 (395) |

## What the numbers say
- **A wrong guess: that Asio's extra `recv` would show in CPU time.** It doubles the receive calls,
  but Asio was no slower, and faster with 2,048 connections. A request costs about 10 us in a
  saturated loop and 35-45 us when it needs its own wakeup; a failed `recv` is negligible beside
  that. The loop was written on epoll before this measurement. It stays because the same small
  interface also admits io_uring and moderation, and because it controls the order of input, timers
  and output, not because it is faster.
- **io_uring** used 17% less CPU than epoll with 2,048 saturated connections, and was within 9%
  either way elsewhere. It needs Linux 6.0, 4 MiB of buffers per process, and is often refused in
  containers. So epoll is the default, and `use_io_uring_for_network` selects the other.
  `IORING_SETUP_DEFER_TASKRUN` was not tried: it ties a ring to one thread, and a loop may be created
  and run on different threads.
- **Moderation** (`poll_interval`) at 300 us saved 20% at 40,000 requests/s on 16 connections, where
  several requests then share a `recv` and a `send`, and tripled the latency. With one request per
  connection it saved nothing. A timed sleep is itself a wakeup. It is off by default.
  A sleep that collects fewer than two events suspends moderation for 50 intervals, which is why
  one sequential caller is not slowed.

## On a cluster
The echo server has no disk sync to amortize, so the guess was that nodes would gain more from
moderation. Six nodes with 512 buckets each received 100-byte `SET`s from their own
`redis-benchmark` (`-r 1000000`, `-c 21` or `-c 341`), for 1-5 s per run. The cells are operations
per CPU-second of the node processes: the median of three runs, and their range.

| Loop | 126 connections | 2,046 connections |
| --- | --- | --- |
| epoll | 10,400 (9,600-10,700) | 24,500 (23,200-25,600) |
| io_uring | 11,000 (10,900-12,000) | 23,500 (19,800-26,800) |
| epoll, 100 us moderation | 12,300 (10,700-12,500) | 23,500 (23,000-26,500) |
| epoll, 300 us moderation | 10,100 (8,700-11,300) | 24,000 (23,500-24,700) |
| epoll, 1,000 us moderation | 9,200 (8,400-10,400) | 25,500 (22,400-27,400) |

The load average reached 29, and throughput varied twofold between runs of one cell. With 126
connections, 100 us moderation (18%) and io_uring (5%) may gain; longer sleeps do not, and 1,000 us
raised the median latency from 2.1 ms to 5.8 ms. That is too weak to change a default. It should be
repeated on an idle machine with `pairkv bench`, whose native clients batch differently.

## Other decisions
- Timers are a slab and an indexed heap behind the timeout of `epoll_pwait2`: no allocation and no
  system call per timer.
- After a pause of the process, a timeout must not overtake the reply that is already in the socket.
  An interrupted wait polls again, the event array has room for every descriptor, and a wait that
  returns over 10 ms late postpones the newly expired timers by one poll.
- Connections share one receive buffer and borrow output buffers, so an idle one holds neither.
- Pausing a connection makes no system call unless input arrives during the pause.
- `TCP_USER_TIMEOUT` also expires while the peer's receive window stays closed. A connection to a
  paused process therefore survives only until the socket buffers are full.

## Repeated on an idle machine
`bench/run-experiments settings`, with native clients. Thousands of operations per server CPU-second;
median (range) of three alternating runs.

| Loop | 128 concurrent | 2,048 concurrent |
| --- | --- | --- |
| epoll | 18.4 (17.2-19.8) | 93 (83-109) |
| io_uring | 18.7 (17.2-19.3) | 79 (79-91) |
| epoll, 150 us moderation | 16.3 (15.5-16.4) | 81 (77-94) |
| epoll, 2 partners instead of 5 | 18.4 (17.3-18.8) | 81 (76-101) |

None gains, and moderation costs 29% of the throughput at 128. The defaults stay.

## Removed in 0.2.0

`34557e2` holds both switches. Server CPU time per operation, open loop at 1,500 ops/s on each of 6 nodes, with
four clusters side by side on a shared machine; three runs.

| Setting | us | Verdict |
| --- | --- | --- |
| Default | 157, 159, 160 | |
| io_uring for sockets | 192, 196, 192 | Removed |
| Polls every 1 ms | 111, 112, 121 | |
| Polls every 2 ms | 95, 89, 91 | Replaced by [poll pacing](poll-pacing.md) |

I expected to confirm that moderation gains nothing. Every earlier test of it on a cluster's CPU time had been a
closed loop, where the nodes never sleep.

### The block cache stays

I also removed the block cache in `operator new` (`b4d0b0e`), without measuring it again:
[its gain](cache-misses.md) had been 1 to 3%. That was wrong. A later comparison with 0.1.3 showed a third less
throughput at 2,048 concurrent operations, and a profile showed why. With the main job's values, six nodes
side by side on a shared machine, two runs:

| | Operations per server CPU-second | Share of mimalloc in a node's time |
| --- | --- | --- |
| 0.1.3 | 52,900; 49,100 | 0.9% |
| Without the cache (`b89ca37`) | 40,400; 39,400 | 9.1% |
| With it again, and 15 minutes of other commits | 48,700; 47,100 | 0.9% |
| That, with `--poll-interval-us 0` | 39,800; 39,800 | |

The shares explain about half of the difference. The last row shows how much of this comparison is
pacing, which is active on a machine so loaded that it slows nobody.

On an idle machine the cache returns only a part. Thousands of operations per server CPU-second with the main
job's values; median (range) of three runs. Valkey ran beside `93f7fb4`.

| | 128 concurrent | 2,048 concurrent |
| --- | --- | --- |
| `34557e2` | 31.9 (31.7-32.6) | 80.7 (79.9-88.8) |
| `93f7fb4`, without the cache; the host starved two runs | 30.1 (24.5-32.0) | 62.9 (51.3-63.7) |
| `92c0037`, with it | 30.1 (29.7-30.4) | 69.6 (61.0-70.8) |
| That, with `--poll-interval-us 0` | | 72.0 (64.8-78.9) |
| Valkey, synced | 14.9 (13.2-16.2) | 48.9 (48.0-50.5) |
| Valkey, asynchronous | 52.4 (40.8-54.2) | 70.1 (68.2-72.9) |

`92c0037` commits 179,000 and 445,000 ops/s, and asynchronous Valkey 227,000 and 297,000. I did not find
where the remaining 6% and 14% went; the profile is flat, and the whole release lies between those commits.
