# CPU time of a gateway

## Problem

One gateway core carried about 30,000 operations per second of the main job. The goal was 100,000, or 10 us each.

## Roofline

An operation is 1.6 RESP requests: one for a read or a write, and about four for a versioned trade. With a pool, each request is one `recv` and one `send`.

| Profile of a saturated gateway | Pool, TCP | Pool, Unix socket | Multiplexed |
| --- | --- | --- | --- |
| Kernel | 53-57% | 44-53% | 23% |
| Of which `send` | 44% | | |
| Of which waking the receiver | 12-13% | 12% | 6% |

On loopback the sender also runs the receiver's TCP input, which is 30% by itself. Valkey shows the floor, since its own work for a `GET` is a fifth of its time: with 256 connections one core served 67,000-73,000
requests per second over TCP, and 133,000-160,000 over a Unix socket. So **a pool on TCP cannot exceed about 50,000 operations per second on that machine, even with no user code**, and on a Unix socket about 120,000.
Only requests that share system calls leave room for 100,000. I had planned to redesign the pipeline for the pool, and dropped that: it could have gained a third at most.

The user code is flat. Its largest entries are `memmove` and the allocator, with 4% and 8%, and then first accesses to a session, a task or a route.

## Changes

| Change | Gain by itself |
| --- | --- |
| `--resp-socket` | See the results |
| [Threads](gateway-threads.md) | See the results |
| The parser reads a length in one pass, and a task is moved once less | Below the noise of the shared machine. The parser's share of the profile went from about 4.5% to 2.6% in an overload |
| Prefetching a session at its input and at its result (`09ca20f8`) | None: user code had 44% and 50% of the time, against 42% and 41%. Reverted |
| Huge pages | Within the noise. Not kept, because that memory never returns |
| `io_uring` for the sockets | Not tried again. It saves only the entry into the kernel, and cost CPU time in the nodes |

## Read reservations

A `GETV` or `WATCH` of a hot key used to [wait in the key's queue](bugs/bug-u8-resp-hot-keys.md). That raised such trades from 32 to 41 per second on a slow disk, cut concurrent native updates from 219 to 37,
took 290 lines, and ran at each request. A [script](lua-sandbox.md) does 5,000 trades per second on one key, so the queue is deleted. Programs that keep `GETV` or `WATCH` on a hot key race again,
and lose what that entry had gained. Nodes still grant the reservations of 0.2.1's gateways.
