# Several cores behind one port

## Problem

A gateway was one event loop. An application host that needed more had to run several gateways, and divide its connections itself.

## Options

| Option | Verdict |
| --- | --- |
| Processes with `SO_REUSEPORT` | Not built. Limits, metrics, the script cache and `UnknownSends` would each need a channel between processes, and a second gateway started by mistake would share the port silently |
| Threads that get connections in turn, when they are accepted | Not built. On a 32-core host every gateway would have 32 clients with links to all nodes, and 32 half-empty batches, even at a load that one core carries. Pipelines on hot keys would conflict instead of [waiting for each other](pipelines-on-hot-keys.md): 76,000 blocks per second through one server, 44,000 through six |
| I/O threads before one core that runs the commands | Not built. With multiplexed connections three quarters of the time is user code |
| **One loop until it is saturated, and then moves of established connections** | Chosen. Below saturation a gateway is what it was |

A pool opens its connections long before the load arrives, so a choice at the accept cannot know the load. That is why they move.

## A move

Every 40 ms each server reports the share of time in which its loop has worked. One that is above 90% twice in a row gives a part of its commands to one below
60%, or asks for another thread. A thread whose share and the first thread's are below 50% together for 2 s gives everything back.

A chosen session reads no further request. When its replies are sent, its socket, its unconsumed input, its TLS session and its `SessionState` go to the other loop.
If that takes longer than the interval, as behind a stalled key, the move is given up. No call, queue or timer ever crosses threads.

| A session stays if | Because |
| --- | --- |
| It has a `WATCH` | Its `VersionOrigin` counts the disconnections of one client |
| It has a write with an unknown outcome, or an open token | Only this client learns when that write can no longer apply |
| Its input may have waited through a stall | A thread that started afterwards has not seen the stall, and would apply a token whose record has expired |
| Its groups have waited for another connection's keys | Apart they would conflict |
| It has three quarters of the load | The next thread would be as saturated |

## What the threads share

| State | How |
| --- | --- |
| `UnknownSends` | One table with a mutex, which no call takes while the table is empty |
| The buffer limit | An atomic sum, which a thread updates after a change of 128 KiB |
| The memory limit | Each thread measures its heap, and every pool sees the sum |
| Connection count, script cache, slow log | A reference count and two mutexes |
| Metrics | Each thread publishes a copy of its counters every 100 ms |
| Passwords | A copy in each thread, to which a reload is posted |

I first meant any thread to ask the cluster about a shared unknown send. That would have been a wrong answer: a node looks the request up under the *asking* client's
ID, finds nothing, and replies "not applied". So another thread only replays the record, or answers unknown. The price: a token that never applied, and is still being resent after its
retention, can apply only through its first thread.

Only the first thread logs its stalls and answers `/livez`.
