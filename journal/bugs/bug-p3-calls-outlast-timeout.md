# Bug: Update and Connect outlasted their timeouts (P3)

Found by independent tests of the C++ client and of recorded histories.

| How it showed | Cause | Fix | Test, which failed before |
| --- | --- | --- | --- |
| `Update` committed 1 s after its deadline | It read the clock only before its function | It reads the clock again. Every call also counts its wait for the client's thread | `ClientClusterTest.UpdateSendsNoCommitAfterItsTimeout` |
| `Connect` with 0.5 s took 10 s without a name server | The destructor joined a thread in `getaddrinfo` | A detached thread waits for running lookups | `ResolverTest.DestructorDoesNotWaitForALookup` |
| `milliseconds::max()` passed as a timeout | The comparison overflowed in microseconds | It compares milliseconds | `ClientConnectTest.RejectsDurationsThatOverflow` |

On real processes the late update is now unavailable and writes nothing, and `Connect` returns after 0.50 s.

The cost is two clock readings for each call, and lookup threads that can outlive their client.
