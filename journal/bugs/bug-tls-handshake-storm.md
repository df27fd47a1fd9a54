# A storm of TLS handshakes never ended

`pairkv bench` with 1,000 new TLS clients had a goodput near 0, and did not recover. Each client connects to seeds and then to
the nodes. The test machine's OpenSSL policy selects P-384, which costs each side milliseconds.

## Cause

1. Handshakes shared the input backlog with established connections, whose requests waited behind up to 256 key exchanges.
   A thread with many clients did the same to its replies, and generated each key share inside `Connect`.
2. After 150 ms without a reply, a client probes a relay. That takes two new connections, and is abandoned after another 150 ms.
   **So the delay created more handshakes than the nodes could finish.** The first guess, the timeout of 5 s, only adds to that.
3. A node computed the key exchange for a peer that had already closed.

## Fix

- The expensive steps of a handshake wait in `AuthenticationLimiter`. A loop iteration runs them for 1 ms, or runs one step, after its
  other input. So they get the idle time, and established connections keep their budgets of up to 8 ms for each iteration.
- Started outgoing handshakes go first, then new outgoing ones, then accepted ones. The end of an accepted handshake is ordinary input.
- A node starts no handshake for a peer that has closed.
- A client probes no relay while the node's host has acknowledged its unfinished TLS handshake.

The limits on unauthenticated connections and OpenSSL's configuration are unchanged. Three tests of `TlsAdmissionTest` fail without the fix.
The rule for probes has no test of its own, because the simulator has no TLS.

## Measurements

From a shared machine: two nodes, the first 12 s of 1,000 new clients, three alternating runs. Ten established clients in another process offer 500 ops/s.

| | Before | After |
| --- | --- | --- |
| **A core for each node, two for the clients, 5,000 ops/s offered** | | |
| Goodput of the new clients | 1, 5, 10 | 3,421, 3,440, 3,352 |
| Seconds until at most 1% of their operations are late | Over 12 | 7, 8, 8 |
| Goodput of the established clients | 223, 126, 105 | 506, 505, 444 |
| The p99 of their reads, ms | 2,507 each | 24, 26, 1,753 |
| **One core for both nodes, three for the clients, 2,000 ops/s offered** | | |
| Goodput of the new clients | 4, 2, 3 | 1,765, 1,033, 1,218 |
| Seconds until at most 1% of their operations are late | Over 12 | 6, over 12, 11 |
| Goodput of the established clients | 68, 56, 45 | 500, 351, 295 |

In the first setup the clients' cores limit the storm.

| Partial fix | Result, in one to four runs |
| --- | --- |
| Pacing in the node only | The storm ended after 8 s, with 1,158 probes |
| That and the rule for probes, beside the established clients | No end in 12 s. The clients' own backlog made open links look silent, which caused over 90% of the probes |
| Pacing on both sides, without the rule for probes | With one core for both nodes, 10,770 probes against 93, and a goodput of 844 against 1,654. With a core for each, it was no worse |
| Always admitting the newest waiter | The first client starved, and `bench` failed to start. The newest now goes first only at the limit of 256, or once the oldest has waited for 4 s |

## What remains

- Established clients still had seconds of delay in three of the six runs. The cause was not examined; the credit limit is a candidate.
- A connection that waits for 5 s times out and is dialed again, about 800 times in each run of the first setup.
- A node's new connection to another node or to a controller waits in the same queue as the clients'.
- A path that is cut during a TLS handshake gets its relay after that timeout, instead of after 150 ms.
- The reference run with TLS has not been repeated.
