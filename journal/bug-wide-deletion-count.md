# A wide `DEL` returned an impossible count

Found by an independent test of the last fixes.

## How it showed

One `DEL` of 400 pairs of keys, each pair with one expiry time, returned an odd count in 32 of 60 tries. Release 0.2.0 does the same.
Any other wide transaction, reads included, repeated until it timed out or its keys were gone.

Looking for the same mistake found a third case. `SET a PX 100` and `SET b PX 100` in one transaction counted from
each bucket's own evaluation, so a reader later saw one key without the other.

## Cause

Each bucket evaluates its part at its own time. The [first fix](bug-expiry-between-evaluations.md) repeats a round in which a key may have
expired, but among thousands of TTLs one expires in every round. Deletions were then let through in their third round, which bought availability with a wrong count.

## Fix

A complete round holds every lock, and a locked key is neither changed nor read as expired. So the home locks its own keys too, takes its present time *t*,
and sends new prepares. Each takes over the old locks in one step and evaluates at *t*, however late it arrives. The home does the same in its decision.
The transaction holds all locks from before *t* to its commit, so it is serialized at *t*, and needs no further round.

- A participant keeps *t* between its first evaluation and its present time. So a wrong clock at the home ends no TTL of another bucket before that bucket's clock does.
  With an offset between clocks, the parts are evaluated at most that offset apart. An ordinary round is exact under any offset, so one is tried first.
- The new round has a new attempt ID. With the old one, a backup's cut could join the first prepare to the decision of the second.
- The old ID counts as running until the end, because an answer to a query can overtake a large prepare.
- If another transaction shares the lock of a key that has expired, or a participant has failed over, the home starts again.

| Rejected | Why |
| --- | --- |
| The home chooses a time before the first round | A reader may since have seen one key expired and another unchanged. Detecting that needs read timestamps, and fails under load |
| A time in the future | It needs a guess of the round's duration, and a wait |
| The home's keys stay unlocked | One of them may be written, or read as expired, between *t* and the decision |

## A regression, and a gap

An independent test of the change found blocks on a hot key 20 to 45 times slower if they gave TTLs to two other buckets, because the home locked that key for the repeated round.
The home now locks only after a key may have expired. Otherwise *t* is just the start of the TTLs, and the decision checks again that no key has expired.
The same test found that a failure at the home was not aligned in time; now it is.
`HotKeyOfTheHomeIsNotLocked` and `FirstCheckOfTwoKeysWithOneExpiryTimeFails` failed before.
The unlocked keys then caused [a regression of their own](bug-block-runs-before-the-write-it-sees.md).

## Cost

A transaction that gives relative TTLs to keys of several buckets takes one more round, and never the one-round commit. In one run each on a busy machine, blocks of two
`SET EX` fell from 925 to 723 keys per second, and pipelines of 100 stayed at 15,300, which was the client's limit.

Until format 4 is active, a wide transaction is refused while its keys keep expiring, deletions included, and equal TTLs still end up to a round apart.
So do those of a small transaction from a client of 0.2.0.

## What remains

Two `PTTL`s in one transaction report the time left at their own buckets' evaluations, so they may differ by a round. Each is true for a time within the call.
Making them equal would need locks and two synced rounds for every pipeline of `TTL` commands.
The expected failure `test_keys_with_one_expiry_time_have_one_pttl_in_a_transaction` found a difference of 1 ms in 5 of 5 runs.

## Tests and results

These failed before: the three cases of `FixedTimeScenario`, `CommonTtlScenario.EqualTtlsOfOneTransactionEndTogether`, and `test_expiry_in_transactions.py`.
The report's script got 20 even counts of 20, and a `DEL` of 5,000 expiring keys took 41 and 55 ms. 1,500 seeds passed, with 1,178 rounds at a fixed time.
