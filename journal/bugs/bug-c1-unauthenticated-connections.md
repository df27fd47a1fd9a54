# C1: connections without a password exhaust a node

**Found by** an independent test of the guards against bad input.

## How it showed, and why

| Input | Effect | Cause |
| --- | --- | --- |
| 7,000 TLS connections, each with the header of a ClientHello of 131,000 bytes | A node with 1 GiB aborted | Each connection got a session at once, OpenSSL allocates the announced size, and a failed `SSL_new` was an invariant |
| 60,000 key updates on one connection | Stalls of 130-400 ms, and an eviction | They yield no plaintext, so no limit saw them |
| 1,100 silent connections, with 1,024 descriptors | `/livez` failed | The reserve was enforced only after the handshake |

By the code, 16,000 silent connections also made a node or a controller refuse all others.

## Fix

A server tells the runtime which connections still await authentication. `AuthenticationLimiter` orders
them by age, once for descriptors and once for TLS sessions; docs/security.md has the numbers. A session
is created at the first input, and a failure to allocate it closes that connection. The size of a
ClientHello and the key updates of one read are limited.

Two simpler designs were rejected without being built:

- Closing the oldest at once, as the HTTP port does. A node accepts faster than it signs handshakes, so a
  mass reconnect would evict itself. Hence the minimum ages.
- Admitting the oldest waiter first. Behind 7,000 stalled handshakes, each one would reach its timeout.

## Cost and limits

- While 256 handshakes stall, a new TLS connection waits up to 4 s, and longer if newer ones keep coming.
  The native and RESP ports share that limit. HTTP is outside it.
- A session costs tens of KiB, not a few. The bound is on their number. That bound also covers a
  ClientHello whose header is split between records, which the size check does not see.

## Tests

`test_unauthenticated_connections.py` and `TlsLimitsTest`. With 3,000 unfinished handshakes, the peak of
release 0.2.0 rose by 445 MiB; the test allows 80. In the original cases a node now has 770 of 1,024
descriptors open and answers 10 of 10 probes, the 7,000 headers take it from 28 to 38 MiB,
and the key updates cause no verdict. The case of 16,000
connections was not run.
