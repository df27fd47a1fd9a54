# Bug: a client stayed overloaded on a healthy cluster (U3)

Found by an independent test of the C++ client.

After a slowdown of 12 s, 3,000 callers in a closed loop got about 500,000 refusals and at most 19,000 commits per
second, for good.

## Cause

A refused caller called again at once. That counted as an arrival without an answer, so the backlog seemed to grow.

## Fix

Once a second, `ClosedLoopProbe` suspends the refusals for about 50 ms. Under a true overload the calls keep arriving.
In a closed loop the excess stops, and the client ends its refusals.

Ignoring calls that start in a refusal's callback would miss threads and gateway connections.

## Cost

In a true overload, some refusals come 50 ms later.

## Test

`OverloadTest.ClosedLoopRecoversFromASlowdownInWhichCallsTimedOut` had 1,769,194 failed calls before, and has none.
On real processes the last 15 s have no failure, and about 170,000 commits per second.
