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

A transaction that gave relative TTLs to keys of several buckets took one more round, until the [commit time](bug-ttl-starts-before-its-transaction.md) replaced that round.

Until format 4 is active, a wide transaction is refused while its keys keep expiring, deletions included, and equal TTLs still end up to a round apart.

## Remaining times

Two `PTTL`s of one transaction reported the time left at their own buckets' evaluations, so equal expiry times differed by a round.
A bucket now also returns the time of its evaluation, and the results are converted to one time at which the transaction is valid.

- The home uses the commit time, before it stores the results for a token.
- A read without locks uses the earliest of its buckets' last evaluations. Each bucket's results were current then, so this needs no further pass.
  The buckets without a `PTTL` report their time too: otherwise a read could miss a write, and yet report a time after it.
- A conversion is at most the duration of the call, so a clock that is far off changes no TTL of another bucket. A smaller offset shifts it by at most that offset.

Locks for such reads were rejected, since pipelines of `TTL` would then conflict with writers. The cost is one more operation for each bucket without a `PTTL`,
which then needs a request of its own, and two rounds for a write with a `PTTL`. A node of 0.2.0 reports no time, so its reads stay as they were.
`EqualExpiryTimesHaveEqualTtls`, `ReadMeasuresNoTtlAfterAWriteThatItMisses` and `test_keys_with_one_expiry_time_have_one_pttl_in_a_transaction` failed before.

## Tests and results

These failed before: the three cases of `FixedTimeScenario`, `CommonTtlScenario.EqualTtlsOfOneTransactionEndTogether`, and `test_expiry_in_transactions.py`.
The report's script got 20 even counts of 20, and a `DEL` of 5,000 expiring keys took 41 and 55 ms. 1,500 seeds passed, with 1,178 rounds at a fixed time.
