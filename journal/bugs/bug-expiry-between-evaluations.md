# A key could expire between the evaluations of one transaction

Found by an independent test of the clients, without any fault. It found a second bug with expiry times, which is below.

## How it showed

`offer` and `cooldown`, in two buckets, had one expiry time. A trade that required the first to exist and the second to be absent committed
in about 30 of 100 expiries. A pipelined `MGET` returned one of the two.

## Cause

Each bucket evaluates its part at its own time. A lock keeps a value from changing until the decision, but not from expiring.

## Fix

A vote has the least remaining TTL of the keys that it used. If the round has lasted that long at the decision, the home prepares again. It
compares durations, so an offset between clocks neither hides an expiry nor blocks a key. In one round nobody can refuse after the last
evaluation, so a part with a key that expires refuses that form.

Rejected: one round for keys with a long TTL. A paused node may evaluate its part any time later.

## Cost

A transaction of several buckets that uses a key with a TTL always takes two rounds, after its attempts at one, and such a part sends no partial vote.

## A regression

An independent test of the change found that a `DEL` of 5,000 keys with spread TTLs never committed: some key expired in every round. A transaction of only unconditional sets and
deletions then committed in its third such round. Its effect was right, but its counts could see its keys at times that are one round apart, as before.
Any other wide transaction still failed for as long as its keys expired that often. [A round at one fixed time](bug-wide-deletion-count.md) has since fixed both.

## Tests

`ExpiryOrderScenario.ChecksOfTwoRoundsHoldAtOneTime` and `ChecksOfOneRoundHoldAtOneTime` failed before.

## A paused node used the time from before its pause

After a pause of 1 s without a failover, an acknowledged `SET NX PX 700` was gone 25 ms after it was sent, in 8 of 109 pauses. The event loop
cached the Unix time for all input of an iteration, including input that it read after the pause. It now reads the clock for each use. A key may therefore expire
between the test of its lock and its evaluation; one with a shared lock then counts as present.
`UnixTimeTest.AdvancesWithinOneCallback` failed before.
