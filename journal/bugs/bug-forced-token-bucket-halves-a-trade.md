# A forced recovery halved trades that only stored their token in the lost bucket

Found by a review of changed promises. [Tokens in one round](../token-requests.md#one-round) brought back
[an earlier bug](bug-forced-voter-halves-a-trade.md) for every RESP write with an untagged token. No release has it.

**Symptom.** One bucket of a trade had committed, and the other was still prepared, when the token's bucket lost both disks. After the forced recovery only the first half was there.

**Cause.** The token's bucket is the home. A home without a record answers "abort", and a bucket dropped its own record as soon as the home's commit was durable.

## Fix

A transaction whose token's bucket has no written key takes two rounds, as in 0.2.1. Tokens with the `{tag}` of a written key, which the
client packages create, keep their single round. This costs an untagged token about 0.3 ms with logs in memory, and one sync on a disk.
It was chosen because the only alternative that was built still lost acknowledged writes, and needed three more rules.

## The attempt that was undone

It extended the search of [W14](bug-w14-forced-home-damages-trades.md) to one round. No step is added before the reply.

1. With a token and at least two other buckets, the home announces `kRecoverableCommit`. The others keep their records until all have acknowledged it.
2. A home that was recovered by force asks every bucket before it answers "abort" for a one-round attempt. Any record of the commit rebuilds the decision.
3. A client that was paused could commit one bucket after the search has found nothing. So its outcome names the epoch in which the home voted. A bucket ignores it
   if it has answered a search of a later epoch, or has inherited the prepare from a primary that might have. The home then decides.

**Cost.** One more lazy message to each of these buckets. A one-round ID has no epoch, so a bucket that was ever recovered by force searches once in each later epoch, before its first "abort".
Neither was measured.

### What it left open

An acknowledged trade is lost entirely if no bucket of its keys has a durable record of the commit: the client's outcomes were lost, or were still lazy entries of primaries that failed.
The same holds for a single write. In 0.2.1 such a trade survived, because it took two rounds.

In that state all buckets of the keys are prepared, and nothing tells whether the lost bucket voted yes.

| Option | Verdict |
| --- | --- |
| Commit if all buckets of the keys are prepared | The lost bucket may have refused, because the token was used, and the client's aborts are as lazy as its commits. A reported failure would apply. Also, every attempt that was sent to the dead bucket would commit without a record of its token, so its resend would pay twice |
| A bucket with keys is the home, and takes the recovered voter's answer for yes | The same two faults. It also needs a second path for the results |
| Two rounds whenever a bucket has only the token | **Chosen.** Sound, and one condition in `OneRoundAttempt::TryStart`. It doubles the latency of every write with an untagged token |

Left to try: the client reports a refusal by the token's bucket only after another bucket has durably aborted, and the prepares carry the token's record, so that the recovery
can store it again. The first rejected rule might then be sound.

## Tests

`LostTokenVoterScenario` loses the bucket at 15 times from 0 to 900 ms after the start of a trade. The seven from 3 ms on halved it before the fix.
`AcknowledgedTradeThatNoKeyBucketHasCommittedSurvivesItsTokenBucket` failed with the attempt, and passes now.
